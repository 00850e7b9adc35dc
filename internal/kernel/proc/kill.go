package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// How a signal finds its process or thread. signal.go has what it does there.

func init() {
	codec.Register(kill{}, (*killByID)(nil), (*killVia)(nil), (*killThread)(nil), (*killAll)(nil), (*killMade)(nil))
}

// Kill sends a signal to a process, wherever it is. As in Linux, the id may be that of any of its threads.
func Kill(t *node.Task, ask *node.Ask, id PID, info abi.SigInfo) error {
	return ask.Do(t, t.Node.ID, &killByID{kill: kill{id, info}})
}

type killByID struct {
	kill
	thread node.Ask
}

func (r *killByID) Serve(t *node.Task) (any, error) {
	if !r.thread.Begun() {
		if _, err := r.kill.Serve(t); err != abi.ESRCH {
			return nil, err
		}
	}
	return nil, r.thread.Do(t, t.Node.ID, &killVia{TID: r.PID, Info: r.Info})
}

type kill struct {
	PID  PID
	Info abi.SigInfo
}

func (r kill) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if k.zombies[r.PID] != nil || r.PID == Init {
		return nil, nil
	}
	p, err := k.find(t, r.PID)
	if err != nil {
		return nil, err
	}
	return nil, p.signal(r.Info)
}

// killVia sends a signal to a process by way of one of its threads, which has it unless it blocks it.
type killVia struct {
	PID, TID PID // PID is 0 if it is not known
	Info     abi.SigInfo
	home     node.Ask
}

func (r *killVia) Serve(t *node.Task) (any, error) {
	if !r.home.Begun() {
		thread, err := Of(t.Node).FindThread(t, r.TID)
		switch signal := r.Info.Signal; {
		case err == abi.ESRCH && r.PID != 0:
		case err != nil:
			return nil, err
		case signal == 0 || thread.exit == nil && !(thread.Mask|forWholeProcess|stoppers).Has(signal):
			return nil, thread.Signal(r.Info)
		default:
			r.PID = thread.Process.PID
		}
	}
	return nil, r.home.Do(t, t.Node.ID, kill{r.PID, r.Info})
}

// KillThread sends a signal to a thread, wherever it is. If pid is not 0, it must be that process's.
func KillThread(t *node.Task, ask *node.Ask, pid, tid PID, info abi.SigInfo) error {
	return ask.Do(t, t.Node.ID, &killThread{PID: pid, TID: tid, Info: info})
}

type killThread struct {
	PID, TID PID
	Info     abi.SigInfo
	home     node.Ask
}

// Serve waits for a signal that acts at the home, so that a thread which kills or stops itself goes no further.
func (r *killThread) Serve(t *node.Task) (any, error) {
	if r.home.Begun() {
		return nil, r.home.Do(t, 0, nil)
	}
	if r.TID == Init && r.PID <= Init {
		return nil, nil
	}
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err != nil {
		return nil, err
	}
	if r.PID != 0 && r.PID != thread.Process.PID {
		return nil, abi.ESRCH
	}
	if p := thread.Process; r.Info.Signal != 0 && forWholeProcess.Has(r.Info.Signal) {
		return nil, r.home.Do(t, p.Home, kill{p.PID, r.Info})
	}
	return nil, thread.Signal(r.Info)
}

// KillAll sends a signal to every process on the chip but one.
// It returns ESRCH if there was none. A process that is born meanwhile may be missed.
func KillAll(t *node.Task, ask *node.Ask, but PID, info abi.SigInfo) error {
	return ask.Do(t, t.Node.ID, &killAll{But: but, Info: info})
}

type killAll struct {
	But   PID
	Info  abi.SigInfo
	round node.Round
}

func (r *killAll) Serve(t *node.Task) (any, error) {
	if err := r.round.AskAll(t, t.Node.Everyone(), &killMade{But: r.But, Info: r.Info}); err != nil {
		return nil, err
	}
	return nil, anySucceeded(&r.round)
}

func anySucceeded(round *node.Round) error {
	for i := range round.Len() {
		if _, err := round.Answer(i); err == nil {
			return nil
		}
	}
	return abi.ESRCH
}

// killMade signals the processes whose pids this kernel made, and so each once however it moves meanwhile.
type killMade killAll

func (r *killMade) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		for _, pid := range slices.Sorted(maps.Keys(Of(t.Node).taken)) {
			if pid != r.But {
				r.round.Ask(t, t.Node.ID, kill{pid, r.Info})
			}
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	return nil, anySucceeded(&r.round)
}
