package jit

import (
	"encoding/binary"
	"slices"
	"testing"
	"unsafe"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

func mustTranslate(t *testing.T, src *source) image {
	d, err := translate(src, make([]byte, imageBound(len(src.text))), make([]emitter, 1))
	if err != nil {
		t.Fatal(err)
	}
	var built image
	for part := range d.parts {
		built = append(built, part...)
	}
	return built
}

// The text is many small loops, of which only the second half of one is sampled, from a place that had no label.
func TestAnOverlayHasOnlyWhatWasSampled(t *testing.T) {
	const loopSize, loops, sampled = 16, 1000, 500 * 16
	step := rt.I(rt.ADDI, a0, a0, 1)
	text := slices.Repeat(rt.Assemble(step, step, step, rt.B(rt.BNE, a0, a1, -12)), loops)
	src := &source{text: text, slot: riscv.NoSlot, sections: []span{{0, loopSize * loops}}}
	src.under = mustTranslate(t, src)
	src.samples = map[sample]int64{{sampled + 8, 2}: 1}
	m := mustTranslate(t, src)

	under := int(m.word(underWord))
	code := func(offset uint64) int { return int(m.Entry(offset) - uintptr(unsafe.Pointer(&m[0]))) }
	if under > len(src.under)/4 {
		t.Errorf("the overlay has %d bytes, and all the text %d", under, len(src.under))
	}
	if !m.isTraced(sampled+8) || code(sampled) >= under || code(0) != under+src.under.code(0) {
		t.Errorf("the entries are at %d, %d and %d, and the overlay ends at %d", code(sampled+8), code(sampled), code(0), under)
	}
	old := under + src.under.code(sampled)
	if to := old + detourSize + int(int32(binary.LittleEndian.Uint32(m[old+1:]))); to != code(sampled) {
		t.Errorf("the old code for the loop goes to %d, and not to %d", to, code(sampled))
	}
}

func TestADetourMayLieAcrossTwoParts(t *testing.T) {
	for from := hugePage - detourSize; from <= hugePage; from++ {
		d := draft{under: noise(hugePage + 64), detours: []detour{{from, -100}, {from + detourSize, -200}}}
		want := assembler{code: slices.Clone(d.under)[:from]}
		want.jumpBack(always, -100)
		want.jumpBack(always, -200)
		var got []byte
		for part := range d.parts {
			got = append(got, part...)
		}
		if !slices.Equal(got, want.code[:len(d.under)]) {
			t.Errorf("wrong with a detour at %d", from)
		}
	}
}
