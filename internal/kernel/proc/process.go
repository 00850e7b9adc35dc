package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() { codec.Register(groupStateChanged{}, join{}, membership{}, dismiss{}) }

// Process is one kernel's record of a process.
type Process struct {
	PID  PID
	Home node.ID
	// Job names the job that the process descends from. Jobs share a core equally.
	Job     node.Name
	Account *Account
	Space   *vm.Space
	Files   *caps.Table
	// Condemned says that this kernel has killed it for want of memory.
	Condemned bool
	// Score belongs to the scheduler.
	Score Score

	table      *Table
	director   *director   // if its job has a seed
	threads    []*Thread   // those that are here
	attributes *Attributes // nil on a member that has no grant
	groupState groupState
	sizeLimit  sizeLimit
	quota      Quota
	tenant     *tenant // if that bounds memory
	// changed wakes whoever waits for the group state, for a signal or for a thread to end.
	changed node.Queue

	// The rest is kept at the home.

	homeState
	members      node.Set
	dismissing   bool // see dismissMembers
	groupStates  groupStateCount
	inquiries    []*effect      // that wait to hear whether a thread elsewhere is exposed to their signal
	line         coherence.Line // of the attributes
	childChanged node.Queue
	alarm        *node.Task
	vfork        *vforkWait
	stopping     *groupStop
	continuation *continuation // of the last stop
	// sharesFS, unless it is 0, is common to the processes that CLONE_FS has given one working directory. They have one memory, and so one home.
	sharesFS PID
	// lastDebugger is the one that it had when it began to die, if any.
	lastDebugger *tracing
	// anchors counts the requests in progress that need the process to stay at this home.
	anchors int
	// joining is the group that a setpgid is moving it to, or 0.
	joining PID
	// forks counts the children that are being made, and missed is what the group has been sent since there was none.
	forks  int
	missed []abi.SigInfo
	// dumpsTaken counts the signals that threads have taken and might dump core for, and dumpsSurvived those that a fork has seen come to nothing.
	dumpsTaken, dumpsSurvived uint32
}

// A Score tells whether spreading a process's threads pays (sched/spread.go).
type Score struct {
	// The Effort is of its threads on this kernel, and at the home also of what members have reported. Ticks are not yet in it.
	Effort
	Ticks uint64
	// Passes is how many more of them may leave, and Team, once it is set, for where (sched/team.go).
	Passes int
	Team   node.Set
	// GoodReports sets how often a member reports.
	GoodReports int
	// Crowded is how many more ticks they have run here while another thread waited than while none did.
	Crowded uint64

	// The rest is kept at the home. The score was settled at Since, and a member last Heard from.
	Since, Heard int64
	// RanHere is its own part of Ran.
	RanHere int64
	// Probed is when a trial last began, or was last reported to go badly. Failed is when a thread last found no room, or retreated.
	Probed, Failed int64
	// Credit is the time that has been gained and earned, less what has been lost. Trials counts those that failed.
	Credit int64
	Trials int
	// Last is the thread that last left, and Pardons counts the debts that were cancelled because it had ended.
	Last    PID
	Pardons int
	// Quietness is above 0 if its threads have lately made few calls. Scouting says that a new one, the Scout, was kept at Scouted to find that out.
	Quietness int64
	Scouting  bool
	Scouted   int64
	Scout     PID
	// Survey is the one in progress, or nil. NextSurvey is when that ends at the latest, or when another is due. Entangled
	// is how many must still find few clashes before a trial (sched/survey.go).
	Survey     *Survey
	NextSurvey int64
	Entangled  int
	// Grace is how far it may overdraw that, for the threads that have left.
	Grace int64
	// Strewn is when the last did, while its pages are still on other kernels.
	Strewn int64
}

// An Effort is how long threads Ran, and how long they Waited for other kernels, at what Cost to those.
type Effort struct {
	Ran, Waited, Cost int64
	// Fights counts the waits that were not for the first touch of a page, and Fought is their time.
	Fights, Fought int64
}

