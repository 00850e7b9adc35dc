package jit

import (
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// TestEveryOperation tries each computation alone on many operands, which random programs seldom keep
// at the edges for long.
func TestEveryOperation(t *testing.T) {
	const encodings, trials, stride = 60, 150, 8
	engine, r := newEngine(t, ""), seeds.Rand(1, 2)
	var program rt.Program
	for op := riscv.ADDI; op <= riscv.HALFZFA; op++ {
		for range encodings * [...]int{1, 10}[op/riscv.HALFMOVE] { // those stand for many
			word := rt.FullInstruction(r, op, uint8(r.IntN(32)), uint8(r.IntN(32)))
			program.Add(word, rt.I(rt.JALR, 0, 0, 0))
		}
	}
	data := make([]byte, dataSize)
	want := newMachine(nil, rt.Everything, movableText, nearCode, program.Pages(), data, nil)
	got := newMachine(engine, rt.Everything, movableText, nearCode, program.Pages(), data, nil)
	defer want.Core.Close()
	defer got.Core.Close()
	for at := 0; at < len(program); at += stride {
		in := riscv.Decode(uint32(program[at]) | uint32(program[at+1])<<8 | uint32(program[at+2])<<16 | uint32(program[at+3])<<24)
		for range trials {
			from := rt.Operands(r, in)
			if in.Op >= riscv.HALFMOVE {
				for _, f := range [...]uint8{in.Rs1, in.Rs2, in.Rs3()} {
					from.F[f] = [...]uint64{from.F[f], rt.FloatOf(r, 16, r.IntN(2) == 0) | (1<<64 - 1<<16)}[min(r.IntN(6), 1)]
				}
			}
			from.PC = nearCode + uint64(at)
			if (in.Op.IsAtomic() || in.Op > riscv.CZERONEZ && r.IntN(4) == 0) && in.Rs1 != 0 {
				from.X[in.Rs1], from.Reservation = dataAt, dataAt+r.Uint64N(2)
			}
			want.registers, got.registers = from, from
			wantCount, wantTrap := want.Core.Run(want.View, &want.registers, 1)
			gotCount, gotTrap := got.Core.Run(got.View, &got.registers, 1)
			if gotCount != wantCount || gotTrap != wantTrap || got.registers != want.registers || *got.frames[0].Bytes != *want.frames[0].Bytes {
				t.Fatalf("%+v from %x\ninterpreter: %+v, %x\ntranslator:  %+v, %x", in, from, wantTrap, want.registers, gotTrap, got.registers)
			}
		}
	}
	if all := int64(len(program) / stride * trials); engine.instructions < all {
		t.Errorf("only %d instructions of %d runs were generated code", engine.instructions, all)
	}
}
