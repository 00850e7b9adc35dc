package commit

import (
	"slices"

	"rookery/internal/replication/wire"
)

// A FlushName is never used for two flushes (F1).
type FlushName struct{ Process, Number uint64 }

func (n FlushName) isAfter(other FlushName) bool {
	return n.Process == other.Process && n.Number > other.Number
}

type flushKind uint8

const (
	flushRequest     flushKind = iota // to a keeper: coordinate a flush
	flushStable                       // its answer: one that began after the request has ended
	flushAsk                          // from a coordinator: sync, and report
	flushAskTogether                  // the same, to every keeper at once
	flushMarker                       // to a keeper: I have been asked, and have sent you what you lacked
	flushReport                       // to the coordinator: all my files have been synced since you asked
	flushBusy                         // to one who repeats a request: I have it, and its flush has yet to end
	flushKinds
)

// FlushFrame is what Gates say to each other.
type FlushFrame struct {
	kind flushKind
	name FlushName

	within      int64 // flushRequest: how soon the flush should begin
	copied      []int // flushStable: see Gate.RestsOnCopies
	coordinator int   // flushMarker
	// A marker says whether all keepers were asked, and whether there was anything to send.
	isToAll, followsEntries bool
	seats                   []seatReport // flushReport: of those that are settled
}

// A seatReport has where a log ended when its seat was asked, and when the sync began.
type seatReport struct {
	kernel      int
	end, synced wire.Position
}

func (f *FlushFrame) Code(c *wire.Coder) {
	wire.Number(c, &f.kind)
	c.Uint(&f.name.Process)
	c.Uint(&f.name.Number)
	switch f.kind {
	case flushRequest:
		wire.Number(c, &f.within)
	case flushStable:
		wire.List(c, &f.copied, func(kernel *int) { wire.Number(c, kernel) })
	case flushMarker:
		wire.Number(c, &f.coordinator)
		c.Bools(&f.isToAll, &f.followsEntries)
	case flushReport:
		if n := c.Count(len(f.seats)); c.Reading {
			f.seats = slices.Grow(f.seats[:0], n)[:n]
		}
		for i := range f.seats {
			s := &f.seats[i]
			wire.Number(c, &s.kernel)
			s.end.Code(c)
			s.synced.Code(c)
		}
	}
}

// fits reports whether the frame could be of this chip.
func (f *FlushFrame) fits(cfg *GateConfig) bool {
	switch f.kind {
	case flushRequest:
		return 0 <= f.within && f.within <= 60*second
	case flushMarker:
		return 0 <= f.coordinator && f.coordinator < cfg.Instances
	case flushReport:
		return !slices.ContainsFunc(f.seats, func(s seatReport) bool { return s.kernel < 0 || s.kernel >= cfg.Kernels })
	}
	return f.kind < flushKinds
}
