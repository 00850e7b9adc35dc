package node

import "slices"

// Set is a set of kernels, in order. Copy one with slices.Clone.
type Set []ID

// Has reports whether id is in the set.
func (s Set) Has(id ID) bool {
	_, found := slices.BinarySearch(s, id)
	return found
}

// Add puts id in the set.
func (s *Set) Add(id ID) {
	if i, found := slices.BinarySearch(*s, id); !found {
		*s = slices.Insert(*s, i, id)
	}
}

// AddAll puts all of other in the set.
func (s *Set) AddAll(other Set) {
	if len(*s) == 0 || slices.Equal(*s, other) {
		*s = append((*s)[:0], other...)
		return
	}
	for _, id := range other {
		s.Add(id)
	}
}

// Remove takes id out of the set.
func (s *Set) Remove(id ID) {
	if i, found := slices.BinarySearch(*s, id); found {
		*s = slices.Delete(*s, i, i+1)
	}
}

// Everyone is the set of all kernels.
func (n *Node) Everyone() Set {
	all := make(Set, n.Kernels())
	for i := range all {
		all[i] = ID(i)
	}
	return all
}
