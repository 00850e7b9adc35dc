package riscv

import "encoding/binary"

// A DecodeMemo remembers decoded instructions by their bits, not by their address. The interpreter
// therefore fetches every instruction from memory, and changed code needs no invalidation. The zero
// value is right: a word of zeros is ILLEGAL.
type DecodeMemo [1 << memoBits]decoded

type decoded struct {
	word uint32
	in   Inst
}

const memoBits = 12

// scatter spreads words over the entries of a memo, by its top bits.
const scatter = 0x9e3779b1

func (m *DecodeMemo) entry(word uint32) *decoded { return &m[word*scatter>>(32-memoBits)] }

// Decode is for all but the interpreter's own loop, into which the compiler would not inline it.
func (m *DecodeMemo) Decode(word uint32) *Inst {
	known := m.entry(word)
	if known.word != word {
		known.word, known.in = word, Decode(word)
	}
	return &known.in
}

// interpret runs from r.PC, and counts the instructions off left. It returns stopped at a trap, or at
// a stopping place where left is used up. Otherwise it returns after the first taken jump that finds
// left at or below pause, so that the caller can look for translated code.
//
// This is the reference: what it does is what the core does.
func (c *Core) interpret(s *space, r *Registers, left, pause int64) (_ int64, _ Trap, stopped bool) {
	var (
		x, pc  = &r.X, r.PC
		memo   = c.memo
		tlb    = &s.state.TLB
		code   *[PageSize]byte
		codeAt = pc + PageSize // anywhere but here
	)
	for {
		var word uint32
		if at := pc - codeAt; at <= PageSize-4 {
			word = binary.LittleEndian.Uint32(code[at:])
		} else {
			var trap Trap
			if word, code, trap = s.fetch(pc); code == nil {
				r.PC = pc
				return left, trap, true
			}
			codeAt = pc &^ pageMask
		}
	decode:
		full := word & (word >> 1) & 1
		word &= 0xffff | -full
		next := pc + 2 + 2*uint64(full)
		known := memo.entry(word)
		if known.word != word {
			known.word, known.in = word, Decode(word)
		}
		in := &known.in
		if traces := c.observer.Traces; traces != nil {
			traces(Traced{pc, known.word, in, r, &s.state.Vector})
		}
		a, b, imm := x[in.Rs1&31], x[in.Rs2&31], uint64(in.Imm)

		var result uint64
		var taken bool
		switch in.Op {
		case LUI:
			result = imm
		case AUIPC:
			result = pc + imm
		case ADDI:
			result = a + imm
		case ANDI:
			result = a & imm
		case SLLI:
			result = a << (imm & 63)
		case SRLI:
			result = a >> (imm & 63)
		case ADDIW:
			result = word32(a + imm)
		case ADD:
			result = a + b
		case SUB:
			result = a - b
		case AND:
			result = a & b
		case OR:
			result = a | b
		case JAL:
			result, taken = next, true
		case JALR:
			result, taken = next, true
			if in.Rs1 != RA {
				c.indirect = pc
			}
		case BEQ:
			taken = a == b
		case BNE:
			taken = a != b
		case BLT:
			taken = int64(a) < int64(b)
		case BGE:
			taken = int64(a) >= int64(b)
		case BLTU:
			taken = a < b
		case BGEU:
			taken = a >= b
		case LD:
			if p := tlb.find(&tlb.Read, a+imm); p != nil {
				result = binary.LittleEndian.Uint64(p[:])
				break
			}
			goto other
		case LW:
			if p := tlb.find(&tlb.Read, a+imm); p != nil {
				result = word32(uint64(binary.LittleEndian.Uint32(p[:])))
				break
			}
			goto other
		case LBU:
			if p := tlb.find(&tlb.Read, a+imm); p != nil {
				result = uint64(p[0])
				break
			}
			goto other
		case SD:
			if p := tlb.find(&tlb.Write, a+imm); p != nil && s.elision == nil {
				binary.LittleEndian.PutUint64(p[:], b)
				break
			}
			goto other
		default:
			if in.Op < ADDI || in.Op > REMUW {
				goto other
			}
			result = compute(in.Op, a, b|imm)
		}
		x[in.Rd&31] = result
		x[0] = 0
		left--
		if !taken {
			pc = next
			continue
		}
		if in.Op == JALR {
			pc = (a + imm) &^ 1
		} else {
			pc += imm
		}
		if left <= 0 && (in.Op == JALR || in.Imm <= 0) {
			r.PC = pc
			return left, Trap{Cause: Budget}, true
		}
		if left <= pause {
			r.PC = pc
			return left, Trap{}, false
		}
		continue

	other:
		trap := c.execute(s, r, *in)
		x[0] = 0
		switch trap.Cause {
		case noTrap:
			pc = next
			left--
		case Ecall, Pause, Counter, Called:
			r.PC = next
			return left - 1, trap, true
		case Breakpoint:
			if word, trap = s.uncover(pc, known.word); trap.Cause == noTrap {
				goto decode
			}
			fallthrough
		default:
			r.PC = pc
			return left, trap, true
		}
	}
}

