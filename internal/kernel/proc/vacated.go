package proc

import (
	"slices"

	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// A build keeps a fixed number of children going. If each went to any idle kernel, every host would be sent as many as the
// next, and they would pile up on the slowest until its memory was gone. So a new child goes where the last one ended: a host
// gets work as fast as it finishes it. On one host that kernel is known to be free and warm, and has the job's files. But there
// it is better to look for another than to go back to a slower core.
//
// That also keeps a program that the job has built on the few kernels that have fetched it, however short its runs are.

const (
	shortComputation = 2 << 20  // ticks
	longComputation  = 1 << 30  // ticks
	largeProgram     = 16 << 20 // bytes that it has touched
	mostVacated      = 256
)

func (k *Table) noteVacated(id node.ID, r report) {
	dear := r.Cost.User >= longComputation || r.Program.Volume.Kind != fs.Image && r.Peak >= largeProgram
	if config := k.node.Config; !config.ManyHosts {
		dear = (dear || r.Cost.User >= shortComputation) && config.Cores[id].Hertz >= config.Cores[k.node.ID].Hertz
	}
	if !dear {
		return
	}
	k.Vacated = slices.DeleteFunc(k.Vacated, func(other node.ID) bool { return other == id })
	k.Vacated = append(k.Vacated[max(0, len(k.Vacated)+1-mostVacated):], id)
	k.node.NoteLoad(id, max(k.node.LoadOf(id).Load-1, 0)) // its word still counted the child
	if r.Peak >= largeProgram {
		k.node.NoteWarm(id)
	}
}
