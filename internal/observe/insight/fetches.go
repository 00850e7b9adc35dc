package insight

import "rookery/internal/kernel/event"

// The kernels send pages ahead of their use, and along with threads. The model gives no credit for that: a thread waits for one
// transfer at its first use of each (kernel/vm/fetched.go).
//
// But a move that the kernels chose is not one of the model's. So the pages that may have been the thread's own before it are
// charged only with threads where they ran.

// belongings bounds how many pages a thread has made for itself, and how many of those it has yet to fetch after such a move.
type belongings struct{ made, leftBehind uint64 }

// awaitFetches goes before the instructions that have used an event's Fetches.
func (s *script) awaitFetches(t *thread, e *event.Event) {
	b := &t.belongings
	own := min(e.Fetches, b.leftBehind)
	add := func(pages uint64, onlyAsRun bool, doubt doubts) {
		if pages > 0 {
			wait := s.fetching(t, e, pages)
			wait.onlyAsRun, wait.doubt = onlyAsRun, doubt
			t.steps = append(t.steps, wait)
		}
	}
	add(own, true, 0)
	// Threads that share memory would pay as much in hand-offs, had they run on one kernel.
	if t.allowed.pinned() || t.layout.company.several() {
		add(e.Fetches-own, false, 0)
	} else {
		add(e.Fetches-own, false, doubtPlacement)
	}
	b.made, b.leftBehind = b.made+e.Faults, b.leftBehind-own
	switch {
	case e.Program != "":
		*b = belongings{}
	case e.Kind == event.Leave && e.Allowed.Has(int(e.Kernel)):
		b.leftBehind = b.made
	case e.Kind == event.Leave: // its mask has made it
		b.leftBehind = 0
	}
}
