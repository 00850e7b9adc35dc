package socket

import "rookery/internal/kernel/caps"

// With O_ASYNC, Linux signals room in a socket only if a send has lacked it, and does not signal data that comes to a
// stream while a call waits for it.
type asyncEdges struct {
	lacksRoom, awaitsData bool
	relieved, expected    uint64 // how often room and data have come while those were set
}

// SignalledEdges implements proc.Reticent.
func (s *socket) SignalledEdges(r caps.Readiness) caps.Readiness {
	r.Arrivals, r.Departures = r.Arrivals-s.async.expected, s.async.relieved
	return r
}

func (a *asyncEdges) noteRoom() {
	if a.lacksRoom {
		a.lacksRoom = false
		a.relieved++
	}
}

func (a *asyncEdges) noteData() {
	if a.awaitsData {
		a.expected++
	}
}
