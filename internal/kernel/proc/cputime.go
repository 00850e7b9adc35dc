package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A process's CPU time, and what is due when that has grown: its timers and RLIMIT_CPU.
//
// Each kernel counts what the process's threads run there. A member hands its count to the home when it is asked
// or dismissed, and every reportTicks while the process is Timed.
//
// Invariant: a tick is in one kernel's count or in one message. So the home's clock never goes back and is
// never ahead, however threads move, and no timer is early.

func init() {
	codec.Register(spent{}, askSpent{}, (*ReadUsage)(nil), Usage{}, ReadThreadTime{}, overSoftLimit{})
}

// reportTicks is how far a member's count may grow before the home must hear of it.
const reportTicks = 2 * Slice

// CPUTime is the thread's own.
func (t *Thread) CPUTime() Times { return t.cost().Times(t.Task.Node) }

// ChargeNap adds to the CPU time of a thread that has been kept off the core for spinning.
func (t *Thread) ChargeNap(time int64) {
	t.chargeUser(time)
	t.CheckCPUTime()
}

// ChargeClockSpin is ChargeNap for a thread that has waited in a call. The time stands for turns of its own loop, and a
// profiler must find it there. So its timers are not looked at now, but where its slice ends, which is made to be soon.
func (t *Thread) ChargeClockSpin(time int64) {
	const mostTicks = 64
	t.chargeUser(time)
	if t.Process.groupState.Timed || len(t.timers) > 0 {
		t.Credit = min(t.Credit, 1+int64(t.Task.Node.Random()%mostTicks))
	}
}

func (t *Thread) chargeUser(time int64) {
	t.Task.Node.NoteSpin(time)
	t.charged.User += uint64(float64(time) * float64(t.Task.Node.Config.Cores[0].Hertz) / 1e9)
}

// ChargeKernel adds to the thread's system time. Long calls can make that grow far within one slice.
func (t *Thread) ChargeKernel(n *node.Node, ticks uint64) {
	t.charged.System += ticks
	n.SystemTicks += ticks
	t.Process.Account.Effort += ticks * systemEffort
	t.charged.Faults, t.Mem.Faults = t.charged.Faults+t.Mem.Faults, 0
	if t.charged.System%Slice < ticks && !t.gone {
		t.CheckCPUTime()
	}
}

// CheckCPUTime sends the signals that the thread's running has made due. It is called between time slices.
func (t *Thread) CheckCPUTime() {
	if t.Role != nil && t.Role.director.performing { // only the end of a turn is at the same place in every run
		return
	}
	t.fireTimers()
	p := t.Process
	if !p.groupState.Timed {
		return
	}
	t.count()
	if p.atHome() {
		p.checkCPUTime(t.TID)
	} else if p.ownCost.User+p.ownCost.System >= reportTicks {
		p.table.node.Tell(p.Home, p.handOverCount(t.TID))
	}
}

// checkCPUTime runs at the home. As in Linux, the signals go to the thread that has just run, if it can take them.
func (p *Process) checkCPUTime(running PID) {
	used := p.ownCost.Times(p.table.node)
	for _, timer := range p.timers {
		if now := timer.reading(used); timer.CPU && timer.due != 0 && timer.due <= now {
			p.fire(timer, now, running)
		}
	}
	switch limit, seconds := p.attributes.Limits[abi.RLIMIT_CPU], uint64(used.Total()/node.Second); {
	case seconds >= limit.Max:
		p.signal(abi.SigInfo{Signal: abi.SIGKILL})
	case seconds >= limit.Cur:
		p.table.node.Post(p.Home, overSoftLimit{p.PID, limit.Cur})
	}
	p.publishTimed()
}

// publishTimed tells the threads whether anything waits for the process's CPU clock. It runs at the home.
func (p *Process) publishTimed() {
	m := p.groupState
	m.Timed = p.attributes.Limits[abi.RLIMIT_CPU].Cur != abi.RLIM_INFINITY
	for _, timer := range p.timers {
		m.Timed = m.Timed || timer.CPU && timer.due != 0
	}
	if !p.Dying() {
		p.setGroupState(m)
	}
}

// overSoftLimit sends SIGXCPU, and raises the limit by a second as Linux does, so that the next comes then.
type overSoftLimit struct {
	PID   PID
	Limit uint64
}

