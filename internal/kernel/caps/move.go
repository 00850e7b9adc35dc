package caps

import "rookery/internal/kernel/node"

// A TableImage is a table on its way to a new home.
//
// A family of capabilities goes along if nothing but this table refers to any of them, and its File is
// Portable. They get new names on arrival, which nobody can notice. All others stay where they are.
type TableImage struct {
	slots     []movingSlot
	families  []movingFamily
	lockOwner int32
}

type movingSlot struct {
	fd          int
	closeOnExec bool
	description *Description // if it goes along; or else
	ticket      Ticket
}

type movingFamily struct {
	object  *object
	luggage Luggage
	members []*Description
}

// Export ends a table that is homed here and attached nowhere. No call that has looked up one of its
// descriptors may be in progress. It sends nothing.
func (tb *Table) Export() *TableImage {
	image := &TableImage{families: tb.packFamilies(), lockOwner: tb.lockOwner}
	leaving := map[Cap]*Description{}
	for _, f := range image.families {
		for _, d := range f.members {
			leaving[d.Cap] = d
			delete(part.Of(tb.node).descriptions, d.Cap.Serial)
			d.changed.WakeAll()
		}
	}
	for fd, s := range tb.slots {
		if s.empty() {
			continue
		}
		moving := movingSlot{fd: fd, closeOnExec: s.closeOnExec, description: leaving[s.cap]}
		if moving.description == nil {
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
		file, portable := o.file.(Portable)
		if !portable || len(d.exported)+len(d.calls)+len(d.grants) > 0 {
			continue
		}
		if uses[d]++; uses[d] < d.references {
			continue
		}
		if members[o] = append(members[o], d); len(members[o]) < o.open {
			continue
		}
		if luggage := file.Pack(tb.node); luggage != nil {
			o.file = nil
			packed = append(packed, movingFamily{o, luggage, members[o]})
		}
	}
	return packed
}

// ImportTable uses an image up, and returns the table, homed on n. It sends nothing.
func ImportTable(n *node.Node, image *TableImage) *Table {
	for _, f := range image.families {
		f.object.file = f.luggage.Unpack(n)
		for _, d := range f.members {
			d.christen(n)
		}
	}
	tb := NewTable(n)
	tb.lockOwner = image.lockOwner
	for _, s := range image.slots {
		if s.description != nil {
			tb.set(s.fd, slot{s.description.Cap, s.closeOnExec})
		} else {
			s.ticket.Redeem(n)
			tb.set(s.fd, slot{s.ticket.Cap, s.closeOnExec})
		}
	}
	return tb
}
