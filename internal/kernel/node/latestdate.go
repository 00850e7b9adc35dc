package node

import "rookery/internal/codec"

// Once the date of several hosts has been set back, kernels that exchange no messages have different leads: one has never seen the later
// date, another stands still, and a third runs for a timer. So a kernel's date may jump with any message, and whoever
// compares it with a host's clock must first learn the latest of all. That one runs no faster than real time until
// the date is set again.
//
// Invariant: no kernel's date is more than about dateSlack further ahead of the logged monotonic time than any other's
// ceiling, once that has had the notices that are on their way to it.

func init() { codec.Register(setForward{}) }

// dateSlack is by how much dates may differ although no clock has been set.
const dateSlack = 200 * Millisecond

// othersDates is what a kernel knows of the dates of the others. Like calendar.set, these are distances from the logged monotonic time.
type othersDates struct {
	ceiling int64
	// told is a setting of the date that no kernel's ceiling is below.
	told int64
	// missed says that the last LatestDate did without a kernel.
	missed bool
}

// setForward tells of a setting, which may be undone before an idle kernel's next window.
type setForward struct {
	Uncounted
	set int64
}

func (m setForward) Deliver(n *Node, _ ID) {
	o := &n.calendar.others
	o.ceiling, o.told = max(o.ceiling, m.set), max(o.told, m.set)
}

// ReviewDate follows a window's messages, since one of those may show that all kernels have been told of a setting already.
func (n *Node) ReviewDate() {
	if n.DateGoesBack() {
		return
	}
	set, o := n.calendar.set, &n.calendar.others
	o.ceiling, o.told = max(o.ceiling, n.dateAheadOfLog()), min(o.told, set)
	if set > o.told+dateSlack {
		for _, id := range n.Everyone() {
			n.TellAtLeisure(id, setForward{set: set})
		}
	}
}

func (n *Node) dateAheadOfLog() int64 { return n.Date() - n.host.time }

// A LatestDate brings a kernel's date up to the latest on the chip. It sends nothing unless some kernel may have a lead,
// and does without those that are blocked. Its zero value is ready.
type LatestDate struct {
	round Round
	done  bool
}

// Step returns ErrWait or nil.
func (l *LatestDate) Step(t *Task) error {
	n, o := t.Node, &t.Node.calendar.others
	if l.done || n.DateGoesBack() || l.round.Len() == 0 && max(o.ceiling, n.dateAheadOfLog()) <= n.calendar.set+dateSlack {
		l.done = true
		return nil
	}
	patience := LongPatience
	if o.missed {
		patience = Second
	}
	replies, err := Canvass(t, &l.round, ping{}, patience) // the date rides on each answer
	if err != nil {
		return err
	}
	if l.done, o.missed = true, len(replies.Silent) > 0; !o.missed {
		o.ceiling = max(n.dateAheadOfLog(), o.told)
	}
	return nil
}
