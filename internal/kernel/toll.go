package kernel

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/riscv"
)

// The survival layer measures slices and windows in ticks, at the rate of the last. If a quick loop were followed by one of
// costly instructions at one tick each, the kernel would be deaf for minutes, and an heir would need far longer to run the window in full.
// So the code that a thread runs is gauged now and then, and its instructions move the kernel's position on by what they may cost.
//
// Invariant: only the position has the toll. No decision and no clock sees it, and a thread is gauged at places that follow
// from its own ticks, so where else the core stops changes nothing.

// toll is how far the position is ahead of the node's Ticks.
type toll struct{ ticks uint64 }

var tollPart = node.NewPart(func(*node.Node) *toll { return new(toll) })

// A stretch between two gaugings takes at most about a second, whatever it turns out to hold.
const (
	longestStretch = 8 << 20 // instructions, or bytes of a vector register
	// One that has vectors is gauged more often while it is young, or thousands of short ones would never be.
	stretchesInLife, shortestStretch = 8, 4096
)

func stretchOf(t *proc.Thread) uint64 {
	if t.Vectors == nil {
		return longestStretch
	}
	return min(max(t.Gauge.At/stretchesInLife, shortestStretch), longestStretch/uint64(t.Vectors.Size()))
}

// affordable is how many instructions take a thread to a target position, or to its next gauging.
func (k *Kernel) affordable(t *proc.Thread, target uint64) uint64 {
	g := &t.Gauge
	if t.Ticks-g.At >= stretchOf(t) {
		g.At, g.Toll = t.Ticks, riscv.MeanCost(t.Process.Space, &t.Registers, t.Vectors)-1
	}
	return min((target-k.Ticks()-1)/(1+g.Toll)+1, g.At+stretchOf(t)-t.Ticks)
}
