package trace

import (
	"encoding/binary"
	"slices"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// A Recorder records one stretch.
type Recorder struct {
	// Detailed is to be set when the second part begins.
	Detailed bool
	// Steps are that part, and Pages has the address of each page that its code is in.
	Steps []byte
	Pages []uint64

	uses  recency
	next  uint64 // the address after the last instruction
	jump  jump   // that instruction, if it could have gone elsewhere
	fetch uint64 // the line that it was in, plus one
	// These are as the last Step left them.
	after, address uint64
	vector         Vector

	lines   []uint64       `codec:"-"`
	vectors *vectorDecoder `codec:"-"`
}

// mostStepBytes bounds the second part. One vector instruction can use a thousand lines.
const mostStepBytes = 48 << 10

// Warmth returns the first part.
func (r *Recorder) Warmth() []byte { return encodeLines(r.uses.latest()) }

// Note is for each instruction, before it is executed. The predictor is that of the core, and so learns from many stretches.
func (r *Recorder) Note(p *Predictor, at riscv.Traced) {
	missed := r.jump.kind != noJump && !p.foresaw(r.jump, at.PC, at.PC != r.next)
	r.jump, r.next = jumpOf(at.PC, at.Inst), at.PC+uint64(riscv.Length(at.Word))
	address := r.findLines(at)
	if r.Detailed {
		r.addStep(at, missed, address)
		return
	}
	if line := at.PC >> LineShift; line+1 != r.fetch {
		r.fetch = line + 1
		r.uses.note(line<<1 | 1)
	}
	for _, line := range r.lines {
		r.uses.note(line << 1)
	}
}

func (r *Recorder) addStep(at riscv.Traced, missed bool, address uint64) {
	if len(r.Steps) >= mostStepBytes {
		return
	}
	if page := at.PC &^ (riscv.PageSize - 1); (at.PC != r.after || at.PC-page < 4) && !slices.Contains(r.Pages, page) {
		r.Pages = append(r.Pages, page)
	}
	first := len(r.Steps)
	b := binary.LittleEndian.AppendUint32(append(r.Steps, 0), at.Word)[:first+1+riscv.Length(at.Word)]
	if at.PC != r.after {
		b[first] |= jumped
		b = binary.AppendVarint(b, int64(at.PC-r.after))
	}
	if r.after = r.next; missed {
		b[first] |= mispredicted
	}
	if u := at.Vector; at.Inst.Op.IsVector() && u.Size > 0 && r.vector != (Vector{uint64(u.Type), u.Length, uint64(u.Size)}) {
		b[first] |= newVector
		r.vector = Vector{uint64(u.Type), u.Length, uint64(u.Size)}
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, r.vector.Type), r.vector.Length), r.vector.Size)
	}
	if len(r.lines) > 0 {
		b[first] |= accesses
		b, r.address = binary.AppendVarint(b, int64(address-r.address)), address
	}
	if len(r.lines) > 1 {
		b[first] |= moreLines
		b = binary.AppendUvarint(b, uint64(len(r.lines)-1))
		for i, line := range r.lines[1:] {
			b = binary.AppendVarint(b, int64(line-r.lines[i]))
		}
	}
	r.Steps = b
}

// findLines sets those that an instruction uses, and returns its first address.
func (r *Recorder) findLines(at riscv.Traced) (address uint64) {
	r.lines = r.lines[:0]
	op, base := at.Inst.Op, at.Registers.X[at.Inst.Rs1&31]
	if op.IsZcb() {
		op = op.Expansion()
	}
	switch {
	case op.IsLoad() || op.IsStore() || op == riscv.FLH || op == riscv.FSH:
		address = base + uint64(at.Inst.Imm)
		r.cover(address, op.Size())
	case op.IsAtomic() || op == riscv.CBOZERO:
		address = base
		r.cover(address, 1)
	case (op == riscv.VLOAD || op == riscv.VSTORE) && at.Vector.Size > 0:
		address = r.findVectorLines(at, base)
	}
	return address
}

func (r *Recorder) cover(address uint64, size int) {
	first := address >> LineShift
	for i := range (address%(1<<LineShift) + uint64(size) + 1<<LineShift - 1) >> LineShift {
		if n := len(r.lines); n == 0 || r.lines[n-1] != first+i {
			r.lines = append(r.lines, first+i)
		}
	}
}

// A vectorDecoder remembers a few instructions, since a loop has few.
type vectorDecoder [8]struct {
	word  uint32
	vtype vector.Type
	vector.Inst
	operands vector.Operands
	legal    bool
}

// findVectorLines takes every element below vl to be active.
func (r *Recorder) findVectorLines(at riscv.Traced, base uint64) (address uint64) {
	if r.vectors == nil {
		r.vectors = new(vectorDecoder)
	}
	u, in := at.Vector, &r.vectors[at.PC/4%uint64(len(r.vectors))]
	if in.word != at.Word || in.vtype != u.Type {
		in.word, in.vtype = at.Word, u.Type
		in.Inst, _ = vector.Decode(at.Word)
		in.operands, in.legal = in.Operands(u.Type)
	}
	length := int(u.Length)
	switch {
	case !in.legal:
	case in.Op == vector.WholeRegisters:
		r.cover(base, int(in.Fields)*u.Size)
	case length == 0:
	case in.Op == vector.MaskBytes:
		r.cover(base, (length+7)/8)
	case in.Op == vector.Indexed:
		for i := range length {
			r.cover(base+u.Get(in.operands.A, i), int(in.Fields)<<in.operands.D.Width)
		}
		return base + u.Get(in.operands.A, 0)
	case in.Op == vector.Strided:
		for i := range uint64(length) {
			r.cover(base+i*at.Registers.X[at.Inst.Rs2&31], int(in.Fields)<<in.operands.D.Width)
		}
	default:
		r.cover(base, length*int(in.Fields)<<in.operands.D.Width)
	}
	return base
}

// recency is a list of uses, from which most that were repeated later have been struck.
type recency struct {
	// list has each use plus one, or zero if it has been struck.
	list []uint64
	// last has, for each hash, one more than the place of the last use in the list that has it.
	last *[1 << hashBits]uint16 `codec:"-"`
}

const (
	hashBits = 15
	// mostUses is as many lines as a cache of 1 MiB has.
	mostUses = 1 << 14
	// A use is not moved if it is among the last few. That spares the work for most accesses of a loop.
	fewUses = 8
)

func (r *recency) slot(entry uint64) *uint16 { return &r.last[entry*0x9e3779b97f4a7c15>>(64-hashBits)] }

func (r *recency) note(use uint64) {
	if len(r.list) == 3*mostUses {
		r.trim()
	}
	if r.last == nil {
		r.last = new([1 << hashBits]uint16)
		for i, entry := range r.list {
			if entry != 0 {
				*r.slot(entry) = uint16(i + 1)
			}
		}
	}
	slot := r.slot(use + 1)
	if place := int(*slot); place != 0 && r.list[place-1] == use+1 {
		if len(r.list)-place < fewUses {
			return
		}
		r.list[place-1] = 0
	}
	r.list = append(r.list, use+1)
	*slot = uint16(len(r.list))
}

func (r *recency) trim() {
	r.list, r.last = slices.DeleteFunc(r.list, func(entry uint64) bool { return entry == 0 }), nil
	r.list = slices.Delete(r.list, 0, max(0, len(r.list)-mostUses))
}

func (r *recency) latest() (uses []uint64) {
	r.trim()
	for _, entry := range r.list {
		uses = append(uses, entry-1)
	}
	return uses
}
