package sched

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

// A Pin is sched_setaffinity on oneself. It waits at its source for as long as no allowed kernel answers.
//
// Invariant: only an answer fails it, never a silence. It begins at most one search at each kernel.
type Pin struct {
	// searches are those that have no answer yet.
	searches []*Search
	// unasked are the allowed kernels at which none has begun, and next is when to try those.
	unasked     node.Set
	began, next int64
}

// Step returns ErrWait, or nil if the thread will be on an allowed kernel before its next instruction. Otherwise nothing has
// changed: there is no room, which is EAGAIN, or the thread must first take a signal.
func (p *Pin) Step(t *proc.Thread, affinity node.Set) error {
	n := t.Task.Node
	if err := checkAffinity(t, affinity); err != nil {
		return err
	}
	allowed := proc.Context{Affinity: affinity, Needs: t.Needs}
	if p.searches == nil && t.Role == nil && !allowed.MayRunOn(n, n.ID) {
		p.began, p.unasked = n.Now(), affinity
		if affinity == nil {
			p.unasked = n.Everyone()
		}
		p.unasked = slices.DeleteFunc(slices.Clone(p.unasked), func(id node.ID) bool { return !allowed.MayRunOn(n, id) })
	}
	if p.searches != nil || p.unasked != nil {
		if err := p.reserve(t); err != nil {
			return err
		}
	}
	*t.ShownAffinity() = affinity
	return nil
}

func (p *Pin) reserve(t *proc.Thread) error {
	now := t.Task.Node.Now()
	if len(p.unasked) > 0 && now >= p.next {
		p.searches, p.next = append(p.searches, new(Search)), now+node.BriefPatience
	}
	for _, search := range slices.Clone(p.searches) {
		switch err := search.step(t.Task, t, wish{affinity: slices.Clone(p.unasked), mostMoved: mostMovedOnDemand, patience: machine.Never}); err {
		case nil:
			return nil
		case node.ErrWait:
			p.unasked.Remove(search.first)
		default:
			p.searches = slices.DeleteFunc(p.searches, func(other *Search) bool { return other == search })
		}
	}
	if len(p.searches) == 0 {
		return abi.EAGAIN
	}
	if len(p.unasked) > 0 {
		_ = t.Task.WakeAt(p.next)
	}
	return t.Task.AwaitSilent(p.began)
}
