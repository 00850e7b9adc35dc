package vm

import (
	"fmt"
	"maps"
	"slices"

	"rookery/internal/kernel/node"
)

// Audit checks this package's invariants across a whole chip, given in order. Only a simulation can see
// every kernel at one moment, so it is for tests.
//
//   - Each page has one owner, or only readers, whose copies are equal.
//   - Each copy of a page or of a mapping is known to its home.
//   - No copy of a mapping allows what its home does not, and no known hole is mapped.
//   - Each loan is known to its home, and each guest to its partner.
func Audit(nodes []*node.Node) error {
	for _, n := range nodes {
		for _, o := range Of(n).objects() {
			home := Of(nodes[o.id.home]).peek(o.id)
			if o.atHome() || home == nil {
				continue // what is left of a space that has ended cannot be used
			}
			if err := auditPages(nodes, o, home); err != nil {
				return fmt.Errorf("kernel %d, object %v: %w", n.ID, o.id, err)
			}
			if err := auditMappings(o, home); err != nil {
				return fmt.Errorf("kernel %d, object %v: %w", n.ID, o.id, err)
			}
		}
	}
	return nil
}

func (m *Memory) objects() []*Object {
	var all []*Object
	for _, o := range m.files.Unordered() {
		all = append(all, o)
	}
	slices.SortFunc(all, func(a, b *Object) int { return byName(a.id.name, b.id.name) })
	return append(all, m.arenaPages()...)
}

func byName(a, b node.Name) int {
	return int(a.Serial<<16|uint64(a.Home)) - int(b.Serial<<16|uint64(b.Home))
}

func (m *Memory) arenaPages() (all []*Object) {
	for _, name := range slices.SortedFunc(maps.Keys(m.spaces), byName) {
		for _, a := range m.spaces[name].arenas {
			all = append(all, a.pages)
		}
	}
	return all
}

// peek is object, but learns nothing.
func (m *Memory) peek(id ObjectID) *Object {
	if id.isFile() {
		return m.files.Look(id)
	}
	if s := m.spaces[id.name]; s != nil {
		if a := s.arenaAt(uint64(id.arena-1) << arenaShift); a != nil {
			return a.pages
		}
	}
	return nil
}

func auditPages(nodes []*node.Node, o, home *Object) error {
	for index, p := range o.pages.each(everything) {
		if p.mode == absent {
			continue
		}
		me, ownerEpoch := o.memory.node.ID, p.ownerEpoch
		if p.stay == guest { // the home knows it as its partner's
			owner := Of(nodes[p.partner]).peek(o.id)
			if owner == nil {
				continue // the space has ended
			}
			theirs := owner.pages.get(index)
			if theirs.stay < away || theirs.partner != me {
				return fmt.Errorf("the owner of page %#x does not know of this guest", index)
			}
			me, ownerEpoch = p.partner, theirs.ownerEpoch
		}
		line := home.pages.get(index).line
		passing := line != nil && line.passers.Has(me) && ownerEpoch < line.ownerEpoch
		taken := line != nil && line.state == lineOffered && p.mode == shared && home.arena().offers.holders.Has(me)
		if listed := passing || taken || line != nil && line.Holders().Has(me) || home.fenced(index) && home.fence.holders.Has(me); !listed {
			return fmt.Errorf("the home does not know of this copy of page %#x", index)
		}
		for _, n := range nodes {
			other := Of(n).peek(o.id)
			if other == nil || other == o || other.modeOf(other.pages.get(index)) == absent {
				continue
			}
			if p.mode == owned {
				return fmt.Errorf("it owns page %#x, and kernel %d has a copy", index, n.ID)
			}
			if *o.bytes(index) != *other.bytes(index) {
				return fmt.Errorf("its copy of page %#x differs from kernel %d's", index, n.ID)
			}
		}
	}
	return nil
}

func auditMappings(o, home *Object) error {
	if o.space == nil {
		return nil
	}
	truth, me := home.arena(), o.memory.node.ID
	for _, hole := range o.arena().vacancies.holes {
		for _, m := range truth.within(hole.First<<pageShift, hole.End<<pageShift) {
			// What is being unmapped is a hole already, and may have joined an older one.
			first, end := max(hole.First, m.Start>>pageShift), min(hole.End, m.End>>pageShift)
			if !home.fenced(first) || !home.fenced(end-1) {
				return fmt.Errorf("it knows a hole at page %#x, where something is mapped", first)
			}
		}
	}
	for _, open := range o.arena().offers.open {
		if line := home.pages.get(open.Start >> pageShift).line; line == nil || line.state != lineOffered || !truth.offers.holders.Has(me) {
			return fmt.Errorf("its offer at %#x has been withdrawn", open.Start)
		}
	}
	if borrowed := o.arena().loans; borrowed != nil {
		for _, l := range borrowed.open {
			if !truth.lends(l.Pages) {
				return fmt.Errorf("the home does not know of its loan of page %#x", l.Pages.First)
			}
		}
	}
	for _, copied := range o.arena().mappings {
		if !truth.covers(copied.Start, copied.End) {
			return fmt.Errorf("its mapping at %#x has outlived an unmap", copied.Start)
		}
		for _, m := range truth.within(copied.Start, copied.End) {
			if opened := m.lent && m.Prot == 0 && slices.Equal(m.holders, node.Set{me}); m.Prot != copied.Prot && !opened || m.right() != copied.right() || !m.holders.Has(me) && !truth.offers.holders.Has(me) {
				return fmt.Errorf("its mapping at %#x is not what the home has, or is unknown there", copied.Start)
			}
		}
	}
	return nil
}
