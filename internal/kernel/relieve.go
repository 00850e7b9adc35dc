package kernel

import (
	"fmt"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// A kernel that is too large to save, and whose log is filling the disk, kills the largest of the processes that make it so.
// What its pipes and sockets hold goes with those who have them open, on whatever kernel they run.

func init() { codec.Register((*inquest)(nil), askBurden{}, burden{}, unburden{}) }

// overrunFor is for how long a window's word holds that the disk is overrun. It is said again every few seconds while that is so.
const overrunFor = 10 * node.Second

// relief says when that was last said, and that an inquest is open. There is one at a time, and it can take long, since its answers are mail.
type relief struct {
	overrunAt int64
	inquiring bool
}

var reliefPart = node.NewPart(func(*node.Node) *relief { return &relief{} })

func relieveDisk(n *node.Node) {
	buffered, r := ipc.Buffered(n), reliefPart.Of(n)
	charges, charged := caps.Charge(n)
	ask := askBurden{Kernel: n.ID, Charges: charges, PerOpenFile: caps.Cost(n, buffered-min(buffered, charged)) - caps.Cost(n, 0)}
	here := ask.answer(n)
	r.overrunAt = n.Now()
	if elsewhere := buffered - min(buffered, here.OpenFiles); elsewhere <= max(here.Largest.Bytes, leastBurden(n)) {
		here.relieve(n)
	} else if !r.inquiring {
		r.inquiring = true
		n.Spawn(&inquest{ask: ask})
	}
}

// leastBurden is what processes must hold to be the cause: more than the disk has set aside for four copies of, and not little beside the kernel's files.
func leastBurden(n *node.Node) uint64 {
	const leastWeight, partOfFiles = 8 << 20, 8
	return max(leastWeight, (vm.Of(n).FileBytes()+uint64(vm.Of(n).Kept()))/partOfFiles)
}

// An inquest asks every kernel who has the pipes and sockets of this one open.
type inquest struct {
	ask   askBurden
	round node.Round
}

func (q *inquest) Serve(t *node.Task) (any, error) {
	n := t.Node
	for id := q.round.Len(); id < n.Kernels(); id++ {
		q.round.Ask(t, node.ID(id), q.ask)
	}
	if err := q.round.Wait(); err != nil {
		return nil, err
	}
	var all burden
	for i := range q.round.Len() {
		answer, _ := q.round.Answer(i)
		all.add(answer.(burden))
	}
	r := reliefPart.Of(n)
	if r.inquiring = false; n.Now() <= r.overrunAt+overrunFor {
		all.relieve(n)
	}
	return nil, nil
}

// askBurden answers with the burden of a kernel's processes on Kernel. What is in no Charges is divided evenly among its open files.
type askBurden struct {
	Kernel      node.ID
	Charges     caps.Charges
	PerOpenFile uint64
}

// A burden is how many Bytes some processes make a kernel save, and how many of those are for OpenFiles.
type burden struct {
	Bytes, OpenFiles uint64
	// Largest may be dying already, and then no smaller one is killed in its place.
	Largest proc.Victim
}

func (r askBurden) Serve(t *node.Task) (any, error) { return r.answer(t.Node), nil }

func (r askBurden) answer(n *node.Node) (b burden) {
	costs, all := make(caps.Costs, n.Kernels()), proc.Of(n).Processes()
	costs[r.Kernel] = r.PerOpenFile
	transient := make([][]vm.Use, len(all))
	for i, p := range all {
		transient[i] = slices.DeleteFunc(p.Space.Uses(), func(use vm.Use) bool { return !use.Transient })
	}
	for i, shared := range vm.Divide(transient, vm.Of(n).Held) {
		p := all[i]
		open := costs.Of(p.Files) + r.Charges.Of(p.Files)
		bytes := open
		if n.ID == r.Kernel {
			bytes += p.Space.Weight() + shared
		}
		b.add(burden{bytes, open, proc.Victim{Kernel: n.ID, PID: p.PID, Bytes: bytes}})
	}
	return b
}

func (b *burden) add(other burden) {
	b.Bytes, b.OpenFiles = b.Bytes+other.Bytes, b.OpenFiles+other.OpenFiles
	if other.Largest.Bytes > b.Largest.Bytes {
		b.Largest = other.Largest
	}
}

func (b *burden) relieve(n *node.Node) {
	if b.Bytes > leastBurden(n) {
		n.Tell(b.Largest.Kernel, unburden(b.Largest))
	}
}

// unburden kills a process, unless it has left or is dying already.
type unburden proc.Victim

func (u unburden) Deliver(n *node.Node, _ node.ID) {
	p := proc.Of(n).Process(u.PID)
	if p == nil || p.Dying() || p.Condemned {
		return
	}
	job.Report(n, p.Job, fmt.Sprintf("the disk that holds the chip's state has no room to save process %d, which held %d MiB, so it was killed", p.PID, u.Bytes>>20))
	p.Condemn()
}
