package queue

import (
	"iter"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*dispatcher)(nil)) }

// A dispatcher is the task that decides on the claims that have come to a kernel.
type dispatcher struct {
	task   *node.Task
	length machine.Queued
	// Both are sorted by rank.
	cores, memory []*entry
	// lanes have the claims that get a taste of a core out of turn.
	lanes            [2]lane
	startedOutOfTurn int64 // when a job last did
	// No memory is granted before gathered, by when all who have some will have said so. stirred is when a claim for it last changed,
	// and nextReminder when those who have it are next told that others wait.
	gathered, stirred, nextReminder int64
}

// An entry is a dispatcher's copy of a claim.
type entry struct {
	claim
	// tastes says that it is granted only in a lane, and tasted is when it last got into one.
	tastes bool
	tasted int64
	// passedOver says that there were no cores for it at the last look.
	passedOver bool
}

func (e *entry) isQueued() bool { return e.Standing == waiting || e.tastes }

func (c claim) Deliver(n *node.Node, _ node.ID) {
	s := part.Of(n)
	if s.dispatcher == nil {
		s.dispatcher = new(dispatcher)
		s.dispatcher.task = n.Spawn(s.dispatcher)
	}
	d := s.dispatcher
	d.remove(c.Name)
	list := &d.cores
	if c.Wants > 0 {
		if list = &d.memory; c.Moved && (len(d.memory) == 0 || c.Standing != waiting) {
			d.gathered = n.Now() + gatheringTime
		}
	}
	at, _ := slices.BinarySearchFunc(*list, &c, func(e *entry, c *claim) int { return 2*byRank(&e.claim, c) - 1 }) // behind its equals
	*list = slices.Insert(*list, at, &entry{claim: c})
}

func (w withdrawal) Deliver(n *node.Node, _ node.ID) { part.Of(n).dispatcher.remove(w.Claim) }

func (d *dispatcher) remove(name node.Name) {
	named := func(e *entry) bool { return e.Name == name }
	d.cores, d.memory = slices.DeleteFunc(d.cores, named), slices.DeleteFunc(d.memory, named)
	d.task.Wake()
}

func (d *dispatcher) Serve(t *node.Task) (any, error) {
	if len(d.cores)+len(d.memory) == 0 {
		part.Of(t.Node).dispatcher = nil
		return nil, nil
	}
	t.Node.Ticks += uint64(len(d.cores) + len(d.memory))
	d.shareCores(t)
	d.shareMemory(t)
	d.length = machine.Queued{ForCores: len(waitingJobs(d.cores)), ForMemory: len(waitingJobs(d.memory))}
	return nil, node.ErrWait
}

// inTouch leaves out the claims of silent kernels. It pings none unless somebody waits.
func inTouch(t *node.Task, entries []*entry, patience int64) []*entry {
	if !slices.ContainsFunc(entries, (*entry).isQueued) {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return t.Silence(e.Name.Home) >= patience })
}

// byJob yields the claims of one job after another.
func byJob(entries []*entry) iter.Seq[[]*entry] {
	return func(yield func([]*entry) bool) {
		for first, end := 0, 0; first < len(entries); first = end {
			for end < len(entries) && entries[end].Rank == entries[first].Rank {
				end++
			}
			if !yield(entries[first:end]) {
				return
			}
		}
	}
}

// tell sends an order, unless the claimant acts so already.
func (e *entry) tell(n *node.Node, s standing) {
	if (s == waiting) != (e.Standing == waiting) {
		n.Tell(e.Name.Home, order{Claim: e.Name, Standing: s, Has: e.Has})
	}
	e.Standing = s
}
