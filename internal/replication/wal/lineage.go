package wal

import (
	"cmp"
	"errors"
	"slices"

	"rookery/internal/replication/wire"
)

// A chip that is put back whole to a backup uses the same epochs and indexes again. A disk of the history that was given up is then no
// old copy: its log may win a recovery, and its checkpoint would pass for committed. So each log has its lineage, the epochs that its
// seat knows to have begun. A recovery hands on all that its seats know, and a seat takes that over as it is welcomed.
//
// It also has the rounds that it has only heard of, by their fence. The winner of one may have begun its epoch, and been left out of the next recovery.
//
// Invariant: of any two good disks, one has at least heard of all the epochs that the other knows to have begun.
type Lineage []Founding

// A Founding is the beginning of an epoch.
type Founding struct {
	Epoch uint64
	Round uint64 // which is random
	Start uint64 // the index of its first entry. All that earlier epochs committed comes before it. Zero if it is not known to have begun
}

func (f Founding) SameRound(other Founding) bool {
	return f.Epoch == other.Epoch && f.Round == other.Round
}

// longestLineage is how many are remembered.
const longestLineage = 256

const DoubtForked = "from the other of two histories"

var ErrForked = errors.New("the disk is " + DoubtForked)

func (l *Lineage) Code(c *wire.Coder) {
	wire.List(c, (*[]Founding)(l), func(f *Founding) {
		c.Uint(&f.Epoch)
		c.Uint(&f.Round)
		c.Uint(&f.Start)
	})
}

// Lacks reports whether other knows an epoch to have begun that l has never heard of.
func (l Lineage) Lacks(other Lineage) bool {
	return slices.ContainsFunc(other, func(f Founding) bool {
		forgotten := len(l) == longestLineage && f.Epoch <= l[0].Epoch
		return f.Start != 0 && !forgotten && !slices.ContainsFunc(l, f.SameRound)
	})
}

// Disowns reports whether a store has anything that would pass for committed, and is no part of l's history.
func (l Lineage) Disowns(s *Store) bool {
	base := s.Log.Base.Position
	return l.Lacks(s.Lineage) || slices.ContainsFunc(l, func(f Founding) bool {
		return f.Start != 0 && f.Epoch > wire.EpochOf(base.Term) && f.Start <= base.Index
	})
}

// Merged has each round of either, as begun if either knows that.
func Merged(a, b Lineage) Lineage {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Founding) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Round, b.Round), cmp.Compare(b.Start, a.Start))
	})
	all = slices.CompactFunc(all, Founding.SameRound)
	return all[max(0, len(all)-longestLineage):]
}

// LastBegun is the zero founding if there is none.
func (l Lineage) LastBegun() Founding {
	for _, f := range slices.Backward(l) {
		if f.Start != 0 {
			return f
		}
	}
	return Founding{}
}
