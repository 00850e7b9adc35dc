package sim_test

import (
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// hostOf returns where a kernel runs, or -1.
func (c *cramped) hostOf(kernel int) int {
	host := -1
	c.each(func(id int) {
		for _, k := range c.Status(id).Kernels {
			if k.ID == kernel && k.State == replica.Running {
				host = c.Layout().HostOf(id)
			}
		}
	})
	return host
}

// streamFor keeps a kernel's log growing for so long.
func (c *cramped) streamFor(kernel int, d time.Duration) {
	for end := c.Now().Add(d); c.Now().Before(end); {
		c.stream(kernel, 32<<10)
		c.must(c.RunFor(250 * time.Millisecond))
	}
}

func TestAKernelGoesToAHostThatCanSaveIt(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(2) {
		// With the greater room its own instance can keep a copy, and so would be handed the kernel back.
		for _, room := range []int64{8 * mib, 30 * mib} {
			c := beginCramped(t, sim.Options{Seed: seed, Capacity: 96 * mib, Hosts: 3})
			c.Occupy(0, 96*mib-room)
			c.grow(9*mib, 0)
			c.streamFor(0, 40*time.Second)
			if c.disk != machine.DiskHasRoom || c.hostOf(0) == 0 || c.takeovers() != 1 {
				t.Fatalf("seed %d, %d bytes: the machine was told %d, and runs on host %d after %d take-overs", seed, room, c.disk, c.hostOf(0), c.takeovers())
			}
			c.Occupy(0, 0)
			c.unharmed()
		}
	}
}

// Only one other host is there to answer.
func TestAKernelGoesToTheOneHostThatIsLeft(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 96 * mib, Hosts: 3})
	c.Occupy(0, 88*mib)
	c.Kill(c.Layout().Seats(0)[1])
	c.grow(9*mib, 0)
	c.streamFor(0, 20*time.Second)
	if c.disk != machine.DiskHasRoom || c.hostOf(0) == 0 {
		t.Errorf("the machine was told %d, and runs on host %d", c.disk, c.hostOf(0))
	}
}

func TestAKernelStaysWhereNoHostCanSaveIt(t *testing.T) {
	t.Parallel()
	c := beginCramped(t, sim.Options{Capacity: 96 * mib, Hosts: 3})
	for host := range 3 {
		c.Occupy(host, 80*mib)
	}
	c.grow(9*mib, 0)
	c.streamFor(0, 20*time.Second)
	if c.disk != machine.DiskIsOverrun || c.takeovers() != 0 {
		t.Errorf("the machine was told %d, after %d take-overs", c.disk, c.takeovers())
	}
	c.call(c.clients[0], toy.Job{})
	c.unharmed()
}

// Its own host has room for the logs and for the checkpoint, and so does not ail, but none for more files.
func TestAKernelGoesToWhereItsFilesCanGrow(t *testing.T) {
	t.Parallel()
	const capacity, little, much = 96 * mib, 55 * mib, 1000 * mib
	for _, row := range []struct {
		name  string
		free  []int64
		moves bool
	}{
		{"one small host", []int64{little, much, much}, true},
		{"two small hosts", []int64{little, little, much}, false},
		{"hosts that are much alike", []int64{little, 3 * little, 3 * little}, false},
	} {
		c := beginBulky(t, sim.Options{Capacity: capacity, Hosts: 3}, true)
		for host, free := range row.free {
			c.Occupy(host, capacity-free)
		}
		c.grow(9*mib, 0)
		c.streamFor(0, 15*time.Second)
		if refused, takeovers := c.disk >= machine.DiskIsFull, c.takeovers(); refused == row.moves || (c.hostOf(0) != 0) != row.moves || takeovers > 1 {
			t.Errorf("%s: the machine was told %d, and runs on host %d after %d take-overs", row.name, c.disk, c.hostOf(0), takeovers)
		}
		c.Occupy(0, 0)
		c.unharmed()
	}
}

// Its own instance has as much to replay as the stand-in had, and the kernel may be computing all the while.
func TestAKernelThatCannotBeSavedIsHandedBack(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		c := beginCramped(t, sim.Options{Seed: seed, Capacity: 96 * mib, Hosts: 3, Lossy: seed%4 > 1, Patience: 3 * time.Minute})
		for host := range 3 {
			c.Occupy(host, 66*mib)
		}
		c.grow(32*mib, 0)
		c.stream(0, mib)
		if seed%2 == 1 {
			c.clients[0].Send(forever.Encode())
		}
		c.Kill(0)
		c.must(c.RunUntil(func() bool { return c.hostOf(0) > 0 }))
		c.Restart(0)
		c.must(c.RunUntil(func() bool { return c.Status(0).Kernels != nil }))
		elected := c.Now()
		if c.unharmed(); c.Now().Sub(elected) > time.Second || c.DiskUse(0) > 4*mib || c.disk != machine.DiskHasRoom {
			t.Errorf("seed %d: it stood still for %v, its instance has %d bytes, and it was told %d", seed, c.Now().Sub(elected), c.DiskUse(0), c.disk)
		}
		c.call(c.clients[0], toy.Job{})
	}
}
