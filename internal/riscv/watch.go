package riscv

import "encoding/binary"

// A Watchpoint is a debugger's range of addresses, and the accesses to it that trap.
type Watchpoint struct {
	Addr, Size uint64
	Access     Access
}

// SetWatchpoints applies to every Run until it is called again. While there are any, the interpreter runs.
//
// Invariant: no watched page is in the TLB between two instructions, so every access to one goes through locate.
func (c *Core) SetWatchpoints(list []Watchpoint) { c.watchpoints = list }

func (s *space) forgetWatchedPages() {
	for _, w := range s.core.watchpoints {
		first := w.Addr >> PageShift
		s.state.TLB.flush(first, (w.Addr+w.Size-1)>>PageShift-first+1)
	}
}

// locateWatched is locate while there are watchpoints.
func (s *space) locateWatched(addr uint64, size int, access Access) (first, second []byte, _ Trap) {
	for _, w := range s.core.watchpoints {
		if w.Access&access != 0 && (addr-w.Addr < w.Size || w.Addr-addr < uint64(size)) {
			return nil, nil, Trap{Cause: Watched, Access: access, Addr: max(addr, w.Addr)}
		}
	}
	defer s.forgetWatchedPages()
	return s.locatePages(addr, size, access)
}

// A Cover is a debugger's breakpoint: a c.ebreak that it has written over the first halfword of an instruction.
type Cover struct {
	Addr     uint64
	Original uint16
}

// CompressedBreak is c.ebreak.
const CompressedBreak = 0x9002

// SetLapsedCovers applies to every Run until it is called again. Where memory still has one of them, the core runs the
// instruction beneath. So they need not be taken out of memory that is shared with a process for which they stand.
func (c *Core) SetLapsedCovers(list []Cover) { c.lapsed = list }

// CoverAt returns the halfword beneath the cover at an address, if there is one.
func CoverAt(list []Cover, addr uint64) (original uint16, found bool) {
	for _, cover := range list {
		if cover.Addr == addr {
			return cover.Original, true
		}
	}
	return 0, false
}

// uncover returns the instruction that the ebreak at pc stands for, or else a trap.
func (s *space) uncover(pc uint64, ebreak uint32) (word uint32, _ Trap) {
	original, found := CoverAt(s.core.lapsed, pc)
	if word = uint32(original); !found || ebreak != CompressedBreak || original == CompressedBreak {
		return 0, Trap{Cause: Breakpoint}
	}
	if Length(word) == 2 {
		return word, Trap{}
	}
	page := s.executable(pc + 2).bytes
	if page == nil {
		return 0, fault(pc+2, Execute)
	}
	return word | uint32(binary.LittleEndian.Uint16(page[(pc+2)&pageMask:]))<<16, Trap{}
}
