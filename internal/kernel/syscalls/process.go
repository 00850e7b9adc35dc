package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	const cloneGap = "makes threads, forks and vforks; no namespaces, pidfds or other mixes of sharing"
	declare(
		Syscall{Name: "clone", Run: sysClone, Changes: true, Gap: cloneGap},
		Syscall{Name: "clone3", Run: sysClone3, Changes: true, Gap: cloneGap},
		Syscall{Name: "execve", Run: sysExecve, Changes: true},
		Syscall{Name: "execveat", Run: sysExecveat, Changes: true},
		Syscall{Name: "exit", Run: sysExit, Changes: true},
		Syscall{Name: "exit_group", Run: sysExitGroup, Changes: true},
		Syscall{Name: "wait4", Run: sysWait4},
		Syscall{Name: "waitid", Run: sysWaitid},
		Syscall{Name: "set_tid_address", Run: sysSetTIDAddress},
		Syscall{Name: "getpid", Run: func(c *Call) (uint64, error) { return uint64(c.Thread.Process.PID), nil }},
		Syscall{Name: "gettid", Run: func(c *Call) (uint64, error) { return uint64(c.Thread.TID), nil }},
		Syscall{Name: "getppid", Run: sysGetppid},
		Syscall{Name: "getpgid", Run: sysGetpgid},
		Syscall{Name: "getsid", Run: sysGetsid},
		Syscall{Name: "setpgid", Run: sysSetpgid, Changes: true},
		Syscall{Name: "setsid", Run: sysSetsid, Changes: true},
	)
}

// pid is argument i as a process, where 0 means the caller's.
func (c *Call) pid(i int) proc.PID {
	if c.Int(i) == 0 {
		return c.Thread.Process.PID
	}
	return proc.PID(c.Int(i))
}

// tid is argument i as a thread, where 0 means the caller.
func (c *Call) tid(i int) proc.PID {
	if c.Int(i) == 0 {
		return c.Thread.TID
	}
	return proc.PID(c.Int(i))
}

var cloneOf = stateOf[proc.Clone]()

func sysClone(c *Call) (uint64, error) {
	s := cloneOf(c)
	s.Flags, s.Stack, s.ParentTIDAddr, s.TLS, s.ChildTIDAddr = uint64(uint32(c.Args[0])), c.Args[1], c.Args[2], c.Args[3], c.Args[4]
	return clone(c, s)
}

type clone3State struct {
	proc.Clone
	read bool
}

var clone3Of = stateOf[clone3State]()

func sysClone3(c *Call) (uint64, error) {
	s := clone3Of(c)
	if !s.read {
		var args struct{ Flags, PidFD, ChildTID, ParentTID, Signal, Stack, StackSize, TLS uint64 }
		if c.Args[1] < uint64(binary.Size(args)) {
			return 0, abi.EINVAL
		}
		if err := c.Load(c.Args[0], &args); err != nil {
			return 0, err
		}
		if args.Flags&abi.CSIGNAL != 0 || args.Signal > abi.CSIGNAL {
			return 0, abi.EINVAL
		}
		s.Flags, s.Stack, s.TLS = args.Flags|args.Signal, args.Stack+args.StackSize, args.TLS
		s.ParentTIDAddr, s.ChildTIDAddr, s.read = args.ParentTID, args.ChildTID, true
	}
	return clone(c, &s.Clone)
}

func clone(c *Call, s *proc.Clone) (uint64, error) {
	const (
		thread = abi.CLONE_THREAD | abi.CLONE_VM | abi.CLONE_FS | abi.CLONE_FILES | abi.CLONE_SIGHAND
		extras = abi.CSIGNAL | abi.CLONE_SYSVSEM | abi.CLONE_SETTLS | abi.CLONE_PARENT_SETTID | abi.CLONE_CHILD_SETTID |
			abi.CLONE_CHILD_CLEARTID | abi.CLONE_DETACHED | abi.CLONE_UNTRACED | abi.CLONE_IO
	)
	switch kind := s.Flags &^ extras; {
	case kind == thread:
	case kind&^(abi.CLONE_VM|abi.CLONE_VFORK|abi.CLONE_CLEAR_SIGHAND) != 0 || s.Flags&abi.CSIGNAL > uint64(abi.MaxSignal):
		return 0, abi.EINVAL
	case c.needHome() != nil:
		return 0, ErrGoHome
	}
	tid, err := s.Step(c.Thread)
	return uint64(tid), err
}

