package jit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
	"rookery/internal/riscv/vector"
	images "rookery/internal/storage/store"
)

// TestAgreesWithQemu10 runs random instructions of every extension under Debian 13's qemu-user, on the interpreter and
// on the translator. A seed is 60,000 instructions, at one length of vectors. For 120 million:
//
//	go test ./internal/riscv/jit -run Qemu10 -seeds 2000 -timeout 0
func TestAgreesWithQemu10(t *testing.T) {
	qemu := fetchQemu10(t)
	for seed := range seeds.Each(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			compareWithQemu(t, qemu, newExam(rand.New(rand.NewPCG(seed, 5)), [...]int{128, 256, 128, 512, 128, 256, 128, 1024}[seed%8]))
		})
	}
	for seed := range seeds.Each(2) {
		t.Run(fmt.Sprint("quirks ", seed), func(t *testing.T) {
			t.Parallel()
			x := newExam(rand.New(rand.NewPCG(seed, 6)), 128<<(seed%4))
			x.quirks = vector.TailOnes | vector.MaskedOnes | vector.HalfLength
			compareWithQemu(t, qemu, x)
		})
	}
}

// An exam is a program of questions, which it goes through many times with other operands. A question sets all registers that
// its one instruction may read, does that, and writes all that it may change to an answer. After each round the program
// writes out the answers, and the memory that loads and stores use.
type exam struct {
	*rand.Rand
	rt.Program
	vlen      int
	quirks    vector.Quirks
	pools     []byte
	questions []question
}

type question struct {
	word  uint32
	vtype vector.Type
}

// An answer is followed by the vector registers.
type answer struct{ X, F, FCSR, Illegal, Start, Status, Length, Type uint64 }

const (
	questions, rounds = 2000, 30
	answerHead        = 64

	examAt, poolsAt, sandboxAt = 0x10000, 0x4000000, 0x8000000
	// The sandbox has room around its middle for every stride and index, and the answers follow it.
	sandboxSize, largestIndex, largestStride = 128 << 10, 0x3fff, 20
	answersAt                                = sandboxAt + sandboxSize

	// The questions leave these registers alone.
	cursor, scratch, shifted, illegal, roundsLeft = 3, 4, 26, 27, 25
	firstArgument, thirdArgument, callNumber      = 10, 12, 17

	poolSize, poolShift = 32 << 10, 8 * 37 // the second is from one round to the next
)

// The pools. Each has elements of every width.
const (
	integers = iota
	floats
	ordinaryFloats
	indices
	boxedFloats // in words
	smallNumbers
	pools
)

func (x *exam) answerSize() int { return answerHead + 4*x.vlen }

func newExam(r *rand.Rand, vlen int) *exam {
	x := &exam{Rand: r, Program: make(rt.Program, rt.HeadersSize), vlen: vlen}
	for pool := range pools {
		for width := range vector.W64 + 1 {
			for end := len(x.pools) + poolSize; len(x.pools) < end; {
				value, size := x.element(pool, width)
				x.pools = binary.LittleEndian.AppendUint64(x.pools, value)[:len(x.pools)+size]
			}
		}
	}
	x.catchIllegal()
	x.set(shifted, 0)
	x.set(roundsLeft, rounds)
	loop := len(x.Program)
	x.set(cursor, answersAt)
	for range questions {
		x.ask()
	}
	x.call(64, 1, sandboxAt, sandboxSize+questions*x.answerSize())
	x.Add(rt.I(rt.ADDI, shifted, shifted, poolShift), rt.I(rt.ADDI, roundsLeft, roundsLeft, -1), rt.B(rt.BEQ, roundsLeft, 0, 12))
	back := loop - len(x.Program)
	x.Add(rt.U(rt.AUIPC, scratch, back), rt.I(rt.JALR, 0, scratch, back))
	x.call(93, 0)
	return x
}

func (x *exam) element(pool int, width vector.Width) (value uint64, size int) {
	switch pool {
	case integers:
		value = rt.Integer(x.Rand) >> (x.IntN(2) * (64 - width.Bits()))
	case floats, ordinaryFloats:
		value = rt.FloatOf(x.Rand, width.Bits(), pool == ordinaryFloats)
	case indices:
		value = x.Uint64N(largestIndex) >> x.IntN(12)
	case boxedFloats:
		return rt.FloatOf(x.Rand, width.Bits(), false) | ^uint64(0)<<width.Bits()<<(x.IntN(32)/31), 8
	default:
		return x.Uint64N(uint64(2*x.vlen)) >> x.IntN(10), 8
	}
	return value, 1 << width
}

func (x *exam) set(register uint8, value int) {
	x.Add(rt.U(rt.LUI, register, value), rt.I(rt.ADDI, register, register, value))
}

