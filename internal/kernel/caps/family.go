package caps

// A family is a derivation tree, written as nested brackets in a linked list: each capability has a
// first and a last mark, and its descendants are whatever lies between them. So deriving and closing
// take constant time, however wide or deep the tree: with its two marks gone, a capability's
// children are simply inside its parent's. A revoke takes time for what it destroys.
//
// The list is linked by index, so that saving a long one needs no deep recursion.
type family struct {
	marks []mark // marks[0] is both ends of the list
	free  place  // unused marks, linked by next
}

// A place is the index of a mark. A root that was never derived from has none.
type place int32

type mark struct {
	previous, next place
	opens          *Description // nil in a last mark
}

// adopt makes child a child of parent.
func (f *family) adopt(parent, child *Description) {
	if f.marks == nil {
		f.marks = make([]mark, 1, 8)
		f.enclose(0, parent)
	}
	f.enclose(parent.first, child)
}

func (f *family) enclose(after place, d *Description) {
	d.first = f.insert(after, d)
	d.last = f.insert(d.first, nil)
}

func (f *family) insert(after place, opens *Description) place {
	p := f.free
	if p != 0 {
		f.free = f.marks[p].next
	} else {
		p = place(len(f.marks))
		f.marks = append(f.marks, mark{})
	}
	next := f.marks[after].next
	f.marks[p] = mark{after, next, opens}
	f.marks[after].next, f.marks[next].previous = p, p
	return p
}

// remove takes d out, which hands its children to its parent.
func (f *family) remove(d *Description) {
	if d.first == 0 {
		return
	}
	for _, p := range [...]place{d.first, d.last} {
		m := f.marks[p]
		f.marks[m.previous].next, f.marks[m.next].previous = m.next, m.previous
		f.marks[p], f.free = mark{next: f.free}, p
	}
	d.first, d.last = 0, 0
}

// descendants appends those of d to found.
func (f *family) descendants(d *Description, found []*Description) []*Description {
	if d.first == 0 {
		return found
	}
	for p := f.marks[d.first].next; p != d.last; p = f.marks[p].next {
		if opens := f.marks[p].opens; opens != nil {
			found = append(found, opens)
		}
	}
	return found
}

// members returns d and all its relatives.
func (f *family) members(d *Description) (found []*Description) {
	if d.first == 0 {
		return []*Description{d}
	}
	for p := f.marks[0].next; p != 0; p = f.marks[p].next {
		if opens := f.marks[p].opens; opens != nil {
			found = append(found, opens)
		}
	}
	return found
}
