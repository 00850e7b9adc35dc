package instance_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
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

// slowWire passes connections on to an address. While the gate is locked it passes nothing back, and lets no new one through.
func slowWire(c *testChip, to string, gate *sync.RWMutex) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	pass := func(near net.Conn) {
		defer near.Close()
		gate.RLock()
		far, err := net.Dial("tcp", to)
		if gate.RUnlock(); err != nil {
			return
		}
		defer far.Close()
		go func() {
			_, _ = io.Copy(far, near)
			_ = far.(*net.TCPConn).CloseWrite()
		}()
		for buf, count := make([]byte, 4096), 0; err == nil; {
			count, err = far.Read(buf)
			gate.RLock()
			_, _ = near.Write(buf[:count])
			gate.RUnlock()
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go pass(near)
		}
	}()
	return listener.Addr().String()
}

// A client makes a silent line anew when the hosts change, and that may take longer than the last call that a dead client gets.
func TestClientOutlastsASlowNewLine(t *testing.T) {
	c := newChip(t, 3, hostnet.Crash)
	c.Identity = "founder"
	c.serveHosts(3)
	c.awaitWhole()
	afar := c.Chip
	var gate sync.RWMutex
	afar.Hosts = []string{slowWire(c, c.Hosts[0], &gate), "127.0.0.1:1", "127.0.0.1:1"} // so that there is no way round
	a, err := instance.Attach(c.ctx, afar, 0, 0)
	c.must(err)
	gate.Lock()
	time.Sleep(3 * time.Second) // for the line to count as silent
	afar.Knowing([]members.Decree{{Wish: members.Wish{Host: 1, Name: "b", Address: afar.Hosts[1], Wanted: true}}})
	time.Sleep(7 * time.Second)
	gate.Unlock()
	_, err = call(c.ctx, a, toy.Job{Hops: 1})
	c.must(err)

	instance.Abandon(a) // which the toy counts as an unknown call
	c.await(0, func(s instance.Status) bool { return s.Kernels[0].Counters.UnknownCalls == 1 })
}

// Each fault lasts well past the last call that a dead client gets, and the client has no other way.
func TestClientOutlastsTheFaultsOfItsRelay(t *testing.T) {
	const long = 8 * time.Second
	for _, fault := range []string{"cut", "silent", "stopped"} {
		t.Run(fault, func(t *testing.T) {
			c := newChip(t, 3, hostnet.Crash)
			c.Identity = "founder" // or else no host is a relay
			stops := c.serveHosts(3)
			c.awaitWhole()
			var gate sync.RWMutex
			address, cut := wire(c, c.Hosts[0])
			afar := c.Chip
			if afar.Hosts = []string{address, "127.0.0.1:1", "127.0.0.1:1"}; fault != "cut" {
				afar.Hosts[0] = slowWire(c, c.Hosts[0], &gate)
			}
			a, err := instance.Attach(c.ctx, afar, 1, 1)
			c.must(err)
			defer a.Close()
			switch fault {
			case "cut":
				cut(long)
			case "silent":
				gate.Lock()
				time.Sleep(long)
				gate.Unlock()
			case "stopped":
				stops[0]()
				time.Sleep(long)
				listener, err := net.Listen("tcp", c.Hosts[0])
				c.must(err)
				c.serveHost(0, listener)
			}
			_, err = call(c.ctx, a, toy.Job{Hops: 1})
			c.must(err)
		})
	}
}
