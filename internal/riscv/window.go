package riscv

import "unsafe"

// A look at the TLB is most of what generated code does. So a view that computes for long gets a window:
// a part of the host's address space in which the host's own page tables mirror the guest's lowest
// addresses. Direct code uses it with no look at the TLB, and a host fault stands for a miss.
//
// A window is one more cache, under the same rules as the TLB. But filling or flushing it costs
// microseconds, so a view keeps it only while it pays.

// noWindow is State.WindowSize without one.
const noWindow = ^uint64(0)

// A Window is the host's side of a window. A Show that fails shows less.
type Window interface {
	// Base is the host's address for the guest's address 0.
	Base() uintptr
	// Size is how much of an address space it can show.
	Size() uint64
	// Allows returns what the window allows at addr: nothing, Read, or Read and Write.
	Allows(addr uint64) Access
	// ShowFile shows size bytes of an open file from an offset on.
	ShowFile(addr, size uint64, file int, offset int64, access Access)
	// Stage says that ShowFile is likely to be asked for this range, for writing, from the front and a little at a time.
	// None of it is shown, and the host backs all of it. It does nothing while the front is staged already.
	Stage(addr, size uint64, file int, offset int64)
	// ShowConstant shows pages that never change. If there are several, they are in one host mapping.
	ShowConstant(addr uint64, pages []byte)
	// Hide takes away the count pages from first on.
	Hide(first, count uint64)
	// Protect takes away every right to write.
	Protect()
	// Shown is how many pages it shows.
	Shown() int64
	// Spent returns about how many nanoseconds all this has cost since the last call.
	Spent() int64
	// Close hides everything, and gives the window back.
	Close()
}

// windowing is what a space keeps to decide whether to have a window.
type windowing struct {
	window  Window
	credit  int64  // nanoseconds that the window has saved, less those that it has cost
	highest uint64 // of the addresses that the view has used
	// invested is what it has cost to show the pages that are still shown. A view that grows pays that once, and to give
	// the window up would waste it. So that much debt is allowed.
	invested int64

	computed int64 // instructions in the current period, without a window
	changes  int64 // fills and flushes in it
	failures uint8 // windows that have not paid
}

const (
	// A view gets a window after a period in which it made few changes. Each failure makes that longer.
	period                = 8 << 20
	instructionsPerChange = 2000
	maxFailures           = 6
	// HugeText is the size from which on a text gets a window at once, which spares it a translation without one.
	HugeText = 16 << 20

	startingCredit, maxCredit = 20e6, 100e6
	instructionsPerSaving     = 8 // a nanosecond
	faultCost                 = 2000

	// Pages around a fault are shown with it, within an aligned range. Those shown for writing will be
	// in the next checkpoint.
	readAround, writeAround = blockSize, 128 << 10
	// But if so many such ranges of a block have been written, probably all of it will be.
	manyWritten = 3
	// mostStaged is how many pages are staged ahead of a heap.
	mostStaged = 128
)

// account is told of each stretch of generated code.
func (s *space) account(instructions int64) {
	if s.window != nil {
		s.credit = min(s.credit+instructions/instructionsPerSaving, maxCredit)
	} else {
		s.computed += instructions
	}
}

// openWindowIfDue forgets the entries if it opens one. So it must not come between an exit and the stall that is made of
// it, which would lead into code that the space no longer lists, and that no change to its page would end.
func (s *space) openWindowIfDue() {
	if s.window == nil && s.computed >= period<<(2*s.failures) {
		if s.changes*instructionsPerChange < s.computed {
			// A large space is dear to show again. It may stake what a window would have saved while it waited.
			s.openWindow(max(startingCredit, min(s.computed/instructionsPerSaving, maxCredit)))
		}
		s.computed, s.changes = 0, 0
	}
}

// Calm says that the changes of late were a storm that has passed. A view that has lost its window in that gets another.
func (v *View) Calm() {
	if s := v.space; s != nil && s.failures > 0 {
		s.failures = 0
		if s.window == nil {
			s.openWindow(maxCredit)
		}
	}
}

func (t *Text) isHuge() bool { return t.End-t.Start >= HugeText }

func (s *space) openWindowForHuge(text *Text) {
	if text.isHuge() && s.window == nil && s.failures == 0 {
		s.openWindow(maxCredit)
	}
}

func (s *space) openWindow(credit int64) {
	if s.core.observer.Touched != nil {
		return
	}
	if s.window = s.core.engine.NewWindow(max(s.highest, s.state.X[SP])); s.window != nil {
		s.credit, s.state.Window, s.state.WindowSize = credit, s.window.Base(), s.window.Size()
		s.forgetEntries()
	}
}

// keepWindowIfFit must come before every search for an entry: direct code takes SP to be in the window.
func (s *space) keepWindowIfFit() {
	worth := s.credit + s.invested
	if s.window == nil || worth >= 0 && max(s.highest, s.state.X[SP]) < s.state.WindowSize {
		return
	}
	if s.closeWindow(); worth >= 0 {
		s.openWindow(worth) // a bigger one
	}
	if s.window == nil {
		s.failures = min(s.failures+1, maxFailures)
	}
}

