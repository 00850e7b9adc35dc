package vm

import (
	"encoding/binary"
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A thread hands a small region to another by storing its address in a page that they share. The other then waits twice: for that page,
// and for the region. So a kernel whose regions others keep taking over looks through each page that it passes to a partner (pair.go),
// and encloses a lasting loan (lasting.go) of those that the page points to. The loans that have been unmapped come back in the same way.
//
// Invariant: it is only a guess. An enclosure goes from the range's home, so its recall cannot overtake it. spec/loans is the model.

// enclosures is what an arena's home keeps of this.
type enclosures struct {
	// size is the pages of the last small range that another kernel unmapped. Mappings that meet are joined, so they cannot tell.
	size uint64
	caution
}

// mostEnclosed bounds the ranges that go with one page.
const mostEnclosed = mostLoans / 2

// noteTakenOver is for a range that another kernel has unmapped.
func (a *arena) noteTakenOver(pages span) {
	if size := pages.End - pages.First; size <= smallRange {
		a.keepLoans().enclosures.size, a.pages.space.handsOver = size, true
	}
}

// passWithEnclosures is pass, to the kernel that t serves.
func (o *Object) passWithEnclosures(t *node.Task, index uint64, left stay) pagePassed {
	passed := o.pass(index, left)
	s := o.space
	if s == nil {
		return passed
	}
	passed.Ended = s.endSpentLoans(t.From)
	if !s.handsOver || s.frozen {
		return passed
	}
	var word [8]byte
	for piece := range slices.Chunk(passed.Data, len(word)) { // which lacks its last zeros
		clear(word[copy(word[:], piece):])
		if a, pages := s.worthEnclosing(binary.LittleEndian.Uint64(word[:])); a != nil && t.Node.Switches.Use(tuning.Enclosures) {
			passed.Enclosed = append(passed.Enclosed, a.openLasting(t, pages))
			if a.loans.open[len(a.loans.open)-1].enclosed = true; len(passed.Enclosed) == mostEnclosed {
				break
			}
		}
	}
	return passed
}

// worthEnclosing returns the range that begins at a word, and its arena. That is nil unless this kernel has filled the range, and has it to itself.
func (s *Space) worthEnclosing(start uint64) (*arena, span) {
	if start%PageSize != 0 || start < Bottom || start >= Top {
		return nil, span{}
	}
	a := s.arenaAt(start)
	if a == nil || a.loans == nil || a.loans.enclosures.size == 0 {
		return nil, span{}
	}
	end := start + a.loans.enclosures.size*PageSize
	m, pages := a.soleMapping(start, end), spanOf(start, end)
	if m == nil || m.Prot != readWrite || !mayBeBorrowed(Replace, m, m) || a.pages.pages.get(pages.First).frame == nil ||
		s.undisputed(start, end) == nil && !failpoint.On(failpoint.EncloseDisputedRange) {
		return nil, span{}
	}
	for index := pages.First; index < pages.End; index++ {
		if !a.pages.quiet(index) {
			return nil, span{}
		}
	}
	if a.loans.enclosures.skips() || !a.hasRoomToLend() {
		return nil, span{}
	}
	return a, pages
}

// endSpentLoans ends the loans from another kernel that are of no more use here. It must be told in this step.
func (s *Space) endSpentLoans(home node.ID) (all []loansEnded) {
	s.lenders = slices.DeleteFunc(s.lenders, func(a *arena) bool {
		if a.home() != home {
			return false
		}
		if ended := a.endLoans(span{}); len(ended) > 0 {
			all = append(all, loansEnded{a.pages.id, ended})
		}
		return len(a.loans.open) == 0
	})
	return all
}
