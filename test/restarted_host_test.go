package test

import (
	"strings"
	"testing"
)

// A host's memos outlast its processes, so a bare majority knows that its disks are good.
func TestKernelsRunWithOneHostLostAndOthersRestarted(t *testing.T) {
	t.Parallel()
	for name, kernels := range map[string]string{"no keepers": threeKernels, "keepers": equalCores(9)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(3, kernels)
			everywhere := func(host int, command string) string {
				return run(t, on(t, c.hosts[host], "exec", "sh", "-c", "for core in 0 1 2; do taskset -c $core "+command+"; done"))
			}
			everywhere(0, "sh -c 'echo before >>/tmp/a'")
			c.kill(2)
			everywhere(0, "sh -c 'echo between >>/tmp/a'")
			c.kill(1)
			c.start(1).awaitSaid("runs")
			everywhere(1, "sh -c 'echo after >>/tmp/a'")
			c.stop(0)
			c.kill(1)
			c.start(0).awaitSaid("runs")
			c.start(1).awaitSaid("runs")
			written := strings.Repeat("before\n", 3) + strings.Repeat("between\n", 3) + strings.Repeat("after\n", 3)
			expect(t, "what two hosts have", everywhere(0, "cat /tmp/a"), strings.Repeat(written, 3))
			c.start(2).awaitSaid("the chip is ready")
			expect(t, "what three have", everywhere(2, "cat /tmp/a"), strings.Repeat(written, 3))
		})
	}
}

// The first and the last host are all that is left, and neither has what the second and the last had confirmed.
func TestARestartedHostsMemosShowThatItsDisksAreOld(t *testing.T) {
	t.Parallel()
	image := smallImage(t)
	run(t, runInImage(t, "--dir", image, "cp", "-L", "/bin/true", "/bin/echo", "/job/bin"))
	c := (&cluster{t: t, flags: []string{"--image", image}}).found(3, threeKernels)
	run(t, on(t, c.hosts[0], "exec", "true"))
	c.kill(0)
	c.stop(2)
	onHost(t, c.hosts[2].State+"/..", "mkdir old; cp -a state/* old")
	c.start(2).awaitSaid("runs")
	run(t, on(t, c.hosts[1], "volume", "create", "confirmed"))
	run(t, on(t, c.hosts[1], "exec", "taskset", "-c", "0", "true")) // or the copy may lack nothing of kernel 0, which is the one that must wait
	c.kill(1)
	c.kill(2)
	onHost(t, c.hosts[2].State+"/..", "rm -r state/*; cp -a old/* state")
	c.start(0).awaitSaid("runs")
	c.start(2)
	c.waitsForHost(1)
	c.await(0, "confirmed", "volume", "list")
}
