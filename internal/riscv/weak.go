package riscv

import (
	"encoding/binary"

	"rookery/internal/riscv/rvwmo"
)

// WeakMemory has Step tell a model of each access, and use the values that it gives. The instructions are executed as ever.
// One that traps tells it nothing. An access that the model cannot follow, such as a vector's, is a fence on every hart.
// A store may end in a Pause, where the model wants another thread to run.
type WeakMemory struct {
	Model  *rvwmo.Memory
	Thread *WeakThread
	// Name returns the Word at an aligned address that is mapped.
	Name func(addr uint64) rvwmo.Word
	// Section, unless it is 0, is where the thread stores to enter a restartable sequence. That is a fence on every hart, since the
	// sequence relies on having the same hart as all that have seen its CPU's number.
	Section uint64
}

// A WeakThread is a hart, with the place of the latest load that each of its registers depends on.
type WeakThread struct {
	rvwmo.Hart
	x [32]rvwmo.Time
	// others stands for all other registers together, which can only keep more in order.
	others rvwmo.Time
}

func (t *WeakThread) sources(in Inst) rvwmo.Time { return max(t.x[in.Rs1&31], t.x[in.Rs2&31]) }

// compute follows an instruction on integer registers alone.
func (t *WeakThread) compute(in Inst) { t.x[in.Rd&31], t.x[0] = t.sources(in), 0 }

// set follows any other that has a result.
func (t *WeakThread) set(in Inst, after rvwmo.Time) {
	if in.Op.WritesX() {
		t.x[in.Rd&31], t.x[0] = after, 0
	} else {
		t.others = max(t.others, after)
	}
}

// execute is Core.execute.
func (w *WeakMemory) execute(s *space, r *Registers, in Inst, word uint32) Trap {
	plain := in
	if in.Op.IsZcb() {
		plain.Op = in.Op.Expansion()
	}
	switch op := plain.Op; {
	case op.IsLoad() || op.IsStore() || op.IsAtomic() || op == FLH || op == FSH:
		return w.access(s, r, in, plain, word)
	case op == VLOAD || op == VSTORE || op == CBOZERO:
		w.Model.Settle()
	}
	trap, t := s.core.execute(s, r, in), w.Thread
	switch op := plain.Op; {
	case trap.Cause != noTrap && trap.Cause != Called:
	case op == FENCE:
		w.Model.Fence(&t.Hart, decodeFence(word))
	case ADDUW <= op && op <= CZEXTW || ADDI <= op && op <= REMUW:
		t.compute(in)
	default: // its fields may name registers of any kind
		t.others = max(t.others, t.sources(in))
		t.x[in.Rd&31], t.x[0] = max(t.x[in.Rd&31], t.others), 0
	}
	return trap
}

func decodeFence(word uint32) rvwmo.Fence {
	const write, read, tso = 1, 2, 0x833
	if word>>12&7 != 0 { // fence.i
		return rvwmo.Fence{}
	}
	before, after := word>>24, word>>20
	return rvwmo.Fence{
		LoadLoad: before&after&read != 0, StoreStore: before&after&write != 0,
		StoreLoad: before&write != 0 && after&read != 0 && word>>20 != tso,
	}
}

// access executes in, which is plain or the short form of that.
func (w *WeakMemory) access(s *space, r *Registers, in, plain Inst, word uint32) Trap {
	const acquire, release, stackPointer = 1 << 26, 1 << 25, 2
	t, op := w.Thread, plain.Op
	addr, size, stores := r.X[in.Rs1]+uint64(in.Imm), op.Size(), op.IsStore() || op == FSH
	if op.IsAtomic() {
		addr, size = r.X[in.Rs1], in.atomicSize()
	}
	addr, reserved := s.unmask(addr), r.Reservation == addr+1
	shift, needs := addr%8*8, Read
	if stores || op.IsAtomic() && op != LR {
		needs = Write
	}
	page := s.page(addr, needs)
	s.forgetWatchedPages()
	if page == nil {
		return s.core.execute(s, r, in)
	} else if addr%uint64(size) != 0 || stores && addr == w.Section {
		w.Model.Settle()
		return s.core.execute(s, r, in)
	}
	bytes := page[addr&pageMask&^7:]
	a := rvwmo.Access{Word: w.Name(addr &^ 7), Mask: ^uint64(0) >> (64 - 8*size) << shift, Found: binary.LittleEndian.Uint64(bytes), After: t.x[in.Rs1]}
	if trap := s.core.execute(s, r, in); trap.Cause != noTrap {
		return trap
	}
	switch left := binary.LittleEndian.Uint64(bytes); {
	case op.IsAtomic():
		kind := rvwmo.Atomic{Stores: op != LR && (op != SC || reserved), Acquires: word&acquire != 0, Releases: word&release != 0}
		if t.set(plain, w.Model.Update(&t.Hart, a, kind, left)); op == LR && w.Model.LosesReservation() {
			r.Reservation = 0
		}
	case stores:
		if a.After = t.sources(in); op >= FSW {
			a.After = max(a.After, t.others)
		}
		a.OnStack = in.Rs1 == stackPointer
		last, show := w.Model.Store(&t.Hart, a, left)
		if binary.LittleEndian.PutUint64(bytes, last); show {
			return Trap{Cause: Pause}
		}
	default:
		value, at := w.Model.Load(&t.Hart, a)
		r.setLoaded(plain, value&a.Mask>>shift)
		t.set(plain, at)
	}
	return Trap{}
}
