package proc

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*headcount)(nil), heads{}, (*sleepCheck)(nil)) }

// A Presence is what is left of a job whose first process has ended.
//
// The kernels are asked at different moments, so one Presence can miss a thread that moves. Two in a row that are equal,
// with nobody Travelling, have missed none.
type Presence struct {
	Threads int
	// Busy counts threads that get on by themselves, or will when some kernel answers. The others wait for an event.
	// Under a hold it counts only those that still have a call to finish.
	Busy int
	// Left and Came count the threads that have left a kernel, and that have arrived at one.
	Left, Came uint64
	// Instructions grows whenever any of them runs.
	Instructions uint64
	// Writing says that a file of one of the volumes is open for writing.
	Writing bool
}

// Travelling reports whether a thread is between kernels.
func (p Presence) Travelling() bool { return p.Left != p.Came }

// A Census visits every kernel that a job has been on, from its anchor, while the job's accounts are open.
// It has no end while one of them does not run, so its answer never mistakes a fault for a job that is idle.
type Census struct {
	Job     node.Name
	Volumes []node.Name
	// Hold keeps the job's threads from their next instruction, until a Census with Release. They still take signals, and can die.
	Hold, Release bool
	// Sought, unless it is empty, asks for Found.
	Sought []caps.Cap

	Presence
	// Soonest is how long it is until a time for which one of the sleepers waits, or a timer is set; or machine.Never.
	Soonest int64
	// HeldUp says that a sleeper waits for the chip's own work, as for a folder's server or for memory: see node.AwaitsWork.
	HeldUp bool
	// Least is the lowest of their PIDs.
	Least PID
	// Groups has the process groups of those that it found, some more than once.
	Groups []PID
	// Written has, under a hold, the inodes of the volumes' files that are open for writing, and may have others.
	Written []node.Name
	// Found has the processes, in the order of their PIDs.
	Found []Found

	tour tour
}

// Found is a process that a Census has met.
type Found struct {
	PID  PID
	Name string
	// Lives says that it has a thread, and Holds that a descriptor of its is one of the sought capabilities.
	Lives, Holds bool
}

// Step returns ErrWait or nil.
func (c *Census) Step(t *node.Task) error {
	if !c.tour.begun() {
		c.Soonest, c.Least = machine.Never, MaxPID
	}
	visit := func() node.Request {
		return &headcount{Job: c.Job, Volumes: c.Volumes, Hold: c.Hold, Release: c.Release, Sought: c.Sought}
	}
	return c.tour.step(t, visit, func(answer any) node.Set {
		h := answer.(heads)
		c.Presence = Presence{
			c.Threads + h.Threads, c.Busy + h.Busy, c.Left + h.Left, c.Came + h.Came, c.Instructions + h.Instructions, c.Writing || h.Writing,
		}
		c.Soonest, c.Least, c.HeldUp = min(c.Soonest, h.Soonest), min(c.Least, h.Least), c.HeldUp || h.HeldUp
		c.Groups, c.Written = append(c.Groups, h.Groups...), append(c.Written, h.Written...)
		for _, f := range h.Found {
			c.add(f)
		}
		return h.Sent
	})
}

// add joins what one kernel knows of a process with what the others do.
func (c *Census) add(f Found) {
	at, known := slices.BinarySearchFunc(c.Found, f.PID, func(f Found, pid PID) int { return cmp.Compare(f.PID, pid) })
	if !known {
		c.Found = slices.Insert(c.Found, at, f)
	}
	old := &c.Found[at]
	old.Name, old.Lives, old.Holds = cmp.Or(old.Name, f.Name), old.Lives || f.Lives, old.Holds || f.Holds
}

// heads is one kernel's part of a Census.
type heads struct {
	Presence
	Soonest int64
	HeldUp  bool
	Least   PID
	Groups  []PID
	Written []node.Name
	Found   []Found
	Sent    node.Set
}

// headcount is a Census's visit.
type headcount struct {
	Job           node.Name
	Volumes       []node.Name
	Hold, Release bool
	Sought        []caps.Cap

	found  heads
	checks node.Round
}

func (r *headcount) Serve(t *node.Task) (any, error) {
	if r.checks.Len() == 0 {
		r.count(t)
	}
	if err := r.checks.Wait(); err != nil {
		return nil, err
	}
	for i := range r.checks.Len() {
		answer, _ := r.checks.Answer(i)
		sleep := answer.(node.Sleep)
		if r.found.Soonest = min(r.found.Soonest, sleep.For); !sleep.Asleep {
			r.found.Busy++
		} else if sleep.Awaits == node.AwaitsWork {
			r.found.HeldUp = true
		}
	}
	return r.found, nil
}

func (r *headcount) count(task *node.Task) {
	n, k := task.Node, Of(task.Node)
	r.found.Soonest, r.found.Least = machine.Never, MaxPID
	a := k.accounts[r.Job]
	if a == nil { // the first thread to come here is still on its way
		return
	}
	r.found.Presence = Presence{Left: a.left, Came: a.came, Instructions: a.Counters.Instructions, Writing: fs.Writing(n, r.Volumes)}
	r.found.Sent = slices.Clone(a.sent)
	if r.Hold && r.found.Writing {
		r.found.Written = fs.Written(n)
	}
	if a.held = r.Hold || a.held && !r.Release; r.Release {
		a.released.WakeAll()
	}
	for _, p := range k.Processes() {
		if p.Job != r.Job {
			continue
		}
		if a := p.attributes; a != nil && !slices.Contains(r.found.Groups, a.Group) {
			r.found.Groups = append(r.found.Groups, a.Group)
		}
		if len(r.Sought) > 0 {
			found := Found{PID: p.PID, Lives: len(p.threads) > 0, Holds: p.Files != nil && p.Files.HasAny(r.Sought)}
			if p.attributes != nil {
				found.Name = p.attributes.Name
			}
			r.found.Found = append(r.found.Found, found)
		}
		if p.alarm != nil {
			r.found.Soonest = min(r.found.Soonest, p.alarm.UntilAlarm())
		}
		if p.director != nil {
			r.found.Soonest = min(r.found.Soonest, p.director.untilDeadline())
		}
		for _, t := range p.threads {
			r.found.Threads, r.found.Least = r.found.Threads+1, min(r.found.Least, p.PID)
			t.Attention = t.Attention || r.Hold
			switch {
			case t.traceStop != nil && !t.traceStop.over && !t.Task.Asking(): // only its tracer ends that
			case t.Calling || t.renaming():
				r.found.Busy++
			case t.inCall():
				r.checks.Ask(task, n.ID, &sleepCheck{target: t.Task})
			case !r.Hold && !t.held():
				r.found.Busy++
			}
		}
	}
}

// renaming reports whether the thread is in the one call that changes two directories, which must not be seen half done.
// It can wait for its turn there, and that would pass for sleep.
func (t *Thread) renaming() bool {
	const renameat2 = 276
	if !t.inCall() {
		return false
	}
	stall, _ := t.Task.Request().(Waiter).Awaited()
	return stall.What == renameat2
}

// sleepCheck answers with the Sleep of a task of this kernel.
type sleepCheck struct {
	target *node.Task
	probe  node.Probe
}

func (r *sleepCheck) Serve(t *node.Task) (any, error) { return r.probe.Step(t, r.target) }

// awaitRelease returns ErrWait while a Census holds the thread's job, or the queue does.
func (t *Thread) awaitRelease() error {
	a := t.Process.Account
	if !a.held && !t.queued() {
		return nil
	}
	t.Mem.Unpin() // whoever reads the job's files may need those pages
	return a.released.Wait(t.Task)
}