func (s *space) closeWindow() {
	if s.window != nil {
		s.window.Close()
		s.window, s.invested, s.state.Window, s.state.WindowSize = nil, 0, 0, noWindow
		s.forgetEntries()
	}
}

func (s *space) hideAll() { s.hide(0, noWindow>>PageShift) }

func (s *space) hide(first, count uint64) {
	if s.changes++; s.window != nil {
		shown := s.window.Shown()
		s.window.Hide(first, count)
		s.pay(shown, 0)
	}
}

func (s *space) protectWindow() {
	if s.window != nil {
		shown := s.window.Shown()
		s.window.Protect()
		s.pay(shown, 0)
	}
}

// pay follows a change of the window, which showed so many pages before, and for which something has been paid already.
func (s *space) pay(before, paid int64) {
	cost, shown := s.window.Spent(), s.window.Shown()
	s.credit -= cost
	if shown > before {
		s.invested += cost + paid
	} else if shown < before {
		s.invested -= s.invested / before * (before - shown)
	}
}

// fillWindow shows the page of a fault, if Memory allows it, and reports whether it is now shown.
func (s *space) fillWindow(addr uint64, access Access) bool {
	addr &^= pageMask
	page, ok := s.showable(addr, access)
	if !ok {
		return false
	}
	if page.Frame != nil && access == Read {
		if _, writable := s.usable(addr, Write); writable {
			access = Write // a store mostly follows, and would fault again
		}
	}
	shown := s.window.Shown()
	if page.Frame == nil || !s.showBlock(addr, page.Frame, access) {
		s.showRun(addr, page, access)
	}
	if s.pay(shown, faultCost); access == Write {
		s.stageFile(addr, page.Frame)
	}
	return s.window.Allows(addr)&access != 0
}

// Extended says that a heap has just been extended by [start, end), and will be again. That spares the host a fault, and makes
// the next steps cheaper.
func (v *View) Extended(start, end uint64) {
	s := v.space
	if s == nil || s.window == nil || s.flushes != s.core.flushes || !s.fillWindow(start, Write) {
		return
	}
	s.stage(v.blocks[end/blockSize], int(end>>PageShift%blockPages), end)
}

// stageFile follows a first store to a page. A file gets no frames ahead, so one that is being written in order faults on every page.
func (s *space) stageFile(addr uint64, f *Frame) {
	if b := s.core.frames.blockOf(f); b != nil && b.layout.ofFile && s.window.Allows(addr-PageSize)&Write != 0 {
		s.stage(b, int(f.number)-b.first+1, addr+PageSize)
	}
}

// stage stages the free pages of a block, which may be nil, from its page first on and at addr.
func (s *space) stage(b *block, first int, addr uint64) {
	if b == nil || !s.core.frames.isInFile(b.first) {
		return
	}
	next := first
	for next < min(first+mostStaged, blockPages) && b.backed.has(next) && !b.taken.has(next) {
		next++
	}
	if next > first+1 {
		s.window.Stage(addr, uint64(next-first)*PageSize, s.core.frames.file, int64(b.first+first)*PageSize)
		s.pay(s.window.Shown(), 0)
	}
}

// showBlock shows the whole block that a frame is in, if it lies at these addresses and is all in use.
func (s *space) showBlock(addr uint64, f *Frame, access Access) bool {
	b, start := s.core.frames.blockOf(f), addr&^(blockSize-1)
	if b == nil || b.count < blockPages {
		return false
	}
	written := 0
	for at := start; at < start+blockSize; at += writeAround {
		written += int(s.window.Allows(at) & Write / Write)
	}
	switch {
	case access == Read && written > 0:
		return false
	case b.huge:
	case access == Write && written < manyWritten:
		return false
	case written > blockSize/writeAround/2:
		return false // to show so much a second time costs more than the faults that are left
	}
	for n := range blockPages {
		i := (b.obstacle + n) % blockPages
		if page, ok := s.usable(start+uint64(i)*PageSize, access); !ok || page.Frame == nil || int(page.Frame.number) != b.first+i {
			b.obstacle = i
			return false
		}
	}
	s.window.ShowFile(start, blockSize, s.core.frames.file, int64(b.first)*PageSize, access)
	return true
}

// showRun shows a page with those around it that adjoin it.
func (s *space) showRun(addr uint64, page Page, access Access) {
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
}

// showable returns a page that the window does not yet allow an access to, but may.
func (s *space) showable(addr uint64, access Access) (Page, bool) {
	if addr >= s.state.WindowSize || s.window.Allows(addr)&access != 0 {
		return Page{}, false
	}
	return s.usable(addr, access)
}

// usable returns a page that the window may allow an access to.
func (s *space) usable(addr uint64, access Access) (Page, bool) {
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
	return page, s.core.frames.isInFile(int(f.number))
}

// adjoin reports whether one mapping of the host's can show a and then b.
func adjoin(a, b Page) bool {
	if a.Frame != nil || b.Frame != nil {
		return a.Frame != nil && b.Frame != nil && a.Frame.number+1 == b.Frame.number
	}
	return len(a.File) > 0 && len(b.File) > 0 && &a.File[0] == &b.File[0] && addend(0, a.Bytes)+PageSize == addend(0, b.Bytes)
}
