package syscalls

import (
	"cmp"
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "ptrace", Run: sysPtrace, Gap: "only within a job; any thread of the tracer may act for it"},
		Syscall{Name: "process_vm_readv", Run: func(c *Call) (uint64, error) { return copyingOf(c).step(c, false) }, Gap: "only within a job"},
		Syscall{Name: "process_vm_writev", Run: func(c *Call) (uint64, error) { return copyingOf(c).step(c, true) }, Gap: "only within a job"},
	)
}

// A registerSet is the struct iovec of PTRACE_GETREGSET.
type registerSet struct{ Addr, Size uint64 }

var registerSetOf = stateOf[registerSet]()

func sysPtrace(c *Call) (uint64, error) {
	t, p, set := c.Thread, c.Thread.Process, registerSetOf(c)
	r := proc.TraceRequest{Tracer: p.PID, TID: proc.PID(c.Int(1)), By: t.Credentials, Request: c.Args[0], Addr: c.Args[2], Data: c.Args[3]}
	switch {
	case r.Request == abi.PTRACE_TRACEME:
		return 0, t.TraceMe(&c.Ask)
	case r.TID <= 0:
		return 0, abi.ESRCH
	case r.Request == abi.PTRACE_ATTACH || r.Request == abi.PTRACE_SEIZE:
		return 0, attachTracee(c, &r)
	case !c.Ask.Begun():
		if err := loadTraceInput(c, &r, set); err != nil {
			return 0, err
		}
	}
	var output []byte
	answer, err := node.Do[any](c.Task, &c.Ask, p.Home, &proc.Ptrace{TraceRequest: r})
	if err == nil {
		output, err = showTraced(c, answer)
	}
	if err == abi.EACCES {
		return 0, abi.EIO
	} else if err != nil {
		return 0, err
	}
	switch r.Request {
	case abi.PTRACE_PEEKTEXT, abi.PTRACE_PEEKDATA, abi.PTRACE_POKETEXT, abi.PTRACE_POKEDATA:
		if len(output) < 8 {
			return 0, abi.EIO
		} else if r.Request <= abi.PTRACE_PEEKDATA {
			c.Mem.Write(r.Data, output)
		}
	case abi.PTRACE_GETEVENTMSG, abi.PTRACE_GETSIGINFO, abi.PTRACE_GETSIGMASK:
		c.Mem.Write(r.Data, output)
	case abi.PTRACE_PEEKSIGINFO:
		c.Mem.Write(r.Data, output)
		return uint64(len(output) / abi.SigInfoSize), nil
	case abi.PTRACE_GET_SYSCALL_INFO:
		c.Mem.Write(r.Data, output[:min(uint64(len(output)), r.Addr)])
		return uint64(len(output)), nil
	case abi.PTRACE_GETREGSET, abi.PTRACE_SETREGSET:
		if output = output[:min(uint64(len(output)), set.Size)]; r.Request == abi.PTRACE_GETREGSET {
			c.Mem.Write(set.Addr, output)
		}
		c.storeWords(r.Data+8, uint64(len(output)))
	}
	return 0, nil
}

// showTraced lays out the answer to a TraceRequest. As on Linux, a signal is shown as the tracee would see it.
func showTraced(c *Call, answer any) (b []byte, _ error) {
	switch answer := answer.(type) {
	case []byte:
		return answer, nil
	case proc.EventPID:
		number, err := c.showPID(proc.PID(answer), nil)
		return binary.LittleEndian.AppendUint64(nil, number), err
	case proc.Peeked:
		infos := slices.Clone(answer.Infos)
		var senders []*proc.PID
		for i := range infos {
			if infos[i].HasPID {
				senders = append(senders, &infos[i].PID)
			}
		}
		if err := c.Thread.Translator().Show(c.Task, answer.Of.PIDs().Name(), senders...); err != nil {
			return nil, err
		}
		for _, info := range infos {
			b = append(b, answer.Of.Users().ShowSignal(info).Bytes()...)
		}
	}
	return b, nil
}

func attachTracee(c *Call, r *proc.TraceRequest) error {
	p := c.Thread.Process
	a := proc.Attachment{Tracer: p.PID, TID: r.TID, Job: p.Job, By: r.By.ForTracing(), Seize: r.Request == abi.PTRACE_SEIZE}
	if a.Seize {
		if a.Options = abi.TraceOptions(r.Data); r.Addr != 0 || a.Options&^abi.PTRACE_O_MASK != 0 {
			return abi.EIO
		}
	}
	return c.Ask.Do(c.Task, p.Home, &proc.Attach{Attachment: a})
}