// Add adds another to e.
func (e *Effort) Add(other Effort) {
	*e = Effort{e.Ran + other.Ran, e.Waited + other.Waited, e.Cost + other.Cost, e.Fights + other.Fights, e.Fought + other.Fought}
}

// homeState is what moves with a process's home.
type homeState struct {
	// Settled is the time until which the balancer leaves threads that were brought together, and
	// Gatherings how often that has been needed.
	Settled    int64
	Gatherings int

	tids           []PID
	signals        signalQueue
	status         abi.WaitStatus
	exitSignal     abi.Signal
	begotten       uint64     // counts its children
	hadClones      bool       // among its children
	deathWish      abi.Signal // sent when the parent ends
	forked, execed bool
	children       map[PID]*child
	tracees        *tracees
	firstTracer    PID   // that of its first thread, if that has ended
	reports        []PID // children with something to tell
	rooted         bool  // listed by its group
	untied         bool  // it has come to abandonGroups
	lastWalk       node.Name
	// sentToGroup are the signals that have come to its whole group since its exec, and of which ForItsGroup has yet to tell.
	sentToGroup abi.SigSet
	timers      []*Timer
	lastTimer   int
	started     int64
	lastFork    int64
	// ownCost is this kernel's count of its CPU time, which a member keeps too: see cputime.go.
	ownCost Cost
	// childCost is the CPU time of the children that it has waited for.
	childCost Cost
	// peak is the most memory that it had in earlier programs or on other kernels, and childPeak the most of any such child.
	peak, childPeak uint64
	visited         node.Set
	// undoLists are those that its threads have.
	undoLists   []undoList
	directories directories
}

// groupState is what every thread must heed. The home tells the members whenever it changes.
type groupState struct {
	Pending abi.SigSet // a hint: the signals themselves are at the home
	Ignored abi.SigSet // those of them that will do nothing when they are taken
	Offers  uint32     // counts the times that the first thread has passed them on: see offer.go
	Timed   bool       // a timer or a limit waits for its CPU clock
	Stopped bool
	// StopSignal is what it last stopped for.
	StopSignal abi.Signal
	// Traced counts its threads that have a tracer.
	Traced int32
	// OOMAdjust is oom_score_adj, and LeastOOMAdjust the lowest that needs no privilege.
	OOMAdjust, LeastOOMAdjust int16
	// Gathered says that its threads should run at the home, if they may.
	Gathered bool
	// Continues counts the SIGCONTs, each of which cancels a stop that is on its way home.
	Continues uint32
	// Dying ends every thread but Survivor, which is the one that has called exec, or 0.
	Dying    bool
	Survivor PID
	// Status is what the process is dying with.
	Status abi.WaitStatus
	// Killed says that SIGKILL has come, even if it was dying already. That ends a core dump.
	Killed bool
	// SharesMemory says that another process had its address space too, when it began to die.
	SharesMemory bool
	tracing
	// Covers are where its memory may have a debugger's breakpoints. They outlast the debugger, and fork copies them.
	Covers *[]riscv.Cover
}

func (p *Process) atHome() bool { return p.Home == p.table.node.ID }

// Threads are those of its threads that are on this kernel. The caller must not change the slice.
func (p *Process) Threads() []*Thread { return p.threads }

// Started is when it was forked.
func (p *Process) Started() int64 { return p.started }

// Members are the other kernels that may run its threads. They are known only at the home.
func (p *Process) Members() node.Set { return p.members }

// LastFork is when the process was made, or last made another. It is known only at the home.
func (p *Process) LastFork() int64 { return max(p.started, p.lastFork) }

// Together reports whether all its threads are on this kernel, its home.
func (p *Process) Together() bool { return len(p.threads) == len(p.tids) }

// Gathered reports whether its threads should run at the home, if they may.
func (p *Process) Gathered() bool { return p.groupState.Gathered }

