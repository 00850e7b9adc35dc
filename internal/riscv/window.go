package riscv

import "unsafe"

// A look at the TLB is most of what generated code does. So a view that computes for long gets a window:
// a part of the host's address space in which the host's own page tables mirror the guest's lowest
// WindowSize bytes. Direct code uses it with no look at the TLB, and a host fault stands for a miss.
//
// A window is one more cache, under the same rules as the TLB. But filling or flushing it costs
// microseconds, so a view keeps it only while it pays.

// WindowSize is how much of an address space a window can show.
const WindowSize = 1 << 36

// A Window is the host's side of a window. A Show that fails shows less.
type Window interface {
	// Base is the host's address for the guest's address 0.
	Base() uintptr
	// Allows returns what the window allows at addr: nothing, Read, or Read and Write.
	Allows(addr uint64) Access
	// ShowFile shows size bytes of an open file from an offset on.
	ShowFile(addr, size uint64, file int, offset int64, access Access)
	// ShowConstant shows pages that never change. If there are several, they are in one host mapping.
	ShowConstant(addr uint64, pages []byte)
	// Hide takes away the count pages from first on.
	Hide(first, count uint64)
	// Spent returns about how many nanoseconds all this has cost since the last call.
	Spent() int64
	// Close hides everything, and gives the window back.
	Close()
}

// windowing is what a space keeps to decide whether to have a window.
type windowing struct {
	window Window
	credit int64 // nanoseconds that the window has saved, less those that it has cost

	computed int64 // instructions in the current period, without a window
	changes  int64 // fills and flushes in it
	failures uint8 // windows that have not paid
}

const (
	// A view gets a window after a period in which it made few changes. Each failure makes that longer.
	period                = 8 << 20
	instructionsPerChange = 2000
	maxFailures           = 6
	// A text this big gets a window at once, which spares it a translation without one.
	hugeText = 16 << 20

	startingCredit, maxCredit = 20e6, 100e6
	instructionsPerSaving     = 8 // a nanosecond
	faultCost                 = 2000

	// Pages around a fault are shown with it, within an aligned range. Those shown for writing will be
	// in the next checkpoint.
	readAround, writeAround = 1 << 20, 128 << 10
)

// account is told of each stretch of generated code, and opens or closes the window.
func (s *space) account(instructions int64) {
	if s.window != nil {
		s.credit = min(s.credit+instructions/instructionsPerSaving, maxCredit)
		return
	}
	if s.computed += instructions; s.computed >= period<<(2*s.failures) {
		if s.changes*instructionsPerChange < s.computed {
			s.openWindow(startingCredit)
		}
		s.computed, s.changes = 0, 0
	}
}

func (s *space) openWindowForHuge(text *Text) {
	if text.End-text.Start >= hugeText && s.window == nil && s.failures == 0 {
		s.openWindow(maxCredit)
	}
}

func (s *space) openWindow(credit int64) {
	if s.window = s.core.engine.NewWindow(); s.window != nil {
		s.credit, s.state.Window = credit, s.window.Base()
		s.forgetEntries()
	}
}

// keepWindowIfFit must come before every search for an entry: direct code takes SP to be in the window.
func (s *space) keepWindowIfFit() {
	if s.window != nil && (s.credit < 0 || s.state.X[SP] >= WindowSize) {
		s.closeWindow()
		s.failures = min(s.failures+1, maxFailures)
	}
}

func (s *space) closeWindow() {
	if s.window != nil {
		s.window.Close()
		s.window, s.state.Window = nil, 0
		s.forgetEntries()
	}
}

func (s *space) hide(first, count uint64) {
	if s.changes++; s.window != nil {
		s.window.Hide(first, count)
		s.credit -= s.window.Spent()
	}
}

// fillWindow shows the page of a fault, if Memory allows it, and reports whether it is now shown.
func (s *space) fillWindow(addr uint64, access Access) bool {
	addr &^= pageMask
	page, ok := s.showable(addr, access)
	if !ok {
		return false
	}
	around := uint64(readAround)
	if access == Write {
		around = writeAround
	}
	first, start, end := page, addr, addr+PageSize
	for last := page; end%around != 0; end += PageSize {
		next, ok := s.showable(end, access)
		if !ok || !adjoin(last, next) {
			break
		}
		last = next
	}
	for ; start%around != 0; start -= PageSize {
		previous, ok := s.showable(start-PageSize, access)
		if !ok || !adjoin(previous, first) {
			break
		}
		first = previous
	}
	if first.Frame != nil {
		s.window.ShowFile(start, end-start, s.core.frames.file, int64(first.Frame.number)*PageSize, access)
	} else {
		s.window.ShowConstant(start, unsafe.Slice(&first.Bytes[0], end-start))
	}
	s.credit -= s.window.Spent()
	return s.window.Allows(addr)&access != 0
}

// showable returns a page that the window does not yet allow an access to, but may.
func (s *space) showable(addr uint64, access Access) (Page, bool) {
	if addr >= WindowSize || s.window.Allows(addr)&access != 0 {
		return Page{}, false
	}
	page, ok := s.view.memory.Resolve(addr, access)
	f := page.Frame
	if !ok || f == nil {
		return page, ok && access == Read
	}
	if access == Write {
		if f.isTranslated() || f.copy != nil {
			return page, false
		}
		f.exposed = true
	}
	return page, int(f.number) < s.core.frames.inFile
}

// adjoin reports whether one mapping of the host's can show a and then b.
func adjoin(a, b Page) bool {
	if a.Frame != nil || b.Frame != nil {
		return a.Frame != nil && b.Frame != nil && a.Frame.number+1 == b.Frame.number
	}
	return len(a.File) > 0 && len(b.File) > 0 && &a.File[0] == &b.File[0] && addend(0, a.Bytes)+PageSize == addend(0, b.Bytes)
}
