package riscv_test

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// A trial is a record in the data of the program that both sides run. The program loads registers from it,
// does one instruction, and stores them back.
type trial struct {
	X, F   [4]uint64 // Rd, Rs1, Rs2 and Rs3
	FCSR   uint64
	Jumped uint64
	Memory [2]uint64
}

const (
	trialSize                            = 96
	floatsAt, fcsrAt, jumpedAt, memoryAt = 32, 64, 72, 80

	programAt, trialsAt = 0x10000, 0x8000000
	headersSize         = rt.HeadersSize
	cursor, scratch     = 4, 5 // registers that the trials leave alone
	a0, a1, a2, a7      = 10, 11, 12, 17
)

// trialOf returns an instruction that qemu-user can be asked about, and appends its trial.
func trialOf(r *rand.Rand, op riscv.Op, program *rt.Program, at uint64) (word uint32, data trial) {
	var in riscv.Inst
	var used [4]uint8
	for ok := false; !ok; {
		if word = rt.Instruction(r, op); op.IsBranch() {
			word = rt.B(rt.FullInstruction(r, op, 0, 0)&0x707f, uint8(r.IntN(32)), uint8(r.IntN(32)), 8)
		}
		in = riscv.Decode(word)
		used = [...]uint8{in.Rd, in.Rs1, in.Rs2, in.Rs3()}
		ok = in.Rs1 != 0 || !op.IsLoad() && !op.IsStore() && !op.IsAtomic()
		if op >= riscv.CSRRW && op <= riscv.CSRRCI {
			ok = in.Imm >= riscv.CSRFlags && in.Imm <= riscv.CSRFloat
		}
		for _, x := range used {
			ok = ok && x != cursor && x != scratch
		}
	}
	registers := rt.Operands(r, in)
	switch {
	case op == riscv.CTZW && uint32(registers.X[in.Rs1]) == 0:
		registers.X[in.Rs1] = 0 // or qemu-user 7.2 counts on into the upper half
	case op.IsAtomic():
		registers.X[in.Rs1] = at + memoryAt
	case op.IsLoad() || op.IsStore():
		registers.X[in.Rs1] = at + memoryAt + r.Uint64N(8) - uint64(in.Imm)
	}
	data = trial{FCSR: uint64(registers.FCSR), Memory: [2]uint64{rt.Integer(r), r.Uint64()}}
	for i, x := range used {
		data.X[i], data.F[i] = registers.X[x], registers.F[x]
		program.Add(rt.I(rt.LD, x, cursor, 8*i), rt.I(rt.FLD, x, cursor, floatsAt+8*i))
	}
	program.Add(rt.I(rt.LD, scratch, cursor, fcsrAt), rt.I(rt.CSRRW, 0, scratch, riscv.CSRFloat))
	program.Add(word, rt.S(rt.SD, cursor, cursor, jumpedAt))
	program.Add(rt.I(rt.CSRRS, scratch, 0, riscv.CSRFloat), rt.S(rt.SD, scratch, cursor, fcsrAt))
	for i, x := range used {
		program.Add(rt.S(rt.SD, x, cursor, 8*i), rt.S(rt.FSD, x, cursor, floatsAt+8*i))
	}
	program.Add(rt.I(rt.ADDI, cursor, cursor, trialSize))
	return word, data
}

// TestAgreesWithQEMU covers all that computes, loads, stores or branches, but for Zicond, which
// qemu-user 7.2 lacks.
func TestAgreesWithQEMU(t *testing.T) {
	const qemu = "qemu-riscv64"
	need.Programs(t, qemu)
	r, program := seeds.Rand(3, 4), make(rt.Program, headersSize)
	program.Add(rt.U(rt.LUI, cursor, trialsAt))
	var words []uint32
	var data []byte
	for op := riscv.LUI; op < riscv.CZEROEQZ; op++ {
		for range 500 {
			if op != riscv.JAL && op != riscv.JALR && (op < riscv.PAUSE || op > riscv.EBREAK) {
				word, one := trialOf(r, op, &program, trialsAt+uint64(len(data)))
				words = append(words, word)
				data, _ = binary.Append(data, binary.LittleEndian, one)
			}
		}
	}
	const write, exit = 64, 93
	program.Add(rt.I(rt.ADDI, a0, 0, 1), rt.U(rt.LUI, a1, trialsAt), rt.U(rt.LUI, a2, len(data)), rt.I(rt.ADDI, a2, a2, len(data)))
	program.Add(rt.I(rt.ADDI, a7, 0, write), rt.ECALL, rt.I(rt.ADDI, a0, 0, 0), rt.I(rt.ADDI, a7, 0, exit), rt.ECALL)

	path := filepath.Join(t.TempDir(), "trials")
	if err := os.WriteFile(path, rt.Executable(programAt, program.Pages(), rt.Data{At: trialsAt, Bytes: data}), 0o700); err != nil {
		t.Fatal(err)
	}
	want, err := exec.Command(qemu, "-cpu", "rv64,zba=true,zbb=true,zbs=true", path).Output()
	if err != nil || len(want) != len(data) {
		t.Fatalf("qemu-user wrote %d bytes of %d: %v", len(want), len(data), err)
	}

	s := rt.NewSpace(riscv.NewCore(riscv.Zba|riscv.Zbb|riscv.Zbs, nil))
	defer s.Core.Close()
	s.Load(programAt, program, rt.All)
	frames, registers := s.Load(trialsAt, data, rt.All), riscv.Registers{PC: programAt + headersSize}
	if _, trap := s.Core.Run(s.View, &registers, 1<<40); trap.Cause != riscv.Ecall {
		t.Fatalf("%+v at %#x", trap, registers.PC)
	}
	var got []byte
	for _, f := range frames {
		got = append(got, f.Bytes[:]...)
	}
	parse := func(all []byte, i int) (one trial) {
		_, _ = binary.Decode(all[i*trialSize:], binary.LittleEndian, &one)
		return one
	}
	for i, word := range words {
		if parse(got, i) != parse(want, i) {
			t.Fatalf("%08x (%+v) on %x\n got %x\nwant %x", word, riscv.Decode(word), parse(data, i), parse(got, i), parse(want, i))
		}
	}
}
