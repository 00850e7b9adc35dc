package proc

import (
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv/vector"
)

func init() { codec.Register((*Ptrace)(nil), TraceRequest{}, peekSignals{}, Peeked{}, EventPID(0)) }

// A TraceRequest is what a tracer asks of a thread that it has attached. Its answer is bytes, laid out as the guest wants them,
// or if it has pids a Peeked or an EventPID.
type TraceRequest struct {
	Tracer, TID         PID
	By                  *cred.Credentials
	Request, Addr, Data uint64
	// Input has what the request takes from the tracer's memory.
	Input []byte
	Peek  abi.PeekSigInfo
}

// Peeked are signals that wait for a thread that has the credentials Of.
type Peeked struct {
	Of    *cred.Credentials
	Infos []abi.SigInfo
}

// An EventPID is the message of an event that names a thread.
type EventPID PID

// Ptrace serves a TraceRequest, from the tracer's home.
type Ptrace struct {
	TraceRequest
	ask node.Ask
}

// Serve implements node.Request.
func (r *Ptrace) Serve(t *node.Task) (_ any, err error) {
	var next node.Request
	at := t.Node.ID
	if !r.ask.Begun() {
		if at, next, err = r.route(Of(t.Node).processes[r.Tracer]); err != nil {
			return nil, err
		}
	}
	return node.Do[any](t, &r.ask, at, next)
}

const traceWord = 8

func (r *TraceRequest) route(p *Process) (node.ID, node.Request, error) {
	c := p.tracee(r.TID)
	if c != nil && (r.Request == abi.PTRACE_KILL || r.Request == abi.PTRACE_INTERRUPT) {
		return p.Home, *r, nil
	} else if c == nil || !c.stopped {
		return 0, nil, abi.ESRCH
	}
	switch r.Request {
	case abi.PTRACE_PEEKTEXT, abi.PTRACE_PEEKDATA, abi.PTRACE_POKETEXT, abi.PTRACE_POKEDATA:
		return c.at, &AccessMemory{PID: c.pid, Job: p.Job, By: r.By, Addr: r.Addr, Size: traceWord, Data: r.Input}, nil
	case abi.PTRACE_PEEKSIGINFO:
		if r.Peek.Shared != 0 {
			return c.at, peekSignals{c.pid, r.Peek}, nil
		}
		return c.at, *r, nil
	case abi.PTRACE_LISTEN:
		if abi.TraceEvent(c.news.Status>>16) != abi.PTRACE_EVENT_STOP {
			return 0, nil, abi.EIO
		}
	case abi.PTRACE_CONT, abi.PTRACE_SYSCALL, abi.PTRACE_DETACH:
		if r.Data > uint64(abi.MaxSignal) {
			return 0, nil, abi.EIO
		}
	default:
		return c.at, *r, nil
	}
	if c.stopped, p.tracees.reports = false, remove(p.tracees.reports, r.TID); r.Request == abi.PTRACE_DETACH {
		p.dropTracee(r.TID)
	}
	return c.at, *r, nil
}

// Serve runs where the thread is.
func (r TraceRequest) Serve(task *node.Task) (any, error) {
	t, err := Of(task.Node).FindThread(task, r.TID)
	switch {
	case err != nil:
		return nil, err
	case t.Tracer() != r.Tracer:
		return nil, abi.ESRCH
	case r.Request == abi.PTRACE_KILL:
		t.Process.Terminate(abi.StatusKilled(abi.SIGKILL))
	case r.Request == abi.PTRACE_INTERRUPT && !t.Trace.seized:
		return nil, abi.EIO
	case r.Request == abi.PTRACE_INTERRUPT:
		t.Trace.interrupt = true
		t.poke()
	case t.traceStop == nil: // it has been killed
		return nil, abi.ESRCH
	default:
		return r.serveStopped(t, t.traceStop)
	}
	return nil, nil
}

func (r *TraceRequest) serveStopped(t *Thread, s *traceStop) (any, error) {
	switch r.Request {
	case abi.PTRACE_CONT, abi.PTRACE_SYSCALL, abi.PTRACE_DETACH:
		if t.Trace.calls = r.Request == abi.PTRACE_SYSCALL; r.Request == abi.PTRACE_DETACH {
			t.detach()
		}
		t.endStop(abi.Signal(r.Data), abi.SigInfo{HasPID: true, PID: r.Tracer, UID: int32(r.By.Real().UID)})
	case abi.PTRACE_LISTEN:
		s.listening = true
		t.Task.Wake()
	case abi.PTRACE_SETOPTIONS:
		if abi.TraceOptions(r.Data)&^abi.PTRACE_O_MASK != 0 {
			return nil, abi.EINVAL
		}
		t.Trace.options = abi.TraceOptions(r.Data)
	case abi.PTRACE_GETEVENTMSG:
		if event := abi.TraceEvent(s.status >> 16); event >= abi.PTRACE_EVENT_FORK && event <= abi.PTRACE_EVENT_VFORK_DONE {
			return EventPID(s.message), nil
		}
		return words(s.message), nil
	case abi.PTRACE_GETSIGINFO, abi.PTRACE_SETSIGINFO:
		if s.info == (abi.SigInfo{}) || len(r.Input) > 0 && le.Uint32(r.Input) > uint32(abi.MaxSignal) {
			return nil, abi.EINVAL
		} else if len(r.Input) > 0 {
			s.info = abi.ParseSigInfo(r.Input)
		}
		return s.info.Bytes(), nil
	case abi.PTRACE_PEEKSIGINFO:
		return t.signals.peek(r.Peek, t.Credentials), nil
	case abi.PTRACE_GETSIGMASK:
		if t.savedMask != nil {
			return words(uint64(*t.savedMask)), nil
		}
		return words(uint64(t.Mask)), nil
	case abi.PTRACE_SETSIGMASK:
		t.savedMask = nil
		t.SetMask(abi.SigSet(le.Uint64(r.Input)))
	case abi.PTRACE_GET_SYSCALL_INFO:
		return t.describeCall(s), nil
	case abi.PTRACE_GETREGSET, abi.PTRACE_SETREGSET:
		return t.exchangeRegisters(r.Addr, r.Input)
	default:
		return nil, abi.EIO
	}
	return nil, nil
}

