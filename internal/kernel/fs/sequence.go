package fs

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// A sequence has the slots of a shard that have a position, in the order of listing.
//
// Invariant: all that it yields follows from the slots and their positions. A removed name leaves a hole, which a checkpoint drops,
// so no index and no count that includes holes leaves this file.
type sequence struct {
	places []positioned
	holes  int
}

// A positioned is a hole if its slot is nil.
type positioned struct {
	position uint64
	slot     *slot
}

// add takes a slot whose position is the greatest yet. Otherwise sort must follow.
func (q *sequence) add(sl *slot) { q.places = append(q.places, positioned{sl.position, sl}) }

func (q *sequence) sort() {
	q.closeHoles()
	slices.SortFunc(q.places, func(a, b positioned) int { return cmp.Compare(a.position, b.position) })
}

func (q *sequence) remove(sl *slot) {
	q.places[q.firstAfter(sl.position-1)].slot = nil
	if q.holes++; q.holes > len(q.places)/2 {
		q.closeHoles()
	}
}

func (q *sequence) closeHoles() {
	q.places, q.holes = slices.DeleteFunc(q.places, func(p positioned) bool { return p.slot == nil }), 0
}

func (q *sequence) firstAfter(position uint64) int {
	i, _ := slices.BinarySearchFunc(q.places, position+1, func(p positioned, at uint64) int { return cmp.Compare(p.position, at) })
	return i
}

// between yields up to most of the slots whose positions are above after, and at most last. Slots may come and go meanwhile.
func (q *sequence) between(after, last uint64, most int) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for i, left := q.firstAfter(after), most; left > 0 && i < len(q.places) && q.places[i].position <= last; i++ {
			p := q.places[i]
			if p.slot == nil {
				continue
			}
			if left--; !yield(p.slot) {
				return
			}
			if i >= len(q.places) || q.places[i].position != p.position { // the holes have been closed
				i = q.firstAfter(p.position) - 1
			}
		}
	}
}

// next yields the first so many slots that follow a position.
func (q *sequence) next(position uint64, most int) iter.Seq[*slot] {
	return q.between(position, math.MaxUint64, most)
}

func (q *sequence) after(position uint64) iter.Seq[*slot] { return q.next(position, math.MaxInt) }

func (q *sequence) all() iter.Seq[*slot] { return q.after(0) }

// A positionRange has the positions that are above after, and at most last.
type positionRange struct{ after, last uint64 }

var everyPosition = positionRange{0, math.MaxUint64}

func (r positionRange) isEmpty() bool { return r.after >= r.last }

func (q *sequence) within(r positionRange) iter.Seq[*slot] {
	return q.between(r.after, r.last, math.MaxInt)
}

// blockOf is the block that a slot is in, if each has had so many names, in the order in which they were added.
func blockOf(sl *slot, names int) positionRange {
	const first = firstAdded + maxShards
	span := uint64(names) * maxShards
	start := sl.position - (sl.position-first)%span
	return positionRange{start - 1, start + span - 1}
}

// block yields what is left of that.
func (q *sequence) block(sl *slot, names int) iter.Seq[*slot] { return q.within(blockOf(sl, names)) }
