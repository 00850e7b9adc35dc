package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/seccomp"
)

func init() { codec.Register((*SpreadFilters)(nil), imposeFilters{}) }

// An Admission comes before a system call of a thread that is Supervised. Its tracer has the first say, and then its filters.
type Admission struct{ begun, referred bool }

// Supervised reports whether the thread's system calls need an Admission.
func (c *Context) Supervised() bool { return c.Trace != nil || c.Filters != nil }

// Step reports whether the call that is then in the registers is to be made. If not, they have its result. It may return ErrWait.
func (a *Admission) Step(t *Thread, firstArgument uint64) (bool, error) {
	if !a.begun {
		a.begun = true
		t.stopForCall(abi.PTRACE_SYSCALL_INFO_ENTRY)
	}
	if err := t.awaitTracer(); err != nil {
		return false, err
	}
	x := &t.Registers.X
	skipped := int64(x[abi.RegA7]) == -1 && x[abi.RegA0] != firstArgument // with no result from the tracer, it gets ENOSYS
	if skipped || t.doomed() || t.signals.set.Has(abi.SIGKILL) || t.Filters != nil && !a.filter(t) {
		return false, nil
	} else if t.traceStop != nil {
		return a.Step(t, firstArgument)
	}
	return true, nil
}

// mostErrno is the greatest that a call's result can stand for.
const mostErrno = 4095

// filter reports false if it has dealt with the call. It may refer that to the tracer, once.
func (a *Admission) filter(t *Thread) bool {
	const read, write, exit, sigreturn = 63, 64, 93, 139
	x, p := &t.Registers.X, t.Process
	if t.Filters.Strict && !slices.Contains([]uint64{read, write, exit, sigreturn}, x[abi.RegA7]) {
		t.Exit(abi.StatusKilled(abi.SIGKILL))
		return false
	}
	t.Task.Node.Ticks += uint64(t.Filters.Length())
	action, data := t.Filters.Judge(x[abi.RegA7], t.Registers.PC, [6]uint64(x[abi.RegA0:]))
	info := abi.FaultInfo(abi.SIGSYS, abi.SYS_SECCOMP, t.Registers.PC)
	info.Errno, info.Value = data, uint64(uint32(x[abi.RegA7]))|abi.AUDIT_ARCH_RISCV64<<32
	switch traced := action == abi.SECCOMP_RET_TRACE; {
	case action == abi.SECCOMP_RET_ALLOW, action == abi.SECCOMP_RET_LOG, traced && a.referred:
		return true
	case traced && t.Trace != nil && t.Trace.options.Wants(abi.PTRACE_EVENT_SECCOMP):
		t.stopForEvent(abi.PTRACE_EVENT_SECCOMP, uint64(data))
		a.referred, t.traceStop.call = true, abi.PTRACE_SYSCALL_INFO_SECCOMP
		return true
	case traced, action == abi.SECCOMP_RET_USER_NOTIF:
		data = uint16(abi.ENOSYS)
		fallthrough
	case action == abi.SECCOMP_RET_ERRNO:
		x[abi.RegA0] = -uint64(min(data, mostErrno))
	case action == abi.SECCOMP_RET_TRAP:
		t.Force(info)
	case action == abi.SECCOMP_RET_KILL_THREAD && !p.Solitary():
		t.Exit(abi.StatusKilled(abi.SIGSYS))
	default:
		t.ExitGroup(abi.StatusKilled(abi.SIGSYS))
	}
	return false
}

// SetFilters replaces the thread's, which count against its kernel's memory.
func (t *Thread) SetFilters(f *seccomp.Filters) {
	t.Process.table.filterBytes += f.Weight() - t.Filters.Weight()
	t.Filters = f
}

// SpreadFilters gives all of a process's threads the same filters, from its home. It answers with a thread whose own those
// do not extend, or 0. It goes round until none has changed, since threads that have not had their turn may make others.
type SpreadFilters struct {
	PID             PID
	Filters         *seccomp.Filters
	NoNewPrivileges bool
	checked         bool
	tids            []PID
	round           node.Round
}

// Serve implements node.Request.
func (r *SpreadFilters) Serve(t *node.Task) (any, error) {
	for ; ; r.checked, r.round = true, (node.Round{}) {
		if r.round.Len() == 0 {
			r.tids = slices.Clone(Of(t.Node).processes[r.PID].tids)
			for _, tid := range r.tids {
				r.round.Ask(t, t.Node.ID, imposeFilters{tid, r.Filters, r.NoNewPrivileges, r.checked})
			}
		}
		if err := r.round.Wait(); err != nil {
			return nil, err
		}
		for i, tid := range r.tids {
			if _, err := r.round.Answer(i); err == abi.EPERM {
				return tid, nil
			}
		}
		if r.checked && !anyTrue(&r.round) {
			return PID(0), nil
		}
	}
}

// imposeFilters answers whether a thread lacked them.
type imposeFilters struct {
	TID                      PID
	Filters                  *seccomp.Filters
	NoNewPrivileges, Checked bool
}

func (r imposeFilters) Serve(task *node.Task) (any, error) {
	t, err := Of(task.Node).FindThread(task, r.TID)
	switch {
	case err != nil:
		return nil, err
	case t.Filters.Extends(r.Filters):
		return false, nil
	case !r.Filters.Extends(t.Filters):
		return nil, abi.EPERM
	case r.Checked:
		t.SetFilters(r.Filters)
		t.NoNewPrivileges = t.NoNewPrivileges || r.NoNewPrivileges
	}
	return true, nil
}
