package sim

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/wire"
)

// A step is a window that a shadow has followed.
type step struct {
	*replica.Window
	inputs []machine.Input
}

// rewind forgets what a rollback has given up. It fails if a client has seen any of that, or a kernel keeps mail that rests on it.
// It goes by what the machines do, and not by the stamps.
func (h *history) rewind(plan *replica.Rollback) {
	old := h.streams
	for pair, was := range h.unsure { // of which some may not have been made again since the last rollback
		if known := len(old[pair]); known < len(was) {
			old[pair] = append(old[pair], was[known:]...)
		}
	}
	h.streams, h.unsure = maps.Clone(old), map[[2]machine.Peer][]uint64{}
	maps.DeleteFunc(h.streams, func(pair [2]machine.Peer, _ []uint64) bool { return !pair[0].IsClient() })
	kept, unseen := make([][]step, len(h.kernels)), make([]bool, len(h.kernels))
	for k, s := range h.kernels {
		kept[k] = slices.DeleteFunc(slices.Clone(s.steps), func(w step) bool { return !plan.Keeps(k, wire.Position{Term: w.Term, Index: w.Index}) })
		var last uint64
		if n := len(kept[k]); n > 0 {
			last = kept[k][n-1].Index
		}
		next := plan.WindowAfter(k, last)
		h.remake(s.id, kept[k], next)
		// Its log goes on with windows whose commit no leader had heard of. Their mail may have been taken,
		// and their input confirmed.
		unseen[k] = next != nil && len(kept[k]) == len(s.steps)
	}
	for pair, stream := range old {
		if !pair[0].IsClient() && unseen[pair[0]] {
			h.unsure[pair] = stream
		}
	}
	h.close()
	for k, s := range h.kernels {
		*s = *newShadow(s.id)
		for _, w := range kept[k] {
			h.follow(s, w.Window, w.inputs)
		}
	}
	for _, token := range slices.Sorted(maps.Keys(h.chip.clients)) {
		cl := h.chip.clients[token]
		pair := [2]machine.Peer{machine.Peer(cl.kernel), cl.Peer()}
		if made := h.streams[pair]; uint64(len(made)) < cl.received || !slices.Equal(made[:cl.received], old[pair][:cl.received]) {
			h.failf("a client has seen %d messages of kernel %d, and the rollback has given up some of those", cl.received, cl.kernel)
		}
		if kept := h.kernels[cl.kernel].received[cl.Peer()]; kept < cl.end.Acked && !unseen[cl.kernel] {
			h.failf("a client has seen %d of its messages confirmed by kernel %d, and the rollback has kept %d", cl.end.Acked, cl.kernel, kept)
		}
	}
}

// remake fills in a kernel's streams from some windows, of which the last is cut by next or else runs in full.
func (h *history) remake(from machine.Peer, steps []step, next *replica.Window) {
	m := h.chip.opts.Factory(int(from), func(to machine.Peer, payload []byte) {
		pair := [2]machine.Peer{from, to}
		h.streams[pair] = append(h.streams[pair], xxh3.Hash(payload))
	})
	defer m.Close()
	for i, w := range steps {
		m.Apply(w.Now, w.Set, w.Seed, w.inputs)
		length := w.Length
		if i+1 < len(steps) {
			length = min(length, steps[i+1].Cut)
		} else if next != nil {
			length = min(length, next.Cut)
		}
		for end := m.Ticks() + length; !m.Idle() && m.Ticks() < end; {
			m.Run(end)
		}
	}
}
