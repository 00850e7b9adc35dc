package ipc

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A pipe's 64 KiB would allow a stream between kernels only so much for each round trip. So one that has carried much is widened:
// writes that would block are taken in instead, up to MaxPipeSize. journal/pipelines.md has the reasons.
//
// Invariant: only a write that may block gets that room, and none does once a guest has asked for the pipe's size or set it. Polls,
// counts and refusals go by the size. So all that a guest can see is that such a write returns before its reader has made room.

// carriedPerWidth is how many times its width a pipe must have carried.
const carriedPerWidth = 4

// widen goes before a write.
func (p *pipe) widen(t *node.Task) {
	n, width := t.Node, p.ahead.Width()
	next := 2 * max(width, defaultPipeSize)
	if p.sizeKnown {
		next = p.size
	}
	switch isFar := t.From != n.ID || p.ahead.HasDistantReader(); {
	case width == 0 && !isFar:
	case !Plentiful(n):
		p.ahead.SetWidth(0)
	case isFar && width < next && next <= MaxPipeSize && p.written >= carriedPerWidth*int64(next) && n.Switches.Use(tuning.WidePipes):
		p.ahead.SetWidth(next)
	}
}

// roomFor is room for a write, which has more if it would otherwise wait.
func (p *pipe) roomFor(c *caps.Call, isPacket bool) int {
	if c.Nonblocking() || c.Spliced || isPacket || len(p.packets) > 0 {
		return p.room()
	}
	return p.room() + max(p.ahead.Width()-p.size, 0)
}
