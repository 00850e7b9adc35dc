package fs

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
)

// Inodes, shards and slots are on shelves, so that a checkpoint writes only those that have changed.

func (in *inode) Settled() bool {
	return !in.line.Busy() && !in.ownershipBusy() && (in.live == nil || in.live.pause == nil)
}

func (sl *slot) Settled() bool { return sl.claims == 0 && !sl.line.Busy() }

func (sh *shard) Settled() bool {
	return sh.phase == inUse && len(sh.claimed)+len(sh.loans)+sh.reclaiming == 0 && !sh.waits.Waiting()
}

// A slotTable has a shard's names that differ from the base, are granted singly, or are claimed. Only the slots
// are saved, since they tell their own order.
type slotTable struct {
	byName  shelf.Map[string, *slot]
	shadows []*slot  // those that stand in place of a name in the base
	added   sequence // the others that exist
}

func (st *slotTable) Encode(e *codec.Encoder) { st.byName.Encode(e) }

func (st *slotTable) Decode(d *codec.Decoder) {
	st.byName.Decode(d)
	shelf.Later(d, st.order)
}

func (st *slotTable) order() {
	for _, sl := range st.byName.Unordered() {
		if sl.shadow {
			st.shadows = append(st.shadows, sl)
		} else if sl.position != 0 {
			st.added.add(sl)
		}
	}
	slices.SortFunc(st.shadows, func(a, b *slot) int { return cmp.Compare(a.order, b.order) })
	st.added.sort()
}

// Loaded ends the loading of a kernel, after its memory's.
func Loaded(n *node.Node) {
	for _, in := range part.Of(n).inodes.Unordered() {
		if in.hasObject() {
			in.object = vm.File(n, in.Object)
		}
	}
}
