package job

import "rookery/internal/kernel/node"

// busyPatience is for processes that keep working, dozingPatience for those that mostly sleep, and idlePatience
// for those that neither run nor are due to wake before the rest has run out.
const (
	busyPatience   = 60 * node.Second
	dozingPatience = 10 * node.Second
	idlePatience   = node.Second
	// doubtfulPatience is for those that may be waiting for a folder's server. One that is only silent counts as away after 17 s.
	doubtfulPatience = 30 * node.Second

	dozingRate, doubtfulRate = busyPatience / dozingPatience, busyPatience / doubtfulPatience
)

// A patience is what has been spent on the processes that a job has left. No wait for a kernel, a folder or the reader of the output counts.
type patience struct{ spent, idle int64 }

// A conduct is what those processes have done in a pause between two looks.
type conduct int

const (
	heldUp conduct = iota // by a kernel, a folder or the reader
	worked
	dozed // they have run, and sleep again
	slept
	doubtful // they have slept, and perhaps for a folder
)

// spend counts a pause, after which the first sleeper is to wake in a time of soonest.
func (p *patience) spend(pause int64, c conduct, soonest int64) {
	switch {
	case c == heldUp:
		p.idle = 0
	case c == worked:
		p.idle, p.spent = 0, p.spent+pause
	case c == doubtful:
		p.idle, p.spent = 0, p.spent+pause*doubtfulRate
	case c == dozed || soonest <= (busyPatience-p.spent)/dozingRate:
		p.idle, p.spent = 0, p.spent+pause*dozingRate
	default:
		p.idle += pause
	}
}

func (p *patience) isOut() bool { return p.spent >= busyPatience || p.idle >= idlePatience }
