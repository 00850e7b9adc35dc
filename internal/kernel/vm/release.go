package vm

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A kernel that changes a range away from its home usually holds some of it. It gives that up before it asks,
// which saves the round trip of a recall. A grant may cross the request, so each side counts the grants
// between them, and the home spares the caller only if the counts agree.

// A release goes with a change whose caller has given up all that the change would recall.
type release struct {
	Made bool
	// Received is how many grants of the arena the caller had had by then.
	Received uint64
}

// smallRange is the most pages that are sent one way or the other to save a round trip.
const smallRange = 4

// countGrant is for the home.
func (o *Object) countGrant(to node.ID) {
	if o.space == nil {
		return
	}
	if o.granted == nil {
		o.granted = map[node.ID]uint64{}
	}
	o.granted[to]++
}

// release gives up what an unmap or a protect of [start, end) would recall, if that is cheap and no thread
// is about to use it.
func (a *arena) release(action Action, start, end uint64) release {
	o, pages := a.pages, spanOf(start, end)
	if o.atHome() || action != Unmap && action != Protect || o.memory.stakedUntil(o.id, pages) > a.node().Now() ||
		slices.ContainsFunc(o.memory.holds.held, func(h *hold) bool { return h.page.Object == o.id && pages.has(h.page.Index) }) {
		return release{}
	}
	if !a.node().Switches.Use(tuning.Releases) || action == Unmap && !o.releasePages(pages) {
		return release{}
	}
	a.remove(start, end)
	return release{true, o.received}
}

func (o *Object) releasePages(s span) bool {
	count := 0
	for _, p := range o.pages.each(s) {
		if p.mode == owned {
			count++
		}
		if count > smallRange || p.is(pageKept) && p.mode != owned || p.stay != notPassed {
			return false
		}
	}
	for index, p := range o.pages.each(s) {
		if p.mode == owned {
			o.surrender(index, p)
		}
		o.demote(index, p, absent)
		*p = page{ownerEpoch: p.ownerEpoch} // which a message on its way may name
	}
	o.pages.prune(s)
	return true
}

// holds reports whether the home may leave the caller out of a recall that it begins now.
func (r release) holds(o *Object, caller node.ID) bool {
	return r.Made && (o.granted[caller] == r.Received || failpoint.On(failpoint.SpareCrossedRelease))
}
