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
func Kill(t *node.Task, ask *node.Ask, id PID, info abi.SigInfo, by *Sender) error {
	return ask.Do(t, Of(t.Node).likelyKernel(id), &killByID{kill: kill{id, info, by}})
}

// KillRequest is Kill by the kernel, as a request for any kernel.
func KillRequest(id PID, info abi.SigInfo) node.Request {
	return &killByID{kill: kill{PID: id, Info: info}}
}

type killByID struct {
	kill
	// OnlyProcess says that the id is not to be taken for a thread's.
	OnlyProcess bool
	thread      node.Ask
	members     node.Round
}

func (r *killByID) Serve(t *node.Task) (any, error) {
	if r.members.Len() > 0 {
		return nil, r.members.Wait()
	}
	if !r.thread.Begun() {
		if _, err := r.kill.Serve(t); err == nil && Of(t.Node).processes[r.PID] != nil {
			Of(t.Node).processes[r.PID].awaitEffect(t, &r.members, r.Info.Signal)
			return exchangeSightings(t, r.PID, r.Info.PID), r.members.Wait()
		} else if err != abi.ESRCH || r.OnlyProcess {
			return nil, err
		}
	}
	return nil, r.thread.Do(t, t.Node.ID, &killVia{TID: r.PID, Info: r.Info, By: r.By})
}

type kill struct {
	PID  PID
	Info abi.SigInfo
	By   *Sender
}

func (r kill) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if z := k.zombies[r.PID]; z != nil {
		return nil, r.By.permitProcess(r.Info.Signal, r.PID, &z.Attributes)
	} else if r.PID == Init {
		return nil, r.By.permit(r.Info.Signal, Init, Init, nil)
	}
	p, err := k.find(t, r.PID)
	if err == nil {
		err = r.By.permitProcess(r.Info.Signal, r.PID, p.attributes)
	}
	if err == nil && mustQueue(r.Info) {
		err = r.By.findRoom(p.attributes.Credentials, p.attributes.Limits[abi.RLIMIT_SIGPENDING].Cur)
	}
	if err != nil {
		return nil, err
	}
	return nil, p.signal(r.By.spares(r.Info, p.attributes))
}

// killVia sends a signal to a process by way of one of its threads, which has it unless it blocks it.
type killVia struct {
	PID, TID PID // PID is 0 if it is not known
	Info     abi.SigInfo
	By       *Sender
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
			if err := r.By.permit(signal, thread.Process.PID, 0, thread.Credentials); err != nil {
				return nil, err
			}
			return nil, thread.signalFrom(t, &r.home, r.Info)
		default:
			r.PID = thread.Process.PID
		}
	}
	return nil, r.home.Do(t, t.Node.ID, &killByID{kill: kill{r.PID, r.Info, r.By}, OnlyProcess: true})
}

// KillThread sends a signal to a thread, wherever it is. If pid is not 0, it must be that process's.
func KillThread(t *node.Task, ask *node.Ask, pid, tid PID, info abi.SigInfo, by *Sender) error {
	return ask.Do(t, Of(t.Node).likelyKernel(tid), &killThread{PID: pid, TID: tid, Info: info, By: by})
}

type killThread struct {
	PID, TID        PID
	Info            abi.SigInfo
	By              *Sender
	home            node.Ask
	limit, announce node.Ask
}

// queueLimit is RLIMIT_SIGPENDING. p may be nil once the home has been asked.
func (r *killThread) queueLimit(t *node.Task, p *Process) (uint64, error) {
	var request *SetLimit
	if !r.limit.Begun() {
		if p.attributes != nil {
			return p.attributes.Limits[abi.RLIMIT_SIGPENDING].Cur, nil
		}
		request = &SetLimit{PID: p.PID, Resource: abi.RLIMIT_SIGPENDING}
	}
	limit, err := node.Do[abi.Rlimit](t, &r.limit, t.Node.ID, request)
	return limit.Cur, err
}

// Serve waits for a signal that acts at the home, so that a thread which kills or stops itself goes no further.
func (r *killThread) Serve(t *node.Task) (any, error) {
	if r.home.Begun() {
		return nil, r.home.Do(t, 0, nil)
	}
	if r.limit.Begun() { // it must be seen through before the search goes on
		if _, err := r.queueLimit(t, nil); err != nil {
			return nil, err
		}
	}
	if r.announce.Begun() {
		if err := r.announce.Do(t, 0, nil); err != nil {
			return nil, err
		}
	}
	if r.TID == Init && r.PID <= Init {
		return nil, r.By.permit(r.Info.Signal, Init, Init, nil)
	}
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err == abi.ESRCH && (r.PID == 0 || r.PID == r.TID) { // a first thread that has ended is there until its process is reaped
		return nil, r.home.Do(t, t.Node.ID, &killByID{kill: kill{PID: r.TID, By: r.By}, OnlyProcess: true})
	} else if err != nil {
		return nil, err
	}
	if r.PID != 0 && r.PID != thread.Process.PID {
		return nil, abi.ESRCH
	}
	if r.By == nil && thread.isOfEndedTimer(r.Info) {
		return nil, nil
	}
	if p := thread.Process; r.Info.Signal != 0 && thread.leavesToHome(r.Info.Signal) {
		return nil, r.home.Do(t, p.Home, &killByID{kill: kill{p.PID, r.Info, r.By}})
	}
	if err := r.By.permit(r.Info.Signal, thread.Process.PID, 0, thread.Credentials); err != nil {
		return nil, err
	}
	if p := thread.Process; r.Info.Signal != 0 && stoppers.Has(r.Info.Signal) {
		continues, err := node.Do[uint32](t, &r.announce, p.Home, announceStop{p.PID})
		if err != nil {
			return nil, err
		}
		return nil, thread.signalStop(r.Info, continues)
	}
	if mustQueue(r.Info) {
		if limit, err := r.queueLimit(t, thread.Process); err != nil {
			return nil, err
		} else if err := r.By.findRoom(thread.Credentials, limit); err != nil {
			return nil, err
		}
	}
	return exchangeSightings(t, r.TID, r.Info.PID), thread.signalFrom(t, &r.home, r.Info)
}

// KillAll sends a signal to every process on the chip, or in the sender's PID namespace, but one.
// It returns ESRCH if there was none. As in Linux, a refusal is no error.
func KillAll(t *node.Task, ask *node.Ask, but PID, info abi.SigInfo, by *Sender) error {
	return ask.Do(t, t.Node.ID, &killAll{But: but, Info: info, By: by})
}

type killAll struct {
	But            PID
	Info           abi.SigInfo
	By             *Sender
	holding, round node.Round
}

func (r *killAll) Serve(t *node.Task) (any, error) {
	everyone := t.Node.Everyone()
	if err := r.holding.AskAll(t, everyone, awaitBirths{}); err != nil {
		return nil, err
	}
	if err := r.round.AskAll(t, everyone, &killMade{But: r.But, Info: r.Info, By: r.By}); err != nil {
		return nil, err
	}
	for _, id := range everyone {
		t.Node.Tell(id, allowBirths{})
	}
	return nil, anyFound(&r.round)
}

// anyFound returns ESRCH unless some request has found its process.
func anyFound(round *node.Round) error {
	for i := range round.Len() {
		if _, err := round.Answer(i); err == nil || err == abi.EPERM {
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
			if pid != r.But && Of(t.Node).isOneOfAll(pid, r.By) {
				r.round.Ask(t, t.Node.ID, &killByID{kill: kill{pid, r.Info, r.By}, OnlyProcess: true})
			}
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	return nil, anyFound(&r.round)
}
