package vm

import (
	"encoding/binary"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
)

func TestDiffGivesThePageBack(t *testing.T) {
	r := seeds.Rand(1, 2)
	for round := range 5000 {
		var base [PageSize]byte
		for range r.IntN(3) * 200 {
			base[r.IntN(PageSize)] = byte(r.Uint32())
		}
		page, word := base, r.Uint64()
		for range 1 << r.IntN(13) >> 1 {
			word ^= r.Uint64() >> (r.IntN(9) * 8 * (round % 2))
			binary.LittleEndian.PutUint64(page[r.IntN(PageSize/wordSize)*wordSize:], word)
		}
		d, got := diffOf(&page, &base), base
		if d.isWhole() {
			got = [PageSize]byte(d)
		} else {
			d.patch(&got)
		}
		if got != page {
			t.Fatalf("round %d: a diff of %d bytes gives another page", round, len(d))
		}
	}
}

// Children of one parent move to a kernel, one by one. They share a page there until they write to it.
func TestForkedPagesAreSharedAfterAMove(t *testing.T) {
	r := newRig(t, 2)
	from, to := r.Nodes[0], r.Nodes[1]
	addr := address(0, 0)
	parent := NewSpace(from)
	parent.learnArena(addr>>arenaShift, from.ID).insert(&Mapping{Start: addr, End: addr + PageSize, written: true})
	store := func(s *Space, value byte) { s.arenaAt(addr).pages.own(addr>>pageShift, nil).page()[9] = value }
	move := func(s *Space, n *node.Node) *Space { return s.Pack().Unpack(n) }
	expect := func(frames int, values []byte, spaces ...*Space) {
		t.Helper()
		if got := Of(to).frames; got != frames {
			t.Fatalf("the destination has %d frames, and should have %d", got, frames)
		}
		for i, s := range spaces {
			if got := s.arenaAt(addr).pages.pages.get(addr >> pageShift).frame.page()[9]; got != values[i] {
				t.Fatalf("space %d sees %d, and should see %d", i, got, values[i])
			}
		}
	}
	store(parent, 1)
	a := move(parent.forkHere(), to)
	store(a, 2) // its only user must not change what the next will find
	b, c := move(parent.forkHere(), to), move(parent.forkHere(), to)
	expect(2, []byte{2, 1, 1}, a, b, c)
	store(b, 3)
	expect(3, []byte{2, 3, 1}, a, b, c)
	c = move(c, from)
	expect(2, []byte{2, 3, 1}, a, b, c)
	a.Release()
	b.Release()
	if expect(0, nil); len(Of(to).merged) > 0 {
		t.Error("a frame is still listed")
	}
}

func TestPassedPageKeepsItsBytes(t *testing.T) {
	r, diffed := seeds.Rand(3, 4), 0
	const rounds = 200
	for round := range rounds {
		var page, got, buffer [PageSize]byte
		for at := range r.IntN(PageSize / wordSize) {
			binary.LittleEndian.PutUint64(page[at*wordSize:], r.Uint64()>>(round%8*8))
		}
		var passed passedPage
		passed.fill(&page)
		buffer[PageSize-1] = 1 // left by another page
		if copy(got[:], passed.bytes(&buffer)); got != page {
			t.Fatalf("round %d: the page has changed", round)
		}
		if passed.Diffed {
			diffed++
		}
	}
	if diffed == 0 || diffed == rounds {
		t.Errorf("%d pages of %d went as diffs", diffed, rounds)
	}
}
