package jit

import (
	"slices"

	"rookery/internal/riscv"
)

// Each entry of the jump cache is alone in its line of the host's cache, and an indirect jump that was mispredicted
// waits for that line. So in traces such a jump is promoted: its target is first compared with those that
// the samples mostly saw, which are then reached directly.

// jumpSample says that an indirect jump went from one offset to another. Its own offset is odd, as no other's is.
func jumpSample(from, to uint32) sample { return sample{from | 1, to} }

func (s sample) isJump() bool { return s.offset%2 != 0 }

const (
	// A jump compares with at most mostTargets, each of which it took at least once in rareTarget times.
	mostTargets, rareTarget = 4, 10
	// A call has only one place to return to. So it gets one target, if it missed that at most once in rareMiss times.
	rareMiss = 6
)

// findTargets adds labels for what it finds.
func (u *unit) findTargets(samples map[sample]int64) {
	seen := map[uint32][]sample{}
	for s := range samples {
		if from, to := s.offset&^1, s.instructions; s.isJump() && int(from) < len(u.text) && to%2 == 0 && u.label(int64(to)) {
			seen[from] = append(seen[from], s)
		}
	}
	u.targets = map[uint32][]uint32{}
	for from, jumps := range seen {
		slices.SortFunc(jumps, func(a, b sample) int {
			if samples[a] == samples[b] {
				return int(a.instructions) - int(b.instructions)
			}
			return int(samples[b] - samples[a])
		})
		var total int64
		for _, s := range jumps {
			total += samples[s]
		}
		in, _ := u.decode(from)
		for _, s := range jumps[:min(len(jumps), mostTargets)] {
			if in.Rd == riscv.RA && (total-samples[s])*rareMiss > total || samples[s]*rareTarget < total {
				break
			}
			u.targets[from] = append(u.targets[from], s.instructions)
		}
	}
}

// jumpToLikely goes to the guest address in rax, with nothing pending, if that is a likely target of n.
func (e *emitter) jumpToLikely(n *node) {
	if targets := e.targets[n.at]; e.hot && len(targets) > 0 {
		e.targetOffset()
		e.restoreWindow()
		for _, to := range targets {
			e.compareTarget(to)
			e.goTo(equal, int64(to))
		}
		e.address(rax, e.source, 0)
		e.op(add.from()|wide, rax, direct(rcx))
	}
}

// targetOffset puts in rcx the offset in the unit of the guest address in rax, which stays.
func (e *emitter) targetOffset() {
	if e.slot == riscv.NoSlot && fits32(-int64(e.start)) {
		e.sum(rcx, direct(rax), -int32(e.start))
		return
	}
	e.address(rcx, e.source, 0)
	e.op(unary|wide, neg, direct(rcx))
	e.op(add.from()|wide, rcx, direct(rax))
}

func (e *emitter) compareTarget(offset uint32) { e.immediate(cmp, wide, direct(rcx), int32(offset)) }
