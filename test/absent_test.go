package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// -expiry tests on a real chip what becomes of a job whose client is silent. It is off because it waits for over two minutes; what
// it finds beyond the simulator was not measured. Turn it on after a change to attachments. See journal/audit.md.
var expiry = flag.Bool("expiry", false, "wait out the two minutes after which the attachment of a client that is not heard expires")

// rewrite is a job that gives every file in its folder new contents, renames one, and says when it is about to end.
const rewrite = `for n in $(seq 40); do seq $1 $(($1 + n * 4000)) >file$n; done; mv mark* mark$1; echo ending`

// TestChangesArriveUnderFaults aims faults at a job's last changes: at the kernel that sends them, at all at once, and at the client.
// What a client confirms is all there.
func TestChangesArriveUnderFaults(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip, dir, want, random := up(t, kernels), t.TempDir(), t.TempDir(), rand.New(rand.NewPCG(*harriedSeed, 5))
	fault := func(args ...string) { run(t, on(t, chip, "fault", args...)) }
	onHost(t, dir, "touch mark")
	onHost(t, want, "touch mark")
	for round := range 14 + int(*harriedGuests) {
		onHost(t, want, fmt.Sprintf("set %d; %s", round, rewrite))
		job := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", rewrite, "sh", strconv.Itoa(round)))
		job.await("ending")
		time.Sleep(time.Duration(random.IntN(200_000>>random.IntN(6))) * time.Microsecond)
		switch kind := round % 7; kind {
		case 0, 1, 2:
			fault("wipe", strconv.Itoa(kind))
			fault("restart", strconv.Itoa(kind))
		case 3:
			fault("restart", "0-2")
		case 4:
			run(t, on(t, chip, "down"))
			run(t, on(t, chip, "up"))
		case 5:
			fault("cut", strconv.Itoa(random.IntN(kernels)))
			time.Sleep(2 * time.Second)
			fault("heal")
		case 6:
			_ = job.cmd.Process.Kill() // it may have ended
			_ = job.cmd.Wait()
			for _, left := range jobsOf(t, chip) { // none, if the client was too quick
				expect(t, "what attach gave", string(must(on(t, chip, "attach", left.ID.String()).CombinedOutput())(t)), "ending\n")
			}
		}
		if job.cmd.ProcessState == nil {
			job.ends(0)
		}
		expect(t, "what the command said", job.stderr.String(), "")
		expect(t, fmt.Sprint("round ", round), onHost(t, dir, "cksum *"), onHost(t, want, "cksum *"))
		expect(t, "what is in the folder", onHost(t, dir, "ls -A"), onHost(t, want, "ls -A"))
		awaitWhole(t, chip)
	}
}

// idle is a job that leaves a file, and can be found by its number.
func idle(number int) []string {
	return []string{"sh", "-c", fmt.Sprintf("echo x >partial; sleep %d & echo ready; cat", number)}
}

// TestTimeoutBehindACut wants the command to leave, and to say what it left undone. The chip ends the job by itself,
// while the cut lasts, and keeps what it made.
func TestTimeoutBehindACut(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	job := begin(t, on(t, chip, "exec", append([]string{"--via", "1", "--dir", dir, "--timeout", "15s"}, idle(1001)...)...))
	job.await("ready")
	id := jobsOf(t, chip)[0].ID.String()
	run(t, on(t, chip, "fault", "cut", "1"))
	job.ends(124, "timed out", "rookery attach --state "+chip.State+" "+id)
	expect(t, "the folder", onHost(t, dir, "ls -A"), "partial\n")
	if !eventually(func() bool { return !strings.Contains(run(t, on(t, chip, "ps")), "1001") }) {
		t.Errorf("the job is left: %s", run(t, on(t, chip, "ps")))
	}
	run(t, on(t, chip, "fault", "heal"))
	expect(t, "the output", begin(t, on(t, chip, "attach", id)).ends(124, "timed out"), "ready\n")
	expect(t, "the file", onHost(t, dir, "cat partial"), "x\n")
}

