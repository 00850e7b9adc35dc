package instance_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

func TestAHostThatStartsWithAFastClockWaitsForAnother(t *testing.T) {
	const fast, skew = 1, 10 * time.Minute
	c, stops := startHosts(t, 3, 3)
	c.awaitWhole()
	c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{Skew: map[int]time.Duration{fast: skew}}))
	for id, stop := range stops {
		c.kill(id)
		stop()
	}
	restart := func(host int) {
		listener, err := net.Listen("tcp", c.Hosts[host])
		c.must(err)
		c.serveHost(host, listener)
		c.spawn(host, false)
	}
	status := func() instance.Status {
		for {
			if s, err := instance.Query(c.ctx, c.Chip, fast); err == nil {
				return s
			}
			c.must(c.ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	restart(fast)
	time.Sleep(1500 * time.Millisecond) // it has read its own clock twice
	if s := status(); s.Date != 0 {
		t.Errorf("alone, it takes the date to be %v", time.Unix(0, s.Date))
	}
	restart(0)
	restart(2)
	c.awaitWhole()
	a := c.attach(fast, fast)
	_, err := call(c.ctx, a, toy.Job{})
	c.must(errors.Join(err, a.Close()))
	s := status()
	if (s.ClockAhead - skew).Abs() > time.Second {
		t.Errorf("it says that its clock is %v ahead", s.ClockAhead)
	}
	for _, k := range s.Kernels {
		if k.Lead > time.Second {
			t.Errorf("kernel %d is %v ahead", k.ID, k.Lead)
		}
	}
}
