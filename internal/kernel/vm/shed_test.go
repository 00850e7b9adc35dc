package vm

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

type blankArchive struct{}

func (blankArchive) Read(...machine.Place) {}

func TestShedsOnlyWhatHasLongBeenUnused(t *testing.T) {
	r := newRig(t, 1)
	n, m := r.Nodes[0], Of(r.Nodes[0])
	file := NewObject(n, image.Hash{}, PageSize)
	r.finish(r.Start(0, func(t *node.Task, _ *node.Ask) (any, error) { return nil, file.WriteAt(t, []byte{1}, 0) }))
	f := m.resident[0]
	f.saved = true
	heldAfter := func(checkpoints int, apart int64) bool {
		for range checkpoints {
			n.BeginWindow(n.Now()+apart, 0)
			m.Shed(blankArchive{})
		}
		return f.core.Bytes != nil
	}
	if !heldAfter(9, sweepEvery/10) {
		t.Error("checkpoints in quick succession shed a page that was just used")
	}
	if heldAfter(2, sweepEvery) {
		t.Error("a page that nobody uses was not shed")
	}
}
