package chip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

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
	if lookout == nil {
		lookout = &Lookout{Tell: func(Holdup) {}}
	}
	for o := (outlook{}); wait.Sleep(ctx, glancePeriod); {
		before := o.At
		if o = c.nextOutlook(ctx, o, lookout.Via); o.At.Equal(before) || ctx.Err() != nil {
			continue
		}
		if o.HasTrouble { // it may have passed
			if err := c.diagnose(c.query(ctx, slices.DeleteFunc(slices.Clone(o.Troubled), func(id int) bool { return !c.Layout().Exists(id) }), controller.Glance)); err != nil {
				return err
			}
		}
		lookout.see(o.Holdup.through(lookout.Via), time.Now())
	}
	return nil
}

// watchHere is Watch for this host's own instances.
func (c *Chip) watchHere(ctx context.Context) (err error) {
	for turn := uint(0); err == nil && wait.Sleep(ctx, glancePeriod); turn++ {
		if some := c.glance(ctx, c.Local(), turn); len(some) > 0 {
			err = c.diagnose(some)
		}
	}
	return err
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
