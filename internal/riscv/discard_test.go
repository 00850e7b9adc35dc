package riscv_test

import (
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	"rookery/internal/riscv/riscvtest"
)

const (
	opLoad, opStore, opAdd, opEcall = 0x3003, 0x3023, 0x13, 0x73 // ld, sd and addi
	sp, stackAt                     = 2, 0x7000_0000
)

// discards asks about the second word on the stack. All data is zeros, and it also returns where the last was loaded from.
func discards(r riscv.Registers, program riscvtest.Program) (sure bool, loaded uint64) {
	r.PC, r.X[sp] = codeAt, stackAt
	executed, _ := riscv.Discards(&r, []riscv.Range{{Start: stackAt + 8, End: stackAt + 16}}, func(addr uint64, into []byte, _ riscv.Access) error {
		if len(into) == 8 {
			loaded = addr
		} else {
			copy(into, program.Pages()[addr-codeAt:])
		}
		return nil
	})
	return executed > 0, loaded
}

func TestOnlyWhatIsPoppedUnreadIsDiscarded(t *testing.T) {
	I, pop := riscvtest.I, riscvtest.I(opAdd, sp, sp, 16)
	for name, c := range map[string]struct {
		words []uint32
		sure  bool
	}{
		"its neighbours are loaded": {[]uint32{I(opLoad, 5, sp, 0), I(opLoad, 5, sp, 16), pop}, true},
		"a load is jumped over":     {[]uint32{riscvtest.B(0x63, 0, 0, 8), I(opLoad, 5, sp, 8), pop}, true},
		"a byte of it is loaded":    {[]uint32{I(opLoad, 5, sp, 1), pop}, false},
		"half of it is popped":      {[]uint32{I(opAdd, sp, sp, 12), opEcall}, false},
		"something is stored":       {[]uint32{riscvtest.S(opStore, sp, 5, 0), pop}, false},
		"the stack is changed":      {[]uint32{I(opAdd, 5, sp, 16), I(opAdd, sp, 5, 0)}, false},
		"it loops":                  {[]uint32{riscvtest.J(0, 0), pop}, false},
	} {
		if sure, _ := discards(riscv.Registers{}, riscvtest.Assemble(c.words...)); sure != c.sure {
			t.Errorf("if %s, it says %v", name, sure)
		}
	}
}

// A load from the result shows what it has computed.
func TestDiscardsComputesAsTheCoreDoes(t *testing.T) {
	random := seeds.Rand(1, 1)
	for op := riscv.ADDI; op <= riscv.REMUW; op++ {
		word := riscvtest.FullInstruction(random, op, 10, 11)
		r := riscvtest.Operands(random, riscv.Decode(word))
		_, got := discards(r, riscvtest.Assemble(word, riscvtest.I(opLoad, 5, 10, 0), opEcall))
		s := newSpace(t, 0)
		s.Load(codeAt, riscvtest.Assemble(word, opEcall), riscv.Read|riscv.Execute)
		r.PC, r.X[sp] = codeAt, stackAt
		if s.Core.Run(s.View, &r, 10); got != r.X[10] {
			t.Errorf("%#08x gives %#x, and %#x on the core", word, got, r.X[10])
		}
	}
}
