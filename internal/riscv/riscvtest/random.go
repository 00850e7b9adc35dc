package riscvtest

import (
	"math"
	"math/rand/v2"
	"sync"

	"rookery/internal/riscv"
)

// samples holds encodings of every operation: of four bytes, and of two.
var samples = sync.OnceValue(func() (byOp *[riscv.LastOp + 1][2][]uint32) {
	byOp = new([riscv.LastOp + 1][2][]uint32)
	add := func(word uint32) {
		list := &byOp[riscv.Decode(word).Op][2-riscv.Length(word)/2]
		*list = append(*list, word)
	}
	for word := range uint32(1 << 16) {
		if riscv.Length(word) == 2 {
			add(word)
		}
	}
	for i := range uint32(1 << 20) { // all but Rd and Rs1
		add(3 | i&31<<2 | i>>5&7<<12 | i>>8<<20)
	}
	return byOp
})

// Instruction returns a random encoding of op.
func Instruction(r *rand.Rand, op riscv.Op) uint32 {
	lists := &samples()[op]
	if short := lists[1]; len(short) > 0 && (r.IntN(3) == 0 || len(lists[0]) == 0) {
		return short[r.IntN(len(short))]
	}
	return FullInstruction(r, op, uint8(r.IntN(32)), uint8(r.IntN(32)))
}

// FullInstruction returns a random encoding of op in four bytes, with these two fields if it can have them.
func FullInstruction(r *rand.Rand, op riscv.Op, rd, rs1 uint8) uint32 {
	list := samples()[op][0]
	if len(list) == 0 { // it has only a compressed form, which a no-op fills up
		return samples()[op][1][r.IntN(len(samples()[op][1]))] | CompressedNoOp<<16
	}
	word := list[r.IntN(len(list))]
	if op.Rounds() && r.IntN(2) == 0 {
		word |= riscv.Dynamic << 12
	}
	if op >= riscv.CSRRW && op <= riscv.CSRRCI && r.IntN(8) != 0 {
		word = word&0xfffff | uint32(riscv.CSRFlags+r.IntN(3))<<20
	}
	if with := R(word, rd, rs1, 0); riscv.Decode(with).Op == op {
		return with
	}
	return word
}

// Op returns an operation between two, inclusive.
func Op(r *rand.Rand, first, last riscv.Op) riscv.Op {
	return first + riscv.Op(r.IntN(int(last-first)+1))
}

// Integer returns an operand that is often at an edge.
func Integer(r *rand.Rand) uint64 {
	switch near := uint64(r.IntN(5) - 2); r.IntN(6) {
	case 0:
		return near
	case 1:
		return 1<<r.IntN(64) + near
	case 2:
		return [...]uint64{1 << 31, 1 << 32, 1 << 63, 0xffffffff80000000}[r.IntN(4)] + near/2
	case 3:
		return uint64(int64(r.Uint64()) >> r.IntN(64))
	case 4:
		return r.Uint64() & r.Uint64() & r.Uint64()
	}
	return r.Uint64()
}

var edges = [...]float64{
	0, 0.5, 1, 1.5, 2.5, 1 << 31, 1<<31 - 0.5, 1 << 32, 1 << 63, 1 << 64, math.Inf(1), math.NaN(),
	math.MaxFloat32, math.MaxFloat64, 0x1p-126, 0x1p-1022, 0x1p-149, 0x1p-1074, 0x1p-63, 0x1p-511,
}

// Float returns the contents of a floating-point register that are often at an edge.
func Float(r *rand.Rand) uint64 {
	v, near := edges[r.IntN(len(edges))], (r.IntN(5)-2)/2
	switch r.IntN(8) {
	case 0:
		return r.Uint64()
	case 1, 2, 3:
		v = r.NormFloat64() * float64(int(1)<<r.IntN(40))
	}
	if r.IntN(3) == 0 {
		v = -v
	}
	if r.IntN(2) == 0 {
		return 0xffffffff<<32 | uint64(math.Float32bits(float32(v))+uint32(near))
	}
	return math.Float64bits(v) + uint64(near)
}

// Operands returns registers with random values in all that an instruction may read.
func Operands(r *rand.Rand, in riscv.Inst) (registers riscv.Registers) {
	double := in.Wide() != (in.Op == riscv.FCVTFF)
	for _, i := range [...]uint8{in.Rd, in.Rs1, in.Rs2, in.Rs3()} {
		registers.X[i], registers.F[i] = Integer(r), Float(r)
		for (registers.F[i]>>32 == 0xffffffff) == double && r.IntN(8) != 0 {
			registers.F[i] = Float(r)
		}
	}
	registers.X[0] = 0
	registers.FCSR = [...]uint32{0, 0, r.Uint32N(5 << 5)}[r.IntN(3)]
	return registers
}
