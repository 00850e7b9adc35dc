package instance_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"rookery/internal/instance"
	"rookery/internal/machine/toy"
)

// wire passes connections on to an address. While it is cut it resets them, and lets no new one through.
func wire(c *testChip, to string) (address string, cut func(time.Duration)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	var whole sync.Mutex
	var conns []net.Conn
	pump := func(to, from net.Conn) {
		if _, err := io.Copy(to, from); err == nil {
			_ = to.(*net.TCPConn).CloseWrite()
		}
	}
	go func() {
		for a, err := listener.Accept(); err == nil; a, err = listener.Accept() {
			whole.Lock()
			if b, err := net.Dial("tcp", to); err == nil {
				conns = append(conns, a, b)
				go pump(a, b)
				go pump(b, a)
			}
			whole.Unlock()
		}
	}()
	return listener.Addr().String(), func(d time.Duration) {
		whole.Lock()
		defer whole.Unlock()
		for _, conn := range conns {
			_ = conn.(*net.TCPConn).SetLinger(0)
			conn.Close()
		}
		time.Sleep(d)
	}
}

func TestClientOutlastsBrokenConnection(t *testing.T) {
	c, _ := startHosts(t, 3, 3)
	c.awaitWhole()
	afar := c.Chip
	address, cut := wire(c, c.Hosts[0])
	afar.Hosts = slices.Concat([]string{address}, c.Hosts[1:])
	a, err := instance.Attach(c.ctx, afar, 0, 0)
	c.must(err)
	cut(8 * time.Second) // well past the last call that a dead client gets
	_, err = call(c.ctx, a, toy.Job{Hops: 1})
	c.must(err)

	instance.Abandon(a) // which the toy counts as an unknown call
	c.await(0, func(s instance.Status) bool { return s.Kernels[0].Counters.UnknownCalls == 1 })
}
