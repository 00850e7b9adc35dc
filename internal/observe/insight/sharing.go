package insight

import (
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/proc"
	"rookery/internal/storage/image"
)

// Cores share no memory, so a page that one writes must be taken from the others. This file gives the steps of a script what is
// known of the pages that they use (kernel/proc/sharing.go), and contention.go slows them down by that.

// A footprint is an event.Footprint, as the steps of its stretch refer to it.
type footprint struct {
	event.Footprint
	program string
	files   []MappedFile
	// contested are those of its pages that another thread uses too, and that one of them writes, in the part that is being played.
	contested []contestedPage
}

// spinsAt reports whether a footprint, which may be nil, covers a count of instructions, and was for a good part a busy wait.
func (f *footprint) spinsAt(instructions uint64) bool {
	return f != nil && instructions < f.Until && 3*f.Spinning >= f.Windows
}

type contestedPage struct {
	number  int // among the part's
	address uint64
	// used and written are shares of the windows.
	used, written float64
	// isMutex says that it stands for the mutex at its address. Both shares are then of the windows in which that was held.
	isMutex bool
}

// sharing is what a step knows of the pages that its instructions use.
type sharing struct {
	footprint *footprint
	// handOffs is how many pages it takes from other threads, for each instruction.
	handOffs float64
	// crowd is set if those threads ran by turns with it. It is how many threads there were.
	crowd int
	// fetches is how many transfers, for each instruction, have been charged already as waits for other kernels.
	fetches float64
}

// addSharing gives a thread's steps from first on, which hold its instructions before an event, their sharing. It cuts them
// where one footprint gives way to the next. What comes after the last footprint is taken to be like it.
func (s *script) addSharing(t *thread, e *event.Event, first int, instructions uint64) {
	footprints := e.Footprints
	if len(footprints) == 0 && e.HandOffs == 0 && t.footprint == nil {
		return
	}
	var shared sharing
	if !t.allowed.pinned() && s.cores > 1 { // or else the model leaves it where those threads were
		shared.handOffs = float64(e.HandOffs) / float64(max(instructions, 1))
	}
	if instructions > proc.Slice {
		shared.crowd = min(max(len(s.byTID)+s.ends-t.endsBefore, 2), s.cores)
	}
	fetches := e.Fetches
	if t.last.Kind == event.Fault {
		fetches++
	}
	shared.fetches = float64(fetches) / float64(max(instructions, 1))
	adopt := func() {
		t.footprint = &footprint{Footprint: footprints[0], program: t.layout.path, files: t.layout.files}
		footprints = footprints[1:]
		for _, m := range t.footprint.Mutexes {
			obtain(&s.futexes, futexKey{e.PID, m.Address}).measured = true
		}
	}
	steps, done := append([]step(nil), t.steps[first:]...), t.instructions-instructions
	t.steps = t.steps[:first]
	for _, rest := range steps {
		doubt := rest.doubt
		for {
			for len(footprints) > 0 && (t.footprint == nil || t.footprint.Until <= done) {
				adopt()
			}
			shared.footprint = t.footprint
			rest.sharing, rest.doubt = new(shared), doubt
			if doubt == 0 && rest.instructions > 0 && t.footprint.spinsAt(done) {
				rest.doubt = doubtBusy
			}
			if len(footprints) == 0 || done+rest.instructions <= t.footprint.Until {
				break
			}
			piece := rest
			piece.instructions, piece.kernelCycles, piece.leaves = t.footprint.Until-done, 0, false
			t.steps = append(t.steps, piece)
			rest.instructions, done = rest.instructions-piece.instructions, done+piece.instructions
		}
		t.steps, done = append(t.steps, rest), done+rest.instructions
	}
	for len(footprints) > 0 {
		adopt()
	}
}

// findContested fills in the contested pages of the part's footprints, and numbers them.
func (p *part) findContested() {
	type users struct {
		first            *thread
		several, written bool
		number           int // plus one
	}
	pages := map[resource]*users{}
	var footprints []*footprint
	for _, t := range p.threads {
		var last *footprint
		for _, s := range t.inPart() {
			if s.sharing == nil || s.sharing.footprint == nil || s.sharing.footprint == last {
				continue
			}
			last = s.sharing.footprint
			footprints = append(footprints, last)
			for key, use := range last.uses {
				u := entry(pages, key, users{first: t})
				u.several, u.written = u.several || u.first != t, u.written || use.written > 0
			}
		}
	}
	for _, f := range footprints {
		f.contested = nil
		for key, use := range f.uses {
			u := pages[key]
			if !u.several || !u.written {
				continue
			}
			if u.number == 0 {
				p.contested++
				u.number = p.contested
			}
			use.number = u.number - 1
			f.contested = append(f.contested, use)
		}
	}
}

// A resource is a page, or the mutex at an offset of one.
type resource struct {
	page    event.Page
	isMutex bool
	offset  uint64
}

// uses lists the footprint's pages and mutexes, without their numbers.
func (f *footprint) uses(yield func(resource, contestedPage) bool) {
	share := func(windows uint64) float64 { return float64(windows) / float64(f.Windows) }
	for _, p := range f.Pages {
		if !yield(resource{page: p.Page}, contestedPage{address: p.Address, used: share(p.Used), written: share(p.Written)}) {
			return
		}
	}
	for _, m := range f.Mutexes {
		use := contestedPage{address: m.Address, used: share(m.Held), written: share(m.Held), isMutex: true}
		if !yield(resource{m.Page, true, m.Address % image.PageSize}, use) {
			return
		}
	}
}
