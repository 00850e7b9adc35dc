package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"rookery/internal/replication/instance"
)

// processTimeout bounds the wait for Linux to end, pause or start a process.
const processTimeout = time.Minute

// ParseInstances reads lists of instances such as "0,3,8-11".
func (c *Chip) ParseInstances(lists ...string) (ids []int, err error) {
	for item := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		from, to, isRange := strings.Cut(item, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if err1 != nil || err2 != nil || first > last {
			return nil, fmt.Errorf("%q is neither an instance nor a range: write them like 0,3,8-11", item)
		}
		if err := c.CheckInstances(first, last); err != nil {
			return nil, err
		}
		for id := first; id <= last; id++ {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// CheckInstances fails unless the chip has these instances.
func (c *Chip) CheckInstances(ids ...int) error {
	layout := c.Layout()
	for _, id := range ids {
		if count := layout.Instances(); id < 0 || id >= count {
			return fmt.Errorf("there is no instance %d: this chip has 0 to %d", id, count-1)
		} else if !layout.Exists(id) {
			return fmt.Errorf("instance %d was a keeper on host %s, which is no member", id, c.hostName(layout.HostOf(id)))
		}
	}
	return nil
}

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
	err = c.exclusively(func() error {
		outage, err := instance.PrepareOutage(c.Instances())
		if err != nil {
			return err
		}
		defer outage.Cancel()
		if !sleep(ctx, after) {
			return ctx.Err()
		}
		if err = c.killHere(ctx, c.local()); err == nil {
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

func (c *Chip) killHere(ctx context.Context, ids []int) error {
	for _, id := range ids {
		if err := c.process(id).hold(); err != nil {
			return err
		}
	}
	return stop(ctx, c.processes(ids), syscall.SIGKILL)
}

// stopHere is killHere for instances that may first write what they hold only in memory.
func (c *Chip) stopHere(ctx context.Context, ids []int) error {
	for _, id := range ids {
		if err := c.process(id).hold(); err != nil {
			return err
		}
	}
	graceful, cancel := context.WithTimeout(ctx, processTimeout/2)
	defer cancel()
	_ = stop(graceful, c.processes(ids), syscall.SIGTERM) // those that are left are killed
	return c.killHere(ctx, ids)
}

func (c *Chip) wipeHere(ctx context.Context, ids []int) error {
	if err := c.killHere(ctx, ids); err != nil {
		return err
	}
	for _, id := range ids {
		dir := c.Instances().Dir(id)
		if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Chip) restartHere(ctx context.Context, ids []int) error {
	// With no supervisor a new one would be this program, and so would its instances.
	if noSupervisor := c.supervisor().pid() == 0; c.isDown() || noSupervisor && len(c.Hosts) > 0 {
		return cmp.Or(c.CheckUsable(), errors.New("the chip is being taken down"))
	} else if noSupervisor && c.checkBuild() != nil {
		return c.checkBuild()
	}
	if err := cmp.Or(c.findMixture()); err != nil && len(c.Hosts) == 0 { // one host of several is one old disk
		return err
	}
	err := errors.Join(c.killHere(ctx, ids), c.clearTrouble())
	for _, id := range ids {
		err = errors.Join(err, c.process(id).release())
	}
	if err = errors.Join(err, c.wakeSupervisor(ctx)); err != nil {
		return err
	}
	for _, id := range ids {
		// If the hosts change meanwhile, it may be for another to start, or for none.
		if until(ctx, func() bool { return c.process(id).pid() != 0 || c.trouble() != nil || !slices.Contains(c.local(), id) }) != nil {
			return fmt.Errorf("instance %d did not start: see %s", id, c.supervisor().log())
		}
	}
	return cmp.Or(c.trouble(), c.CheckInstances(ids...))
}

func (c *Chip) pauseHere(ctx context.Context, ids []int) error {
	var err error
	// The signal is repeated, since a resume takes no lock and may undo it before it has been seen to work.
	stopped := until(ctx, func() bool {
		var pids []int
		pids, err = c.signal(ids, syscall.SIGSTOP)
		return !slices.ContainsFunc(pids, func(pid int) bool { return !isPaused(pid) && !hasEnded(pid) })
	})
	return cmp.Or(err, stopped)
}

func (c *Chip) resumeHere(ids []int) error {
	_, err := c.signal(ids, syscall.SIGCONT)
	return err
}

// signal returns the pids of those instances that had a process.
func (c *Chip) signal(ids []int, sig syscall.Signal) (pids []int, err error) {
	for _, id := range ids {
		pid, err := c.process(id).signal(sig)
		if err != nil {
			return nil, err
		}
		if pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// Cut drops all traffic between these instances and the others, on top of earlier cuts. If no keeper is
// named, they all stay with the larger side.
func (c *Chip) Cut(ids ...int) error {
	if layout := c.Layout(); 2*len(ids) > layout.Kernels && !slices.ContainsFunc(ids, layout.IsKeeper) {
		ids = slices.Concat(ids, c.All()[layout.Kernels:])
	}
	return c.changeNetwork(ids, func(f *instance.Faults) { f.Cuts = append(f.Cuts, ids) })
}

// Mute drops all that these instances send to the others, and lets them hear: a one-way cut.
func (c *Chip) Mute(ids ...int) error {
	return c.changeNetwork(ids, func(f *instance.Faults) { f.Mute = append(f.Mute, ids...) })
}

// Delay holds every message between instances for so long.
func (c *Chip) Delay(d time.Duration) error {
	return c.changeNetwork(nil, func(f *instance.Faults) { f.Delay = d })
}

// Heal ends all cuts, of links too, and any delay, skew or fault of a disk.
func (c *Chip) Heal() error {
	return c.changeNetwork(nil, func(f *instance.Faults) { *f = instance.Faults{} })
}

func (c *Chip) changeNetwork(ids []int, change func(*instance.Faults)) error {
	if err := c.CheckInstances(ids...); err != nil {
		return err
	}
	return c.exclusively(func() error {
		f, err := c.faults(context.Background())
		if err != nil {
			return err
		}
		change(&f)
		return instance.SetFaults(c.Instances(), f)
	})
}
