package test

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/storage/hostfile"
)

// kill ends a host with no chance to save anything or to tell the others.
func (c *cluster) kill(host int) {
	must(0, c.running[host].cmd.Process.Kill())(c.t)
	c.running[host].ends(-1)
	if !eventually(func() bool { return len(processesNaming(c.hosts[host].State+"\x00")) == 0 }) {
		c.t.Fatalf("the instances of host %d outlive it", host)
	}
}

// waitsForHost wants a job to be told why it waits, and to run once a host is back.
func (c *cluster) waitsForHost(host int) {
	job := begin(c.t, on(c.t, c.hosts[0], "exec", "--via", "0", "echo", "ran"))
	// A recovery that can do without a silent seat does so after 10 s.
	begin(c.t, on(c.t, c.hosts[0], "exec", "--via", "0", "--timeout", "20s", "true")).ends(124)
	job.awaitSaid("this may have to wait")
	expect(c.t, "the output while the host is away", job.stdout.String(), "")
	c.start(host)
	expect(c.t, "the output", job.ends(0), "ran\n")
}

// forgetMemos does to a stopped host what a restart of its machine would. Memos belong to the very folder, so its files are moved to another.
func (c *cluster) forgetMemos(host int) {
	onHost(c.t, c.hosts[host].State+"/..", "mv state was; mkdir -m 700 state; mv was/* state")
}

// The restarted machine cannot tell its disk from an old copy, so the absent one may have the only copy of a confirmed write.
func TestAKernelWaitsForALostHostIfAnothersMachineHasRestarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	run(t, on(t, c.hosts[0], "exec", "true"))
	c.kill(2)
	run(t, on(t, c.hosts[0], "exec", "true"))
	c.kill(1)
	c.forgetMemos(1)
	c.start(1)
	c.waitsForHost(2)
}

func TestRestartedHostsWaitIfOneIsAwayAndAnothersDiskIsBad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, "lost_after = '1h'\n[[cores]]\ntype = 'a'\ncount = 5\n")
	run(t, on(t, c.hosts[0], "exec", "true"))
	for host := 1; host < 5; host++ {
		c.kill(host)
	}
	must(0, os.RemoveAll(c.hosts[3].State+"/instances"))(t)
	for host := 1; host < 4; host++ {
		c.start(host)
	}
	c.waitsForHost(4)
}

func TestDownFailsForALivingHostBehindAFirewall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.stop(2)
	for host := range c.hosts {
		c.move(host) // only the host that starts next reads this, so its connections are refused both ways
	}
	c.start(2).awaitSaid("runs")
	begin(t, on(t, c.hosts[0], "down")).ends(125, "host h2 still runs", "firewall")
	c.running[0].ends(0)
	c.running[1].ends(0)
	run(t, on(t, c.hosts[2], "down"))
	c.running[2].ends(0)
}

func TestDownFailsForALivingChipWhoseHostsHaveAllBeenReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 7\n")
	c.stop(0)
	c.running[1].awaitSaid("host h0 was not heard from")
	for old := 1; old < 4; old++ {
		successor := len(c.hosts)
		c.startAnother().awaitSaid("hosts add")
		run(t, on(t, c.hosts[old], "hosts", "add", fmt.Sprint("h", successor), c.addresses[successor]))
		run(t, on(t, c.hosts[successor], "hosts", "remove", fmt.Sprint("h", old)))
		c.stop(old)
	}
	begin(t, on(t, c.hosts[0], "down")).ends(125, "still runs", "have joined since")
	expect(t, "a job on the new hosts", run(t, on(t, c.hosts[6], "exec", "echo", "ran")), "ran\n")
}

func TestDownFailsForALivingHostThatIsNoLongerAMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 7\n")
	c.stop(3)
	for host := range c.hosts {
		c.move(host)
	}
	c.start(3).awaitSaid("runs")
	c.running[0].awaitSaid("host h3 was not heard from")
	begin(t, on(t, c.hosts[0], "down")).ends(125, "host h3 still runs", "firewall")
	c.running[0].ends(0)
	c.stop(3)
}

// The first host is not shown this machine's sockets, so the others answer it as they would through tunnels. One of those then closes.
func TestDownFailsForAHostBehindATunnelThatHasClosed(t *testing.T) {
	t.Parallel()
	needMounts(t)
	c := newCluster(t, 3, threeKernels)
	c.stop(0)
	c.startAfter(0, `mount --bind "$(mktemp -d "$0/../empty.XXX")" /proc/$$/net`)
	if !eventually(func() bool { return hostfile.Exists(c.hosts[0].State + "/processes/afar-2") }) {
		t.Error("the host takes the others to be on its machine")
	}
	c.stop(2)
	begin(t, on(t, c.hosts[1], "down")).ends(125, "refused by h2")
	c.running[0].ends(0)
	c.running[1].ends(0)
	begin(t, on(t, c.hosts[0], "down")).ends(125, "refused by h1, h2")
}

// startAfter starts a host with mounts of its own, which a script makes. That has the state folder as $0.
func (c *cluster) startAfter(host int, script string) *session {
	cmd := on(c.t, c.hosts[host], "host", "--chip", c.root+"/chip.toml", "--name", fmt.Sprint("h", host))
	inside := exec.CommandContext(within(c.t, 1), "unshare", append([]string{"-Urm", "sh", "-ec", script + `; exec "$@"`, c.hosts[host].State}, cmd.Args...)...)
	inside.Env = cmd.Env
	c.running[host] = begin(c.t, inside)
	return c.running[host]
}

// The host is held where it has marked itself down for a roll, for longer than its exec is given.
func TestACommandOutwaitsASlowRoll(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, equalCores(3))
	host := c.running[0].cmd.Process
	must(0, host.Signal(syscall.SIGSTOP))(t)
	defer host.Signal(syscall.SIGCONT)
	onHost(t, c.hosts[0].State, "touch "+chip.RestartMark+" down")
	jobs := begin(t, on(t, c.hosts[0], "jobs"))
	time.Sleep(12 * time.Second)
	onHost(t, c.hosts[0].State, "rm down "+chip.RestartMark)
	must(0, host.Signal(syscall.SIGCONT))(t)
	jobs.ends(0)
}
