package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	const gap = onlySomeNamespaces + "; no chosen ids; processes share descriptors or a working directory only while they share memory, and never handlers"
	declare(
		Syscall{Name: "clone", Run: sysClone, Changes: true, Gap: gap},
		Syscall{Name: "clone3", Run: sysClone3, Changes: true, Gap: gap},
	)
}

type cloning struct {
	proc.Clone
	read  bool
	pidfd *childsPidfd
}

var cloningOf = stateOf[cloning]()

func sysClone(c *Call) (uint64, error) {
	s := cloningOf(c)
	s.Flags, s.Stack, s.ParentTIDAddr, s.TLS, s.ChildTIDAddr = uint64(uint32(c.Args[0])), c.Args[1], c.Args[2], c.Args[3], c.Args[4]
	if s.Flags&abi.CLONE_PIDFD != 0 && s.pidfd == nil {
		if s.Flags&abi.CLONE_PARENT_SETTID != 0 { // the two would share one argument
			return 0, abi.EINVAL
		}
		s.pidfd = &childsPidfd{addr: s.ParentTIDAddr}
	}
	return s.step(c)
}

func sysClone3(c *Call) (uint64, error) {
	s := cloningOf(c)
	if !s.read {
		if err := s.load(c); err != nil {
			return 0, err
		}
		s.read = true
	}
	return s.step(c)
}

// load reads a struct clone_args. The caller's may be shorter than Linux's, or longer if the rest is zeros.
func (s *cloning) load(c *Call) error {
	const firstSize = 64
	var args struct{ Flags, PidFD, ChildTID, ParentTID, Signal, Stack, StackSize, TLS, IDs, IDCount, Cgroup uint64 }
	switch err := c.loadExtensible(c.Args[0], c.Args[1], firstSize, &args); {
	case err != nil:
		return err
	case args.Flags&(abi.CSIGNAL|abi.CLONE_DETACHED) != 0, args.Signal > uint64(abi.MaxSignal), args.IDs|args.IDCount != 0,
		args.Flags&(abi.CLONE_THREAD|abi.CLONE_PARENT) != 0 && args.Signal != 0, (args.Stack == 0) != (args.StackSize == 0):
		return abi.EINVAL
	}
	s.Flags, s.Stack, s.TLS = args.Flags|args.Signal, args.Stack+args.StackSize, args.TLS
	s.ParentTIDAddr, s.ChildTIDAddr = args.ParentTID, args.ChildTID
	if s.Flags&abi.CLONE_PIDFD != 0 {
		s.pidfd = &childsPidfd{addr: args.PidFD}
	}
	return nil
}

func (s *cloning) step(c *Call) (uint64, error) {
	const (
		thread  = abi.CLONE_THREAD | abi.CLONE_VM | abi.CLONE_FS | abi.CLONE_FILES | abi.CLONE_SIGHAND
		process = abi.CLONE_VM | abi.CLONE_VFORK | abi.CLONE_CLEAR_SIGHAND | abi.CLONE_PIDFD | cred.NamespaceFlags
		shared  = abi.CLONE_FS | abi.CLONE_FILES
		extras  = abi.CSIGNAL | abi.CLONE_SYSVSEM | abi.CLONE_SETTLS | abi.CLONE_PARENT_SETTID | abi.CLONE_CHILD_SETTID |
			abi.CLONE_CHILD_CLEARTID | abi.CLONE_DETACHED | abi.CLONE_PTRACE | abi.CLONE_UNTRACED | abi.CLONE_PARENT | abi.CLONE_IO
	)
	switch kind := s.Flags &^ extras; {
	case kind == thread && c.Thread.Credentials.BearsAbroad(), s.Flags&abi.CLONE_PARENT != 0 && kind != thread && c.Thread.Own().PID == namespace.InitNumber:
		return 0, abi.EINVAL
	case kind == thread:
	case kind&^(process|shared) != 0 || kind&shared != 0 && kind&abi.CLONE_VM == 0 || s.Flags&abi.CSIGNAL > uint64(abi.MaxSignal),
		kind&abi.CLONE_FS != 0 && kind&(abi.CLONE_NEWNS|abi.CLONE_NEWUSER) != 0, kind&abi.CLONE_NEWIPC != 0 && s.Flags&abi.CLONE_SYSVSEM != 0:
		return 0, abi.EINVAL
	case c.needHome() != nil:
		return 0, ErrGoHome
	case kind&cred.NamespaceFlags != 0:
		return s.makeApart(c)
	}
	return s.make(c)
}

// makeApart is make for a child in new namespaces.
func (s *cloning) makeApart(c *Call) (tid uint64, err error) {
	if s.Passage == nil {
		s.Passage = new(proc.Passage)
	}
	if err = s.Passage.Unshare(c.Thread, s.Flags); err == nil {
		tid, err = s.make(c)
	}
	if err != node.ErrWait {
		s.Passage.Abandon(c.Node)
	}
	return tid, err
}

func (s *cloning) make(c *Call) (uint64, error) {
	if s.pidfd != nil && !s.pidfd.stored {
		if err := s.pidfd.give(c, &s.Clone); err != nil {
			return 0, err
		}
	}
	tid, err := s.Step(c.Thread)
	return uint64(tid), err
}

// A childsPidfd is what CLONE_PIDFD asks for. Its descriptor is set aside first, so that nothing can fail once the child
// exists, and it is opened before the child runs, so that it cannot miss the child's end.
type childsPidfd struct {
	addr              uint64
	aside, open, fill node.Ask
	failure           error
	stored            bool
}

func (p *childsPidfd) give(c *Call, clone *proc.Clone) error {
	if !p.aside.Begun() {
		if err := c.Mem.Writable(p.addr, 4); err != nil {
			return err
		}
	}
	limit, err := c.descriptorLimit(&p.aside)
	if err != nil {
		return err
	}
	fd, err := c.Files().SetAside(c.Task, &p.aside, limit)
	if err != nil {
		return err
	}
	var ticket caps.Ticket
	if !p.fill.Begun() {
		pid, err := clone.Make(c.Thread)
		if err == nil {
			ticket, err = proc.OpenPID(c.Task, &p.open, pid, 0)
		}
		if err == node.ErrWait {
			return err
		}
		p.failure = err
	}
	if err := c.Files().Fill(c.Task, &p.fill, fd, true, ticket); err != nil {
		return err
	}
	if p.failure == nil {
		c.Store(p.addr, int32(fd))
		p.stored = true
	}
	return p.failure
}
