package caps

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/kernel/node"
)

// A register has the descriptions that are homed on a kernel, by serial.
//
// Most are closed before the next is made. So the newest is kept out of the map, where each would
// be in another cache line.
type register struct {
	newest *Description
	older  map[uint64]*Description
}

func (r *register) find(serial uint64) *Description {
	if d := r.newest; d != nil && d.Cap.Serial == serial {
		return d
	}
	return r.older[serial]
}

func (r *register) add(d *Description) {
	if last := r.newest; last != nil {
		r.older[last.Cap.Serial] = last
	}
	r.newest = d
}

func (r *register) remove(d *Description) {
	if d == r.newest {
		r.newest = nil
	} else {
		delete(r.older, d.Cap.Serial)
	}
}

// Some reports whether a capability that is kept on n, and not revoked, passes a test.
func Some(n *node.Node, test func(*Description) bool) bool {
	r := &part.Of(n).descriptions
	n.Ticks += uint64(r.count())
	passes := func(d *Description) bool { return d != nil && d.object != nil && test(d) }
	for _, c := range slices.SortedFunc(maps.Keys(part.Of(n).lodged), compareCaps) {
		if passes(part.Of(n).lodged[c]) {
			return true
		}
	}
	return passes(r.newest) || slices.ContainsFunc(slices.Sorted(maps.Keys(r.older)), func(serial uint64) bool { return passes(r.older[serial]) })
}

func compareCaps(a, b Cap) int {
	return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Serial, b.Serial))
}

func (r *register) count() int {
	if r.newest == nil {
		return len(r.older)
	}
	return len(r.older) + 1
}
