package chip

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rookery/internal/harness/stamp"
	"rookery/internal/replication/instance"
)

// A benchmark has each host keep the stamps of its own instances, and gathers them afterwards.

func (c *Chip) stampsPath() string { return cmp.Or(os.Getenv(stamp.Variable), c.ownStampsPath()) }

func (c *Chip) ownStampsPath() string { return filepath.Join(c.State, "stamps") }

// Stamps are the timed calls of one benchmark. The chip goes on without some of its hosts, and so do they.
type Stamps struct {
	chip *Chip
	// began has the members at the start: one that has left since may have timed calls too.
	began []int
}

// Stamps returns those of a benchmark that is about to begin.
func (c *Chip) Stamps() *Stamps { return &Stamps{c, c.Layout().Members()} }

// Keep has every host begin to record timed calls, or stop and forget them. One that misses the beginning is missing
// from Waits. One that misses the end goes on keeping them, until the next benchmark ends.
func (s *Stamps) Keep(ctx context.Context, keep bool) {
	v := dropStamps
	if keep {
		v = keepStamps
	}
	s.askAll(ctx, v, func(outcome) {})
}

// Waits gathers the timed calls that the hosts have recorded, and counts the hosts that could give none. Their ends
// are given by this machine's clock.
func (s *Stamps) Waits(ctx context.Context) (waits []stamp.Wait, missing int, err error) {
	date, err := instance.AskDate(ctx, s.chip.Instances())
	if err != nil {
		return nil, 0, err
	}
	behind := time.Since(date)
	missing = s.askAll(ctx, stamps, func(o outcome) {
		for _, w := range o.Waits {
			w.End = w.End.Add(behind)
			waits = append(waits, w)
		}
	})
	return stamp.Earliest(waits, missing == 0), missing, context.Cause(ctx)
}

// askAll gives take one outcome at a time, and counts the hosts that failed.
func (s *Stamps) askAll(ctx context.Context, v verb, take func(outcome)) (failed int) {
	s.chip.peers().catchUp(ctx)
	hosts := slices.Concat(s.began, s.chip.Layout().Members())
	slices.Sort(hosts)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, host := range slices.Compact(hosts) {
		wg.Go(func() {
			o, err := s.chip.ask(ctx, host, rpc{Verb: v})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed++
			} else {
				take(o)
			}
		})
	}
	wg.Wait()
	return failed
}

// readStamps fails on a host that has not been keeping them.
func (c *Chip) readStamps() ([]stamp.Wait, error) {
	if _, err := os.Stat(c.stampsPath()); err != nil {
		return nil, err
	}
	return stamp.Read(c.stampsPath())
}
