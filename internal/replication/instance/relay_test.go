package instance_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

// valve passes connections on to an address. While it is frozen it takes all that comes and passes nothing, like a stopped process.
type valve struct {
	address string
	frozen  atomic.Bool
	calls   atomic.Int64
}

type throughValve struct {
	*valve
	to net.Conn
}

func (v throughValve) Write(b []byte) (int, error) {
	if v.frozen.Load() {
		return len(b), nil
	}
	return v.to.Write(b)
}

func newValve(c *testChip, to string) *valve {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	v := &valve{address: listener.Addr().String()}
	pump := func(to, from net.Conn) {
		if _, _ = io.Copy(throughValve{v, to}, from); !v.frozen.Load() {
			to.Close()
		}
	}
	go func() {
		for a, err := listener.Accept(); err == nil; a, err = listener.Accept() {
			v.calls.Add(1)
			if b, err := net.Dial("tcp", to); err == nil {
				go pump(a, b)
				go pump(b, a)
			}
		}
	}()
	return v
}

// startBehindValves also returns the chip as a machine sees it that has a valve before each of its three hosts.
func startBehindValves(t *testing.T) (c *testChip, afar hostnet.Chip, valves []*valve) {
	c = newChip(t, 3, hostnet.Crash)
	c.Identity = "founded" // or else no host is a relay
	c.serveHosts(3)
	c.awaitWhole()
	afar = c.Chip
	afar.Hosts = slices.Clone(c.Hosts)
	for host, address := range c.Hosts {
		valves = append(valves, newValve(c, address))
		afar.Hosts[host] = valves[host].address
	}
	return c, afar, valves
}

func TestClientLeavesAFrozenRelay(t *testing.T) {
	c, afar, valves := startBehindValves(t)
	valves[1].frozen.Store(true)
	valves[2].frozen.Store(true)
	a, err := instance.Attach(c.ctx, afar, 1, 1) // which goes round by host 0
	c.must(err)
	defer a.Close()
	valves[1].frozen.Store(false)
	valves[0].frozen.Store(true)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	_, err = call(ctx, a, toy.Job{Hops: 1})
	c.must(err)
}

func TestAHostThatAnswersIsNotGoneRound(t *testing.T) {
	c, afar, valves := startBehindValves(t)
	c.kill(1)
	began := time.Now()
	if _, err := instance.Query(c.ctx, afar, 1); err == nil {
		t.Fatal("a dead instance has answered")
	}
	// A host that is slow to answer is rightly gone round.
	if calls := valves[0].calls.Load() + valves[2].calls.Load(); calls > 0 && time.Since(began) < hostnet.NextWayAfter {
		t.Errorf("%d relays were called", calls)
	}
}
