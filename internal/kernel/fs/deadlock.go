package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A circle of processes that wait for each other's record locks may run through any kernels. It is found by chasing
// edges (Chandy, Misra and Haas, 1983). A wait is at once entered in a register, at a kernel that the waiter's pid
// picks. It is then given a time, and sends a probe along the older waits.
//
// Invariant: the youngest wait of a circle finds it, and no other does. For a wait is given its time only once it can
// be found, and a probe that comes too early for it leaves its kernel's clock ahead of the prober's time.
//
// Each wait is checked again as the answer comes back. So one that counts is for a process that is itself stuck.

func init() { codec.Register(enterWait{}, leaveWait{}, (*probeProcess)(nil), (*probeWaits)(nil)) }

// longestCircle bounds a probe. Linux's bound is about the same.
const longestCircle = 12

// A lockWait is a process's wait for a record lock, at the lock's home.
type lockWait struct {
	pid int32
	// blocker is the process that has the lock, or 0 if an open file does.
	blocker int32
	line    *lockLine // which has the blocker instead, while it stands there
	// since is its time among the waits. It is 0 until it has sent its probe.
	since        int64
	enter, probe node.Ask
	probed       int64 // the since of the probe that is under way
}

func registerOf(n *node.Node, pid int32) node.ID { return node.ID(int(pid) % n.Kernels()) }

func (w *lockWait) waitsFor() int32 {
	if w.line != nil {
		return w.line.blocker
	}
	return w.blocker
}

// block notes whom it waits for now.
func (w *lockWait) block(blocker int32) {
	if blocker != w.blocker {
		w.blocker, w.since = blocker, 0
	}
}

// step looks for a circle once for each blocker. It returns EDEADLK if the wait closes one, and ErrWait while a
// request is under way.
func (w *lockWait) step(t *node.Task) error {
	n := t.Node
	if err := w.collect(t); err != nil || w.blocker == 0 || w.since != 0 {
		return err
	}
	if s := part.Of(n); !w.enter.Begun() {
		s.lockWaits[w.pid] = append(s.lockWaits[w.pid], w)
	}
	if err := w.enter.Do(t, registerOf(n, w.pid), enterWait{w.pid}); err != nil {
		return err
	}
	w.since = n.StampChange().At
	w.probed = w.since
	_ = w.probe.Do(t, registerOf(n, w.blocker), &probeProcess{probe: probe{Origin: w.pid, Since: w.since, PID: w.blocker}})
	return w.collect(t)
}

// collect sees the requests through that are under way. A probe's answer counts only if the wait is the same.
func (w *lockWait) collect(t *node.Task) error {
	if w.enter.Begun() && w.enter.Do(t, 0, nil) == node.ErrWait {
		return node.ErrWait
	}
	if !w.probe.Begun() {
		return nil
	}
	err := w.probe.Do(t, 0, nil)
	if err == node.ErrWait {
		return err
	}
	w.probe = node.Ask{}
	if w.probed != w.since {
		return nil
	}
	return err
}

func (w *lockWait) end(n *node.Node) {
	if w.enter.Begun() {
		removeOne(part.Of(n).lockWaits, w.pid, w)
		w.since = 0
		n.Tell(registerOf(n, w.pid), leaveWait{w.pid})
	}
}

// A hostCircle looks for one that runs through the host's programs. The chip is not told when their waits end, so what a server says
// of them serves for one probe, and is asked for again after a pause that grows.
type hostCircle struct {
	// blocker is the process that they wait for, until the probe is over.
	blocker       int32
	pause, nextAt int64
}

const leastCirclePause, mostCirclePause = 100 * node.Millisecond, 2 * node.Second

