package node

import "rookery/internal/machine"

// The guest's monotonic clock follows its logged time, and never goes back. So if the logged time does, which takes a
// loss of the hosts' folders, the guest's is ahead of it by a lead. It cannot just stand still until the lead is gone,
// or so would every timer. It runs a little slow instead, and stands still only while nothing waits for it.
//
// Invariant: a lead only ever shrinks, unless the logged time goes back or a message brings a later clock. When the
// logged time jumps forward, as at a take-over by a host that is further ahead, the jump is taken off the lead.
const (
	// toleratedSkew is the lead that is too small to count. The guest's clock waits for the logged time, and a
	// timer may be so late.
	toleratedSkew = Second
	// leadDecay is the part of the time that passes which is taken off the lead: one in so many.
	leadDecay = 16
	// A kernel with a lead and a timer asks for a window every leadStep. So a step of the logged time of more
	// than longestStep is either a jump or a time in which nothing waited, and need not pass for the guest.
	leadStep    = 250 * Millisecond
	longestStep = toleratedSkew
)

// hostClock is the last logged time, and how far the guest's clock was ahead of it.
type hostClock struct {
	time, lead int64
	// jumped says that the last step was longer than longestStep.
	jumped bool
}

// advance takes a newly logged time, and returns what the guest's clock should show at least.
func (h *hostClock) advance(now int64) int64 {
	if now < h.time && h.time-now <= toleratedSkew {
		now = h.time // or else the way back from there would pass for time
	}
	last, step := *h, max(0, now-h.time)
	h.time, h.jumped = now, step > longestStep
	switch {
	case last.lead == 0:
		return now
	case !h.jumped:
		step -= step / leadDecay
	case last.jumped: // the host may just be that slow, and timers must fire all the same
		step = leadStep
	default:
		step = 0
	}
	return max(now, last.time+last.lead+step)
}

func (h *hostClock) noteLead(guest int64) {
	h.lead = guest - h.time
	if h.lead <= toleratedSkew {
		h.lead = 0
	}
}

// NextWindow returns the logged date at which the kernel wants a window, if its next timer is due at a time of Now.
func (n *Node) NextWindow(timer int64) int64 {
	if timer == machine.Never {
		return timer
	}
	if n.host.lead != 0 {
		left := min(max(0, timer-n.host.time-n.host.lead), leadStep)
		timer = n.host.time + min(left+left/(leadDecay-1)+1, leadStep)
	}
	return shift(timer, n.calendar.set)
}