// Gather, at the home, calls its threads there, or lets them go again.
func (p *Process) Gather(gathered bool) {
	m := p.groupState
	m.Gathered = gathered
	p.setGroupState(m)
}

func (p *Process) setGroupState(m groupState) {
	if m == p.groupState {
		return
	}
	p.groupState = m
	p.groupStates.sent++
	for _, id := range p.members {
		p.table.node.Tell(id, groupStateChanged{p.PID, m})
	}
	p.changed.WakeAll()
	for _, t := range p.threads {
		t.deferred, t.Attention = false, t.Attention || m.Gathered && !p.atHome()
		t.dropStops(m.Continues)
	}
	if m.Stopped || m.Halted || m.Dying {
		for _, t := range p.threads {
			if t.Role != nil && !m.Stopped && !m.Dying {
				t.Attention = true // a call that a debugger interrupted would lose its place among the sleepers
			} else if t.held() || m.Dying && t.TID != m.Survivor {
				t.poke()
			}
		}
	}
	p.pokeTakers()
}

type groupStateChanged struct {
	PID        PID
	GroupState groupState
}

func (m groupStateChanged) Deliver(n *node.Node, _ node.ID) {
	if p := Of(n).processes[m.PID]; p != nil {
		p.setGroupState(m.GroupState)
	}
}

// Address says where a process's home is, and which program of it is meant.
type Address struct {
	PID   PID
	Space node.Name // its root is the home
}

// Address is what Join needs.
func (p *Process) Address() Address { return Address{p.PID, p.Space.Name()} }

// Join makes this kernel ready to run threads of a process. It may return ErrWait.
func (k *Table) Join(t *node.Task, ask *node.Ask, a Address) error {
	if p := k.processes[a.PID]; p != nil && p.Space.Name() == a.Space && !ask.Begun() {
		return nil
	}
	return ask.Do(t, a.Space.Home, join{a})
}

type join struct{ Address }

func (j join) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[j.PID]
	if p == nil || p.Space.Name() != j.Space {
		vm.Withdraw(t, j.Space)
		return nil, abi.ESRCH
	}
	if err := p.Space.Admit(t); err != nil {
		return nil, err
	}
	if p.groupState.Dying {
		return nil, abi.ESRCH
	}
	p.members.Add(t.From)
	return membership{j.Address, p.Job, p.Files.Name(), p.groupState, p.sizeLimitOfMember(), p.quota}, nil
}

type membership struct {
	Address
	Job, Files node.Name
	GroupState groupState
	SizeLimit  sizeLimit
	Quota      Quota
}

func (m membership) Install(n *node.Node) {
	if k := Of(n); k.processes[m.PID] == nil {
		k.processes[m.PID] = &Process{
			PID: m.PID, Home: m.Space.Home, Job: m.Job, Account: k.account(m.Job), table: k, groupState: m.GroupState,
			Space: vm.Attach(n, m.Space), Files: caps.AttachTable(n, m.Files), sizeLimit: m.SizeLimit,
		}
		k.processes[m.PID].setQuota(m.Quota)
	}
}

// dismissMembers ends every membership, once no thread is left away from the home.
func (p *Process) dismissMembers(t *node.Task, round *node.Round) error {
	p.dismissing = true
	if err := round.AskAll(t, p.members, dismiss{p.PID, p.Space.Sole()}); err != nil {
		return err
	}
	for _, id := range p.members {
		p.line.Remove(id)
	}
	p.members, p.dismissing = nil, false
	return nil
}

type dismiss struct {
	PID       PID
	SpaceEnds bool
}

func (d dismiss) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	p := k.processes[d.PID]
	p.Files.Detach()
	if d.SpaceEnds {
		sysv.DetachAll(t.Node, p.Space, d.PID)
	}
	delete(k.processes, d.PID)
	return p.answerCount(0), nil
}

func remove[T comparable](s []T, v T) []T {
	if i := slices.Index(s, v); i >= 0 {
		return slices.Delete(s, i, i+1)
	}
	return s
}
