package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// A backedUp chip has three hosts, and a backup in which a file on each kernel has "1".
type backedUp struct {
	*cluster
	program string
}

const lettered = 9 // kernels

func newBackedUp(t *testing.T) backedUp {
	c := backedUp{newCluster(t, 3, fmt.Sprintf("[[cores]]\ntype = 'a'\ncount = %d\n", lettered)), compile(t, crossCompiler, "testdata/letters.c")}
	c.write(2, "1")
	c.down(0, 1, 2)
	c.keep("backup", 0, 1, 2)
	c.resume(0, 1, 2)
	return c
}

// write adds the last letter to each file, which must then have them all.
func (c backedUp) write(host int, all string) {
	c.t.Helper()
	if got := run(c.t, on(c.t, c.hosts[host], "exec", c.program, all[len(all)-1:])); got != strings.Repeat(all+" ", lettered) {
		c.t.Fatalf("the files have %q, and should have %q", got, all)
	}
}

func (c backedUp) down(hosts ...int) {
	run(c.t, on(c.t, c.hosts[2], "down"))
	for _, host := range hosts {
		c.running[host].ends(0)
	}
}

func (c backedUp) resume(hosts ...int) {
	for _, host := range hosts {
		c.start(host)
	}
	c.running[2].awaitSaid("ready")
}

func (c backedUp) keep(name string, hosts ...int) {
	for _, host := range hosts {
		run(c.t, exec.Command("cp", "-a", c.hosts[host].State, c.hosts[host].State+"."+name))
	}
}

func (c backedUp) putBack(name string, hosts ...int) {
	for _, host := range hosts {
		state := c.hosts[host].State
		must(0, os.RemoveAll(state))(c.t)
		must(0, os.Rename(state+"."+name, state))(c.t)
	}
}

// replace has a new host take the place of one.
func (c backedUp) replace(old int) {
	t, host := c.t, len(c.hosts)
	c.hosts = append(c.hosts, &rig.Chip{Binary: rookery(t).With(store.HomeVariable, c.store(host)), State: fmt.Sprint(c.root, "/", host, "/state")})
	c.addresses, c.running = append(c.addresses, freeAddress(t)), append(c.running, nil)
	file := must(os.ReadFile(c.root + "/chip.toml"))(t)
	must(0, os.WriteFile(c.root+"/chip.toml", append(file, hostEntry(host, c.addresses[host])...), 0o600))(t)
	c.start(host).awaitSaid("hosts add")
	run(t, on(t, c.hosts[2], "hosts", "add", fmt.Sprint("h", host), c.addresses[host]))
	run(t, on(t, c.hosts[2], "hosts", "remove", fmt.Sprint("h", old)))
	c.stop(old)
}

func TestAHostOfAHistoryThatWasGivenUpStops(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.replace(0)
	c.write(2, "1x")
	c.down(1, 2, 3)
	c.putBack("backup", 0, 1, 2)
	c.resume(0, 1, 2)
	c.write(2, "12")
	c.start(3).awaitSaid("given up")
	c.running[3].ends(125)
	c.write(2, "123")
}

// The two are most of their own history's members, so they do not stop.
func TestTwoHostsOfAHistoryThatWasGivenUpUndoNothing(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.replace(0)
	c.replace(1)
	c.write(2, "1x")
	c.down(2, 3, 4)
	c.putBack("backup", 0, 1, 2)
	c.resume(0, 1, 2)
	c.write(2, "12")
	c.start(3).awaitSaid("runs")
	c.start(4).awaitSaid("runs")
	c.await(3, `h2 +\S+ +\d+ +unreachable`, "hosts", "list")
	c.running[3].awaitSaid("another history")
	c.write(2, "123")
	c.await(2, `(?s)h0 +\S+ +3 +up.*h1 +\S+ +3 +up`, "hosts", "list")
}

func TestAMemberWithADiskOfAHistoryThatWasGivenUpCatchesUp(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.write(2, "1x")
	c.down(0, 1, 2)
	c.keep("given-up", 0)
	c.putBack("backup", 0, 1, 2)
	c.resume(0, 1, 2)
	c.write(2, "12")
	c.down(0, 1, 2)
	c.putBack("given-up", 0)
	c.resume(0, 1, 2)
	c.write(0, "123")
}
