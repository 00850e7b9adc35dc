package proc

import (
	"slices"
	"testing"

	"rookery/internal/kernel/event"
	"rookery/internal/riscv"
)

// One page is written in each window, one in a single window, and the others are gone through. Every other burst is spent polling a further one.
func TestAFootprintLeavesOutPollingAndPagesThatWerePassed(t *testing.T) {
	const hot, rare, polled, firstPassed = 1, 2, 3, 100
	var f footprints
	for window := uint64(0); len(f.finished) == 0; window++ {
		f.openWindow(f.due, 0)
		write := func(index uint64) { f.note(event.Page{Index: index}, 0, riscv.Write) }
		if window/windowsInBurst%2 == 0 {
			write(polled)
			f.forgetWindow(f.due)
		} else if write(hot); window == windowsInBurst {
			write(rare)
		} else {
			write(firstPassed + window/8)
		}
		f.closeWindow(f.due)
	}
	const windows = windowsInBurst * burstsInFootprint
	want := []event.PageUse{{Page: event.Page{Index: hot}, Used: windows, Written: windows}, {Page: event.Page{Index: rare}, Used: 1, Written: 1}}
	if got := f.finished[0]; got.Windows != windows || got.Instructions != windows*windowTicks || !slices.Equal(got.Pages, want) {
		t.Errorf("it is %+v", got)
	}
}