type peekSignals struct {
	PID  PID
	Peek abi.PeekSigInfo
}

func (r peekSignals) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err != nil {
		return nil, err
	}
	return p.signals.peek(r.Peek, p.attributes.Credentials), nil
}

func (q *signalQueue) peek(r abi.PeekSigInfo, of *cred.Credentials) Peeked {
	rest := q.infos[min(r.Offset, uint64(len(q.infos))):]
	return Peeked{of, slices.Clone(rest[:min(int(r.Count), len(rest))])}
}

func words(values ...uint64) []byte {
	b, _ := binary.Append(nil, le, values)
	return b
}

// shownRegisters has the pc in place of x0. A call that was interrupted shows why at its own end, and afterwards is about to be made again.
func (t *Thread) shownRegisters() [32]uint64 {
	const restartSyscall = 128
	x, why := t.Registers.X, t.interrupted
	resumes := t.deadline != 0 && slices.Contains(resumedByRestart, callName(x[abi.RegA7]))
	if resumes && why == abi.ERESTARTNOHAND {
		why = abi.ERESTART_RESTARTBLOCK
	}
	if x[0] = t.nextPC(); t.traceStop.call == abi.PTRACE_SYSCALL_INFO_EXIT && why != 0 {
		x[0], x[abi.RegA0] = t.Registers.PC, -uint64(why)
	} else if resumes && t.traceStop.call == abi.PTRACE_SYSCALL_INFO_ENTRY {
		x[abi.RegA7] = restartSyscall
	}
	return x
}

// resumedByRestart are the calls that Linux goes on with in restart_syscall, if they have begun to wait for a length of time.
var resumedByRestart = []string{"nanosleep", "clock_nanosleep", "futex"}

// exchangeRegisters returns a set of registers, after it has put input at the start of that.
func (t *Thread) exchangeRegisters(set uint64, input []byte) (b []byte, _ error) {
	overlay := func(values []uint64, tail []byte) {
		b = append(words(values...), tail...)
		copy(b, input)
		size, _ := binary.Decode(b, le, values)
		copy(tail, b[size:])
	}
	switch r, v := &t.Registers, t.Vectors; {
	case set == abi.NT_PRSTATUS:
		old := t.shownRegisters()
		x := old
		overlay(x[:], nil)
		if x[0] != old[0] || x[abi.RegA0] != old[abi.RegA0] {
			r.PC, t.interrupted, t.deadline = x[0]&^1, 0, 0
		} else {
			x[abi.RegA0] = r.X[abi.RegA0]
		}
		if x[abi.RegA7] == old[abi.RegA7] {
			x[abi.RegA7] = r.X[abi.RegA7]
		}
		copy(r.X[1:], x[1:])
	case set == abi.NT_PRFPREG:
		f := append(slices.Clone(r.F[:]), uint64(r.FCSR))
		overlay(f, nil)
		r.FCSR = uint32(f[copy(r.F[:], f)]) & 0xff
	case set == abi.NT_RISCV_VECTOR && v != nil:
		control := []uint64{v.Start, v.Length, uint64(v.Type), v.Status, uint64(v.Size())}
		overlay(control, v.Bytes)
		v.Restore(vector.Control{Start: control[0], Length: control[1], Type: vector.Type(control[2]), Status: control[3]})
	default:
		return nil, abi.EINVAL
	}
	return b, nil
}

// describeCall returns as much of a struct ptrace_syscall_info as the stop fills.
func (t *Thread) describeCall(s *traceStop) []byte {
	x := t.shownRegisters()
	b := words(uint64(s.call)|abi.AUDIT_ARCH_RISCV64<<32, x[0], x[abi.RegSP])
	switch result := x[abi.RegA0]; {
	case s.call == 0:
		return b
	case s.call == abi.PTRACE_SYSCALL_INFO_EXIT && -result-1 < mostErrno:
		return append(le.AppendUint64(b, result), 1)
	case s.call == abi.PTRACE_SYSCALL_INFO_EXIT:
		return append(le.AppendUint64(b, result), 0)
	}
	b = append(le.AppendUint64(b, x[abi.RegA7]), words(x[abi.RegA0:][:6]...)...)
	if s.call == abi.PTRACE_SYSCALL_INFO_SECCOMP {
		b = le.AppendUint32(b, uint32(s.message))
	}
	return b
}
