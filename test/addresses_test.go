package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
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

func TestDownStopsAHostThatIsAddedMeanwhile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, "[[cores]]\ntype = 'a'\ncount = 5\n")
	silent := must(net.Listen("tcp", "127.0.0.1:0"))(t) // holds `down` up while it asks who the hosts are
	defer silent.Close()
	run(t, on(t, c.hosts[0], "hosts", "add", "silent", silent.Addr().String()))
	c.startAnother().awaitSaid("hosts add")

	cmd := on(t, c.hosts[0], "down")
	cmd.Args = []string{cmd.Args[0], "down", "--connect", c.addresses[0], "--key", c.root + "/chip.toml.key"} // with no folder to learn from
	down := begin(t, cmd)
	if !eventually(func() bool { return isCalling(cmd.Process.Pid, silent.Addr().(*net.TCPAddr).Port) }) {
		t.Fatal("down never asks the silent host")
	}
	time.Sleep(time.Second) // for the others to answer
	must(0, cmd.Process.Signal(syscall.SIGSTOP))(t)
	run(t, on(t, c.hosts[0], "hosts", "add", "h3", c.addresses[3]))
	silent.Close()
	must(0, cmd.Process.Signal(syscall.SIGCONT))(t)
	down.ends(0)
	c.running[3].ends(0)
}

// startAnother starts a host that the chip does not know.
func (c *cluster) startAnother() *session {
	host := len(c.hosts)
	c.hosts = append(c.hosts, &rig.Chip{Binary: c.hosts[0].Binary, State: fmt.Sprint(c.root, "/", host, "/state")})
	c.addresses, c.running = append(c.addresses, freeAddress(c.t)), append(c.running, nil)
	file := must(os.ReadFile(c.root + "/chip.toml"))(c.t)
	must(0, os.WriteFile(c.root+"/chip.toml", append(file, hostEntry(host, c.addresses[host])...), 0o600))(c.t)
	return c.start(host)
}

// isCalling reports whether a process has a connection to a port.
func isCalling(pid, port int) bool {
	table, _ := os.ReadFile("/proc/net/tcp")
	fds, _ := filepath.Glob(fmt.Sprint("/proc/", pid, "/fd/*"))
	for line := range strings.Lines(string(table)) {
		if f := strings.Fields(line); strings.HasSuffix(f[2], fmt.Sprintf(":%04X", port)) {
			for _, fd := range fds {
				if target, _ := os.Readlink(fd); target == "socket:["+f[9]+"]" {
					return true
				}
			}
		}
	}
	return false
}

// A host closes its port as it enrols. Here a forwarder keeps it closed, from the first greeting on.
func TestAddWaitsForAHostThatClosesItsPort(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, "[[cores]]\ntype = 'a'\ncount = 5\n")
	c.startAnother().awaitSaid("hosts add")
	port := must(net.Listen("tcp", freeAddress(t)))(t)
	defer port.Close()
	// By another name, so that it never gets any further.
	add := begin(t, on(t, c.hosts[0], "hosts", "add", "other", port.Addr().String()))
	far, near := must(port.Accept())(t), must(net.Dial("tcp", c.addresses[3]))(t)
	defer far.Close()
	defer near.Close()
	port.Close()
	go io.Copy(far, near)
	go io.Copy(near, far)
	add.awaitSaid("taking host other in")
}