type execState struct {
	path    string
	named   bool
	command proc.Command
	// lists counts the lists that have been read, and size their bytes.
	lists, size int
	exec        *proc.Exec
}

var execOf = stateOf[execState]()

func sysExecve(c *Call) (uint64, error) {
	return execute(c, abi.AT_FDCWD, c.Args[0], c.Args[1], c.Args[2], 0)
}

func sysExecveat(c *Call) (uint64, error) {
	if c.Int(4)&^(abi.AT_EMPTY_PATH|abi.AT_SYMLINK_NOFOLLOW) != 0 {
		return 0, abi.EINVAL
	}
	return execute(c, c.Int(0), c.Args[1], c.Args[2], c.Args[3], c.Int(4))
}

func execute(c *Call, dirfd int, path, argv, env uint64, flags int) (_ uint64, err error) {
	if err := c.needHome(); err != nil {
		return 0, err
	}
	s := execOf(c)
	if !s.named {
		if s.path, err = c.Mem.String(path, abi.PATH_MAX); err != nil {
			return 0, err
		}
		s.named = true
	}
	for ; s.lists < 2; s.lists++ {
		if err := s.readList(c, [...]uint64{argv, env}[s.lists], [...]*[]string{&s.command.Argv, &s.command.Env}[s.lists]); err != nil {
			return 0, err
		}
	}
	if s.exec == nil {
		s.exec = proc.NewExec(dirfd, s.path, flags, s.command)
	}
	return 0, s.exec.Step(c.Thread)
}

// longestArgument is Linux's MAX_ARG_STRLEN.
const longestArgument = 128 << 10

func (s *execState) readList(c *Call, addr uint64, list *[]string) error {
	var pointer [8]byte
	for addr != 0 {
		if err := c.Mem.Read(addr+8*uint64(len(*list)), pointer[:]); err != nil || pointer == [8]byte{} {
			return err
		}
		text, err := c.Mem.String(binary.LittleEndian.Uint64(pointer[:]), longestArgument)
		if err == abi.ENAMETOOLONG || s.size+len(text) > proc.MostArguments {
			return abi.E2BIG
		} else if err != nil {
			return err
		}
		*list, s.size = append(*list, text), s.size+len(text)+1+len(pointer)
	}
	return nil
}

func sysExit(c *Call) (uint64, error) {
	c.Thread.Exit(abi.StatusExited(c.Int(0)))
	return 0, nil
}

func sysExitGroup(c *Call) (uint64, error) {
	c.Thread.ExitGroup(abi.StatusExited(c.Int(0)))
	return 0, nil
}

// wait asks the home. A group of -1 means the caller's.
func wait(c *Call, child, group proc.PID, options uint32, usage uint64) (proc.Waited, error) {
	if group == -1 && !c.Ask.Begun() {
		a, err := c.Attributes()
		if err != nil {
			return proc.Waited{}, err
		}
		group = a.Group
	}
	p := c.Thread.Process
	found, err := node.Do[proc.Waited](c.Task, &c.Ask, p.Home, &proc.Wait{Parent: p.PID, Child: child, Group: group, Options: options})
	if found.PID != 0 && err == nil && usage != 0 {
		c.Store(usage, abi.Rusage{User: abi.NewTimeval(proc.Duration(c.Node, found.Ticks))})
	}
	c.Changed = found.PID != 0 && options&abi.WNOWAIT == 0
	return found, err
}

