package riscv

// Generated code that lacks a page goes on where it was once it has the page, even if the kernel had to
// bring that. The interpreter could do the same, but it is slow where it has not lately been.

// A stall is a load or store at which generated code has stopped.
//
// Invariant: the code at resume is right only for the registers that the State had then, and only while
// the State's entries lead into the same code.
type stall struct {
	resume  uintptr // 0 if there is no stall
	pending int64   // instructions before the access, which that code will count again
	addr    uint64
	access  Access
	direct  bool
}

// noteMiss follows an ExitMiss.
func (s *space) noteMiss() {
	state := s.state
	if addr := uint64(state.Addr); addr&pageMask+uint64(state.Missed.Size) <= PageSize {
		s.stall = stall{resume: state.Resume, pending: state.Pending, addr: addr, access: state.Missed.Access}
	}
}

// noteFault makes the State exact after an ExitFault. It returns how many instructions had been done and
// not counted.
func (s *space) noteFault() (pending int64) {
	state := s.state
	site := s.locateFault(uintptr(state.PC))
	s.credit -= faultCost
	s.stall = stall{site.Host, site.Pending, uint64(state.Addr&^1 - state.Window), Read << (state.Addr & 1), true}
	return site.Pending
}

func (s *space) locateFault(host uintptr) Site {
	for i := range s.texts {
		if text := &s.texts[i]; text.direct != nil {
			if site, ok := text.direct.Locate(host); ok {
				s.state.PC = text.Start + site.Offset
				return site
			}
		}
	}
	panic("riscv: a fault in a window came from no known access")
}

// unstall gives generated code the page that it lacks, and returns where it goes on, or 0.
func (s *space) unstall() (code uintptr, pending int64) {
	st := &s.stall
	if st.direct {
		if !s.fillWindow(st.addr, st.access) {
			return 0, 0
		}
		s.state.Addr = s.state.Window
	} else if page := s.page(st.addr, st.access); page != nil {
		s.state.Addr = uintptr(addend(st.addr, page) + st.addr)
	} else {
		return 0, 0
	}
	code, st.resume = st.resume, 0 // a store to code has ended the stall already
	return code, st.pending
}