func (x *exam) call(number int, args ...int) {
	for i, arg := range args {
		x.set(firstArgument+uint8(i), arg)
	}
	x.set(callNumber, number)
	x.Add(rt.ECALL)
}

// catchIllegal has qemu-user step over an illegal instruction, and set a register.
func (x *exam) catchIllegal() {
	const sigaction, sigill, withInfo, savedRegisters = 134, 4, 4, 176
	handler := rt.Assemble(rt.I(rt.LD, firstArgument, thirdArgument, savedRegisters), rt.I(rt.ADDI, firstArgument, firstArgument, 4), rt.S(rt.SD, firstArgument, thirdArgument, savedRegisters),
		rt.S(rt.SD, firstArgument, thirdArgument, savedRegisters+8*illegal), rt.RET)
	x.Add(rt.J(0, 4+len(handler)))
	action := poolsAt + len(x.pools)
	x.pools, _ = binary.Append(x.pools, binary.LittleEndian, []uint64{uint64(examAt + len(x.Program)), withInfo, 0})
	x.Program = append(x.Program, handler...)
	x.call(sigaction, sigill, action, 0, 8)
}

// draw points scratch into a pool, at another place in each round.
func (x *exam) draw(pool int, width vector.Width) {
	x.set(scratch, poolsAt+(4*pool+int(max(width, 0)))*poolSize+8*x.IntN((poolSize-rounds*poolShift-x.vlen)/8))
	x.Add(rt.R(rt.ADD, scratch, scratch, shifted))
}

func (x *exam) load(register uint8, pool int) {
	x.draw(pool, vector.W64)
	x.Add(rt.I(rt.LD, register, scratch, 0))
}

// choose returns an instruction that qemu-user can be asked about, and a type, under which that is mostly legal.
func (x *exam) choose() (q question, in riscv.Inst) {
	for {
		op := rt.Op(x.Rand, riscv.LB, riscv.VCSR)
		if q.word, q.vtype = rt.Instruction(x.Rand, op), rt.VectorType(x.Rand); x.IntN(4) != 0 {
			q.word, q.vtype = rt.VectorInstruction(x.Rand, x.IntN(16) != 0)
		}
		in = riscv.Decode(q.word)
		if riscv.Length(q.word) == 2 {
			q.word |= rt.CompressedNoOp << 16
		}
		reserved := func(r uint8) bool {
			return r == riscv.SP || r == cursor || r == scratch || r == shifted || r == illegal || r == roundsLeft
		}
		v, _ := vector.Decode(q.word)
		_, legal := v.Operands(q.vtype)
		switch op = in.Op; {
		case op == riscv.CBOFLUSH: // qemu-user never lets a program use Zicbom
		case op == riscv.VSTORE && v.Op == vector.Indexed && v.Fields > 1 && !legal: // it traps for only some that are reserved
		case reserved(in.Rd) || reserved(in.Rs1) || reserved(in.Rs2):
		case usesMemory(op) && (in.Rs1 == 0 || in.Rs1 == in.Rs2 && op.IsVector()):
		case riscv.PAUSE <= op && op <= riscv.EBREAK || op == riscv.WRS || op == riscv.SC:
		case riscv.CSRRW <= op && op <= riscv.CSRRCI && (in.Imm < riscv.CSRFlags || in.Imm > riscv.CSRFloat):
		default:
			return q, in
		}
	}
}

func usesMemory(op riscv.Op) bool {
	return op.IsLoad() || op.IsStore() || op.IsAtomic() || riscv.CLBU <= op && op <= riscv.CSH ||
		slices.Contains([]riscv.Op{riscv.CBOZERO, riscv.FLH, riscv.FSH, riscv.VLOAD, riscv.VSTORE}, op)
}

