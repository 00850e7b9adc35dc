package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// What stops a fork bomb, or a leak of threads. A task is a thread or a zombie.
//
// Invariant: without a limit of the user's, EAGAIN comes only once the chip has had as many tasks as Linux allows by default,
// and only to a job that has many of them on this kernel. No fork waits for that count.

func init() { codec.Register((*crowdWatch)(nil), countTasks{}) }

const (
	// Linux's threads-max is one for each memoryPerTask. Its pid_max is pidsPerCore for each core, and at least leastPIDs.
	memoryPerTask          = 128 << 10
	pidsPerCore, leastPIDs = 1024, 32768
	// A job may in any case have a task here for each coreMemoryPerTask of this core's, unless they crowd it.
	coreMemoryPerTask = 64 << 10
	// A core is crowded if so many threads wait for it. The chip's tasks are then counted, again and again.
	leastCrowd = 1024
	// The time between two counts grows with their cost.
	countGap, countGapPerKernel = 50 * node.Millisecond, 4 * node.Millisecond
	// A job is to blame for a kernel's lack of room if it has one in leastBlamed of its tasks.
	leastBlamed = 8
)

// A crowd is what a kernel knows of the numbers of tasks.
type crowd struct {
	byJob map[node.Name]int
	// watched says that there is a crowdWatch, and chipIsFull what that last found.
	watched, chipIsFull bool
}

func (c *crowd) add(job node.Name, tasks int) {
	if c.byJob[job] += tasks; c.byJob[job] == 0 {
		delete(c.byJob, job)
	}
}

// Population is how many threads are here.
func (k *Table) Population() int { return len(k.threads) }

func (k *Table) tasks() int { return len(k.threads) + len(k.zombies) }

func mostTasks(n *node.Node) int { return int(n.TotalMemory() / memoryPerTask) }

// admitTask returns nil if a process may make a thread or a child here, or else ENOMEM or EAGAIN.
func (k *Table) admitTask(p *Process) error {
	n, its := k.node, k.crowd.byJob[p.Job]
	if !k.crowd.watched && k.Queue.Len() >= leastCrowd {
		k.crowd.watched = true
		n.Spawn(new(crowdWatch))
	}
	switch {
	case its*leastBlamed >= k.tasks() && !vm.RoomToFork(n), p.Account.culled(n):
		return abi.ENOMEM
	case its >= leastCrowd && k.crowd.chipIsFull, its >= int(n.Self().Memory/coreMemoryPerTask) && its >= mostTasks(n):
		return abi.EAGAIN
	}
	return nil
}

// A crowdWatch counts the chip's tasks for as long as its core is crowded.
type crowdWatch struct {
	round node.Round
	next  int64
}

func (w *crowdWatch) Serve(t *node.Task) (any, error) {
	n, k := t.Node, Of(t.Node)
	if n.Now() < w.next {
		return nil, t.WakeAt(w.next)
	}
	if w.round.Len() == 0 && k.Queue.Len() < leastCrowd {
		k.crowd.watched, k.crowd.chipIsFull = false, false
		return nil, nil
	}
	replies, err := node.Canvass(t, &w.round, countTasks{}, node.BriefPatience)
	if err != nil {
		return nil, err
	}
	sum := 0
	for _, answer := range replies.Answers {
		tasks, _ := answer.(int)
		sum += tasks
	}
	k.crowd.chipIsFull = sum >= min(mostTasks(n), max(leastPIDs, n.Kernels()*pidsPerCore))
	*w = crowdWatch{next: n.Now() + countGap + int64(n.Kernels())*countGapPerKernel}
	return nil, t.WakeAt(w.next)
}

type countTasks struct{}

func (countTasks) Serve(t *node.Task) (any, error) { return Of(t.Node).tasks(), nil }
