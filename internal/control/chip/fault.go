package chip

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/wait"
)

// Kill ends instances with SIGKILL. They stay down until Restart.
func (c *Chip) Kill(ids ...int) error { return c.everywhere(context.Background(), kill, ids) }

// Stop ends instances cleanly. They stay down until Restart.
func (c *Chip) Stop(ids ...int) error { return c.everywhere(context.Background(), stopCleanly, ids) }

// Wipe kills instances and empties their disks. They stay down until Restart.
func (c *Chip) Wipe(ids ...int) error { return c.everywhere(context.Background(), wipe, ids) }

// CutPower lets the chip run for a while, kills every instance, and takes from their files at random what they had not synced
// meanwhile. It returns how many bytes that was. The instances stay down until Up, which then rolls the chip back.
func (c *Chip) CutPower(ctx context.Context, after time.Duration, random *rand.Rand) (unsynced int64, err error) {
	if err := c.CheckUsable(); err != nil {
		return 0, err
	}
	err = c.Exclusively(func() error {
		outage, err := instance.PrepareOutage(c.Instances())
		if err != nil {
			return err
		}
		defer outage.Cancel()
		if !wait.Sleep(ctx, after) {
			return ctx.Err()
		}
		if err = c.processes().Kill(ctx, c.Local()); err == nil {
			unsynced, err = outage.Strike(random)
		}
		return err
	})
	return unsynced, err
}

// Restart kills those of the instances that are running, and starts them all. It returns when their
// processes exist; Ready tells when they have caught up.
func (c *Chip) Restart(ids ...int) error { return c.everywhere(context.Background(), restart, ids) }

// Pause freezes instances with SIGSTOP.
func (c *Chip) Pause(ids ...int) error { return c.everywhere(context.Background(), pause, ids) }

// Resume wakes paused instances.
func (c *Chip) Resume(ids ...int) error { return c.everywhere(context.Background(), resume, ids) }

func (c *Chip) restartHere(ctx context.Context, ids []int) error {
	// With no supervisor a new one would be this program, and so would its instances.
	if noSupervisor := c.SupervisorProcess().PID() == 0; c.processes().IsDown() || noSupervisor && len(c.Hosts) > 0 {
		return cmp.Or(c.CheckUsable(), errors.New("the chip is being taken down"))
	} else if noSupervisor && c.CheckBuild() != nil {
		return c.CheckBuild()
	}
	if err := cmp.Or(c.FindMixture()); err != nil && len(c.Hosts) == 0 { // one host of several is one old disk
		return err
	}
	return c.processes().Restart(ctx, ids)
}

// Cut drops all traffic between these instances and the others, on top of earlier cuts. If no keeper is
// named, they all stay with the larger side.
func (c *Chip) Cut(ids ...int) error {
	if layout := c.Layout(); 2*len(ids) > layout.Kernels && !slices.ContainsFunc(ids, layout.IsKeeper) {
		ids = slices.Concat(ids, c.All()[layout.Kernels:])
	}
	return c.changeNetwork(ids, func(f *hostnet.Faults) { f.Cuts = append(f.Cuts, ids) })
}

// Mute drops all that these instances send to the others, and lets them hear: a one-way cut.
func (c *Chip) Mute(ids ...int) error {
	return c.changeNetwork(ids, func(f *hostnet.Faults) { f.Mute = append(f.Mute, ids...) })
}

// Delay holds every message between instances for so long.
func (c *Chip) Delay(d time.Duration) error {
	return c.changeNetwork(nil, func(f *hostnet.Faults) { f.Delay = d })
}

// Heal ends all cuts, of links too, and any delay, skew or fault of a disk.
func (c *Chip) Heal() error {
	return c.changeNetwork(nil, func(f *hostnet.Faults) { *f = hostnet.Faults{} })
}

func (c *Chip) changeNetwork(ids []int, change func(*hostnet.Faults)) error {
	if err := c.CheckInstances(ids...); err != nil {
		return err
	}
	return c.Exclusively(func() error {
		f, err := c.faults(context.Background())
		if err != nil {
			return err
		}
		change(&f)
		return hostnet.SetFaults(c.Instances(), f)
	})
}

// SlowDisk adds so much to each sync on some hosts, all in one change.
func (c *Chip) SlowDisk(d time.Duration, hosts ...int) error {
	return c.changeNetwork(nil, func(f *hostnet.Faults) { setDelays(&f.SlowDisks, d, hosts) })
}

// SlowNetwork adds so much to each round trip between one of some hosts and another.
func (c *Chip) SlowNetwork(d time.Duration, hosts ...int) error {
	return c.changeNetwork(nil, func(f *hostnet.Faults) { setDelays(&f.SlowNetworks, d, hosts) })
}

func setDelays(delays *map[int]time.Duration, d time.Duration, hosts []int) {
	if *delays == nil {
		*delays = map[int]time.Duration{}
	}
	for _, host := range hosts {
		if (*delays)[host] = d; d == 0 {
			delete(*delays, host)
		}
	}
}

// FillDisk has every write of a host's instances fail for want of room.
func (c *Chip) FillDisk(host int) error {
	return c.changeNetwork(nil, func(f *hostnet.Faults) { f.FullDisks = append(f.FullDisks, host) })
}
