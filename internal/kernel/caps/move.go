package caps

import (
	"slices"

	"rookery/internal/kernel/node"
)

// A TableImage is a table on its way to a new home.
//
// A family of capabilities goes along if nothing but this table refers to any of them, and its File is
// Portable. So does such a party. They get new names on arrival, which nobody can notice. All others stay where they are.
type TableImage struct {
	slots     []movingSlot
	families  []movingFamily
	parties   []*party
	lockOwner int32
}

type movingSlot struct {
	fd          int
	closeOnExec bool
	uses        uint32
	description *Description // if it goes along; or else
	ticket      Ticket
	at          node.ID // where that is thought to be kept
}

type movingFamily struct {
	object  *object
	luggage Luggage
	members []*Description
}

// Export ends a table that is homed here and attached nowhere. No call that has looked up one of its
// descriptors may be in progress. It sends nothing.
func (tb *Table) Export() *TableImage {
	image := &TableImage{families: tb.packFamilies(), parties: tb.packParties(), lockOwner: tb.lockOwner}
	leaving := map[Cap]*Description{}
	for _, f := range image.families {
		for _, d := range f.members {
			leaving[d.Cap] = d
		}
	}
	for _, p := range image.parties {
		for _, d := range p.members {
			leaving[d.Cap] = d
		}
	}
	for fd, s := range tb.slots {
		if s.empty() {
			continue
		}
		moving := movingSlot{fd: fd, closeOnExec: s.closeOnExec, uses: s.uses, description: leaving[s.cap]}
		if moving.description == nil {
			moving.at = s.cap.Where(tb.node)
			moving.ticket = s.cap.take(tb.node)
		}
		image.slots = append(image.slots, moving)
	}
	tb.slots = nil
	tb.Detach()
	return image
}

func (tb *Table) packFamilies() (packed []movingFamily) {
	uses := map[*Description]int{}
	members := map[*object][]*Description{} // that only this table has anything to do with
	for _, s := range tb.slots {
		if s.empty() || s.cap.Home != tb.node.ID {
			continue
		}
		d, err := Find(tb.node, s.cap)
		if err != nil {
			continue
		}
		o := d.object
		if _, portable := o.file.(Portable); !portable || o.party != nil || !d.unshared() {
			continue
		}
		if uses[d]++; uses[d] < d.references {
			continue
		}
		if members[o] = append(members[o], d); len(members[o]) < o.open {
			continue
		}
		if family, ok := pack(tb.node, o, members[o]); ok {
			packed = append(packed, family)
		}
	}
	return packed
}

// mostCarried bounds the bytes that go along in pipes and sockets, for which the destination has reserved no room.
const mostCarried = 64 << 10

// packParties takes out the parties that only this table has anything to do with.
func (tb *Table) packParties() (packed []*party) {
	var uses map[*Description]int
	room := mostCarried
	shared := func(d *Description) bool { return uses[d] < d.references || !d.unshared() }
	for _, s := range tb.slots {
		if !s.cap.Roams || s.cap.Home != tb.node.ID {
			continue
		}
		d, err := Find(tb.node, s.cap)
		if err != nil || !d.unshared() {
			continue
		}
		if uses == nil {
			uses = map[*Description]int{}
		}
		uses[d]++
		if p := d.object.party; !p.widelyListed && !slices.ContainsFunc(p.members, shared) && p.free(tb.node) && p.holds() <= room {
			room -= p.holds()
			packed = append(packed, p)
		}
	}
	packed = withTheirListers(packed)
	for _, p := range packed {
		p.leave(tb.node)
		for _, member := range p.members {
			part.Of(tb.node).descriptions.remove(member)
		}
	}
	return packed
}

// withTheirListers leaves out each party that is listed, unless that is by one of the others, which is not listed itself.
func withTheirListers(parties []*party) []*party {
	var listers []Cap
	for _, p := range parties {
		if _, lists := p.members[0].File().(Lister); lists && p.lister == (Cap{}) {
			listers = append(listers, p.members[0].Cap)
		}
	}
	return slices.DeleteFunc(parties, func(p *party) bool { return p.lister != Cap{} && !slices.Contains(listers, p.lister) })
}

// christenParties makes n their home.
func christenParties(n *node.Node, parties []*party) {
	var names map[Cap]Cap
	if slices.ContainsFunc(parties, func(p *party) bool { return p.lister != Cap{} }) {
		names = map[Cap]Cap{}
	}
	for _, p := range parties {
		for _, d := range p.members {
			old := d.Cap
			if d.christen(n); names != nil {
				names[old] = d.Cap
			}
		}
	}
	for _, p := range parties {
		if lister, ok := p.members[0].File().(Lister); ok && names != nil {
			lister.Rename(names)
		}
		p.lister = names[p.lister]
		p.arrive(n)
	}
}

// unshared reports whether nothing has to do with d but references that are held here.
func (d *Description) unshared() bool {
	return len(d.exported)+len(d.calls)+len(d.grants) == 0 && d.Async == nil
}

// pack takes an object and all its capabilities out of n, if the File agrees.
func pack(n *node.Node, o *object, members []*Description) (movingFamily, bool) {
	family := movingFamily{object: o, members: members}
	if file, ok := o.file.(Portable); ok {
		family.luggage = file.Pack(n)
	}
	if family.luggage == nil {
		return family, false
	}
	o.file = nil
	for _, d := range members {
		part.Of(n).descriptions.remove(d)
		d.changed.WakeAll()
	}
	return family, true
}

func (f *movingFamily) arrive(n *node.Node) {
	f.object.file = f.luggage.Unpack(n)
	for _, d := range f.members {
		d.christen(n)
	}
}

// ImportTable uses an image up, and returns the table, homed on n. It sends nothing.
func ImportTable(n *node.Node, image *TableImage) *Table {
	for _, f := range image.families {
		f.arrive(n)
	}
	christenParties(n, image.parties)
	tb := NewTable(n)
	tb.lockOwner = image.lockOwner
	for _, s := range image.slots {
		if s.description != nil {
			tb.set(s.fd, slot{cap: s.description.Cap, closeOnExec: s.closeOnExec})
		} else {
			tb.arrive(s)
		}
	}
	return tb
}

// arrive fills a slot that has come with a ticket.
func (tb *Table) arrive(s movingSlot) {
	s.ticket.Redeem(tb.node)
	if c := s.ticket.Cap; c.Roams && s.at != c.Home {
		c.guess(tb.node, s.at)
	}
	tb.set(s.fd, slot{cap: s.ticket.Cap, closeOnExec: s.closeOnExec, uses: s.uses})
}