// noTrap is what one instruction reports if all went well: no instruction can itself cause Budget.
const noTrap = Budget

// execute does the instructions that may trap, none of which jumps.
func (c *Core) execute(s *space, r *Registers, in Inst) Trap {
	switch op := in.Op; {
	case op.IsLoad():
		return s.executeLoad(r, in)
	case op.IsStore():
		value := r.X[in.Rs2]
		if op >= FSW {
			value = r.F[in.Rs2]
		}
		return s.store(r.X[in.Rs1]+uint64(in.Imm), op.Size(), value)
	case op.IsAtomic():
		return s.executeAtomic(r, in)
	case op.IsFloat():
		return executeFloat(r, in)
	case op.Needs()&^c.extensions != 0:
		return MissingTrap(op.Needs())
	case op.Needs() != 0:
		return c.executeOptional(s, r, in)
	case CSRRW <= op && op <= CSRRCI:
		return c.executeCSR(r, in)
	case op == FENCE:
		return Trap{}
	case op == PAUSE:
		return Trap{Cause: Pause}
	case op == ECALL:
		return Trap{Cause: Ecall}
	case op == CUSTOM:
		return c.executeCustom(r, in)
	case op == EBREAK:
		return Trap{Cause: Breakpoint}
	}
	return Trap{Cause: Illegal}
}

func (c *Core) executeCSR(r *Registers, in Inst) Trap {
	var shift, mask uint32
	switch in.Imm {
	case CSRFlags:
		mask = flagsMask
	case CSRRound:
		shift, mask = roundShift, 7
	case CSRFloat:
		mask = 0xff
	case CSRCycle, CSRTime, CSRInstret:
		if !in.WritesCSR() {
			return CounterTrap(in.Rd, uint16(in.Imm))
		}
		return Trap{Cause: Illegal}
	default:
		if in.Imm < csrFirstEvent || in.Imm > csrLastEvent || in.WritesCSR() {
			return Trap{Cause: Illegal}
		} else if c.extensions&Zihpm == 0 {
			return MissingTrap(Zihpm)
		}
		return CounterTrap(in.Rd, uint16(in.Imm))
	}
	old := r.FCSR >> shift & mask
	r.FCSR = r.FCSR&^(mask<<shift) | uint32(updateCSR(r, in, uint64(old)))&mask<<shift
	r.X[in.Rd] = uint64(old)
	return Trap{}
}

// updateCSR returns what an access leaves in a register that held old.
func updateCSR(r *Registers, in Inst, old uint64) uint64 {
	op, operand := in.Op, r.X[in.Rs1]
	if op >= CSRRWI {
		op, operand = op-CSRRWI+CSRRW, uint64(in.Rs1)
	}
	switch op {
	case CSRRS:
		return old | operand
	case CSRRC:
		return old &^ operand
	}
	return operand
}

// The fields of FCSR.
const (
	flagsMask  = 31
	roundShift = 5
)
