package trace

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

const (
	loadThroughA0   = 0x00853583 // ld a1, 8(a0)
	branchBack      = 0xfe059ee3 // bnez a1, -4
	shortAdd        = 0x0505     // addi a0, a0, 1
	vectorLoad      = 0x02050407 // vle8.v v8, (a0)
	stridedLoad     = 0x0ab50407 // vlse8.v v8, (a0), a1
	bytesInFourRegs = vector.Type(2)
)

type machine struct {
	Recorder
	Predictor
	registers riscv.Registers
	unit      vector.Unit
}

func (m *machine) run(pc uint64, word uint32) {
	m.Note(&m.Predictor, riscv.Traced{PC: pc, Word: word, Inst: new(riscv.Decode(word)), Registers: &m.registers, Vector: &m.unit})
}

func TestStepsReadBack(t *testing.T) {
	var m machine
	m.Detailed, m.registers.X[10], m.registers.X[11], m.unit.Size = true, 0x10034, 1<<64-128, 32
	m.unit.Configure(bytesInFourRegs, 100, 32)
	m.run(0x1ffa, loadThroughA0)
	m.run(0x1ffe, shortAdd)
	m.run(0x2000, vectorLoad)
	m.unit.Length = 3
	m.run(0x500, stridedLoad)
	want := []Step{
		{PC: 0x1ffa, Word: loadThroughA0, Jumped: true, Address: 0x1003c, Lines: []uint64{0x400, 0x401}},
		{PC: 0x1ffe, Word: shortAdd, Address: 0x1003c},
		{PC: 0x2000, Word: vectorLoad, Vector: Vector{2, 100, 32}, Address: 0x10034, Lines: []uint64{0x400, 0x401, 0x402}},
		{PC: 0x500, Word: stridedLoad, Jumped: true, Vector: Vector{2, 3, 32}, Address: 0x10034, Lines: []uint64{0x400, 0x3fe, 0x3fc}},
	}
	for got := range Steps(m.Steps) {
		if w := want[0]; got.PC != w.PC || got.Word != w.Word || got.Jumped != w.Jumped || got.Vector != w.Vector || got.Address != w.Address || !slices.Equal(got.Lines, w.Lines) {
			t.Errorf("got %x, and not %x", []any{got.PC, got.Vector, got.Address, got.Lines}, []any{w.PC, w.Vector, w.Address, w.Lines})
		}
		want = want[1:]
	}
	if len(want) > 0 || !slices.Equal(m.Pages, []uint64{0x1000, 0x2000, 0}) {
		t.Errorf("%d steps are missing, and the pages are %x", len(want), m.Pages)
	}
}

func TestOnlyBranchesThatCannotBeLearntAreMispredicted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		taken       func(int) bool
		least, most int
	}{
		"always":      {func(int) bool { return true }, 0, 0},
		"every third": {func(i int) bool { return i%3 == 0 }, 0, 0},
		"at random":   {func(int) bool { return random.IntN(2) == 0 }, 400, 600},
	} {
		var m machine
		for i := range 2000 {
			m.Detailed = i >= 1000
			if m.run(0x1004, branchBack); c.taken(i) {
				m.run(0x1000, shortAdd)
			} else {
				m.run(0x1008, shortAdd)
			}
		}
		missed := 0
		for s := range Steps(m.Steps) {
			if s.Mispredicted {
				missed++
			}
		}
		if missed < c.least || missed > c.most {
			t.Errorf("of 1,000 branches that are taken %s, %d are mispredicted", name, missed)
		}
	}
}

func TestWarmthHasTheLatestLinesInOrder(t *testing.T) {
	var m machine
	const lines = 2*mostUses + 100
	for i := range uint64(4 * lines) {
		m.registers.X[10] = i % lines << LineShift
		m.run(1<<40, loadThroughA0)
	}
	next := uint64(lines - mostUses)
	for line, code := range Lines(m.Warmth()) {
		if code || line != next {
			t.Fatalf("line %d stands where %d should", line, next)
		}
		next++
	}
	if next != lines {
		t.Errorf("it ends before line %d", next)
	}
}

// A kernel may be saved and loaded at any instruction, and a guest may run any bits.
func TestAnyInstructionsAreRecordedAlikeAfterALoad(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var straight, loaded machine
	for i := range 200_000 {
		word, vtype := random.Uint32(), vector.Type(random.IntN(32))
		if i%4 == 0 {
			word = word&^0x7f | []uint32{vector.OpcodeLoad, vector.OpcodeStore}[i/4%2]
		}
		register, value, pc := 1+random.IntN(31), random.Uint64()>>random.IntN(64), uint64(random.IntN(1<<16))&^1
		for _, m := range []*machine{&straight, &loaded} {
			m.registers.X[register], m.Detailed, m.unit.Size = value, i > 199_000, i%3*16
			m.unit.Configure(vtype, uint64(i%40), 32)
			m.run(pc, word)
		}
		if i%20_011 == 0 || i == 199_500 {
			saved := new(codec.Encoder).AppendValue(nil, &loaded.Recorder)
			loaded.Recorder = Recorder{}
			if err := new(codec.Decoder).DecodeValue(saved, &loaded.Recorder); err != nil {
				t.Fatal(err)
			}
		}
	}
	if len(straight.Steps) == 0 || !bytes.Equal(straight.Steps, loaded.Steps) || !bytes.Equal(straight.Warmth(), loaded.Warmth()) {
		t.Error("the two differ")
	}
}