func (x *exam) ask() {
	q, in := x.choose()
	x.questions = append(x.questions, q)
	fd, format := in.Rd, [...]vector.Width{vector.W32, vector.W64, vector.W16, vector.W64}[q.word>>25&3]
	fs := []uint8{in.Rs1, in.Rs2, in.Rs3()}
	start := x.setVectors(q, in)
	if in.Op.IsVector() {
		fd, fs, format = uint8(q.word>>7&31), []uint8{uint8(q.word >> 15 & 31)}, q.vtype.Width()&3
	} else if q.word&0xf800007f == 0x40000053 && in.Rs2 <= 2 { // between two formats
		format = [...]vector.Width{vector.W32, vector.W64, vector.W16}[in.Rs2]
	}
	for _, f := range append(fs, fd) {
		x.draw(boxedFloats, format)
		x.Add(rt.I(rt.FLD, f, scratch, 0))
	}
	for _, register := range []uint8{in.Rd, in.Rs2, in.Rs1} {
		x.load(register, [...]int{integers, integers, smallNumbers}[x.IntN(3)])
	}
	if usesMemory(in.Op) {
		addr := sandboxAt + sandboxSize/2 + x.IntN(8)*riscv.PageSize - x.IntN(riscv.PageSize)>>x.IntN(8)
		if v, _ := vector.Decode(q.word); in.Op == riscv.VLOAD && v.Op == vector.UntilFault {
			addr &^= riscv.PageSize / 2 // qemu-user fails an assertion if one of these crosses into another page
		}
		if in.Op.IsAtomic() || x.IntN(2) == 0 {
			addr &^= 7
		}
		if x.set(in.Rs1, addr); in.Op.IsVector() {
			x.set(in.Rs2, x.IntN(2*largestStride)-largestStride)
		}
	}
	x.set(scratch, [...]int{0, 0, x.IntN(32), x.IntN(5 << 5), x.IntN(6<<5) &^ 31}[x.IntN(5)])
	x.Add(rt.I(rt.CSRRW, 0, scratch, riscv.CSRFloat), rt.I(rt.ADDI, illegal, 0, 0))
	if start != 0 {
		x.set(scratch, start)
		x.Add(rt.I(rt.CSRRW, 0, scratch, riscv.CSRVectorStart))
	}
	x.Add(q.word)
	x.record(in.Rd, fd)
}

// setVectors fills the vector registers, each eight with the kind of element that the instruction will find there, and sets
// the type and the length. It returns a value for vstart.
func (x *exam) setVectors(q question, in riscv.Inst) (start int) {
	var kinds [4]struct {
		pool  int
		width vector.Width
	}
	if v, _ := vector.Decode(q.word); in.Op >= riscv.VLOAD && q.vtype.Valid() {
		o, _ := v.Operands(q.vtype)
		float := floats + x.IntN(2)
		for i, g := range []vector.Group{o.D, o.B, o.A} {
			k := &kinds[g.First/8]
			switch {
			case g.Count == 0 || g.Width == vector.Bit:
				continue
			case i == 2 && v.Op == vector.Indexed, i == 1 && v.Op == vector.Gather:
				k.pool = indices
			case v.Has([...]vector.Traits{vector.FloatD, vector.FloatB, vector.FloatA}[i]):
				k.pool = float
			}
			k.width = g.Width & 3
		}
		if x.IntN(16) == 0 {
			start = x.IntN(x.vlen) >> x.IntN(8)
		}
		if v.Op == vector.WholeRegisters || v.Op == vector.MoveWhole {
			start %= x.vlen / 64 // qemu-user fails an assertion if that is past the last element
		}
	}
	for i, k := range kinds {
		x.draw(k.pool, k.width)
		x.Add(rt.R(rt.VL8R, 8*uint8(i), scratch, 0))
	}
	x.Add(rt.I(rt.CSRRWI, 0, uint8(x.IntN(4)*2+x.IntN(8)/7), riscv.CSRVectorStatus))
	switch x.load(scratch, smallNumbers); x.IntN(4) {
	case 0:
		x.Add(rt.I(rt.VSETVLI, scratch, 0, int(q.vtype)))
	case 1:
		x.Add(rt.I(rt.VSETIVLI, 0, uint8(x.IntN(32)), int(q.vtype)))
	default:
		x.Add(rt.I(rt.VSETVLI, 0, scratch, int(q.vtype)))
	}
	return start
}

func (x *exam) record(rd, fd uint8) {
	x.Add(rt.S(rt.SD, rd, cursor, 0), rt.S(rt.FSD, fd, cursor, 8), rt.S(rt.SD, illegal, cursor, 24))
	for offset, csr := range []int{2: riscv.CSRFloat, 4: riscv.CSRVectorStart, riscv.CSRVectorStatus, riscv.CSRVectorLength, riscv.CSRVectorType} {
		if csr != 0 {
			x.Add(rt.I(rt.CSRRS, scratch, 0, csr), rt.S(rt.SD, scratch, cursor, 8*offset))
		}
	}
	x.Add(rt.I(rt.VSETIVLI, 0, 0, 0), rt.I(rt.ADDI, cursor, cursor, answerHead))
	for group := range uint8(4) {
		x.Add(rt.R(rt.VS8R, 8*group, cursor, 0), rt.I(rt.ADDI, cursor, cursor, x.vlen))
	}
}

// A candidate is one of our two cores.
type candidate struct {
	*machine
	ticks uint64
}

