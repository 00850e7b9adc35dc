package commit

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// An entry is committed as soon as a quorum has saved it, which the last of them knows a hop before the leader does. So mail that
// rests on the entry follows it along a path of relays, and the last sends it to its receiver. spec/relay has the model.

// A Path is the Raft ids that mail passes, in order. With the leader's they are a quorum.
type Path []uint64

// A Backup is what a leader knows of another seat.
type Backup struct {
	ID uint64
	// Votes says that ID is among the voters.
	Votes bool
	// Match is the last entry that it is known to have saved.
	Match uint64
	// Fit says that it takes entries as they come, and Eager that it is sent each at once.
	Fit, Eager bool
}

// Quorum is a leader's view of its group, while no change of members is under way. Every seat then has one voter.
type Quorum struct {
	// Saved is the last entry that the leader has saved.
	Saved   uint64
	Backups []Backup
}

// Relays is how many backups a quorum needs beside the leader.
func Relays(seats int) int { return seats / 2 }

func (q Quorum) relays() int { return Relays(len(q.Backups) + 1) }

// Committed is the last entry that a quorum has saved. It counts only if it is of the leader's own term.
func (q Quorum) Committed() uint64 {
	saved := append(make([]uint64, 0, 8), q.Saved)
	for _, b := range q.Backups {
		if b.Votes {
			saved = append(saved, b.Match)
		}
	}
	if len(saved) <= q.relays() {
		return 0
	}
	slices.Sort(saved)
	return saved[len(saved)-1-q.relays()]
}

// AppendPath appends a path for mail with this stamp (C2), or nothing if there is none. If it can, the path ends at the
// backup with the id last, since a relay that is the mail's receiver saves a hop.
func (q Quorum) AppendPath(path Path, stamp, last uint64) Path {
	wanted := q.relays()
	if failpoint.On(failpoint.OneRelay) {
		wanted = min(wanted, 1)
	}
	if wanted == 0 || q.Saved < stamp {
		return path
	}
	start := len(path)
	endsThere := slices.ContainsFunc(q.Backups, func(b Backup) bool { return b.ID == last && b.Votes && b.Fit })
	if endsThere {
		wanted--
	}
	for _, b := range q.Backups {
		if wanted > 0 && b.Votes && b.Fit && b.Eager && b.ID != last {
			path, wanted = append(path, b.ID), wanted-1
		}
	}
	switch {
	case wanted > 0:
		return path[:start]
	case endsThere:
		return append(path, last)
	}
	return path
}

// A Tail is what a seat has been given to save, whatever its Raft has seen of that.
type Tail interface {
	Last() wire.Position
	Holds(wire.Position) bool
}

// A Seat is a backup as it is at this moment. One that has no Raft state has no Term.
type Seat struct {
	ID, Term uint64
	// Leader is the id that it follows in that term, if any.
	Leader uint64
	Log    Tail
}

// An Append is a leader's order to add windows after an entry.
type Append struct {
	To, From, Term uint64
	After          wire.Position
}

// MayAppend reports whether the windows may be saved before Raft hears of them (C3).
func (s Seat) MayAppend(a Append) bool {
	if failpoint.On(failpoint.AppendInOldTerm) {
		return s.Term != 0 && a.To == s.ID && a.Term == s.Log.Last().Term && a.After == s.Log.Last()
	}
	return s.Follows(a) && a.After == s.Log.Last()
}

// Follows reports whether an order is for this seat, from its present leader.
func (s Seat) Follows(a Append) bool {
	return s.Term != 0 && a.To == s.ID && a.Term == s.Term && a.From == s.Leader
}

// A Ruling says what a relay does with mail.
type Ruling uint8

const (
	// Drop leaves it to the channel to repeat.
	Drop Ruling = iota
	// Keep is for mail that has overtaken its entry. It is judged again when the log has grown.
	Keep
	// Pass sends it on, as soon as all that the log was given has been saved.
	Pass
)

// Judge rules on mail that is addressed to the id to (C4).
func (s Seat) Judge(to uint64, stamp wire.Position) Ruling {
	switch {
	case s.Term == 0 || to != s.ID || stamp.Term != s.Term:
		return Drop
	case s.Log.Holds(stamp) || failpoint.On(failpoint.RelayUnwritten):
		return Pass
	case stamp.Index > s.Log.Last().Index:
		return Keep
	}
	return Drop
}
