package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*describeThread)(nil), ThreadDescription{}) }

// ThreadDescription is a thread as /proc shows it. What /proc/PID shows of these is the first thread's.
type ThreadDescription struct {
	TID, Tracer PID
	State       State
	// Name is empty unless the thread has named itself.
	Name             string
	Kernel           node.ID
	Started          int64
	Time             Times
	Pending, Blocked abi.SigSet
	Affinity         node.Set
	Settings         Settings
}

// DescribeThread returns the description of one of a process's threads, wherever that is. It may return ErrWait.
func DescribeThread(t *node.Task, ask *node.Ask, d *Description, tid PID) (ThreadDescription, error) {
	absent := ThreadDescription{TID: tid, State: d.State, Kernel: d.Kernel, Settings: Settings{Credentials: d.Attributes.Credentials}}
	if d.PID == Init || d.State == Zombie {
		return absent, nil
	}
	found, err := node.Do[ThreadDescription](t, ask, t.Node.ID, &describeThread{TID: tid})
	if err != abi.ESRCH || tid != d.PID {
		return found, err
	}
	// The first thread is a zombie while others outlive it. If none does, the process is busy ending.
	absent.State = Running
	if len(d.Threads) > 0 && !slices.Contains(d.Threads, tid) {
		absent.State = Zombie
	}
	return absent, nil
}

type describeThread struct {
	TID   PID
	found ThreadDescription
	probe node.Probe
}

func (r *describeThread) Serve(task *node.Task) (any, error) {
	var calling *node.Task
	if r.found.TID == 0 {
		t, err := Of(task.Node).FindThread(task, r.TID)
		if err != nil {
			return nil, err
		}
		r.found = ThreadDescription{
			TID: t.TID, Tracer: t.Tracer(), State: Running, Name: t.Name, Kernel: t.ShownCPU(), Started: t.Started, Time: t.CPUTime(),
			Pending: t.signals.set, Blocked: t.Mask, Affinity: *t.ShownAffinity(), Settings: t.Settings,
		}
		if s := t.traceStop; s != nil && !s.over {
			r.found.State = Traced
		} else if t.inCall() {
			calling = t.Task
		} else if t.parked() && t.held() {
			r.found.State = Stopped
		}
	}
	sleep, err := r.probe.Step(task, calling)
	if sleep.Asleep {
		r.found.State = Sleeping
	}
	return r.found, err
}

// inCall reports whether the thread waits in a system call. Any other wait but a stop, as for a page or in a
// nap, is part of its running.
func (t *Thread) inCall() bool {
	waiter, busy := t.Task.Request().(Waiter)
	if !busy {
		return false
	}
	stall, stalled := waiter.Awaited()
	return stalled && !stall.Fault
}