// TestUnheardClientKeepsItsJob has attachments expire: after two minutes, not before, and no other client's. Every job
// goes on, and every client takes its own up again where it left off.
func TestUnheardClientKeepsItsJob(t *testing.T) {
	if !*expiry {
		t.Skip("give -expiry")
	}
	t.Parallel()
	chip, jobs := up(t, 9), map[string]*session{}
	start := func(number int, flags ...string) *session {
		dir := t.TempDir()
		jobs[dir] = begin(t, on(t, chip, "exec", append(append(flags, "--dir", dir), idle(number)...)...))
		jobs[dir].await("ready")
		return jobs[dir]
	}
	start(1001, "--via", "1")
	start(1002, "--via", "2")
	stopped, late := start(1003), start(1004)
	start(1005)
	unattended := func() (numbers []string) {
		for _, job := range jobsOf(t, chip) {
			if !job.Attached {
				numbers = append(numbers, regexp.MustCompile(`100\d`).FindString(job.Args[2]))
			}
		}
		return slices.Sorted(slices.Values(numbers))
	}
	run(t, on(t, chip, "fault", "cut", "1"))
	run(t, on(t, chip, "fault", "kill", "2"))
	must(0, stopped.cmd.Process.Signal(syscall.SIGSTOP))(t)
	must(0, late.cmd.Process.Signal(syscall.SIGSTOP))(t)
	time.Sleep(110 * time.Second)
	expect(t, "the jobs with no client, before two minutes", fmt.Sprint(unattended()), "[]")
	must(0, late.cmd.Process.Signal(syscall.SIGCONT))(t)
	eventually(func() bool { return len(unattended()) >= 3 })
	expect(t, "the jobs with no client", fmt.Sprint(unattended()), "[1001 1002 1003]")
	for number := 1001; number <= 1005; number++ {
		if list := run(t, on(t, chip, "ps")); !strings.Contains(list, fmt.Sprint("sleep ", number)) {
			t.Fatalf("job %d has gone: %s", number, list)
		}
	}
	for dir, job := range jobs {
		if job.enter("more\n"); job == stopped {
			expect(t, "the folder of a job that has not ended", onHost(t, dir, "ls -A"), "")
		}
	}
	run(t, on(t, chip, "fault", "heal"))
	run(t, on(t, chip, "fault", "restart", "2"))
	must(0, stopped.cmd.Process.Signal(syscall.SIGCONT))(t)
	for dir, job := range jobs {
		job.stdin.Close()
		expect(t, "the output", job.ends(0), "ready\nmore\n")
		expect(t, "the file", onHost(t, dir, "cat partial"), "x\n")
	}
	awaitNoJobs(t, chip)
}

// A new chip numbers its jobs as the last one did. A client that has slept through the change must not take one of them for its own.
func TestAClientOfARemovedChipLeavesTheNextAlone(t *testing.T) {
	t.Parallel()
	chip := &rig.Chip{Binary: rookery(t), State: t.TempDir() + "/state"}
	t.Cleanup(func() { _ = chip.Down() })
	echo := func() *session {
		run(t, on(t, chip, "up", "--kernels", "1", "--image", smallImage(t)))
		s := begin(t, on(t, chip, "exec", "cat"))
		s.enter("first\n")
		s.await("first")
		return s
	}
	old := echo()
	must(0, old.cmd.Process.Signal(syscall.SIGSTOP))(t)
	run(t, on(t, chip, "down"))
	must(0, os.RemoveAll(chip.State))(t)
	next := echo()
	old.enter("stray\n")
	must(0, old.cmd.Process.Signal(syscall.SIGCONT))(t)
	old.stdin.Close()
	old.ends(125, "another is there now")
	next.stdin.Close()
	expect(t, "the new job's output", next.ends(0), "first\n")
}

func TestAChipRunsOnWithOneCopyOfItsDescription(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	must(0, os.Remove(chip.State+"/chip.json"))(t)
	run(t, on(t, chip, "fault", "restart", "0"))
	expect(t, "the output", run(t, on(t, chip, "exec", "echo", "alive")), "alive\n")
}
