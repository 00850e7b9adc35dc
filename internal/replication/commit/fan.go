package commit

import (
	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// A leader that spares its disk needs a quorum of backups, and a path through them all would be longer than waiting for their answers.
// So it sends a copy of the mail through each, side by side, and the receiver counts them. spec/relay has the model, and
// journal/hop-between-hosts.md the rules.

// A Fan is the Raft ids of seats that are a quorum. It has as many backups as it can, so that mail does not wait for the slowest.
type Fan []uint64

// AppendFan appends a fan (N1), or nothing if there is none. own is the leader's id if its copy can wait for its own disk, or else zero.
// That is sent unless there is a backup to spare (N4).
func (q Quorum) AppendFan(fan Fan, own uint64) Fan {
	start := len(fan)
	for _, b := range q.Backups {
		if b.Votes && b.Fit && b.Eager {
			fan = append(fan, b.ID)
		}
	}
	if own != 0 && len(fan)-start <= Copies(len(q.Backups)+1) {
		fan = append(fan, own)
	}
	if len(fan)-start < Copies(len(q.Backups)+1) {
		return fan[:start]
	}
	return fan
}

// Copies is how many of a fan's a receiver must have.
func Copies(seats int) int {
	if failpoint.On(failpoint.NarrowFan) {
		return Relays(seats)
	}
	return Relays(seats) + 1
}

// mostSeats is as many as a Raft id can name.
const mostSeats = 8

// A Copy says how mail has come through a fan: by which seat, of how many that are needed. It is zero for mail that has come along a path.
type Copy struct{ Seat, Of uint8 }

func (c *Copy) Code(w *wire.Coder) {
	wire.Number(w, &c.Seat)
	wire.Number(w, &c.Of)
}

// A Tally is how far each seat of another kernel is known to have saved the log of one term.
type Tally struct {
	term  uint64
	saved [mostSeats]uint64
}

// Count takes a copy of mail, and reports whether its stamp is now known to be committed (N3). If not, a later copy will bring the same mail.
func (t *Tally) Count(c Copy, stamp wire.Position) bool {
	if stamp.Term < t.term || c.Seat >= mostSeats {
		return false
	}
	if stamp.Term > t.term {
		*t = Tally{term: stamp.Term}
	}
	t.saved[c.Seat] = max(t.saved[c.Seat], stamp.Index)
	var count uint8
	for _, saved := range t.saved {
		if saved >= stamp.Index {
			count++
		}
	}
	return count >= c.Of
}