func (x *exam) candidate(engine riscv.Engine, memory []byte) *candidate {
	m := &machine{Space: rt.NewSpace(riscv.NewCore(rt.Everything.WithVLEN(x.vlen).WithQuirks(x.quirks), engine)), vectors: vector.NewRegisters(x.vlen / 8)}
	m.Load(poolsAt, x.pools, riscv.Read)
	m.frames, m.registers.PC = m.Load(sandboxAt, memory, riscv.Read|riscv.Write), examAt+rt.HeadersSize
	if text := m.MapText(examAt, x.Pages()); engine != nil {
		text.VLEN = x.vlen
		translateNow(engine, text, nil)
	}
	return &candidate{machine: m}
}

// run goes on to the next system call, and fills memory with what the exam would write out.
func (c *candidate) run(t *testing.T, memory []byte) {
	for r := &c.registers; ; {
		executed, trap := c.Core.RunWithVectors(c.View, r, c.vectors, 1<<40)
		if c.ticks += executed; trap.Cause == riscv.Ecall {
			break
		} else if trap.Cause != riscv.Illegal {
			t.Fatalf("%+v at %#x", trap, r.PC)
		}
		r.PC += 4
		r.X[illegal] = r.PC
	}
	for i, f := range c.frames {
		copy(memory[i*riscv.PageSize:], f.Bytes[:])
	}
}

func compareWithQemu(t *testing.T, qemu string, x *exam) {
	want := make([]byte, sandboxSize+questions*x.answerSize())
	copy(want[:sandboxSize], x.pools)
	path := filepath.Join(t.TempDir(), "exam")
	if err := os.WriteFile(path, rt.Executable(examAt, x.Pages(), rt.Data{At: poolsAt, Bytes: x.pools}, rt.Data{At: sandboxAt, Bytes: want}), 0o700); err != nil {
		t.Fatal(err)
	}
	cpu := rig.QemuCPU(x.vlen)
	if x.quirks != 0 {
		cpu += ",rvv_ta_all_1s=true,rvv_ma_all_1s=true,rvv_vl_half_avl=true"
	}
	cmd := exec.CommandContext(t.Context(), qemu, "-cpu", cpu, path)
	cmd.Stderr = t.Output()
	output, _ := cmd.StdoutPipe() // fails only when set twice
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	interpreter, translator := x.candidate(nil, want), x.candidate(newEngine(t, ""), want)
	defer interpreter.Core.Close()
	defer translator.Core.Close()
	interpreted, translated := make([]byte, len(want)), make([]byte, len(want))
	for round := -1; round < rounds; round++ { // the first call only sets the handler
		interpreter.run(t, interpreted)
		translator.run(t, translated)
		if round < 0 {
			continue
		}
		if _, err := io.ReadFull(output, want); err != nil {
			t.Fatalf("qemu-user, in round %d: %v", round, err)
		}
		x.mark(t, "the interpreter", interpreted, "qemu-user", want)
		x.mark(t, "the translator", translated, "the interpreter", interpreted)
		if interpreter.ticks != translator.ticks {
			t.Fatalf("the interpreter has counted %d ticks, and the translator %d", interpreter.ticks, translator.ticks)
		}
	}
}

func (x *exam) mark(t *testing.T, name string, got []byte, reference string, want []byte) {
	if bytes.Equal(got, want) {
		return
	}
	size, wrong := x.answerSize(), 0
	for i, q := range x.questions {
		g, w := got[sandboxSize+i*size:][:size], want[sandboxSize+i*size:][:size]
		if bytes.Equal(g, w) || wrong == 8 {
			continue
		}
		wrong++
		var heads [2]answer
		_, _ = binary.Decode(slices.Concat(g[:answerHead], w[:answerHead]), binary.LittleEndian, &heads)
		v, _ := vector.Decode(q.word)
		text := fmt.Sprintf("%08x, op %d, type %#x, vlen %d, %+v\n%+x\n%+x", q.word, riscv.Decode(q.word).Op, q.vtype, x.vlen, v, heads[0], heads[1])
		for at := answerHead; at < size; at += 16 {
			if !bytes.Equal(g[at:at+16], w[at:at+16]) {
				text += fmt.Sprintf("\nbyte %d of the registers: %x, and not %x", at-answerHead, g[at:at+16], w[at:at+16])
				break
			}
		}
		t.Error(text)
	}
	t.Fatalf("%s differs from %s", name, reference)
}

func fetchQemu10(t *testing.T) string {
	if testing.Short() {
		t.Skip("downloads qemu-user")
	}
	need.Programs(t, "apt-get", "dpkg-deb")
	s, err := images.Default()
	if err != nil {
		t.Fatal(err)
	}
	qemu, err := rig.NewestQemu(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	return qemu
}

// test.sh runs this one early, since it gives later tests no network.
func TestQemu10IsFetched(t *testing.T) { fetchQemu10(t) }
