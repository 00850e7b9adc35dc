package test

import (
	"os"
	"testing"
)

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

// The restarted host cannot tell its disk from an old copy, so the absent one may have the only copy of a confirmed write.
func TestAKernelWaitsForALostHostIfAnotherHasRestarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.stop(2)
	run(t, on(t, c.hosts[0], "exec", "true"))
	c.stop(1)
	c.start(1)
	c.waitsForHost(2)
}

func TestRestartedHostsWaitIfOneIsAwayAndAnothersDiskIsBad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, "lost_after = '1h'\n[[cores]]\ntype = 'a'\ncount = 5\n")
	for host := 1; host < 5; host++ {
		c.stop(host)
	}
	must(0, os.RemoveAll(c.hosts[3].State+"/instances"))(t)
	for host := 1; host < 4; host++ {
		c.start(host)
	}
	c.waitsForHost(4)
}
