package commit

import (
	"cmp"
	"fmt"
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// A loss of power takes some of what was committed and not yet stable. A log may then have entries that took mail from an entry
// which no disk has any more. A rollback ends each log before the first such orphan. No client has seen what it removes: all that
// was committed when a flush began is on a majority of the disks, and has no orphans.

// A Log is what a rollback needs to know of one that was read from a disk.
type Log struct {
	// Base is its checkpoint, and Entries all that follow.
	Base    wire.Position
	Entries []Entry
	// Stable is the last entry that it knows to be.
	Stable wire.Position
}

// An Entry is one of a Log.
type Entry struct {
	wire.Position
	Stamps []Stamp
}

// Disks has the logs of one kernel.
type Disks struct {
	// Seats has nil for one that cannot be read, or is of another history.
	Seats  []*Log
	Copies []*Log // that a rescuer has made
}

// A Cut is what becomes of one kernel.
type Cut struct {
	// Chosen is its greatest log, which is kept as far as End.
	Chosen *Log
	End    wire.Position
	// Short is as a Refusal's.
	Short int
	// Takes says of each seat whether it is given that. Any other has no checkpoint from which it would follow.
	Takes []bool
}

// A Refusal says that a rollback would give up an entry that may have been shown. That takes more than one bad disk.
type Refusal struct {
	// Kernel's log would end at End, and had been stable as far as Stable.
	Kernel      int
	End, Stable wire.Position
	// Short is the kernel whose disks lack an entry. It is another if Kernel has had mail from that, directly or not.
	Short int
}

func (r *Refusal) Error() string {
	if r.Short == r.Kernel {
		return fmt.Sprintf("kernel %d had confirmed entry %d, and its disks can only restore entry %d", r.Kernel, r.Stable.Index, r.End.Index)
	}
	return fmt.Sprintf("kernel %d had confirmed entry %d, which rests on one of kernel %d that is on none of its disks", r.Kernel, r.Stable.Index, r.Short)
}

// PlanRollback is R3 to R6. It takes time about in proportion to the logs.
func PlanRollback(kernels []Disks) ([]Cut, *Refusal) {
	cuts := make([]Cut, len(kernels))
	for k, d := range kernels {
		cuts[k].Chosen = d.greatest()
	}
	ends, short := dropOrphans(cuts)
	for k, d := range kernels {
		c := &cuts[k]
		c.End, c.Short = c.Chosen.at(ends[k]), short[k]
		if stable := d.stable(); stable.After(c.End) && !failpoint.On(failpoint.RollBackStable) {
			return nil, &Refusal{Kernel: k, End: c.End, Stable: stable, Short: short[k]}
		}
		for _, seat := range d.Seats {
			c.Takes = append(c.Takes, seat != nil && (seat.holds(c.Chosen.Base) || c.Holds(seat.Base)))
		}
		if !slices.Contains(c.Takes, true) { // only a copy is left, without its checkpoint
			return nil, &Refusal{Kernel: k, End: Disks{Seats: d.Seats}.greatest().last(), Stable: c.Chosen.Base, Short: k}
		}
	}
	return cuts, nil
}

// Holds reports whether an entry is in the log that is kept, and not before its checkpoint.
func (c *Cut) Holds(p wire.Position) bool { return p.Index <= c.End.Index && c.Chosen.holds(p) }

func (d Disks) greatest() *Log {
	var best *Log
	if failpoint.On(failpoint.IgnoreRescue) {
		d.Copies = nil
	}
	for _, l := range slices.Concat(d.Seats, d.Copies) {
		if l != nil && (best == nil || l.last().After(best.last())) {
			best = l
		}
	}
	return cmp.Or(best, &Log{})
}

// stable is the last entry that any log knows to be. A checkpoint is (G3).
func (d Disks) stable() (last wire.Position) {
	for _, l := range slices.Concat(d.Seats, d.Copies) {
		if l == nil {
			continue
		}
		for _, p := range [...]wire.Position{l.Base, l.Stable} {
			if p.After(last) {
				last = p
			}
		}
	}
	return last
}

// dropOrphans is R4. It returns the index at which each chosen log is to end, and the kernel whose lost entry is the cause.
func dropOrphans(cuts []Cut) (ends []uint64, short []int) {
	// A dependent is an entry that is an orphan if its sender's log ends before an index.
	type dependent struct {
		on     uint64
		kernel int
		index  uint64
	}
	dependents := make([][]dependent, len(cuts))
	var shortened []int
	for k, c := range cuts {
		ends, short = append(ends, c.Chosen.last().Index), append(short, k)
	}
	drop := func(kernel int, index uint64, cause int) {
		if index <= ends[kernel] && !failpoint.On(failpoint.KeepOrphans) {
			ends[kernel], short[kernel], shortened = index-1, cause, append(shortened, kernel)
		}
	}
	for k, c := range cuts {
		for _, e := range c.Chosen.Entries {
			for _, s := range e.Stamps {
				switch sender := cuts[s.Kernel].Chosen; {
				case s.Index <= sender.Base.Index:
				case sender.holds(s.Position) || failpoint.On(failpoint.StampByIndex) && s.Index <= sender.last().Index:
					dependents[s.Kernel] = append(dependents[s.Kernel], dependent{s.Index, k, e.Index})
				default:
					drop(k, e.Index, s.Kernel)
				}
			}
		}
	}
	for _, list := range dependents {
		slices.SortFunc(list, func(a, b dependent) int { return cmp.Compare(b.on, a.on) })
	}
	for ; len(shortened) > 0 && !failpoint.On(failpoint.DropOrphansOnce); shortened = shortened[1:] {
		sender := shortened[0]
		for list := &dependents[sender]; len(*list) > 0 && (*list)[0].on > ends[sender]; *list = (*list)[1:] {
			drop((*list)[0].kernel, (*list)[0].index, short[sender])
		}
	}
	return ends, short
}

func (l *Log) last() wire.Position { return l.at(l.Base.Index + uint64(len(l.Entries))) }

// at is for an index from the checkpoint's to the last.
func (l *Log) at(index uint64) wire.Position {
	if index == l.Base.Index {
		return l.Base
	}
	return l.Entries[index-l.Base.Index-1].Position
}

func (l *Log) holds(p wire.Position) bool {
	return p.Index >= l.Base.Index && p.Index <= l.last().Index && l.at(p.Index) == p
}
