package cores

import "rookery/internal/tuning"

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
	// longestSample keeps one pause from counting for long.
	longestSample = 20 * millisecond
)

// A Pace follows how a kernel's windows come, and sets the gap between them.
type Pace struct {
	RoundTrip int64   // of a commit, smoothed
	causes    float64 // senders and timers in a window, smoothed
	// inputs is how many a window has, and spacing the time from one window to the next, both smoothed.
	inputs, spacing float64
}

// Count takes a window's inputs, its senders and timers, and the time since the one before.
func (p *Pace) Count(inputs, causes int, since int64) {
	p.inputs += (float64(inputs) - p.inputs) / 16
	p.spacing += (float64(min(since, longestSample)) - p.spacing) / 16
	// One burst, such as the answers to a wide recall, does not make a crowd.
	p.causes += (float64(min(causes, 3)) - p.causes) / 16
}

// Gap is the least time from one window to the next.
func (p *Pace) Gap(switches *tuning.Board) int64 {
	if !p.IsCrowded() || p.RoundTrip <= easyTrip || !switches.Use(tuning.Gaps) {
		return 0
	}
	return min(gapTrips*(p.RoundTrip-easyTrip), maxGap, int64(enoughInputs*p.spacing/max(p.inputs, 1)))
}

// TimeCommit takes a commit's round trip.
func (p *Pace) TimeCommit(took int64) { p.RoundTrip += (min(took, longestSample) - p.RoundTrip) / 8 }

// IsCrowded reports whether messages come from many sides.
func (p *Pace) IsCrowded() bool { return p.causes >= crowded }
