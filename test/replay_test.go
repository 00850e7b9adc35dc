package test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"rookery/internal/failpoint"
)

// A build whose kernels panic in uname halts one. The advice that it prints repeats the panic, and
// the build without the bug gets past it.
func TestReplay(t *testing.T) {
	t.Parallel()
	debian(t)
	buggy := rookeryWithBugs(t, failpoint.PanicInUname).With("TMPDIR", t.TempDir())

	job := begin(t, buggy.Command(within(t, 1), "run", "--kernels", "4", "--image", imageName, "taskset", "-c", "2", "uname"))
	job.ends(125, "kernel 2 has halted", "planted in uname")
	advice := regexp.MustCompile(`rookery (replay --state \S+)`).FindStringSubmatch(job.stderr.String())
	if advice == nil {
		t.Fatal("it does not say how to repeat the failure")
	}
	replay := strings.Fields(advice[1])
	if out := begin(t, buggy.Command(within(t, 1), replay...)).ends(1); !regexp.MustCompile(`(?s)^kernel 2.*planted in uname.*sysUname`).MatchString(out) {
		t.Errorf("the replay gave %s", out)
	}
	if out := run(t, rookery(t).Command(within(t, 1), replay...)); !strings.Contains(out, "without failing") {
		t.Errorf("without the bug, the replay gave %s", out)
	}
	// To this build, the log of one that had another format is as good as noise.
	for _, log := range must(filepath.Glob(replay[2] + "/instances/*/halted.*log*"))(t) {
		must(0, os.WriteFile(log, bytes.Repeat([]byte("another format"), 100), 0o600))(t)
	}
	begin(t, rookery(t).Command(within(t, 1), replay...)).ends(125, "another build")
	begin(t, buggy.Command(within(t, 1), replay...)).ends(125, "corrupt")
	begin(t, on(t, up(t, 3), "replay")).ends(125, "nothing to replay")
}

// A copy of a kernel's files serves for a bundle.
func TestReplayFindsTheBundlesOfOtherHosts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	run(t, on(t, c.hosts[1], "exec", "--via", "1", "true"))
	c.stop(1)
	begin(t, on(t, c.hosts[0], "replay")).ends(125, "may have halted", "host h1")
	onHost(t, c.hosts[1].State+"/instances/1", "for f in k1.*; do cp $f halted.$f; done; echo why >halted.k1.txt")
	c.start(1).awaitSaid("ready")
	for _, host := range c.hosts {
		expect(t, "the replay", run(t, on(t, host, "replay")), "kernel 1, on instance 1: replayed to the end of its log without failing\n")
	}
}

// The kernel has read a file of which only a host that is away may have a copy.
func TestReplayDoesNotWaitForAHostThatIsAway(t *testing.T) {
	t.Parallel()
	c, job := newCluster(t, 3, threeKernels), t.TempDir()
	onHost(t, job, "echo telltale >a")
	run(t, on(t, c.hosts[0], "exec", "--via", "0", "--dir", job, "cat", "a"))
	for host := range c.hosts {
		c.stop(host)
	}
	onHost(t, c.hosts[0].State+"/instances/0", "for f in k0.*; do cp $f halted.$f; done; echo why >halted.k0.txt")
	onHost(t, c.root, "rm -f "+objectIn(c.store(0), "telltale\n")+" "+objectIn(c.hosts[0].State+"/files", "telltale\n"))
	replay := begin(t, on(t, c.hosts[0], "replay"))
	if replay.cmd.Wait() == nil {
		expect(t, "the replay", replay.stdout.String(), "kernel 0, on instance 0: replayed to the end of its log without failing\n")
		t.Skip("a checkpoint has made the file needless")
	}
	replay.ends(125, "kernel 0 cannot be replayed", "host h1")
}
