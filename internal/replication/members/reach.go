package members

import (
	"fmt"
	"time"
)

// A host cannot be left to judge its own network: where that is bad enough, it hears too little to compare, and its verdict
// does not get out. So each host times its round trips to all the others, and says which it finds slow. A host ails while more than half
// of the others say so. All who hear those come to the same answer, and none has to hear the slow one.

// slowAnswers is how many in a row show a slow network. Fewer may be the end of a pause or a cut.
const slowAnswers = 3

// Reach is what one host has seen of its way to another.
type Reach struct {
	// trips has the last few round trips, the latest first.
	trips [slowAnswers]time.Duration
	// askedAt is when the oldest question without an answer was asked, or zero.
	askedAt time.Time
	verdict verdict
	// proven says that the present complaint is of slow answers, and not only of silence.
	proven bool
}

// Ask notes a question.
func (r *Reach) Ask(now time.Time) {
	if r.askedAt.IsZero() {
		r.askedAt = now
	}
}

// Answered notes how long the last question took, and reports whether that is worth a second look soon.
func (r *Reach) Answered(trip time.Duration) (doubtful bool) {
	copy(r.trips[1:], r.trips[:])
	r.trips[0], r.askedAt = trip, time.Time{}
	return trip >= noticeable
}

// Trip is the round trip, or zero if the host has never answered. One late answer is more likely to have waited for a core than for the network.
func (r *Reach) Trip(now time.Time) time.Duration {
	trip := min(r.trips[0], r.trips[1])
	if trip > 0 && !r.askedAt.IsZero() {
		return max(trip, now.Sub(r.askedAt))
	}
	return trip
}

// Judge takes the median of this host's Trips to all others, and returns its complaint of this one, if any.
// A host that has only been silent is forgiven as soon as it answers in good time.
func (r *Reach) Judge(now time.Time, usual time.Duration) string {
	v, trip := &r.verdict, r.Trip(now)
	if v.ailment != "" && !r.proven && r.askedAt.IsZero() && !isSlow(r.trips[0], usual, slowTimes) {
		v.pardon()
	}
	v.update(now, false, func(times time.Duration) string {
		if !isSlow(trip, usual, times) {
			return ""
		}
		return fmt.Sprintf("its network is slow, and takes %v where the median host's takes %v", trip.Round(time.Millisecond), usual.Round(10*time.Microsecond))
	})
	r.proven = v.ailment != "" && (r.proven || isSlow(min(r.trips[0], r.trips[1], r.trips[2]), usual, slowTimes))
	return v.ailment
}

// IsSuspect reports whether the host was found slow, even if not yet for long enough.
func (r *Reach) IsSuspect() bool { return !r.verdict.slowSince.IsZero() }

// Consensus takes what each other member says of a host, and returns one of their complaints if more than half have any.
func Consensus(complaints []string) (ailment string) {
	count := 0
	for _, complaint := range complaints {
		if complaint != "" {
			count, ailment = count+1, complaint
		}
	}
	if 2*count <= len(complaints) {
		return ""
	}
	return ailment
}
