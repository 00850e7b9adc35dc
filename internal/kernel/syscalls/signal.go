package syscalls

import (
	"cmp"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "rt_sigaction", Run: sysSigaction},
		Syscall{Name: "rt_sigprocmask", Run: sysSigprocmask},
		Syscall{Name: "rt_sigpending", Run: sysSigpending},
		Syscall{Name: "rt_sigsuspend", Run: sysSigsuspend},
		Syscall{Name: "rt_sigtimedwait", Run: sysSigtimedwait},
		Syscall{Name: "rt_sigreturn", Run: func(c *Call) (uint64, error) { return c.Thread.LeaveHandler() }},
		Syscall{Name: "sigaltstack", Run: sysSigaltstack},
		Syscall{Name: "kill", Run: sysKill},
		Syscall{Name: "tkill", Run: func(c *Call) (uint64, error) { return killThread(c, 0, c.Int(0), c.Int(1), 0) }},
		Syscall{Name: "tgkill", Run: sysTgkill},
		Syscall{Name: "rt_sigqueueinfo", Run: sysSigqueueinfo},
		Syscall{Name: "rt_tgsigqueueinfo", Run: sysTgsigqueueinfo},
	)
}

const sigSetSize = 8

// loadSigSet reads a set of signals whose size the guest has given.
func (c *Call) loadSigSet(addr, size uint64) (abi.SigSet, error) {
	var b [sigSetSize]byte
	if size != sigSetSize {
		return 0, abi.EINVAL
	}
	err := c.Mem.Read(addr, b[:])
	return abi.SigSet(binary.LittleEndian.Uint64(b[:])), err
}

func sysSigaction(c *Call) (_ uint64, err error) {
	signal := abi.Signal(c.Int(0))
	if c.Int(0) < 1 || c.Int(0) > int(abi.MaxSignal) || c.Args[3] != sigSetSize ||
		c.Args[1] != 0 && (signal == abi.SIGKILL || signal == abi.SIGSTOP) {
		return 0, abi.EINVAL
	}
	var old abi.SigAction
	if c.Args[1] == 0 {
		a, err := c.Attributes()
		if err != nil {
			return 0, err
		}
		old = a.Action(signal)
	} else {
		r := &proc.SetAction{PID: c.Thread.Process.PID, Signal: signal}
		if !c.Ask.Begun() {
			if err := c.Load(c.Args[1], &r.Action); err != nil {
				return 0, err
			}
			r.Action.Mask &^= abi.SIGKILL.Set() | abi.SIGSTOP.Set()
		}
		if !c.Ask.Begun() && r.Idle(c.Thread) {
			old = r.Action
		} else if old, err = node.Do[abi.SigAction](c.Task, &c.Ask, c.Thread.Process.Home, r); err != nil {
			return 0, err
		}
	}
	if c.Args[2] != 0 {
		c.storeWords(c.Args[2], old.Handler, old.Flags, uint64(old.Mask))
	}
	return 0, nil
}

// storeWords writes a few 64-bit words to guest memory.
func (c *Call) storeWords(addr uint64, words ...uint64) {
	b := make([]byte, 0, 32)
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	c.Mem.Write(addr, b)
}

func sysSigprocmask(c *Call) (uint64, error) {
	old := c.Thread.Mask
	if c.Args[3] != sigSetSize {
		return 0, abi.EINVAL
	}
	if c.Args[1] != 0 {
		set, err := c.loadSigSet(c.Args[1], c.Args[3])
		if err != nil {
			return 0, err
		}
		switch c.Int(0) {
		case abi.SIG_BLOCK:
			set |= old
		case abi.SIG_UNBLOCK:
			set = old &^ set
		case abi.SIG_SETMASK:
		default:
			return 0, abi.EINVAL
		}
		c.Thread.SetMask(set)
	}
	if c.Args[2] != 0 {
		c.storeWords(c.Args[2], uint64(old))
	}
	return 0, nil
}

func sysSigpending(c *Call) (uint64, error) {
	if c.Args[1] > sigSetSize {
		return 0, abi.EINVAL
	}
	pending, err := c.Thread.Pending(&c.Ask)
	if err == nil {
		c.Mem.Write(c.Args[0], binary.LittleEndian.AppendUint64(nil, uint64(pending&c.Thread.Mask))[:c.Args[1]])
	}
	return 0, err
}

