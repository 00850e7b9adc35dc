package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// A hostExec is the rest of an execve of one of the host's programs, which never returns. The process has no program of its own
// by now, and all its signals are blocked. It passes those on, and ends as the host's program does: see job/hostprogram.go.
type hostExec struct {
	request *job.RunOnHost
	namer   fs.Namer
	next    int // descriptor
	ask     node.Ask
	sent    bool
	killed  bool
}

func (h *hostExec) step(c *Call) error {
	t, p := c.Thread, c.Thread.Process
	if !h.sent {
		if err := h.prepare(c); err != nil {
			return err
		}
	}
	status, err := node.Do[abi.WaitStatus](c.Task, &h.ask, p.Job.Home, h.request)
	h.sent, h.request = true, nil
	for {
		info, waits := t.TakeSignal(^abi.SigSet(0))
		if waits != nil {
			return waits
		} else if info == nil {
			break
		} else if group := p.ForItsGroup(info.Signal); p.PeekAttributes().Action(info.Signal).Handler != abi.SIG_IGN {
			c.Node.Tell(p.Job.Home, job.SignalOnHost{Job: p.Job, PID: p.PID, Signal: info.Signal, Group: group})
		}
	}
	if err == node.ErrWait {
		if p.Dying() && !h.killed {
			h.killed = true
			c.Node.Tell(p.Job.Home, job.SignalOnHost{Job: p.Job, PID: p.PID, Signal: abi.SIGKILL, Group: p.ForItsGroup(abi.SIGKILL)})
		}
		return t.AwaitSignal()
	}
	if err != nil && !h.killed {
		status = abi.StatusExited(message.CannotExecute)
		job.Report(c.Node, p.Job, "the host could not run "+p.PeekAttributes().Exe+": "+err.Error())
	}
	t.ExitGroup(status)
	return nil
}

// prepare returns ErrWait or nil.
func (h *hostExec) prepare(c *Call) error {
	p := c.Thread.Process
	a := p.PeekAttributes() // the home always has them
	if h.request == nil {
		limit, err := c.sizeLimit()
		if err == node.ErrWait {
			return err
		}
		dir, err := h.namer.Cwd(c.Task, &a.FS) // without one the host cannot start it, and says so
		if err == node.ErrWait {
			return err
		}
		program := message.HostProgram{Path: a.Exe, Dir: dir, Args: a.Command.Argv, Env: a.Command.Env, Umask: a.FS.Umask}
		program.NoNewPrivileges, program.MostFileSize, program.ProcessGroup = c.Thread.NoNewPrivileges, limit.Bytes(), int32(a.Group)
		program.LeadsGroup = a.Group == p.PID
		h.request = &job.RunOnHost{Job: p.Job, PID: p.PID, Program: program, By: c.Thread.Credentials, Limit: limit}
	}
	for ; h.next < min(p.Files.Span(), message.MostHostDescriptor+1); h.next, h.ask = h.next+1, (node.Ask{}) {
		ticket, err := p.Files.Share(c.Task, &h.ask, h.next)
		if err == node.ErrWait {
			return err
		} else if err == nil {
			h.request.Descriptors = append(h.request.Descriptors, job.SharedDescriptor{Number: h.next, Ticket: ticket})
		}
	}
	return nil
}
