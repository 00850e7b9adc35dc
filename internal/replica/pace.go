package replica

// A commit costs some tens of microseconds on each of two instances, however much is in it. So when
// messages come from many sides at once, the leader leaves a gap between its windows. The gap is a
// multiple of a commit's round trip, which grows when the host runs short of cores. A kernel that is
// in one conversation at a time has nothing to batch, and gets none.
const (
	gapTrips = 4
	maxGap   = 3 * millisecond
	// A round trip of up to easyTrip shows a host with cores to spare. There a gap would only slow a
	// chain of messages through one kernel, such as the hand-over of a contended page.
	easyTrip = 250 * microsecond
	// The gap is no longer than enoughInputs usually take to come. So a busy home, for which many wait, has none.
	enoughInputs = 3
	// crowded is the average number of causes of a window from which on there is a gap.
	crowded = 1.4
	// maxDeaf bounds how long mail goes unread while a commit is slow.
	maxDeaf = 20 * millisecond
)

type pace struct {
	causes float64 // senders and timers in a window, smoothed
	// inputs is how many a window has, and spacing the time from one window to the next, both smoothed.
	inputs, spacing float64
	deaf            bool // no message could be proposed now
}

func (l *leader) countCauses(w *Window) {
	count := 0
	if w.Now >= l.progress.timer {
		count++
	}
	for i, in := range w.inputs {
		if i == 0 || in.from != w.inputs[i-1].from {
			count++
		}
	}
	l.inputs += (float64(len(w.inputs)) - l.inputs) / 16
	l.spacing += (float64(min(w.Now-l.proposedAt, maxDeaf)) - l.spacing) / 16
	// One burst, such as the answers to a wide recall, does not make a crowd.
	l.causes += (float64(min(count, 3)) - l.causes) / 16
}

// gap is the least time from one window to the next.
func (l *leader) gap() int64 {
	if l.causes < crowded {
		return 0
	}
	return min(gapTrips*max(l.roundTrip-easyTrip, 0), maxGap, int64(enoughInputs*l.spacing/max(l.inputs, 1)))
}

func (l *leader) listen() {
	wait := l.gap()
	if l.g.commit < l.last.index {
		wait = maxDeaf
	}
	l.deaf = !l.n.reached(l.proposedAt + wait)
}
