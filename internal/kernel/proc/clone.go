package proc

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(addThread{}) }

// afterVfork is the least slice that a parent has when its child has called exec: enough to get to wait,
// if that is what it does next, before the child is placed.
const afterVfork = Slice / 8

// cloneTicks is charged for making a process or a thread.
const cloneTicks = 10_000

// Clone makes a thread or a process. Set its exported fields, and call Step until it no longer waits.
// A process is made at its parent's home, and needs no message unless the parent spans kernels.
type Clone struct {
	Flags                       uint64
	Stack, TLS                  uint64
	ParentTIDAddr, ChildTIDAddr uint64
	// Passage, if it is set, is ready to take a new process into other namespaces.
	Passage *Passage

	tid   PID
	made  bool
	held  bool    // by a signal to all processes
	child *Thread // until it may run
	ask   node.Ask
	fork  vm.Fork
	// enrolment asks for a place in the job's quota.
	enrolment node.Ask
	// admitted says that RLIMIT_NPROC, which is mostThreads, allows it.
	admitted    bool
	mostThreads uint64
	count       UserCount
	// undoList is the child's, if it has a new one.
	undoList node.Name
	// pinned says that the parent's descriptors are all at its home.
	pinned  bool
	inquest inquest
	// after is how many of the parent's missed signals came before it began.
	after   int
	vfork   *vforkWait
	sibling *becomeSibling
	traced  *tracedClone
	// numbering is nil unless the child is in a PID namespace.
	numbering *numbering
}

// vforkWait holds a parent up until its child has called exec or ended. Both happen at the child's home,
// which is where the parent waits.
type vforkWait struct {
	parent *node.Task
	over   bool
}

func (p *Process) releaseVfork() {
	if w := p.vfork; w != nil {
		w.over, p.vfork = true, nil
		w.parent.Wake()
	}
}

// Make is the first part of Step, after which the child exists and has not yet run.
func (c *Clone) Make(t *Thread) (tid PID, err error) {
	if !c.admitted {
		err = c.admitThread(t)
		c.admitted = err == nil
	}
	if err == nil {
		tid, err = c.makeEnrolled(t)
	}
	if err != node.ErrWait {
		c.count.End(t.Task.Node)
	}
	return tid, err
}

func (c *Clone) makeEnrolled(t *Thread) (PID, error) {
	p := t.Process
	if err := p.enrolThread(t.Task, &c.enrolment); err != nil {
		return 0, err
	}
	tid, err := c.makeChild(t)
	if err != nil && err != node.ErrWait && c.enrolment.Begun() {
		t.Task.Node.Post(p.Job.Home, discharge{p.Job})
		c.enrolment = node.Ask{}
	}
	return tid, err
}

func (c *Clone) makeChild(t *Thread) (PID, error) {
	k := t.Process.table
	if c.tid == 0 {
		if err := c.inquest.round.Wait(); err != nil {
			return 0, err
		}
		n := k.node
		if err := k.admitTask(t.Process); err != nil {
			return 0, err
		}
		if c.Flags&abi.CLONE_THREAD == 0 {
			if c.Flags&abi.CLONE_FILES == 0 && !t.Process.Files.Forkable() {
				return 0, abi.ENOMEM
			}
			if err := c.beginFork(t); err != nil {
				return 0, err
			}
		}
		c.tid = k.newPID(t.HostPID)
		n.Ticks += cloneTicks
		t.noteClone(c.Flags)
	}
	if !c.made {
		create := c.process
		if c.Flags&abi.CLONE_THREAD != 0 {
			create = c.thread
		}
		err := c.number(t)
		if err == nil {
			err = create(t)
		}
		if err != node.ErrWait && c.Flags&abi.CLONE_THREAD == 0 {
			t.Process.endFork()
		}
		if err != nil && err != node.ErrWait {
			k.free(c.tid)
		}
		if err != nil {
			return 0, err
		}
		c.made = true
	}
	return c.tid, nil
}

