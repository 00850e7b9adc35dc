package kernel

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/riscv"
)

// The survival layer measures slices and windows in ticks, at the rate of the last. If a quick loop were followed by one of
// costly instructions at one tick each, the kernel would be deaf for minutes, and an heir would need far longer to run the window in full.
// So a thread is gauged now and then, and its instructions move the kernel's position on by what they are expected to cost.
// The core counts what its vector instructions did cost, and if that is more, the position jumps by the rest.
//
// Invariant: only the position and a job's share (proc/shares.go) have the surcharge. No clock sees it. A thread is gauged, and the position jumps, only
// at places where every execution stops, so where else the core stops changes nothing.

type surcharge struct {
	ticks uint64 // by which the position is ahead of the node's Ticks
	owed  int64  // for work on vectors, less what has been paid, since the last place where it could jump
}

var surchargePart = node.NewPart(func(*node.Node) *surcharge { return new(surcharge) })

// sequelSurcharge is for each instruction of a syscalls.Sequel, which the kernel fetches and decodes anew every time.
const sequelSurcharge = 200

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
	if ran := t.Ticks - g.At; ran >= stretchOf(t) {
		g.At, g.Surcharge, g.Work = t.Ticks, max(riscv.MeanCost(t.Process.Space, &t.Registers)-1, g.Work/ran), 0
	}
	return min((target-k.Ticks()-1)/(1+g.Surcharge)+1, g.At+stretchOf(t)-t.Ticks)
}

// charge follows a run of the core. certain says that it has stopped at a trap, or for something that is due.
func (to *surcharge) charge(t *proc.Thread, executed uint64, certain bool) {
	g := &t.Gauge
	to.ticks += executed * g.Surcharge
	v := t.Vectors
	if v == nil {
		return
	}
	to.owed += int64(v.Work - executed*g.Surcharge)
	g.Work, v.Work = g.Work+v.Work, 0
	if certain || t.Ticks-g.At >= stretchOf(t) {
		to.ticks, to.owed = to.ticks+uint64(max(to.owed, 0)), 0
	}
}
