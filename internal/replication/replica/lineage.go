package replica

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
type lineage []founding

// A founding is the beginning of an epoch.
type founding struct {
	epoch uint64
	round uint64 // which is random
	start uint64 // the index of its first entry. All that earlier epochs committed comes before it. Zero if it is not known to have begun
}

func (f founding) sameRound(other founding) bool {
	return f.epoch == other.epoch && f.round == other.round
}

// longestLineage is how many are remembered.
const longestLineage = 256

const doubtForked = "from the other of two histories"

var errForked = errors.New("the disk is " + doubtForked)

func (l *lineage) Code(c *wire.Coder) {
	wire.List(c, (*[]founding)(l), func(f *founding) {
		c.Uint(&f.epoch)
		c.Uint(&f.round)
		c.Uint(&f.start)
	})
}

// lacks reports whether other knows an epoch to have begun that l has never heard of.
func (l lineage) lacks(other lineage) bool {
	return slices.ContainsFunc(other, func(f founding) bool {
		forgotten := len(l) == longestLineage && f.epoch <= l[0].epoch
		return f.start != 0 && !forgotten && !slices.ContainsFunc(l, f.sameRound)
	})
}

// disowns reports whether a store has anything that would pass for committed, and is no part of l's history.
func (l lineage) disowns(s *store) bool {
	base := s.log.base.Position
	return l.lacks(s.lineage) || slices.ContainsFunc(l, func(f founding) bool {
		return f.start != 0 && f.epoch > wire.EpochOf(base.Term) && f.start <= base.Index
	})
}

// forksAmong lists the logs that count as empty and bad: each that has parted ways with others, if they and the disks in doubt would be too many bad ones.
// One that is merely ahead of the others has not parted ways: they may be old copies.
func forksAmong(reports []*report) (forks []*report) {
	for _, r := range reports {
		against, doubted := 0, 0
		for _, other := range reports {
			if r.lineage.lacks(other.lineage) && other.lineage.lacks(r.lineage) {
				against++
			} else if other != r && other.doubt != "" {
				doubted++
			}
		}
		if against > 0 && against+doubted > len(reports)/2 {
			forks = append(forks, r)
		}
	}
	return forks
}

// nextLineage is that of the epoch which a recovery begins.
func nextLineage(reports []*report, next founding) lineage {
	all := lineage{next}
	for _, r := range reports {
		all = merged(all, r.lineage)
	}
	return all
}

// merged has each round of either, as begun if either knows that.
func merged(a, b lineage) lineage {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b founding) int {
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.round, b.round), cmp.Compare(b.start, a.start))
	})
	all = slices.CompactFunc(all, founding.sameRound)
	return all[max(0, len(all)-longestLineage):]
}
