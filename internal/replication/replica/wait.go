package replica

import (
	"rookery/internal/machine"
	"slices"
)

// overdue is how long a commit or an acknowledgement must have taken for a status to tell of it.
const overdue = second

// Wait is what holds a kernel up, as far as its leader can tell.
type Wait struct {
	// Date says that the date is not known, and Majority that no majority has lately been heard from.
	Date     bool `json:"date,omitempty"`
	Majority bool `json:"majority,omitempty"`
	// Memory says that the host of its stand-in has no room for it.
	Memory bool `json:"memory,omitempty"`
	// Disk says that its mail is held back for want of room which other programs have taken.
	Disk bool `json:"disk,omitempty"`
	// Log says that its mail is held back because its host has no memory for a longer log.
	Log bool `json:"log,omitempty"`
	// Pool says that some of its guests wait to grow, since its host has neither memory nor disk for more. Its other work goes on.
	Pool bool `json:"pool,omitempty"`
	// Queued are the jobs that it keeps waiting.
	Queued machine.Queued `json:"queued,omitzero"`
	// Seats are the instances that have not acknowledged a window whose commit is overdue.
	Seats []int `json:"seats,omitempty"`
	// Kernels have been asked again and again to acknowledge its messages. Its other work goes on.
	Kernels []int `json:"kernels,omitempty"`
}

func (l *leader) commitOverdue() bool { return l.windows.flyingFor() > overdue }

func (l *leader) wait() (w Wait) {
	w.Memory, w.Pool, w.Queued = l.cramped, l.progress.hints.Crowded, l.progress.hints.Queued
	w.Disk, w.Log = l.saver.awaitsRoom(), l.saver.burden == crowded && len(l.inbox.ready) > 0 && l.n.now < l.saver.restUntil
	w.Date, w.Majority = l.waiting && l.n.date.unknown, l.waiting || len(l.inbox.quarantine) > 0
	for _, b := range l.tracker.backups {
		if l.commitOverdue() && l.inFlight() && b.match < l.windows.last.Index { // with no machine, a window flies on after its commit
			w.Seats = append(w.Seats, l.g.seats[b.seat])
		}
	}
	for _, c := range l.post.links {
		if !c.Peer.IsClient() && len(c.Queue) > 0 && c.stalledAt != 0 && l.n.now-c.stalledAt > overdue {
			w.Kernels = append(w.Kernels, int(c.Peer))
		}
	}
	slices.Sort(w.Kernels)
	return w
}
