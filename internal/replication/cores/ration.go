package cores

import "rookery/internal/tuning"

// A humble computation (replica.Engine.Humble) gets what paced work leaves of its core. On a host that cannot keep up with that work,
// this is nothing. So for a part of the time it gives way to nobody, and both kinds of work slow down.
const (
	// RationPart says that that is one part in so many.
	RationPart = 4
	// mostRation is about what a kernel earns from one window to the next.
	mostRation = mostSlack / RationPart
	// mostOverdrawn is how much of what it has had beyond its part still counts later. So a short lack of cores makes no loop wait.
	mostOverdrawn = 200 * millisecond
)

// A Ration is for how long a kernel may still compute before it is humble. Whatever it computes counts, so where
// it gets more than its part anyway, it is always humble.
type Ration int64

// Earn takes in that some time has passed.
func (r *Ration) Earn(passed int64) { *r = Ration(min(int64(*r)+passed/RationPart, mostRation)) }

// Spend takes in that it has computed.
func (r *Ration) Spend(took int64) { *r = Ration(max(int64(*r)-took, -mostOverdrawn)) }

// GivesWay reports whether a computation beside paced work is humble now.
func (r Ration) GivesWay(switches *tuning.Board) bool {
	return (r <= 0 || !switches.Use(tuning.Ration)) && switches.Use(tuning.Humility)
}
