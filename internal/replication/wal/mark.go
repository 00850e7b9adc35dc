package wal

import (
	"slices"

	"rookery/internal/replication/wire"
)

// A Holder is who has a seat: the name of a memo, and above that how often the seat has moved, modulo four. It is part of each Raft id.
type Holder uint32

// MaxSeats is the most that a group can have.
const MaxSeats = 7

// A Mark is what a memo has for one seat: how far its disk has got. See replica/memo.go.
type Mark struct {
	Since int // of the tenure
	// The disk has been given at least this fence and this entry, and the lineage whose rounds have this sum.
	Fence, Rounds uint64
	Reach         wire.Position
	Holders       [MaxSeats]Holder
	// Tail has all of that which may not be synced, if entries are synced later.
	Tail Tail
}

func (m *Mark) Code(c *wire.Coder) {
	wire.Number(c, &m.Since)
	c.Uint(&m.Fence)
	c.Uint(&m.Rounds)
	m.Reach.Code(c)
	for seat := range m.Holders {
		wire.Number(c, &m.Holders[seat])
	}
	m.Tail.Code(c)
}

// SumOfRounds stands for a lineage in a mark.
func (l Lineage) SumOfRounds() (sum uint64) {
	for _, f := range l {
		sum += f.Round
	}
	return sum
}

// markWrite follows each write to a log, whose label says how far that goes.
func (s *Store) markWrite(l *Log, r *logRecord) {
	s.Mark.Tail = l.File.tail
	if r.kind.hasStanding() {
		s.Mark.Fence, s.Mark.Rounds = s.Fence, s.Lineage.SumOfRounds()
	}
	if s.label.reach.After(s.Mark.Reach) {
		s.Mark.Reach = s.label.reach
	}
	s.PublishMark()
}

// PublishMark puts the mark in the memo as soon as the disk has all that it tells of, and so before any frame that relies on that.
// A process that dies in the middle leaves a record that is not whole.
func (s *Store) PublishMark() {
	if j, ok := s.Disk.(*Journal); ok && j.Dirty() && s.Slot != nil {
		if !slices.Contains(j.unmarked, s) {
			j.unmarked = append(j.unmarked, s)
		}
	} else if s.Slot != nil {
		if ok {
			s.Mark.Tail = j.Last().File.tail
		}
		s.labelBuf = wire.AppendRecord(s.labelBuf[:0], &s.Mark)
		copy(s.Slot, s.labelBuf)
	}
}