func loadTraceInput(c *Call, r *proc.TraceRequest, set *registerSet) error {
	switch r.Request {
	case abi.PTRACE_POKETEXT, abi.PTRACE_POKEDATA:
		r.Input = binary.LittleEndian.AppendUint64(nil, r.Data)
	case abi.PTRACE_PEEKSIGINFO:
		if err := c.Load(r.Addr, &r.Peek); err != nil || r.Peek.Shared > 1 || r.Peek.Count < 0 {
			return cmp.Or[error](err, abi.EINVAL)
		}
	case abi.PTRACE_SETSIGINFO:
		r.Input = make([]byte, abi.SigInfoSize)
		return c.Mem.Read(r.Data, r.Input)
	case abi.PTRACE_GETSIGMASK, abi.PTRACE_SETSIGMASK:
		if r.Addr != sigSetSize {
			return abi.EINVAL
		} else if r.Request == abi.PTRACE_SETSIGMASK {
			r.Input = make([]byte, sigSetSize)
			return c.Mem.Read(r.Data, r.Input)
		}
	case abi.PTRACE_GETREGSET, abi.PTRACE_SETREGSET:
		if err := c.Load(r.Data, set); err != nil {
			return err
		} else if set.Size%8 != 0 {
			return abi.EINVAL
		} else if r.Request == abi.PTRACE_SETREGSET {
			const mostRegisters = 32 + 5
			r.Input = make([]byte, min(set.Size, mostRegisters*uint64(max(8, c.Node.Config.LongestVector()))))
			return c.Mem.Read(set.Addr, r.Input)
		}
	}
	return nil
}

// A processCopy moves bytes between the caller's memory and another process's, a piece at a time.
type processCopy struct {
	local, remote buffers
	loaded        bool
	piece         []byte // of a write
	size          int    // of the piece
	done          uint64
}

var copyingOf = stateOf[processCopy]()

func (s *processCopy) step(c *Call, write bool) (_ uint64, err error) {
	if !s.loaded {
		if c.Args[5] != 0 {
			return 0, abi.EINVAL
		}
		if s.local, err = c.loadBuffers(c.Args[1], c.Args[2]); err != nil {
			return 0, err
		}
		if s.remote, err = c.loadBuffers(c.Args[3], c.Args[4]); err != nil {
			return 0, err
		}
		s.loaded = true
	}
	for len(s.local) > 0 && len(s.remote) > 0 && err == nil {
		err = s.movePiece(c, write)
	}
	if err != node.ErrWait && s.done > 0 {
		err = nil
	}
	return s.done, err
}

func (s *processCopy) movePiece(c *Call, write bool) error {
	if !c.Ask.Begun() {
		if err := s.preparePiece(c, write); err == node.ErrWait || s.size == 0 {
			return err
		}
	}
	p := c.Thread.Process
	r := &proc.AccessMemory{PID: proc.PID(c.Int(0)), Job: p.Job, Addr: s.remote[0].addr, Size: uint64(s.size), Data: s.piece, Gently: true}
	if r.PID != p.PID {
		r.By = c.Thread.Credentials.ForTracing()
	}
	moved, err := node.Do[[]byte](c.Task, &c.Ask, c.Node.ID, r)
	if err == abi.EACCES {
		return abi.EPERM
	} else if err != nil {
		return err
	}
	if !write {
		s.local.scatter(c, moved)
	}
	if s.done += uint64(len(moved)); len(moved) < s.size {
		return abi.EFAULT
	} else if write {
		s.local.pass(s.size)
	}
	s.remote.skip(s.size)
	c.Ask, s.piece, s.size = node.Ask{}, nil, 0
	return nil
}

func (s *processCopy) preparePiece(c *Call, write bool) error {
	const largest = 64 << 10
	if err := c.Mem.Flush(); err != nil {
		return err
	} else if c.Thread.Process.Dying() {
		return abi.EINTR
	}
	most := s.remote[:1].size(largest)
	if !write {
		return s.local.probe(c, &s.size, most)
	}
	rest := buffers{s.local[0]}
	rest.pass(len(s.piece))
	err := rest.gather(c, &s.piece, most)
	s.size = len(s.piece)
	return err
}
