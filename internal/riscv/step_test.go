package riscv_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"rookery/internal/riscv"
	"rookery/internal/riscv/riscvtest"
	"rookery/internal/riscv/rvwmo"
	"rookery/internal/riscv/vector"
)

// Each instruction is alone on a page of ebreaks, so Run stops after it too, wherever it jumps. One hart cannot tell weak memory from any other.
func TestAStepDoesWhatTheInterpreterDoes(t *testing.T) {
	const code, data, vectorSize = 0x10000, 0x20000, 16
	random := rand.New(rand.NewPCG(1, 2))
	weak := &riscv.WeakMemory{Model: rvwmo.New(1), Thread: new(riscv.WeakThread), Name: func(addr uint64) rvwmo.Word { return rvwmo.Word{Offset: addr} }}
	type side struct {
		space      *riscvtest.Space
		code, data *riscv.Frame
		vectors    *vector.Registers
	}
	var sides [3]side
	for i := range sides {
		space := riscvtest.NewSpace(riscv.NewCore(riscvtest.Everything&^riscv.VectorLengths, nil))
		defer space.Core.Close()
		sides[i] = side{
			space, space.Load(code, bytes.Repeat([]byte{0x02, 0x90}, riscv.PageSize/2), riscv.Execute)[0],
			space.Load(data, make([]byte, riscv.PageSize), riscv.Read|riscv.Write)[0], vector.NewRegisters(vectorSize),
		}
	}
	for range 100_000 {
		word := riscvtest.Instruction(random, riscvtest.Op(random, riscv.LUI, riscv.LastOp))
		in := riscv.Decode(word)
		first := riscvtest.Operands(random, in)
		if first.PC = code + riscv.PageSize/2; in.Op != riscv.JALR && random.IntN(2) == 0 { // near one place, so that loads meet stores
			first.X[in.Rs1] = data + riscv.PageSize/2 + uint64(random.IntN(4))*4
			if op := in.Op; op.IsLoad() || op.IsStore() {
				first.X[in.Rs1] -= uint64(in.Imm)
			}
		}
		if (in.Op == riscv.JAL || in.Op.IsBranch()) && in.Imm >= 0 && in.Imm < 4 {
			continue // it would meet itself
		}
		var ends [len(sides)]riscv.Registers
		var counts [len(sides)]uint64
		for i, s := range sides {
			copy(s.code.Bytes[riscv.PageSize/2:], riscvtest.Assemble(word, riscvtest.EBREAK)[:riscv.Length(word)])
			if ends[i] = first; i == 0 {
				counts[i], _ = s.space.Core.RunWithVectors(s.space.View, &ends[i], s.vectors, 1)
			} else {
				counts[i], _ = s.space.Core.Step(s.space.View, &ends[i], s.vectors, 1, []*riscv.WeakMemory{1: nil, 2: weak}[i])
			}
			copy(s.code.Bytes[riscv.PageSize/2:], []byte{0x02, 0x90, 0x02, 0x90})
		}
		ends[2].Reservation = ends[0].Reservation // which weak memory may lose
		for i, s := range sides {
			if ends[i] != ends[0] || counts[i] != counts[0] || *s.data.Bytes != *sides[0].data.Bytes || !bytes.Equal(s.vectors.Bytes, sides[0].vectors.Bytes) {
				t.Fatalf("%#x, which is %+v: side %d executed %d and left\n%x\nand Run %d and\n%x", word, in, i, counts[i], ends[i], counts[0], ends[0])
			}
		}
	}
}
