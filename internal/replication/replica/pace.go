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

// pace follows how a kernel's windows come, and sets the gap between them.
type pace struct {
	roundTrip int64   // of a commit, smoothed
	causes    float64 // senders and timers in a window, smoothed
	// inputs is how many a window has, and spacing the time from one window to the next, both smoothed.
	inputs, spacing float64
}

// count takes a window, the time since the one before, and whether a timer is due in it.
func (p *pace) count(w *Window, since int64, timer bool) {
	count := 0
	if timer {
		count++
	}
	for i, in := range w.inputs {
		if i == 0 || in.from != w.inputs[i-1].from {
			count++
		}
	}
	p.inputs += (float64(len(w.inputs)) - p.inputs) / 16
	p.spacing += (float64(min(since, maxDeaf)) - p.spacing) / 16
	// One burst, such as the answers to a wide recall, does not make a crowd.
	p.causes += (float64(min(count, 3)) - p.causes) / 16
}

// gap is the least time from one window to the next.
func (p *pace) gap() int64 {
	if !p.isCrowded() {
		return 0
	}
	return min(gapTrips*max(p.roundTrip-easyTrip, 0), maxGap, int64(enoughInputs*p.spacing/max(p.inputs, 1)))
}

func (p *pace) timeCommit(took int64) { p.roundTrip += (min(took, 20*millisecond) - p.roundTrip) / 8 }

func (p *pace) isCrowded() bool { return p.causes >= crowded }
