package proc

import (
	"fmt"
	"slices"

	"rookery/internal/kernel/node"
)

// Audit checks, across a whole chip, that no thread is in two places and that each that is here is in
// just one state. It is for simulations. That none is lost shows when its process cannot end.
func Audit(nodes []*node.Node) error {
	places := map[PID]node.ID{}
	for _, n := range nodes {
		k := Of(n)
		queued := slices.AppendSeq(slices.Concat(k.Queue.urgent, k.Queue.dozing), k.Queue.Waiting)
		for _, p := range k.Processes() {
			for _, t := range p.threads {
				if other, twice := places[t.TID]; twice {
					return fmt.Errorf("thread %d is on kernels %d and %d", t.TID, other, n.ID)
				}
				places[t.TID] = n.ID
			}
		}
		for i, t := range queued {
			if t.gone || t.Task.Busy() || t == k.Current || slices.Contains(queued[:i], t) {
				return fmt.Errorf("thread %d is in kernel %d's run queue, and somewhere else too", t.TID, n.ID)
			}
		}
	}
	return nil
}

// Leftovers counts what a kernel still keeps of processes, which is nothing once all have been reaped.
func (k *Table) Leftovers() int {
	return len(k.processes) + len(k.threads) + len(k.went) + len(k.tookAlong) + len(k.taken) + len(k.zombies) + len(k.roots) + len(k.groups) + len(k.ledgers) + len(k.sendings) + len(k.directors) +
		len(k.numbered) + len(k.crowd.byJob) + int(k.commandBytes+k.filterBytes)
}
