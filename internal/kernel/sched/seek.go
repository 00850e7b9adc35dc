package sched

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/queue"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register((*seek)(nil), verdict{}) }

const (
	// mostHops is how many kernels one search may visit.
	mostHops = 6
	// For the first choosyHops only an idle kernel will do, unless the asker is crowded.
	choosyHops = 2
	// For the first fastHops, faster kernels are tried first.
	fastHops = 4
	// After staleAfter, a kernel that was heard to be busy is worth trying again.
	staleAfter = 500 * node.Millisecond
)

// seek looks for room for a thread. A kernel that has none passes it on, using what it knows of others.
// The answer is a verdict.
type seek struct {
	Process proc.Address
	Job     node.Name
	// Join says that the thread will come without its process.
	Join bool
	// Bytes is the memory that will come with it otherwise.
	Bytes uint64
	// Follows is the memory that will probably come after a thread that joins.
	Follows uint64
	// Deadline is when the asker stops waiting.
	Deadline int64
	// Insist says that the thread is past being refused, and so will come even to a Full kernel.
	Insist   bool
	Affinity node.Set
	Needs    riscv.Extensions
	// Load is the load of the kernel that the thread would leave, with it, or 0 if it goes however busy
	// the other is.
	Load int
	// Drives says that the process is a driver, which asks its gateway: see driver.go.
	Drives bool
	// Limit is the job's on its memory, if the thread could as well stay where it is. Homebound says that a pool has been found
	// which has set too much aside for others, so that only the anchor's is tried from then on.
	Limit     uint64
	Homebound bool
	// Seen starts with the kernel that asks.
	Seen []sighting

	reservation node.Name
	advance     vm.Advance
	joining     node.Ask
	claims      node.Ask
}

type sighting struct {
	Kernel node.ID
	Load   int
}

// A verdict has no Reservation if no room was found.
type verdict struct {
	Reservation node.Name
	Seen        []sighting
}

func (v verdict) Install(n *node.Node) { noteLoads(n, v.Seen) }

func noteLoads(n *node.Node, seen []sighting) {
	for _, s := range seen[1:] {
		n.NoteLoad(s.Kernel, s.Load)
	}
}

func (r *seek) Serve(t *node.Task) (any, error) {
	n, s := t.Node, Of(t.Node)
	if r.reservation == (node.Name{}) {
		noteLoads(n, r.Seen) // so the last kernel with too many hears of the last with too few
		load, bytes, fits := max(s.demand(r.Job), s.siblings(r), s.restingStages(r)), uint64(0), false
		if r.suits(load) || r.Drives && s.welcomesDriver(r) {
			var err error
			if bytes, fits, err = r.findRoom(t); err != nil {
				return nil, err
			}
		}
		if !fits {
			r.Seen, r.advance, r.claims = append(r.Seen, sighting{n.ID, load}), vm.Advance{}, node.Ask{}
			if next, found := s.choose(r); found && len(r.Seen) <= mostHops {
				return nil, t.Forward(next)
			}
			return verdict{Seen: r.Seen}, nil
		}
		r.reservation, n.Warm = s.reserve(&s.reservations, bytes), false
		if s.UpdateLoad(); r.Drives {
			s.keepFor(r.Process.PID)
		}
	}
	if r.Join {
		if err := s.table.Join(t, &r.joining, r.Process); err == node.ErrWait {
			return nil, err
		} else if err != nil {
			s.unreserve(r.reservation, 0)
			return verdict{Seen: r.Seen}, nil
		}
	}
	return verdict{r.reservation, r.Seen}, nil
}

// findRoom returns how many bytes to reserve, and whether they fit, or ErrWait. Within a pool a loan can be counted on, since the source
// will have it to give. What comes from another pool must have the allowance first, or others might be killed for it.
func (r *seek) findRoom(t *node.Task) (bytes uint64, fits bool, err error) {
	n := t.Node
	if r.Insist || samePool(n, r.Seen[0].Kernel) {
		return r.Bytes, r.Insist || r.Bytes < vm.Spare(n), nil
	}
	if r.Limit > 0 && !samePool(n, r.Job.Home) { // the job would grow here into what others have been promised
		if unclaimed, err := queue.IsUnclaimed(t, &r.claims, r.Limit); !unclaimed {
			r.Homebound = r.Homebound || err == nil
			return 0, false, err
		}
	}
	bytes = r.Bytes + r.Follows
	if p := proc.Of(n).Process(r.Process.PID); p != nil {
		bytes -= min(r.Follows, p.Space.Resident()) // it may be coming back to them
	}
	if bytes == 0 {
		return 0, vm.Spare(n) > 0, nil
	}
	fits, err = r.advance.Step(t, bytes, r.Deadline)
	return bytes, fits, err
}

func samePool(n *node.Node, other node.ID) bool { return n.PoolOf(other) == n.PoolOf(n.ID) }

// siblings is 1 if the thread's process has a thread here already and the search can still be choosy. One
// that sleeps now is most likely waiting for work from the same source, and will want the core at the same time.
func (s *Scheduler) siblings(r *seek) int {
	if p := s.table.Process(r.Process.PID); p != nil && len(r.Seen) < mostHops {
		return min(len(p.Threads()), 1)
	}
	return 0
}

// suits reports whether a kernel with this load should take the thread. A difference of two is needed,
// so that no move is ever worth undoing.
func (r *seek) suits(load int) bool {
	return r.Load == 0 || load+2 <= r.Load && (load == 0 || len(r.Seen) > choosyHops || r.Load > 3)
}

