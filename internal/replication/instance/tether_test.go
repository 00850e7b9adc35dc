package instance

import (
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
)

func TestOnlyAClientsOwnHangUpIsItsDeath(t *testing.T) {
	for _, byClient := range []bool{true, false} {
		ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		c := &conn{fd: ends[0], Hello: hostnet.Hello{Role: hostnet.RoleTether}, token: 1}
		n := &network{byFD: make([]*conn, c.fd+1), buf: make([]byte, 1)}
		if unix.Close(ends[1]); byClient {
			n.read(c)
		} else {
			n.drop(c)
		}
		if died := len(n.lost) > 0; died != byClient || !c.closed {
			t.Errorf("the client has hung up: %t; it counts as dead: %t", byClient, died)
		}
	}
}
