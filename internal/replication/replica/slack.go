package replica

import "rookery/internal/machine"

// An instance that wakes finds nothing of its own in the processor's caches, and that is most of what a window costs. Where
// threads mostly sleep, and do a little when their timers go off, a few milliseconds are nothing to them. So such a kernel
// lets its timers and its mail gather, as Linux does with its timer slack. The fewer cores are to spare, the longer it lets them.
//
// A thread that computes, or has fallen behind, has no such time to spare. The messages that it causes are urgent, and
// hurry their receivers. So whatever the slack costs a thread, it makes up for later.
//
// On a host that cannot keep up, all threads fall behind. To hurry them all would make each dearer. So there even a hurried kernel
// keeps some slack, but little: the busiest threads need a round trip every 14 ms, and must be able to catch up.
const (
	// The slack grows from leastSlack to mostSlack as the host goes from easyBusy to fullyBusy, or its timers become crowdedLateness late.
	leastSlack, mostSlack = 6 * millisecond, 13 * millisecond
	easyBusy, fullyBusy   = 0.35, 0.85
	crowdedLateness       = millisecond
	// A hurried kernel's slack grows from none to hurriedSlack, as its timers become twice as late as that. Until then it would
	// save few windows, and slow every call of a linker or a script.
	hurriedSlack = 2 * millisecond
	// Between hosts a call takes milliseconds whatever the slack, so there a hurried kernel has none. Any other has farSlack, unless
	// many kernels share a core. It then has slackPerKernel for each of those, or their windows would fill that core.
	farSlack, slackPerKernel = 3 * millisecond, 1500 * microsecond
	// busyPeriod is how often Config.Busy is asked.
	busyPeriod = second
	// hurryTime is how long after an urgent batch the mail that it has overtaken may come.
	hurryTime = 2 * millisecond
)

// slack is the time that a kernel lets pass between windows, though it has something to apply.
type slack struct {
	n     *Node
	hints machine.Hints
	// hurriedUntil is how long it is hurried, unless a window with inputs comes first.
	hurriedUntil int64
}

// hostLoad is what Config.Busy last said, and when.
type hostLoad struct {
	busy float64
	at   int64
}

// HostBusy is for what part of the time the host's cores have lately been in use. It is only followed while a kernel here is Paced.
func (n *Node) HostBusy() float64 { return n.load.busy }

// between returns how far v is on the way from low to high, as 0 to 1.
func between[T int64 | float64](v, low, high T) float64 {
	return float64(min(max(v, low), high)-low) / float64(high-low)
}

// shortage is how short of cores the host is, as 0 to 1.
func (s *slack) shortage() float64 {
	return max(between(s.n.load.busy, easyBusy, fullyBusy), between(s.n.lag.usual, 0, crowdedLateness))
}

// usual is the slack of a kernel that nobody waits for.
func (s *slack) usual() int64 { return leastSlack + int64(s.shortage()*float64(mostSlack-leastSlack)) }

// update takes the machine's latest hints.
func (s *slack) update(hints machine.Hints) {
	if n := s.n; hints.Paced && n.cfg.Busy != nil && n.now >= n.load.at+busyPeriod {
		busy := n.cfg.Busy()
		if n.now > n.load.at+2*busyPeriod { // that is of a time before this work began, which is at its dearest now
			busy = fullyBusy
		}
		n.load = hostLoad{busy, n.now}
	}
	s.hints = hints
}

func (s *slack) hurry() { s.hurriedUntil = s.n.now + s.hurried() + hurryTime }

// hurried is the slack of a kernel that somebody waits for.
func (s *slack) hurried() int64 {
	if s.n.cfg.Layout.Hosts > 1 {
		return 0
	}
	return int64(between(s.n.lag.usual, crowdedLateness, 2*crowdedLateness) * float64(hurriedSlack))
}

// length is the slack now.
func (s *slack) length() int64 {
	switch {
	case !s.hints.Paced:
		return 0
	case s.n.now < s.hurriedUntil:
		return s.hurried()
	case s.n.cfg.Layout.Hosts > 1:
		return min(max(farSlack, int64(s.n.cfg.KernelsPerCore)*slackPerKernel), s.usual())
	}
	return s.usual()
}
