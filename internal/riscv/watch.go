package riscv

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
