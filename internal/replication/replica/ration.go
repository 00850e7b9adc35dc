package replica

// A humble computation (Engine.Humble) gets what paced work leaves of its core. On a host that cannot keep up with that work,
// this is nothing. So for a part of the time it gives way to nobody, and both kinds of work slow down.
const (
	rationPart = 4
	// mostRation is about what a kernel earns from one window to the next.
	mostRation = mostSlack / rationPart
)

// A ration is for how long a kernel may still compute before it is humble. Whatever it computes counts, so where
// it gets more than its part anyway, it is always humble.
type ration int64

func (r *ration) earn(passed int64) { *r = ration(min(int64(*r)+passed/rationPart, mostRation)) }

func (r *ration) spend(took int64) { *r = ration(max(int64(*r)-took, -mostRation)) }
