package cores

import "rookery/internal/tuning"

// An instance that wakes finds nothing of its own in the processor's caches, and that is most of what a window costs. Where
// threads mostly sleep, and do a little when their timers go off, a few milliseconds are nothing to them. So such a kernel
// lets its timers and its mail gather, as Linux does with its timer slack. The fewer cores are to spare, the longer it lets them.
//
// A thread that computes, or has fallen behind, has no such time to spare. The messages that it causes are urgent, and
// hurry their receivers. So whatever the slack costs a thread, it makes up for later.
const (
	// The slack grows from leastSlack to mostSlack as the host goes from easyBusy to fullyBusy, or its timers become crowdedLateness late.
	leastSlack, mostSlack = 6 * millisecond, 13 * millisecond
	easyBusy, fullyBusy   = 0.35, 0.85
	crowdedLateness       = millisecond
	// Between hosts a call takes milliseconds whatever the slack, so there a kernel has only farSlack, unless
	// many kernels share a core. It then has slackPerKernel for each of those, or their windows would fill that core.
	farSlack, slackPerKernel = 3 * millisecond, 1500 * microsecond
	// busyPeriod is how often Load.Busy is read.
	busyPeriod = second
	// hurryTime is how long after an urgent batch a window may take to come: the mail that it has overtaken is on its way, or the engine is busy.
	hurryTime = 20 * millisecond
)

// Load is what an instance knows of its host.
type Load struct {
	// Busy is for what part of the time the cores have lately been in use, as it was read at readAt.
	Busy   float64
	readAt int64
	// Lateness is that of the instance's timers, smoothed.
	Lateness int64
	// ManyHosts says that the chip has others. KernelsPerCore is about how many kernels share each core of this one.
	ManyHosts      bool
	KernelsPerCore int
}

// Follow reads Busy if that is due. read says for what part of the time since its last call the cores were in use.
func (l *Load) Follow(now int64, read func() float64) {
	if now < l.readAt+busyPeriod {
		return
	}
	// To read is dear on a large host, and late timers say as much. A reading from before this work began says nothing, and that is at its dearest now.
	isStale := now > l.readAt+2*busyPeriod
	l.Busy, l.readAt = fullyBusy, now
	if l.Lateness < crowdedLateness*3/4 {
		if busy := read(); !isStale {
			l.Busy = busy
		}
	}
}

// NoteTimer takes how late one was.
func (l *Load) NoteTimer(late int64) {
	const mostCounted = 6 * millisecond
	l.Lateness += (min(late, mostCounted) - l.Lateness) / 32
}

// shortage is how short of cores the host is, as 0 to 1.
func (l *Load) shortage() float64 {
	return max(between(l.Busy, easyBusy, fullyBusy), between(l.Lateness, 0, crowdedLateness))
}

// The most slack grows from mostSlack to longSlack while few of a kernel's windows are hurried. Once many are, its threads
// cannot keep up, and more slack would only lengthen their waits.
const (
	longSlack               = 20 * millisecond
	fewHurried, manyHurried = 0.3, 0.6
)

// A Slack is the time that a kernel lets pass between windows, though it has something to apply.
type Slack struct {
	Load     *Load
	Switches *tuning.Board
	// Paced is the kernel's latest hint.
	Paced bool
	// hurriedUntil is how long it is hurried, unless a window with inputs comes first.
	hurriedUntil int64
	// hurriedPart is the part of its latest windows that were hurried, or had no slack.
	hurriedPart float64
}

// Hurry says that urgent mail has come.
func (s *Slack) Hurry(now int64) {
	if s.Switches.On(tuning.Hurrying) {
		s.hurriedUntil = now + hurryTime
	}
}

// Proposed notes a window.
func (s *Slack) Proposed(now int64, hasInputs bool) {
	if s.Paced && now < s.hurriedUntil {
		s.Switches.Count(tuning.Hurrying)
	} else if s.Paced && s.Switches.On(tuning.Slack) {
		s.Switches.Count(tuning.Slack)
	}
	const memory = 32 // windows
	if s.hurriedPart -= s.hurriedPart / memory; !s.Paced || now < s.hurriedUntil {
		s.hurriedPart += 1.0 / memory
	} else if s.usual() > mostSlack {
		s.Switches.Count(tuning.LongSlack)
	}
	if hasInputs {
		s.hurriedUntil = 0
	}
}

// usual is the slack of a kernel that nobody waits for.
func (s *Slack) usual() int64 {
	most := float64(mostSlack)
	if !s.Load.ManyHosts && s.Switches.On(tuning.LongSlack) {
		most += (1 - between(s.hurriedPart, fewHurried, manyHurried)) * float64(longSlack-mostSlack)
	}
	return leastSlack + int64(s.Load.shortage()*(most-float64(leastSlack)))
}

// Length is the slack now.
func (s *Slack) Length(now int64) int64 {
	switch {
	case !s.Paced || !s.Switches.On(tuning.Slack) || now < s.hurriedUntil:
		return 0
	case s.Load.ManyHosts:
		return min(max(farSlack, int64(s.Load.KernelsPerCore)*slackPerKernel), s.usual())
	}
	return s.usual()
}
