package vm

import "rookery/internal/kernel/node"

// SalvagePage finds a page of a file on whichever of a stopped chip's kernels has it. Those that are lost are nil, and
// so is a page that was lost with them.
func SalvagePage(nodes []*node.Node, id ObjectID, index uint64) *[PageSize]byte {
	for i := range nodes {
		if n := nodes[(int(id.home)+i)%len(nodes)]; n != nil {
			if o := Of(n).peek(id); o != nil && o.modeOf(o.pages.get(index)) != absent {
				return o.bytes(index)
			}
		}
	}
	return nil
}

// SalvageNext returns the first page of a file, from this one on, that is not known to be a hole.
func SalvageNext(nodes []*node.Node, id ObjectID, index uint64) uint64 {
	if n := nodes[id.home]; n != nil {
		if o := Of(n).peek(id); o != nil {
			return max(index, uint64(o.NextData(int64(index<<pageShift)))>>pageShift)
		}
	}
	return index
}

// SalvageStoreTime is the Last of a file's Stores, as far as the kernels that are left know it.
func SalvageStoreTime(nodes []*node.Node, id ObjectID) (last int64) {
	for _, n := range nodes {
		if n != nil {
			if o := Of(n).peek(id); o != nil {
				last = max(last, o.storedAt)
			}
		}
	}
	return last
}
