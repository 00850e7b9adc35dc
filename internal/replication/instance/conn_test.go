package instance

import (
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
)

type frameCounter struct {
	handler
	frames int
}

func (c *frameCounter) fromInstance(int, []byte) { c.frames++ }

func TestOneTurnTakesAllThatTheExchangeHasSent(t *testing.T) {
	const frames, size = 100, 1000
	for role, isAll := range map[hostnet.Role]bool{hostnet.RoleExchange: true, hostnet.RoleInstance: false} {
		fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(fds[0])
		defer unix.Close(fds[1])
		var sent []byte
		for range frames {
			sent = hostnet.AppendFrame(sent, append(hostnet.AppendAddress(nil, 1, 0, replica.Urgent), make([]byte, size)...))
		}
		if count, err := unix.Write(fds[1], sent); count != len(sent) {
			t.Fatal(count, err)
		}
		counter := new(frameCounter)
		n := &network{handler: counter, buf: make([]byte, 8*size), far: far{known: make([]bool, 2)}}
		if drained := n.read(&conn{fd: fds[0], Hello: hostnet.Hello{Role: role, ID: 1}}); drained != isAll || counter.frames == frames != isAll {
			t.Errorf("one turn has taken %d of %d frames from a connection of role %v", counter.frames, frames, role)
		}
	}
}
