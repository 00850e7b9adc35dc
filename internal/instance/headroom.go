package instance

import "time"

// Between hosts a call wakes some twenty threads one after another, and on a host with no idle core each of them may wait for
// one. A thread that is paced by timers falls behind for good if its calls take much longer. So while there are such threads, the
// arbiter of such a host gives only as many turns as leave some cores idle. journal/running-ahead.md has what that buys and costs.

const (
	// spareCores is the part of the host that is kept idle, as reviewed every headroomPeriod.
	spareCores     = 0.25
	headroomPeriod = 100 * time.Millisecond
	// Computations keep at least one core in leastShare, whatever else wants it.
	leastShare = 4
)

// headroom is how many of a host's cores get no turn.
type headroom struct {
	cores  float64
	usage  usage // as of readAt
	readAt time.Time
}

// review returns how many turns there are on a host with so many cores. paced says that some who want one have paced threads.
func (h *headroom) review(now time.Time, cores int, paced bool) (turns int) {
	if now.Sub(h.readAt) >= headroomPeriod {
		h.adjust(1-h.usage.busy(), cores, paced)
		h.readAt = now
	}
	return max(1, cores-int(h.cores+0.5))
}

// adjust goes half of the way to what the last period's idle part of the host asks for.
func (h *headroom) adjust(idle float64, cores int, paced bool) {
	if !paced {
		h.cores /= 2
		return
	}
	h.cores = min(max(h.cores+(spareCores-idle)*float64(cores)/2, 0), float64(cores-cores/leastShare))
}
