// Package wait waits by the real clock, until a context ends.
package wait

import (
	"context"
	"time"
)

// Sleep reports false if ctx is done first.
// Sleep reports whether so much time has passed before ctx has ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Until polls, ever more slowly, until done returns true or ctx ends.
func Until(ctx context.Context, done func() bool) error {
	for pause := time.Millisecond; !done(); pause = min(pause*3/2, 200*time.Millisecond) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
	}
	return nil
}
