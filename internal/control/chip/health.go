package chip

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// Watch asks so many instances a second how they are, in turn, so that it costs a large chip little.
const watchedEachSecond = 32

var errTakenDown = errors.New("the chip was taken down before it was ready")

// Ready returns when every instance is up and every kernel runs, or with the reason why that will
// never be. It waits for as long as a fault lasts, unless the chip is stuck (stuck.go).
func (c *Chip) Ready(ctx context.Context) (err error) {
	waiting := c.All() // spares those that are up from being asked again and again
	mind := c.processes().Minder(ctx)
	var stuck stuckWatch
	stopped := wait.Until(ctx, func() bool {
		if c.processes().IsDown() {
			err = errTakenDown
			return true
		}
		if err = mind(); err != nil {
			return true
		}
		layout := c.Layout()
		asked := c.query(ctx, slices.DeleteFunc(waiting, func(id int) bool { return !layout.Exists(id) }), controller.Glance)
		waiting = waiting[:0]
		for _, inst := range asked {
			if inst.State != instance.Up {
				waiting = append(waiting, inst.ID)
			}
		}
		if err = c.diagnose(asked); err != nil {
			return true
		}
		if len(waiting) == 0 {
			s := c.Inspect(ctx)
			asked = s.All() // one that was up may have found damage since
			if err = c.diagnose(asked); err != nil || s.Ready() {
				return true
			}
		}
		err = stuck.check(ctx, c, asked)
		return err != nil
	})
	if stopped != nil {
		return fmt.Errorf("the chip is not ready (see `rookery status %s`): %w", c.Flags(), stopped)
	}
	return err
}

// verifyDisks is for a chip that is ready. It returns once every instance has read all its files back since the call, and has mended them.
func (c *Chip) verifyDisks(ctx context.Context) (err error) {
	began, verified := time.Now(), map[int]bool{}
	stopped := wait.Until(ctx, func() bool {
		var due []int
		since, amiss := time.Since(began), false
		for _, inst := range c.query(ctx, slices.DeleteFunc(c.All(), func(id int) bool { return verified[id] }), controller.Glance) {
			switch {
			case inst.State != instance.Up:
				amiss = true
			case inst.verifiedAgo == 0 || inst.verifiedAgo > since:
				due = append(due, inst.ID)
			default:
				verified[inst.ID] = true
			}
		}
		if c.query(ctx, due, controller.Verify); amiss {
			err = c.Ready(ctx)
		}
		return err != nil || len(due) == 0 && !amiss
	})
	if stopped != nil {
		return fmt.Errorf("the chip runs, but its files have not all been read back: %w", stopped)
	}
	return err
}

// runsWithoutSome is for a chip on one host that will not be ready. It reports whether that is only because a minority of each
// kernel's seats has failed, and then returns once the kernels run that can be recovered without those.
func (c *Chip) runsWithoutSome(ctx context.Context) (runs bool) {
	layout, failed, mind := c.Layout(), map[int]bool{}, c.processes().Minder(ctx)
	_ = wait.Until(ctx, func() bool { // if it is interrupted, the chip does not run
		if c.processes().IsDown() || mind() != nil {
			return true
		}
		s, cannotStart, done := c.Inspect(ctx), c.processes().Trouble() != nil, true
		for _, inst := range s.All() {
			answers := inst.State == instance.Up || inst.State == instance.CatchingUp
			switch {
			case inst.State == instance.Failed || inst.State == Down && cannotStart:
				failed[inst.ID] = true
			case c.troubleOf(inst) != nil:
				return true
			case inst.State == instance.Up:
				delete(failed, inst.ID)
			}
			done = done && (answers || failed[inst.ID])
		}
		for kernel, k := range s.Kernels {
			seats := layout.Seats(kernel)
			out := len(slices.DeleteFunc(slices.Clone(seats), func(id int) bool { return !failed[id] }))
			if 2*out >= len(seats) {
				return true
			}
			recovers := out == 0 || out+1 <= len(seats)/2 // one more disk may be old (replica/absent.go)
			done = done && (k.State == instance.Running || !recovers)
		}
		runs = done && (len(failed) > 0 || !cannotStart)
		return done || len(failed) == 0 && cannotStart
	})
	return runs
}

// Watch returns the first trouble that will not mend by itself, such as a halted kernel or a full
// disk, or nil when ctx is done.
func (c *Chip) Watch(ctx context.Context) error { return c.WatchWith(ctx, nil) }

// WatchWith is Watch, and meanwhile tells of troubles that may mend.
func (c *Chip) WatchWith(ctx context.Context, lookout *Lookout) error {
	return c.watch(ctx, c.All, lookout)
}

func (c *Chip) watch(ctx context.Context, which func() []int, lookout *Lookout) error {
	for wait.Sleep(ctx, time.Second) {
		// All watchers look at the same instances in any one second, and only the first need do so if it finds nothing amiss.
		second := time.Now().Truncate(time.Second)
		if note, err := os.Stat(c.Path(allWellName)); err == nil && note.ModTime().Equal(second) && lookout.isAtEase() {
			continue
		}
		groups := slices.Collect(slices.Chunk(which(), watchedEachSecond))
		if len(groups) == 0 {
			continue
		}
		some := c.query(ctx, groups[uint64(second.Unix())%uint64(len(groups))], controller.Glance)
		if err := c.diagnose(some); err != nil {
			return err
		}
		if lookout == nil {
			continue
		}
		if lookout.isAtEase() && !slices.ContainsFunc(some, InstanceStatus.isAmiss) && !c.hasCuts(ctx) {
			c.noteAllWell(second)
		} else {
			lookout.see(ctx, c)
		}
	}
	return nil
}

// allWellName is an empty file, whose time is the last second in which a watcher found nothing amiss.
const allWellName = "all-well"

// noteAllWell may fail, which only leaves the others to look for themselves.
func (c *Chip) noteAllWell(second time.Time) {
	if !c.IsOutside() && !c.IsTemporary() && os.WriteFile(c.Path(allWellName), nil, 0o600) == nil {
		_ = os.Chtimes(c.Path(allWellName), second, second)
	}
}

// diagnose returns the first trouble among some instances.
func (c *Chip) diagnose(instances []InstanceStatus) error {
	for _, inst := range instances {
		if err := c.troubleOf(inst); err != nil {
			return err
		}
	}
	return c.processes().Trouble()
}

func (c *Chip) troubleOf(inst InstanceStatus) error {
	switch inst.State {
	case instance.Refused:
		return fmt.Errorf("instance %d refuses to run: %s", inst.ID, inst.Reason)
	case instance.Failed:
		if inst.waitsForRoom && len(c.Hosts) >= replica.LeastHosts {
			return nil // the other hosts have disks of their own
		}
		return fmt.Errorf("instance %d has failed: %s", inst.ID, inst.Reason)
	}
	if inst.lostFile && len(inst.leads) > 0 {
		return fmt.Errorf("instance %d waits for %s; the chip then goes on by itself", inst.ID, inst.awaited)
	}
	for _, k := range inst.leads {
		if k.State == instance.Halted {
			return errors.New(k.Reason)
		}
	}
	return nil
}