func sysSigsuspend(c *Call) (uint64, error) {
	mask, err := c.loadSigSet(c.Args[0], c.Args[1])
	if err != nil {
		return 0, err
	}
	if c.WaitMask(mask); c.Task.Interrupted() {
		return 0, abi.ERESTARTNOHAND
	}
	c.Task.Awaits(node.AwaitsEvent)
	return 0, node.ErrWait
}

type sigwaitState struct {
	wanted   abi.SigSet
	deadline int64 // 0 until the arguments have been read
}

var sigwaitOf = stateOf[sigwaitState]()

func sysSigtimedwait(c *Call) (_ uint64, err error) {
	s := sigwaitOf(c)
	if s.deadline == 0 {
		timeout := int64(1 << 62)
		if s.wanted, err = c.loadSigSet(c.Args[0], c.Args[3]); err == nil && c.Args[2] != 0 {
			timeout, err = c.Timespec(c.Args[2])
		}
		if err != nil {
			return 0, err
		}
		s.deadline = c.Deadline(timeout)
	}
	info, err := c.Thread.ReadSignal(s.wanted)
	switch {
	case err != nil:
		return 0, err
	case info != nil:
		if c.Args[1] != 0 {
			c.Mem.Write(c.Args[1], info.Bytes())
		}
		return uint64(info.Signal), nil
	case c.Node.Now() >= s.deadline:
		return 0, abi.EAGAIN
	case c.Task.Interrupted():
		return 0, abi.ERESTARTNOHAND
	case c.Args[2] != 0:
		c.Task.WakeAt(s.deadline)
	}
	return 0, c.Thread.AwaitSignal()
}

func sysSigaltstack(c *Call) (uint64, error) {
	old := c.Thread.SignalStack()
	if c.Args[0] != 0 {
		var stack abi.SignalStack
		if err := c.Load(c.Args[0], &stack); err != nil {
			return 0, err
		}
		if err := c.Thread.SetSignalStack(stack); err != nil {
			return 0, err
		}
	}
	if c.Args[1] != 0 {
		c.Store(c.Args[1], old)
	}
	return 0, nil
}

// sigInfo describes a signal that the caller sends, from the siginfo_t at addr if that is not 0. Only
// a thread that is its own target may pretend to be the kernel, or kill.
func (c *Call) sigInfo(signal int, code int32, addr uint64, target proc.PID) (abi.SigInfo, error) {
	info := abi.SigInfo{Code: code, HasPID: true, PID: c.Thread.Process.PID, UID: int32(c.Thread.Credentials.Real().UID)}
	if signal < 0 || signal > int(abi.MaxSignal) {
		return info, abi.EINVAL
	}
	if addr != 0 && !c.Ask.Begun() && !signallingOf(c).count.Begun() {
		b := make([]byte, abi.SigInfoSize)
		if err := c.Mem.Read(addr, b); err != nil {
			return info, err
		}
		if info = abi.ParseSigInfo(b); table[c.Number].Name == "pidfd_send_signal" && info.Signal != abi.Signal(signal) {
			return info, abi.EINVAL
		} else if (info.Code >= 0 || info.Code == abi.SI_TKILL) && target != c.Thread.TID {
			return info, abi.EPERM
		} else if info.Code == abi.SI_QUEUE && info.PID == c.Thread.Own().PID && info.UID == c.Thread.ShownUID() { // it is as true as kill's
			info.PID, info.UID, info.HasPID = c.Thread.Process.PID, int32(c.Thread.Credentials.Real().UID), true
		}
	}
	info.Signal = abi.Signal(signal)
	return info, nil
}

// signalling is what a call that sends a signal remembers.
type signalling struct {
	pidfd pidfdAsks
	// The rest is for a target that has RLIMIT_SIGPENDING.
	info  abi.SigInfo
	count proc.UserCount
}

var signallingOf = stateOf[signalling]()

