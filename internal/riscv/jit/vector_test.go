package jit

import (
	"bytes"
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
	"rookery/internal/riscv/vector"
)

// TestStallDoesNotOutliveTheType changes vtype during a fault, as a signal's handler may, in a trace that has set it.
func TestStallDoesNotOutliveTheType(t *testing.T) {
	const subtractOne, bytesType, wordsType, hole = 0x021fb0d7, 0, 0x10, 0x500000 // the first is vadd.vi v1, v1, -1
	code := rt.Assemble(rt.I(rt.VSETVLI, a1, 0, bytesType), rt.I(rt.LD, a0, a2, 0), subtractOne, rt.ECALL).Pages()
	m := newMachine(newEngine(t, ""), riscv.V, movableText, nearCode, code, make([]byte, dataSize), map[sample]int64{{0, 4}: 100})
	defer m.Core.Close()
	m.registers.PC, m.registers.X[a2], m.vectors = nearCode, hole, vector.NewRegisters(16)
	if _, trap := m.Core.RunWithVectors(m.View, &m.registers, m.vectors, 10); trap.Cause != riscv.Fault {
		t.Fatalf("%+v", trap)
	}
	m.Map(hole, m.frames[0], riscv.Read)
	m.vectors.Restore(vector.Control{Type: wordsType, Length: 1})
	m.Core.RunWithVectors(m.View, &m.registers, m.vectors, 10)
	if v1 := m.vectors.Bytes[16:32]; !bytes.Equal(v1, []byte{0xff, 0xff, 0xff, 0xff, 15: 0}) {
		t.Errorf("v1 is %x", v1)
	}
}

// BenchmarkVectorLoop is a loop of five vector instructions on four words.
func BenchmarkVectorLoop(b *testing.B) {
	const load, add, multiply, store = 0x02006087, 0x02108157, 0x962121d7, 0x020061a7 // into v1, v2 and v3, and from v3
	code := rt.Assemble(rt.I(rt.VSETVLI, a1, 0, 0x10), rt.R(load, 0, a2, 0), add, multiply, rt.R(store, 0, a2, 0), rt.J(0, -20)).Pages()
	for name, engine := range map[string]riscv.Engine{"interpreter": nil, "translator": New("")} {
		b.Run(name, func(b *testing.B) {
			m := newMachine(engine, riscv.V, movableText, nearCode, code, make([]byte, dataSize), nil)
			defer m.Core.Close()
			m.registers.PC, m.registers.X[a2] = nearCode, dataAt
			b.ResetTimer()
			if _, trap := m.Core.RunWithVectors(m.View, &m.registers, vector.NewRegisters(16), uint64(b.N)); trap.Cause != riscv.Budget {
				b.Fatalf("%+v", trap)
			}
		})
	}
}
