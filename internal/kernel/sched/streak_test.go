package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func TestAStreakGrowsOnlyWhileCallsTakeLongerThanComputing(t *testing.T) {
	for _, c := range []struct {
		pause uint64 // after every tenth call
		grows bool
	}{{0, true}, {3 * streakTicks, true}, {10 * streakTicks, false}} {
		thread := &proc.Thread{Task: new(node.Task)}
		for call := range 2 * leastStreak {
			if call%10 == 0 {
				thread.Ticks += c.pause
			}
			extendStreak(thread)
			thread.Plans.Stalled = thread.Ticks
		}
		if streak := thread.Plans.Streak; (streak >= leastStreak) != c.grows {
			t.Errorf("with pauses of %d ticks, the streak is %d", c.pause, streak)
		}
	}
}
