package job

import "rookery/internal/kernel/node"

// busyPatience is for processes that keep working, dozingPatience for those that mostly sleep, and idlePatience
// for those that neither run nor are due to wake before the rest has run out.
const (
	busyPatience   = 60 * node.Second
	dozingPatience = 10 * node.Second
	idlePatience   = node.Second

	dozingRate = busyPatience / dozingPatience
)

// A patience is what has been spent on the processes that a job has left. A pause is free only if they are held up all through it.
// Of their waits, only those are sleep that are known to be for an event or a time.
type patience struct {
	spent, idle int64
	onWork      int64 // of spent
}

// A conduct is what those processes have done in a pause between two looks.
type conduct int

const (
	heldUp conduct = iota // by a kernel, a folder, memory or the output's reader
	worked
	unread // one waits for the reader of something inherited, who may be waiting for the job
	dozed  // they have run, and sleep again
	slept
)

// spend counts a pause, after which the first sleeper is to wake in a time of soonest.
func (p *patience) spend(pause int64, c conduct, soonest int64) {
	switch {
	case c == heldUp:
		p.idle = 0
	case c == worked || c == unread:
		p.idle, p.spent, p.onWork = 0, p.spent+pause, p.onWork+pause
	case c == dozed || soonest <= (busyPatience-p.spent)/dozingRate:
		p.idle, p.spent = 0, p.spent+pause*dozingRate
	default:
		p.idle += pause
	}
}

// wentOnWork reports whether it has all been spent, and most of it on work.
func (p *patience) wentOnWork() bool { return p.spent >= busyPatience && p.onWork > p.spent/2 }

func (p *patience) isOut() bool { return p.spent >= busyPatience || p.idle >= idlePatience }