func sysWait4(c *Call) (uint64, error) {
	var child, group proc.PID
	switch pid := proc.PID(c.Int(0)); {
	case uint32(c.Args[2])&^(abi.WNOHANG|abi.WSTOPPED|abi.WCONTINUED|abi.WTHREADS) != 0:
		return 0, abi.EINVAL
	case pid > 0:
		child = pid
	case pid == 0:
		group = -1
	case pid < -1:
		group = -pid
	}
	found, err := wait(c, child, group, uint32(c.Args[2])|abi.WEXITED, c.Args[3])
	if err == nil && found.PID != 0 && c.Args[1] != 0 {
		c.Mem.Write(c.Args[1], binary.LittleEndian.AppendUint32(nil, uint32(found.Status)))
	}
	return uint64(found.PID), err
}

func sysWaitid(c *Call) (uint64, error) {
	const events = abi.WEXITED | abi.WSTOPPED | abi.WCONTINUED
	var child, group proc.PID
	id, options := proc.PID(c.Int(1)), uint32(c.Args[3])
	switch kind := c.Int(0); {
	case options&events == 0 || options&^(events|abi.WNOHANG|abi.WNOWAIT|abi.WTHREADS) != 0:
		return 0, abi.EINVAL
	case kind == abi.P_PID && id > 0:
		child = id
	case kind == abi.P_PGID && id > 0:
		group = id
	case kind == abi.P_PGID && id == 0:
		group = -1
	case kind == abi.P_PIDFD:
		var err error
		if child, err = namedPID(c, c.Int(1), abi.ECHILD); err != nil {
			return 0, err
		}
	case kind != abi.P_ALL:
		return 0, abi.EINVAL
	}
	found, err := wait(c, child, group, options, c.Args[4])
	if err == nil && c.Args[2] != 0 {
		var info abi.SigInfo
		if found.PID != 0 {
			info.Signal, info.PID = abi.SIGCHLD, found.PID
			info.Code, info.Value = found.Status.Decode()
		}
		c.Mem.Write(c.Args[2], info.Bytes())
	}
	return 0, err
}

func sysSetTIDAddress(c *Call) (uint64, error) {
	c.Thread.ClearTID = c.Args[0]
	return uint64(c.Thread.TID), nil
}

func sysGetppid(c *Call) (uint64, error) {
	a, err := c.Attributes()
	if err != nil {
		return 0, err
	}
	return uint64(a.Parent), nil
}

// attributesOf returns the attributes of the process that the first argument names.
func attributesOf(c *Call) (*proc.Attributes, error) {
	if c.pid(0) == c.Thread.Process.PID {
		return c.Attributes()
	}
	d, err := proc.Describe(c.Task, &c.Ask, c.pid(0))
	return &d.Attributes, err
}

func sysGetpgid(c *Call) (uint64, error) {
	a, err := attributesOf(c)
	if err != nil {
		return 0, err
	}
	return uint64(a.Group), nil
}

func sysGetsid(c *Call) (uint64, error) {
	a, err := attributesOf(c)
	if err != nil {
		return 0, err
	}
	return uint64(a.Session), nil
}

func sysSetpgid(c *Call) (uint64, error) {
	r := &proc.SetGroup{PID: c.pid(0), Group: proc.PID(c.Int(1)), Caller: c.Thread.Process.PID}
	if r.Group < 0 {
		return 0, abi.EINVAL
	} else if r.Group == 0 {
		r.Group = r.PID
	}
	if !c.Ask.Begun() {
		a, err := c.Attributes()
		if err != nil {
			return 0, err
		}
		r.CallerSession = a.Session
	}
	return 0, c.Ask.Do(c.Task, c.Node.ID, r)
}

func sysSetsid(c *Call) (uint64, error) {
	pid := c.Thread.Process.PID
	return uint64(pid), c.Ask.Do(c.Task, c.Node.ID, &proc.SetGroup{PID: pid, Group: pid, NewSession: true})
}
