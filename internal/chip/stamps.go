package chip

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"rookery/internal/stamp"
)

// A benchmark has each host keep the stamps of its own instances, and gathers them afterwards.

func (c *Chip) stampsPath() string { return cmp.Or(os.Getenv(stamp.Variable), c.ownStampsPath()) }

func (c *Chip) ownStampsPath() string { return filepath.Join(c.State, "stamps") }

// KeepStamps has every host begin to record timed calls, or stop and forget them.
func (c *Chip) KeepStamps(ctx context.Context, keep bool) error {
	if keep {
		return c.everywhere(ctx, keepStamps, c.All())
	}
	return c.everywhere(ctx, dropStamps, c.All())
}

// Waits gathers the timed calls that the hosts have recorded. Their ends are given by this machine's clock.
func (c *Chip) Waits(ctx context.Context) (waits []stamp.Wait, err error) {
	date, err := c.Instances().Date(ctx)
	if err != nil {
		return nil, err
	}
	behind := time.Since(date)
	var mu sync.Mutex
	err = c.byHost(c.All(), func(host int, _ []int) error {
		o, err := c.ask(ctx, host, errand{Verb: stamps})
		mu.Lock()
		defer mu.Unlock()
		for _, w := range o.Waits {
			w.End = w.End.Add(behind)
			waits = append(waits, w)
		}
		return err
	})
	return waits, err
}
