package sched

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/riscv"
)

func init() { codec.Register((*SetAffinity)(nil), GetAffinity{}, node.Set(nil)) }

// checkAffinity refuses a set with no core that can hold the thread's registers.
func checkAffinity(t *proc.Thread, affinity node.Set) error {
	n := t.Task.Node
	if affinity != nil && len(affinity) == 0 || !Possible(n, proc.Context{Affinity: affinity, Needs: t.Bound()}) {
		return abi.EINVAL
	}
	if !Possible(n, proc.Context{Affinity: affinity, Needs: t.Needs}) {
		t.Needs = t.Bound() // it may be done with those instructions; if not, it gets SIGILL
	}
	return nil
}

// CanRequire reports whether a thread may run on a core that has these extensions, and can hold its registers.
func CanRequire(t *proc.Thread, needs riscv.Extensions) bool {
	if t.CPU != 0 {
		return needs&^t.CPU == 0
	}
	return Possible(t.Task.Node, proc.Context{Affinity: t.Affinity, Needs: t.Bound() | needs})
}

// Require has a thread go to such a core, if it can. It prefers one that also has all that it has used before.
func Require(t *proc.Thread, needs riscv.Extensions) bool {
	if !CanRequire(t, needs) {
		return false
	}
	if !Possible(t.Task.Node, proc.Context{Affinity: t.Affinity, Needs: t.Needs | needs}) {
		t.Needs = t.Bound() // if it is not done with those instructions, it moves again
	}
	t.Need(needs)
	return true
}

// Possible reports whether there is a core that a thread may run on.
func Possible(n *node.Node, c proc.Context) bool {
	if c.Needs == 0 {
		return true
	}
	for id := range n.Kernels() {
		if c.MayRunOn(n, node.ID(id)) {
			return true
		}
	}
	return false
}

// SetAffinity is sched_setaffinity on another thread, which moves before its next instruction.
// Serve it on any kernel.
type SetAffinity struct {
	TID      proc.PID
	Affinity node.Set // nil for all
	By       *cred.Credentials

	thread   *proc.Thread
	deadline int64
}

// Serve waits, as Linux does, for a thread that wants the core to have left. Otherwise a caller in a loop
// could change the destination for ever, faster than room can be reserved there.
func (r *SetAffinity) Serve(task *node.Task) (any, error) {
	n := task.Node
	if r.TID == proc.Init {
		return nil, abi.EPERM
	}
	if r.thread == nil {
		t, err := proc.Of(n).FindThreadOrZombie(task, r.TID)
		if t == nil {
			return nil, err
		} else if !r.By.MayTune(t.Credentials) {
			return nil, abi.EPERM
		}
		if err := checkAffinity(t, r.Affinity); err != nil {
			return nil, err
		}
		*t.ShownAffinity(), t.Attention = r.Affinity, true
		if t.Task.Busy() && !t.Plans.Evicted {
			Of(n).nursery.waiting.WakeAll() // it may be there
			return nil, nil
		}
		r.thread, r.deadline = t, n.Now()+placePatience
		proc.Of(n).Queue.Hurry(t)
	}
	if r.thread.Gone() || r.thread.MayRunOn(n, n.ID) || n.Now() >= r.deadline {
		return nil, nil
	}
	r.thread.Left.Wait(task)
	return nil, task.WakeAt(r.deadline)
}

// GetAffinity answers with a thread's affinity, which is nil for all kernels. Serve it on any kernel.
type GetAffinity struct{ TID proc.PID }

// Serve implements node.Request.
func (r GetAffinity) Serve(task *node.Task) (any, error) {
	return proc.Of(task.Node).Affinity(task, r.TID)
}
