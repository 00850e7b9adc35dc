package sched

import (
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() { codec.Register((*arrival)(nil)) }

// handOff sends a thread where room is reserved for it, and reports whether it went. It stays if things
// have changed since. The thread must be between calls.
func (s *Scheduler) handOff(t *proc.Thread) bool {
	plans := t.Plans
	t.Plans.Reservation, t.Plans.Gathering = node.Name{}, false
	to := plans.Reservation.Home
	stale := s.node.Now() > plans.Reserved+reservationTime && t.MayRunOn(s.node, s.node.ID)
	if stale || !t.MayRunOn(s.node, to) {
		return false
	}
	if p := t.Process; !plans.Joined && (!p.Movable() || p.Space.Resident() > plans.Room+mostGrowth(s.node, to)) {
		return false
	}
	a := &arrival{Reservation: plans.Reservation, Room: plans.Room, Gathering: plans.Gathering}
	a.Retreats, a.Deserts = plans.Retreating && to == t.Process.Home, len(t.Process.Threads()) == 1
	if score := &t.Process.Score; plans.Joined && t.Process.Home == s.node.ID && t.MayRunOn(s.node, s.node.ID) {
		score.Grace, score.Last = max(score.Grace, min(score.Grace+grace, mostGrace)), t.TID
		score.Grace += moveTime(t)
	}
	if plans.Joined {
		a.Following = t.Process.Files.SendAfter(t.TID, to, t.Following)
	}
	a.Parcel = t.Pack(to, !plans.Joined)
	s.send(to, a)
	return true
}

// Visit sends a thread to its process's home, to make there the call that it has just begun. fork and
// exec need nearly all that the home has, and so go to it.
func (s *Scheduler) Visit(t *proc.Thread) {
	t.Calling = true
	s.send(t.Process.Home, &arrival{Parcel: t.Pack(t.Process.Home, false)})
}

func (s *Scheduler) send(to node.ID, a *arrival) {
	if s.table.Current != nil && s.table.Current.Gone() {
		s.table.Current = nil
	}
	s.UpdateLoad()
	if a.Reservation != (node.Name{}) && a.Reservation == s.churn.room.Name {
		s.node.TellInSeries(to, a)
	} else {
		s.node.Tell(to, a)
		if failpoint.On(failpoint.HandOffTwice) && a.Parcel.Whole == nil {
			s.node.Tell(to, a)
		}
	}
}

// arrival is the hand-off. From the moment that it is sent, the thread is the destination's.
type arrival struct {
	Parcel      proc.Parcel
	Reservation node.Name
	Room        uint64
	Gathering   bool
	// Following are the open files that have been sent after the thread.
	Following []caps.Cap
	// Retreats is as in retreat.go. Deserts says that its process has no thread left at the source.
	Retreats, Deserts bool
	// Route is empty unless the process has been turned away. It starts with the source: see turnaway.go.
	Route []node.ID
}

func (a *arrival) Deliver(n *node.Node, from node.ID) {
	s, t := Of(n), a.Parcel.Unpack(n)
	s.unreserve(a.Reservation, a.Room)
	if a.Parcel.Whole != nil && s.turnAway(t, from, a.Route) {
		return
	}
	if a.Gathering {
		s.settle(t)
	}
	if a.Retreats {
		t.Process.Score.Grace = max(t.Process.Score.Grace-grace, 0)
		s.noteFailure(t.Process)
	}
	if a.Retreats && a.Deserts && !t.Process.Gathered() {
		t.Process.Space.RegainFrom(from)
	}
	t.Credit, t.Plans.Came, t.Plans.TurnedAway = proc.Slice, n.Now(), len(a.Route) > 0
	t.Plans.CameBehind, t.Following = n.Now()-t.Rested, a.Following
	s.table.Queue.Wake(t)
	s.UpdateLoad()
	t.NoteArrival(from)
	n.Counters.Migrations++
	t.Process.Account.Counters.Migrations++
}
