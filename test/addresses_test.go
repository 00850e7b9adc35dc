package test

import (
	"os"
	"strings"
	"testing"

	"rookery/internal/rig"
)

// move gives a host another address in the chip file, and returns that.
func (c *cluster) move(host int) string {
	old := hostEntry(host, c.addresses[host])
	c.addresses[host] = freeAddress(c.t)
	file := string(must(os.ReadFile(c.root + "/chip.toml"))(c.t))
	must(0, os.WriteFile(c.root+"/chip.toml", []byte(strings.Replace(file, old, hostEntry(host, c.addresses[host]), 1)), 0o600))(c.t)
	return c.addresses[host]
}

func TestALateHostTakesItsChipFileOverAnOlderDecree(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.stop(2)
	run(t, on(t, c.hosts[0], "hosts", "add", "h1", freeAddress(t)))
	c.stop(0)
	c.stop(1)
	moved := c.move(1)
	c.start(2).awaitSaid("runs") // with nobody to ask yet
	c.start(0)
	c.start(1)
	c.running[2].awaitSaid("ready")
	c.await(2, "h1 +"+moved+" .*up", "hosts", "list")
}

func TestAClientFollowsHostsThatResumeElsewhere(t *testing.T) {
	t.Parallel()
	// Jobs begin on the fast core, which is on the second host.
	c := newCluster(t, 3, "[[cores]]\ntype = 'a'\ncount = 1\n[[cores]]\ntype = 'b'\ncount = 1\nclock = '3GHz'\n[[cores]]\ntype = 'a'\ncount = 6\n")
	s := begin(t, on(t, c.hosts[0], "exec", compile(t, crossCompiler, "testdata/parrot.c")))
	s.enter("one\n")
	s.await("one")
	for host := range 3 {
		c.stop(host)
		c.move(host)
	}
	for host := range 3 {
		c.start(host)
	}
	s.enter("two\n")
	s.await("two")
}

func TestDownStopsAHostThatIsYetToEnrol(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, "[[cores]]\ntype = 'a'\ncount = 5\n")
	c.hosts = append(c.hosts, &rig.Chip{Binary: c.hosts[0].Binary, State: c.root + "/3/state"})
	c.addresses, c.running = append(c.addresses, freeAddress(t)), append(c.running, nil)
	run(t, on(t, c.hosts[0], "hosts", "add", "other", c.addresses[3])) // by another name, so that it never gets any further
	file := must(os.ReadFile(c.root + "/chip.toml"))(t)
	must(0, os.WriteFile(c.root+"/chip.toml", append(file, hostEntry(3, c.addresses[3])...), 0o600))(t)
	c.start(3).awaitSaid("hosts add")
	run(t, on(t, c.hosts[0], "down"))
	c.running[3].ends(0)
}