// choose returns the most promising kernel that a search has not seen: the least loaded, then the
// fastest, then a warm one (warmth.go), then one whose load is known, then one that was not busy when it was last heard from.
func (s *Scheduler) choose(r *seek) (best node.ID, found bool) {
	if id, found := s.takeVacated(r); found {
		return id, true
	}
	n, now := s.node, s.node.Now()
	allowed := proc.Context{Affinity: r.Affinity, Needs: r.Needs}
	var bestRank [3]int64
	count, from := n.Kernels(), int(n.Random()%uint64(n.Kernels()))
	if r.Affinity != nil {
		count = len(r.Affinity)
	}
	for i := range count {
		id := node.ID((from + i) % count)
		if r.Affinity != nil {
			id = r.Affinity[id]
		}
		if r.Homebound && n.PoolOf(id) != n.PoolOf(r.Job.Home) {
			continue
		}
		if !allowed.MayRunOn(n, id) || slices.ContainsFunc(r.Seen, func(s sighting) bool { return s.Kernel == id }) {
			continue
		}
		rank := [3]int64{0, 0, 1}
		if report := n.LoadOf(id); report.Time != 0 && (report.Load == 0 || now < report.Time+staleAfter) {
			rank[0], rank[2] = int64(report.Load), 0
		} else {
			// An old report may have become just good enough, but a new one that says so goes first.
			// And so does no report at all: a compiler outlasts staleAfter.
			if rank[0] = int64(min(report.Load, max(r.Load-2, 0))); report.Load > 0 && !r.Join {
				rank[2] = 2
			}
		}
		if r.Join {
			rank[2] = 1 - rank[2] // a kernel that a thread's kernel has heard from probably has a sibling of it
		} else if n.LoadOf(id).Warm && len(r.Seen) <= warmHops {
			rank[0], rank[2] = 0, -1
		}
		if len(r.Seen) <= fastHops {
			rank[1] = -int64(n.Config.Cores[id].Hertz)
		}
		if !found || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank, found = id, rank, true
		}
	}
	if found {
		n.NoteLoad(best, int(bestRank[0])+1)
	}
	return best, found
}

// takeVacated is the first choice for a new process that may run anywhere (proc/vacated.go).
func (s *Scheduler) takeVacated(r *seek) (_ node.ID, found bool) {
	n, vacated := s.node, &s.table.Vacated
	if r.Join || r.Affinity != nil || len(r.Seen) != 1 {
		return 0, false
	}
	for len(*vacated) > 0 {
		id := (*vacated)[len(*vacated)-1]
		*vacated = (*vacated)[:len(*vacated)-1]
		if allowed := (proc.Context{Needs: r.Needs}); (n.LoadOf(id).Load == 0 || n.LoadOf(id).Warm) && allowed.MayRunOn(n, id) {
			n.NoteLoad(id, 1)
			return id, true
		}
	}
	return 0, false
}

// A Search is one attempt to reserve room for a thread, made by the kernel that has it.
type Search struct {
	ask      node.Ask
	first    node.ID // the kernel at which it began
	join     bool
	bytes    uint64
	space    node.Name
	deadline int64
}

// wish is what a Search looks for.
type wish struct {
	affinity node.Set
	load     int  // as in seek
	drives   bool // likewise
	// mostMoved is the most memory that is worth sending to keep the process whole.
	mostMoved uint64
	patience  int64 // or machine.Never
	// desperate says that the thread may not stay, and has been refused already. It then asks for no room for its pages.
	desperate bool
}

// step returns ErrWait, EAGAIN if there is no room or no answer in time, or nil with the thread's Plans
// set. The task need not be the thread's own, which can then run on.
func (search *Search) step(task *node.Task, t *proc.Thread, w wish) error {
	n, p := task.Node, t.Process
	var r *seek
	if !search.ask.Begun() {
		*search = Search{bytes: p.Space.Resident(), space: p.Space.Name(), deadline: n.Now() + min(w.patience, machine.Never-n.Now())}
		insist := t.Plans.TurnedAway && t.Plans.Evicted
		follows := search.bytes / uint64(max(len(p.Threads()), 1))
		if !p.Movable() || search.bytes > w.mostMoved || insist || p.PaysToMoveWhole() {
			search.join, search.bytes = true, 0
		}
		if !search.join || w.desperate {
			follows = 0
		}
		r = &seek{
			Process: p.Address(), Job: p.Job, Join: search.join, Bytes: search.bytes, Insist: insist, Affinity: w.affinity, Needs: t.Needs,
			Load: w.load, Drives: w.drives, Seen: []sighting{{Kernel: n.ID}}, Follows: follows, Deadline: search.deadline,
		}
		if w.load != 0 && !w.drives {
			r.Limit = p.MemoryLimit()
		}
		var found bool
		if search.first, found = Of(n).choose(r); !found {
			return abi.EAGAIN
		}
	}
	v, err := node.Do[verdict](task, &search.ask, search.first, r)
	if err == node.ErrWait && n.Now() < search.deadline {
		return task.WakeAt(search.deadline)
	}
	// An answer that comes too late is dropped, and its reservation lapses.
	if search.ask = (node.Ask{}); v.Reservation == (node.Name{}) || p.Space.Name() != search.space {
		return abi.EAGAIN
	}
	t.Plans.Reservation, t.Plans.Reserved, t.Plans.Room = v.Reservation, n.Now(), search.bytes
	t.Plans.Joined, t.Attention = search.join, true
	return nil
}