// beginFork is the moment at which a fork takes its place among the signals, as in Linux. The parent acts on those that
// came before, and only then forks. Those that its group is sent from now on cannot see the child, and are kept for it.
func (c *Clone) beginFork(t *Thread) error {
	p := t.Process
	if err := c.inquest.step(t); err != nil {
		return err
	}
	if t.hasDueSignal() || t.held() || p.groupState.Dying {
		return abi.ERESTARTNOINTR
	}
	if err := p.table.births.begin(t.Task, &c.held); err != nil {
		return err
	}
	c.after = len(p.missed)
	p.forks++
	return nil
}

func (p *Process) endFork() {
	p.table.births.end()
	if p.forks--; p.forks == 0 {
		p.missed = nil
	}
}

// Step returns the child's id, as its parent knows that.
func (c *Clone) Step(t *Thread) (PID, error) {
	if _, err := c.Make(t); err != nil {
		return 0, err
	}
	if c.sibling != nil {
		if err := c.sibling.step(t.Task, t.Process, c.tid); err != nil {
			return 0, err
		}
		c.sibling = nil
	}
	// The child must not run before its id is in the parent's memory.
	if t.Mem.Flush() == node.ErrWait {
		return 0, node.ErrWait
	}
	if c.child != nil {
		if c.traced != nil && c.traced.admit(t, c.child) != nil {
			return 0, node.ErrWait
		}
		t.Process.table.Queue.Wake(c.child)
		c.child = nil
	}
	if c.traced != nil && c.traced.show(t, c.tid) != nil {
		return 0, node.ErrWait
	}
	if c.vfork != nil && !c.vfork.over {
		if t.heedFatalSignals(); !t.Process.groupState.Dying {
			return 0, t.AwaitSignal()
		}
	}
	if c.vfork != nil {
		if c.traced != nil && c.traced.showRelease(t, c.tid) != nil {
			return 0, node.ErrWait
		}
		t.Process.haltForEvent(debug.Halted{TID: t.TID, Event: debug.VforkDone})
		t.Credit = max(t.Credit, afterVfork)
	}
	return c.shown(), nil
}

func (c *Clone) thread(t *Thread) error {
	p := t.Process
	if err := c.ask.Do(t.Task, p.Home, addThread{p.PID, c.tid, c.chooseUndoList(t)}); err != nil {
		return err
	}
	child := c.start(t, p)
	child.AltStack, child.Newborn = abi.SignalStack{}, true
	t.accompanied, child.accompanied = true, true
	return nil
}

type addThread struct {
	PID, TID PID
	UndoList node.Name
}

func (r addThread) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if p.groupState.Dying {
		return nil, abi.EAGAIN
	}
	p.tids = append(p.tids, r.TID)
	p.undoList(r.UndoList).threads++
	if p.stopping != nil {
		p.stopping.awaited = append(p.stopping.awaited, r.TID)
	}
	return nil, nil
}

// space returns the child's memory.
func (c *Clone) space(t *Thread) (*vm.Space, error) {
	parent := t.Process
	if c.Flags&abi.CLONE_VM != 0 {
		parent.Space.Retain()
		return parent.Space, nil
	}
	space, err := c.fork.Step(t.Task, parent.Space)
	sysv.Attribute(t.Task.Node, parent.PID)
	return space, err
}

