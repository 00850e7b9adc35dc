package instance

import (
	"testing"
	"time"
)

func TestGarbageIsAmpleOnlyWhileCollectionsWouldBeFrequent(t *testing.T) {
	t.Parallel()
	c := collections{allowance: 64 << 20, large: 1 << 30, percent: usualGarbage}
	for i, step := range []struct {
		gap  time.Duration
		live uint64
		want int
	}{
		{time.Hour, 20 << 20, 100}, {time.Second, 20 << 20, 100}, {time.Second, 20 << 20, 100}, {time.Second, 20 << 20, 300},
		{11 * time.Second, 30 << 20, 200}, {7 * time.Second, 30 << 20, 200}, {9 * time.Second, 30 << 20, 100},
		{time.Second, 30 << 20, 100}, {time.Second, 2 << 30, 50},
	} {
		if c.percent = c.choose(int64(step.gap), step.live); c.percent != step.want {
			t.Errorf("after collection %d, %d%% of garbage is allowed, and not %d%%", i, c.percent, step.want)
		}
	}
}
