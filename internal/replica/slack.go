package replica

import "rookery/internal/machine"

// An instance that wakes finds nothing of its own in the processor's caches, and that is most of what a window costs. Where
// threads mostly sleep, and do a little when their timers go off, a few milliseconds are nothing to them. So such a kernel
// lets its timers and its mail gather, as Linux does with its timer slack.
//
// A thread that computes, or has fallen behind, has no such time to spare. While it waits for another kernel its own has no
// slack, and that other is hurried. So whatever the slack costs a thread, it makes up for later.
const (
	// The slack is leastSlack on a host with cores to spare. Where timers are crowdedLateness late, it is mostSlack.
	leastSlack, mostSlack = 6 * millisecond, 16 * millisecond
	crowdedLateness       = millisecond
	// A thread that has gone without rest for so many slacks has no time to spare.
	pressedSlacks = 4
	// hurryTime is how long after a frameHurry its mail may come, which is on another connection.
	hurryTime = 2 * millisecond
)

// slack is the time that a kernel lets pass between windows, though it has something to apply.
type slack struct {
	n     *Node
	hints machine.Hints
	// hurriedUntil is how long there is none, unless a window with inputs comes first.
	hurriedUntil int64
}

func (s *slack) usual() int64 {
	return leastSlack + (mostSlack-leastSlack)*min(s.n.lag.usual, crowdedLateness)/crowdedLateness
}

func (s *slack) pressed() bool { return s.hints.Unrested >= pressedSlacks*s.usual() }

// update takes the machine's latest hints, and reports whether the messages that it has just made are to be hurried.
func (s *slack) update(hints machine.Hints) (hurry bool) {
	asked := hints.Questions != s.hints.Questions
	s.hints = hints
	return asked && s.pressed()
}

func (s *slack) hurry() { s.hurriedUntil = s.n.now + hurryTime }

// length is the slack now.
func (s *slack) length() int64 {
	if !s.hints.Paced || s.pressed() || s.n.now < s.hurriedUntil {
		return 0
	}
	return s.usual()
}