// follow is for a lock that the host has refused. It reports whether the next try is to ask what the holder waits for.
func (c *hostCircle) follow(n *node.Node, wanted lock, awaited foldermsg.Awaited) bool {
	if wanted.Owner.PID == 0 {
		return false
	}
	if awaited.File != 0 {
		locks, hosts := locksOn(n, fileOf(awaited.File)), lock{Type: awaited.Range.Type, First: awaited.Range.First, Last: awaited.Range.Last}
		for _, l := range slices.Backward(locks) {
			if hosts.conflicts(l) && c.blocker != wanted.Owner.PID {
				c.blocker = l.Owner.PID
			}
		}
	}
	if n.Now() < c.nextAt {
		return false
	}
	waited := c.pause > 0
	c.pause = min(max(2*c.pause, leastCirclePause), mostCirclePause)
	c.nextAt = n.Now() + c.pause
	return waited
}

// step returns nil, ErrWait or EDEADLK.
func (c *hostCircle) step(t *node.Task, r *setLock) error {
	switch c.blocker {
	case 0:
		return nil
	case r.Lock.Owner.PID:
		return abi.EDEADLK
	}
	r.wait = cmp.Or(r.wait, &lockWait{pid: r.Lock.Owner.PID})
	r.wait.block(c.blocker)
	err := r.wait.step(t)
	if err != node.ErrWait {
		c.blocker = 0
		r.wait.block(0)
	}
	return err
}

func removeOne[T comparable](lists map[int32][]T, pid int32, item T) {
	i := slices.Index(lists[pid], item)
	if lists[pid] = slices.Delete(lists[pid], i, i+1); len(lists[pid]) == 0 {
		delete(lists, pid)
	}
}

// enterWait and leaveWait keep the register of the kernels at which a process waits.
type (
	enterWait struct{ PID int32 }
	leaveWait struct{ PID int32 }
)

func (r enterWait) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	s.waitsAt[r.PID] = append(s.waitsAt[r.PID], t.From)
	return nil, nil
}

func (r leaveWait) Deliver(n *node.Node, from node.ID) { removeOne(part.Of(n).waitsAt, r.PID, from) }

// A probe asks whether PID waits for Origin, by way of waits that are older than Origin's. If so, the error is EDEADLK.
type probe struct {
	Origin, PID int32
	Since       int64
	Steps       int
}

func (p probe) follows(w *lockWait) bool {
	return w.since != 0 && cmp.Or(cmp.Compare(w.since, p.Since), cmp.Compare(w.pid, p.Origin)) < 0
}

// probeProcess is a probe at the register.
type probeProcess struct {
	probe
	round node.Round
}

func (r *probeProcess) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		for _, home := range slices.Compact(slices.Sorted(slices.Values(part.Of(t.Node).waitsAt[r.PID]))) {
			r.round.Ask(t, home, &probeWaits{probe: r.probe})
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	for i := range r.round.Len() {
		if _, err := r.round.Answer(i); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// probeWaits is a probe at a home of locks. As on Linux, it follows only one wait of a process that has several.
type probeWaits struct {
	probe
	wait *lockWait
	// These are the wait's, when the probe went on.
	since   int64
	blocker int32
	next    node.Ask
}

func (r *probeWaits) Serve(t *node.Task) (any, error) {
	if r.wait == nil {
		waits := part.Of(t.Node).lockWaits[r.PID]
		i := slices.IndexFunc(waits, r.follows)
		switch {
		case i < 0 || r.Steps == longestCircle:
			return nil, nil
		case waits[i].waitsFor() == r.Origin:
			return nil, abi.EDEADLK
		}
		r.wait, r.since, r.blocker = waits[i], waits[i].since, waits[i].waitsFor()
	}
	onward := probe{Origin: r.Origin, Since: r.Since, PID: r.blocker, Steps: r.Steps + 1}
	err := r.next.Do(t, registerOf(t.Node, onward.PID), &probeProcess{probe: onward})
	if err != node.ErrWait && (r.wait.since != r.since || r.wait.waitsFor() != r.blocker) {
		return nil, nil
	}
	return nil, err
}