// sender describes the caller to the target of a signal. It may have to wait.
func (c *Call) sender() (*proc.Sender, error) {
	if c.Thread.Capable(abi.CAP_KILL) && !c.Thread.Credentials.HasTenant() && c.Thread.Credentials.PIDs() == nil || c.Ask.Begun() {
		return nil, nil
	}
	a, err := c.Attributes()
	if err != nil {
		return nil, err
	}
	return &proc.Sender{PID: c.Thread.Process.PID, Session: a.Session, Reaper: a.Reaper, Credentials: c.Thread.Credentials}, nil
}

// send signals a thread, or a process if tid is 0. If the target wants its user's signals counted, it does that and sends again.
func (c *Call) send(pid, tid proc.PID, info abi.SigInfo) error {
	s := signallingOf(c)
	for {
		var queued *uint64
		if s.count.Begun() {
			usage, err := s.count.Take(c.Task)
			if err != nil {
				return err
			}
			info, queued = s.info, &usage.Signals
		}
		by, err := c.sender()
		if err != nil {
			return err
		} else if queued != nil {
			by = cmp.Or(by, new(proc.Sender))
			by.Queued = queued
		}
		if !c.Ask.Begun() {
			s.info = info
		}
		if tid == 0 {
			err = proc.Kill(c.Task, &c.Ask, pid, info, by)
		} else {
			err = proc.KillThread(c.Task, &c.Ask, pid, tid, info, by)
		}
		if wanted, again := err.(proc.CountWanted); again {
			c.Ask = node.Ask{}
			s.count.Begin(wanted.UID)
			continue
		} else if err != node.ErrWait {
			s.count.End(c.Node)
		}
		return err
	}
}

func sysKill(c *Call) (uint64, error) {
	info, err := c.sigInfo(c.Int(1), abi.SI_USER, 0, 0)
	if err != nil {
		return 0, err
	}
	by, err := c.sender()
	switch pid := proc.PID(c.Int(0)); {
	case err != nil:
		return 0, err
	case pid > 0:
		return 0, proc.Kill(c.Task, &c.Ask, pid, info, by)
	case pid == -1:
		return 0, proc.KillAll(c.Task, &c.Ask, c.Thread.Process.PID, info, by)
	case pid < 0 || c.Ask.Begun():
		return 0, killGroup(c, -pid, info, by)
	}
	a, err := c.Attributes()
	if err != nil {
		return 0, err
	}
	return 0, killGroup(c, a.Group, info, by)
}

func killGroup(c *Call, group proc.PID, info abi.SigInfo, by *proc.Sender) error {
	if p := c.Thread.Process; !c.Ask.Begun() && info.Signal != 0 && proc.IsEmulated(group) { // first, since it may kill the caller
		c.Node.Tell(p.Job.Home, job.SignalOrphans{Job: p.Job, Group: group, Signal: info.Signal})
	}
	return proc.SignalGroup(c.Task, &c.Ask, group, info, by)
}

func killThread(c *Call, pid, tid, signal int, infoAddr uint64) (uint64, error) {
	info, err := c.sigInfo(signal, abi.SI_TKILL, infoAddr, proc.PID(tid))
	if err != nil {
		return 0, err
	} else if tid <= 0 {
		return 0, abi.EINVAL
	}
	return 0, c.send(proc.PID(pid), proc.PID(tid), info)
}

func sysTgkill(c *Call) (uint64, error) {
	if c.Int(0) <= 0 {
		return 0, abi.EINVAL
	}
	return killThread(c, c.Int(0), c.Int(1), c.Int(2), 0)
}

func sysSigqueueinfo(c *Call) (uint64, error) {
	if c.Args[2] == 0 {
		return 0, abi.EFAULT
	}
	info, err := c.sigInfo(c.Int(1), 0, c.Args[2], proc.PID(c.Int(0)))
	if err != nil {
		return 0, err
	}
	return 0, c.send(proc.PID(c.Int(0)), 0, info)
}

func sysTgsigqueueinfo(c *Call) (uint64, error) {
	if c.Int(0) <= 0 {
		return 0, abi.EINVAL
	} else if c.Args[3] == 0 {
		return 0, abi.EFAULT
	}
	return killThread(c, c.Int(0), c.Int(1), c.Int(2), c.Args[3])
}
