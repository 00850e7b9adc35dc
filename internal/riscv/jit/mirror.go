package jit

// copies says which of the host's registers hold the same as a guest register that lives in memory.
type held struct {
	end   int // of the code for which it holds
	on    bool
	valid uint16
	disp  [16]int32
}

func isHome(o operand) bool {
	return o.memory && !o.inWindow && o.base == stateReg && o.index == rsp && o.disp >= home(0).disp && o.disp <= home(31).disp
}

// note follows an instruction that began at an offset.
func (a *assembler) note(began int, op opcode, r reg, rm operand) {
	h := &a.held
	if h.end != began {
		h.valid = 0
	}
	h.end = len(a.code)
	switch bare := op &^ wide; bare {
	case cmp.from(), cmp.into(), test:
	case load, lea, movsxd &^ wide, movzx8, movzx16, movsx8 &^ wide, movsx16 &^ wide, imul, add.from(), sub.from(), and.from(), or.from(), xor.from():
		if h.valid &^= 1 << r; op == load|wide && isHome(rm) {
			h.valid, h.disp[r] = h.valid|1<<r, rm.disp
		}
	case store, store8, store | p66, movImm, 0x83, 0x81, 0xc1:
		if (bare == 0x83 || bare == 0x81) && r == reg(cmp) {
			break
		}
		if !rm.memory {
			h.valid &^= 1 << rm.base
		} else if isHome(rm) {
			for i, d := range h.disp {
				if d == rm.disp {
					h.valid &^= 1 << i
				}
			}
			if op == store|wide {
				h.valid, h.disp[r] = h.valid|1<<r, rm.disp
			}
		}
	default:
		h.valid = 0
	}
}

// carry follows some bytes that change nothing more.
func (a *assembler) carry(bytes int) {
	if a.held.end == len(a.code)-bytes {
		a.held.end = len(a.code)
	}
}

func (a *assembler) heldIn(o operand) (reg, bool) {
	if h := &a.held; h.on && h.end == len(a.code) && isHome(o) {
		for r := 15; r >= 0; r-- {
			if h.valid>>r&1 != 0 && h.disp[r] == o.disp {
				return reg(r), true
			}
		}
	}
	return 0, false
}