func (r overSoftLimit) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err != nil {
		return nil, err
	}
	return nil, p.edit(t, func(a *Attributes) error {
		if limit := &a.Limits[abi.RLIMIT_CPU]; limit.Cur == r.Limit {
			limit.Cur++
			p.signal(abi.SigInfo{Signal: abi.SIGXCPU, Code: abi.SI_KERNEL})
		}
		return nil
	})
}

// spent is a member's count on its way home, as a notice or as an answer.
type spent struct {
	PID  PID
	Cost Cost
	// Running is a thread that wants the core there, or 0.
	Running PID
	Peak    uint64
	// Memory is sent only when the home asks.
	Memory *vm.History
}

func (p *Process) handOverCount(running PID) spent {
	s := spent{PID: p.PID, Cost: p.cost(), Running: running, Peak: p.Space.Peak()}
	p.ownCost = Cost{}
	return s
}

func (p *Process) answerCount(running PID) spent {
	s := p.handOverCount(running)
	s.Memory = new(p.Space.TakeHistory())
	return s
}

func (s spent) Deliver(n *node.Node, _ node.ID) { s.Install(n) }

func (s spent) Install(n *node.Node) {
	p := Of(n).processes[s.PID]
	p.ownCost, p.peak = p.ownCost.plus(s.Cost), max(p.peak, s.Peak)
	if s.Memory != nil {
		s.Memory.Install(n)
	}
	if p.groupState.Timed {
		p.checkCPUTime(s.Running)
	}
}

// askSpent is served at a member. It has no answer if that has just been dismissed.
type askSpent struct{ PID PID }

func (r askSpent) Serve(t *node.Task) (any, error) {
	if p := Of(t.Node).processes[r.PID]; p != nil {
		return p.answerCount(p.running()), nil
	}
	return nil, nil
}

// running returns one of the threads here that is not in a system call, or 0.
func (p *Process) running() PID {
	for _, t := range p.threads {
		if !t.inCall() || t == p.table.Current {
			return t.TID
		}
	}
	return 0
}

// A census brings a home's count up to date.
type census struct {
	round node.Round
	taken bool
	// running says that a thread runs on some member.
	running bool
}

// wait must come before a request that takes a census is forwarded.
func (c *census) wait() error {
	if err := c.round.Wait(); err != nil {
		return err
	}
	for i := range c.round.Len() {
		answer, _ := c.round.Answer(i)
		s, _ := answer.(spent)
		c.running = c.running || s.Running != 0
	}
	c.round = node.Round{}
	return nil
}

// find is Table.find, once all the members' counts have come.
func (c *census) find(t *node.Task, pid PID) (*Process, error) {
	if err := c.wait(); err != nil {
		return nil, err
	}
	p, err := Of(t.Node).find(t, pid)
	if err != nil || c.taken {
		return p, err
	}
	c.taken = true
	return p, c.round.AskAll(t, p.members, askSpent{pid})
}

// ReadUsage answers with a process's Usage. Serve it on any kernel.
type ReadUsage struct {
	PID    PID
	census census
}

func (p *Process) peakMemory() uint64 { return max(p.peak, p.Space.Peak()) }

// Usage is CPU time, and the most memory in bytes.
type Usage struct {
	Own, Children   Times
	Peak, ChildPeak uint64
}

// Serve implements node.Request.
func (r *ReadUsage) Serve(t *node.Task) (any, error) {
	if r.PID == Init {
		return Usage{}, nil
	}
	if z := Of(t.Node).zombies[r.PID]; z != nil {
		return Usage{Own: z.Time, Children: z.ChildTime}, nil
	}
	p, err := r.census.find(t, r.PID)
	if err != nil {
		return nil, err
	}
	return Usage{p.cost().Times(t.Node), p.childCost.Times(t.Node), p.peakMemory(), p.childPeak}, nil
}

// ReadThreadTime answers with the Usage of one of a process's threads. Serve it on any kernel.
type ReadThreadTime struct{ PID, TID PID }

// Serve implements node.Request.
func (r ReadThreadTime) Serve(t *node.Task) (any, error) {
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err != nil {
		return nil, err
	}
	if thread.Process.PID != r.PID {
		return nil, abi.ESRCH
	}
	return Usage{Own: thread.CPUTime()}, nil
}