func (c *Clone) process(t *Thread) error {
	parent := t.Process
	if err := c.shareUndoList(t); err != nil {
		return err
	}
	if !c.pinned && !failpoint.On(failpoint.ForkWithoutBlocks) {
		if err := parent.Files.Pin(t.Task); err != nil {
			return err
		}
		c.pinned = true
	}
	space, err := c.space(t)
	if err != node.ErrWait {
		defer parent.Files.Unpin()
	}
	if err != nil {
		if err != node.ErrWait {
			c.unshareUndoList(t)
		}
		return err
	}
	attributes := *parent.attributes
	attributes.Credentials = t.Credentials
	attributes.Parent, attributes.NewMarks, attributes.Subreaper = parent.PID, 0, false
	if c.Flags&abi.CLONE_CLEAR_SIGHAND != 0 {
		attributes.dropHandlers()
	}
	p := parent.table.newProcess(c.tid, parent.Job, &attributes)
	p.Space, p.exitSignal, p.director = space, abi.Signal(c.Flags&abi.CSIGNAL), parent.director
	if c.Flags&abi.CLONE_FILES != 0 {
		p.Files = parent.Files.Retain()
	} else {
		p.Files = parent.Files.Fork()
	}
	if c.Flags&abi.CLONE_FS != 0 {
		parent.sharesFS = cmp.Or(parent.sharesFS, p.PID)
		p.sharesFS = parent.sharesFS
	}
	p.groupState.Covers, p.directories = parent.groupState.Covers, parent.directories.fork()
	if c.Passage != nil {
		c.Passage.apply(p, &attributes, func(parents caps.Ticket) { caps.Discard(t.Task.Node, []caps.Ticket{parents}) })
	}
	p.groupState.OOMAdjust, p.groupState.LeastOOMAdjust, p.forked = parent.groupState.OOMAdjust, parent.groupState.LeastOOMAdjust, true
	p.setQuota(parent.quota)
	parent.lastFork = p.started
	if c.Flags&abi.CLONE_PARENT != 0 {
		p.exitSignal = parent.exitSignal
		c.sibling = &becomeSibling{group: attributes.Group, clone: p.exitSignal != abi.SIGCHLD}
	}
	parent.addChild(p.PID, &child{group: attributes.Group, thread: t.TID, clone: p.exitSignal != abi.SIGCHLD})
	if c.Flags&abi.CLONE_VFORK != 0 {
		c.vfork = &vforkWait{parent: t.Task}
		p.vfork = c.vfork
	}
	p.undoLists = []undoList{{name: c.chooseUndoList(t), threads: 1, shared: c.Flags&abi.CLONE_SYSVSEM != 0}}
	p.publishTimed()
	if parent.groupState.Follows {
		t.followFork(p)
	}
	c.start(t, p)
	if parent.groupState.Dying { // whatever killed it has not seen the child. Linux would have failed the fork
		p.signal(abi.SigInfo{Signal: abi.SIGKILL})
	}
	for _, info := range parent.missed[c.after:] {
		p.signal(info)
	}
	return nil
}

func (k *Table) newProcess(pid PID, job node.Name, attributes *Attributes) *Process {
	p := &Process{PID: pid, Home: k.node.ID, Job: job, Account: k.account(job), table: k, attributes: attributes}
	p.tids, p.started, p.exitSignal = []PID{pid}, k.node.Now(), abi.SIGCHLD
	k.processes[pid] = p
	k.holdCommand(attributes.Command)
	return p
}

// start makes the child's thread. It takes half of its parent's slice, so forking gains no time.
func (c *Clone) start(parent *Thread, p *Process) *Thread {
	child := p.addThread(parent.inherit(c.tid))
	if child.UndoList, child.Credentials = c.chooseUndoList(parent), c.credentials(parent); c.numbering != nil {
		child.settleIn(c.numbering.own, parent.numbers)
	}
	r := &child.Registers
	if c.Flags&abi.CLONE_VM == 0 {
		child.Rseq = parent.Rseq
	}
	if c.Stack != 0 {
		r.X[abi.RegSP] = c.Stack
	}
	if c.Flags&abi.CLONE_SETTLS != 0 {
		r.X[abi.RegTP] = c.TLS
	}
	if c.Flags&abi.CLONE_CHILD_CLEARTID != 0 {
		child.ClearTID = c.ChildTIDAddr
	}
	if c.Flags&abi.CLONE_CHILD_SETTID != 0 {
		child.Mem.Write(c.ChildTIDAddr, le.AppendUint32(nil, uint32(child.Own().TID)))
	}
	if c.Flags&abi.CLONE_PARENT_SETTID != 0 {
		parent.Mem.Write(c.ParentTIDAddr, le.AppendUint32(nil, uint32(c.shown())))
	}
	if child.Role != nil {
		child.Role.Affinity = slices.Clone(parent.Role.Affinity)
	}
	if parent.Trace != nil {
		c.traced = parent.traceClone(child, c.Flags)
	}
	parent.Credit /= 2
	child.Credit = parent.Credit
	c.child = child
	return child
}
