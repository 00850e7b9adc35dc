package riscvtest

import (
	"math"
	"math/rand/v2"
	"sync"

	"rookery/internal/riscv"
	"rookery/internal/riscv/softfloat"
	"rookery/internal/riscv/vector"
)

// Vector instructions with all their operands 0. The last two move eight whole registers.
const (
	VSETVLI, VSETIVLI, CSRRWI = 0x7057, 0xc0007057, 0x5073
	VL8R, VS8R                = 0xe2800007, 0xe2800027
)

// VectorType returns any of the 256 types, and mostly a valid one.
func VectorType(r *rand.Rand) vector.Type {
	for {
		if t := vector.Type(r.IntN(256)); t.Valid() || r.IntN(32) == 0 {
			return t
		}
	}
}

// vectorKinds has encodings of every kind and form of vector instruction.
var vectorKinds = sync.OnceValue(func() (all [][]uint32) {
	type key struct {
		vector.Kind
		funct3    uint32
		segmented bool
	}
	index := map[key]int{}
	add := func(word uint32) {
		if in, ok := vector.Decode(word); ok && riscv.Decode(word).Op >= riscv.VLOAD {
			k := key{in.Kind, word >> 12 & 7, in.Fields > 1}
			if _, known := index[k]; !known {
				index[k], all = len(all), append(all, nil)
			}
			all[index[k]] = append(all[index[k]], word)
		}
	}
	for i := range uint32(1 << 20) { // all but Vd
		for _, opcode := range [...]uint32{vector.OpcodeCompute, vector.OpcodeLoad, vector.OpcodeStore} {
			add(opcode | i<<12)
		}
	}
	return all
})

// VectorInstruction returns a vector instruction other than vsetvl, and a type. Unless it must be legal under that
// type, it may be any encoding at all with the major opcode of one.
func VectorInstruction(r *rand.Rand, legal bool) (uint32, vector.Type) {
	kind := vectorKinds()[r.IntN(len(vectorKinds()))]
	for {
		word, t := kind[r.IntN(len(kind))]|r.Uint32N(32)<<7, VectorType(r)
		if r.IntN(4) == 0 { // the destination is one of the sources
			word = word&^(31<<7) | word>>(15+5*r.IntN(2))&31<<7
		}
		if !legal {
			return word ^ r.Uint32()&r.Uint32()&r.Uint32()&^0x7f, t
		}
		if in, ok := vector.Decode(word); ok && t.Valid() {
			if _, ok := in.Operands(t); ok {
				return word, t
			}
		}
	}
}

// FloatOf returns a floating-point number of so many bits. It is often at an edge, unless it must be ordinary.
func FloatOf(r *rand.Rand, bits int, ordinary bool) uint64 {
	f := [...]softfloat.Format{softfloat.Half, softfloat.Half, softfloat.Single, 4: softfloat.Double}[bits/16]
	v, near := r.NormFloat64()*float64(int(1)<<r.IntN(bits/2+4)), uint64((r.IntN(5)-2)/2)
	switch kind := r.IntN(8); {
	case ordinary && kind < 4:
		v, near = math.Abs(v), 0
	case ordinary || kind < 2:
		near = 0
	case kind == 2:
		return r.Uint64() >> (64 - f.Bits()) >> (r.IntN(2) * r.IntN(f.Bits()))
	case kind == 3:
		return [...]uint64{f.Infinity(), 1 << f.FractionBits(), 1 << (f.FractionBits() - 2)}[r.IntN(3)] + near | f.Sign()*r.Uint64N(2)
	case kind == 4:
		v = math.Round(v*4) / 4
	default:
		v = math.Copysign(edges[r.IntN(len(edges))], v)
	}
	return (new(softfloat.Env).Convert(f, softfloat.Double, math.Float64bits(v)) + near) &^ f.Box()
}
