package sched

import (
	"math/bits"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// A process that does little but call one other kernel is drawn there, if that kernel is idle. A shell
// that reads lines from a terminal would otherwise make a round trip for each byte, and a walk of a tree several for each directory.

const (
	// Each streakTicks of computing take a call off a streak: they last about as long as a round trip.
	streakTicks = 50_000
	// A streak must be leastStreak calls long, and a call more for each page that would move. So it has
	// cost more than the move will, and a process that is drawn to and fro loses little.
	leastStreak = 256
	// For drawnTruce the balancer leaves it there. It would part a writer from the reader that it wakes.
	drawnTruce = node.Second
	// onlyIfIdle is the load of a wish that no kernel with any work will take.
	onlyIfIdle = 2
)

// extendStreak counts a call that has begun to wait for another kernel.
func extendStreak(t *proc.Thread) {
	p := &t.Plans
	if p.Callee != t.Task.Asked {
		p.Callee, p.Streak = t.Task.Asked, 0
	}
	p.Streak -= min(p.Streak, (t.Ticks-p.Stalled)/streakTicks)
	p.Streak++
	t.Attention = t.Attention || hasDoubled(p.Streak)
}

// hasDoubled picks the lengths at which to ask, so that a kernel that stays busy is seldom asked.
func hasDoubled(streak uint64) bool { return streak >= leastStreak && bits.OnesCount64(streak) == 1 }

// isDrawn reports whether a thread that is between calls should ask its callee for room.
func isDrawn(t *proc.Thread) bool {
	streak, p := t.Plans.Streak, t.Process
	if !hasDoubled(streak) || !free(t) || !p.Movable() || !t.MayRunOn(t.Task.Node, t.Plans.Callee) {
		return false
	}
	size := p.Space.Resident()
	return size <= mostMovedToBalance && streak >= leastStreak+size/vm.PageSize
}
