package caps

import (
	"maps"
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// So many of a table's first descriptors are looked at when a thread moves, and so many parties go after it.
const mostScanned, mostFollowing = 512, 4

// SendAfter lodges the files that only a leaving thread has been using with its destination. Each would otherwise
// follow it only after several calls from afar, and none while a capability that is derived from it is open.
// It is given what it returned at the thread's last move.
func (tb *Table) SendAfter(thread int32, to node.ID, followed []Cap) (sent []Cap) {
	n := tb.node
	send := func(c Cap) {
		if !c.Roams || len(sent) == mostFollowing {
			return
		}
		if d, err := Find(n, c); err == nil && d.object.party.user == thread && d.object.party.free(n) && d.object.party.holds() == 0 &&
			n.Switches.Use(tuning.FilesFollow) {
			d.object.party.send(n, to)
			sent = append(sent, c)
		}
	}
	for _, c := range followed {
		send(c)
	}
	for _, s := range tb.slots[:min(len(tb.slots), mostScanned)] {
		send(s.cap)
	}
	if len(tb.copies) <= mostScanned {
		for _, fd := range slices.Sorted(maps.Keys(tb.copies)) {
			send(tb.copies[fd])
		}
	}
	return sent
}
