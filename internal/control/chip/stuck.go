package chip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rookery/internal/replication/instance"
)

// A seat whose disk lacks something waits for another's copy, and never refuses. On one machine no host can come back with one.
// So once all instances answer, and some have long lacked the same, only the operator can help a kernel that has too few good disks.

const stuckAfter = 10 * time.Second

var errStuck = errors.New("the chip is up, and waits")

// A stuckWatch is for one who waits for a chip.
type stuckWatch struct {
	lacking []string
	since   time.Time
}

// check is given all the instances that are not up, and perhaps others.
func (w *stuckWatch) check(ctx context.Context, c *Chip, instances []InstanceStatus) error {
	var lacking []string
	for _, inst := range instances {
		if inst.State != instance.Up && inst.State != instance.CatchingUp || len(c.Hosts) > 1 {
			lacking = nil
			break
		} else if inst.Reason != "" {
			lacking = append(lacking, inst.Reason)
		}
	}
	if !slices.Equal(lacking, w.lacking) {
		w.lacking, w.since = lacking, time.Now()
	}
	if len(lacking) == 0 || time.Since(w.since) < stuckAfter {
		return nil
	}
	w.since = time.Now()
	losses, err := c.FindLosses(ctx, false)
	if err != nil || len(losses.Kernels) == 0 || c.hasCuts(ctx) || ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("too few disks of kernels %s are good: %s; %w: put that back, or see `rookery give-up --help`", spans(losses.Kernels), lacking[0], errStuck)
}
