package instance

import "time"

// When kernels are paced by timers (machine.Hints), hundreds of loops wake all the time, and most of them by a keeper's mail. On a full
// host Linux puts them on that keeper's core. Every round trip passes two keepers, so if those must queue with the loops, threads fall
// behind, are hurried, and wake the loops still more often. So a paced instance gives way to the keepers. It takes privilege to
// raise a priority, so it lowers its own, for good.

// pacedMemory is how long an instance goes on as if it were paced, so that it changes its threads seldom.
const pacedMemory = int64(2 * time.Second)

// manners is how a kernel's own instance has set its threads.
type manners struct {
	pacedUntil int64 // or zero
	isNicer    bool
}

func (s *server) keepManners() {
	m := &s.manners
	switch paced := len(s.runners) == 1 && s.runners[0].engine.Kernel() == s.cfg.ID && s.runners[0].engine.Hints().Paced; {
	case paced && m.pacedUntil == 0:
		forPacedLoops.setAll()
		if !m.isNicer && s.cfg.Chip.Size() > s.cfg.Chip.Kernels {
			for _, tid := range threadIDs() {
				makeNicer(tid, pacedNice)
			}
			m.isNicer = true
		}
		fallthrough
	case paced:
		m.pacedUntil = s.poller.woke + pacedMemory
	case m.pacedUntil != 0 && s.poller.woke > m.pacedUntil:
		forLoops.setAll()
		m.pacedUntil = 0
	}
}
