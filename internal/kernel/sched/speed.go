package sched

import "rookery/internal/kernel/node"

// speedometer measures how many ticks this kernel runs in a nanosecond, by the windows in which it never stopped.
type speedometer struct {
	// The present window began at these.
	began   int64
	beganAt uint64
	// Sums that decay.
	time  int64
	ticks uint64
}

const (
	speedMemory = 500 * node.Millisecond
	// A kernel that takes longer than slowestTick is waiting for the host. More kernels would only take its cores from others.
	slowestTick = 2 // nanoseconds
)

func (m *speedometer) beginWindow(n *node.Node, now int64, running bool) {
	if running {
		m.time, m.ticks = m.time+min(now-m.began, speedMemory), m.ticks+n.Ticks-m.beganAt
	}
	if m.time > speedMemory {
		m.time, m.ticks = m.time/2, m.ticks/2
	}
	m.began, m.beganAt = now, n.Ticks
}

// duration is how long so many ticks take.
func (m *speedometer) duration(ticks uint64) int64 {
	if m.ticks == 0 {
		return int64(ticks)
	}
	return int64(float64(ticks) * min(float64(m.time)/float64(m.ticks), slowestTick))
}
