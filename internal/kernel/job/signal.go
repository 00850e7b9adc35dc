package job

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() { codec.Register((*signalling)(nil), (*stop)(nil), (*warning)(nil)) }

// stopGrace is how long a job has between SIGTERM and SIGKILL.
const stopGrace = node.Second

// signalling delivers a client's signal.
type signalling struct {
	message.Signal
	job *job
	ask node.Ask
}

func (s *signalling) Serve(t *node.Task) (any, error) {
	j := s.job
	if j.stage == launching {
		return nil, j.changed.Wait(t)
	}
	if j.stage == running || s.ask.Begun() {
		send := proc.Kill
		if s.Group {
			send = proc.SignalGroup
		}
		if err := send(t, &s.ask, j.root.PID, abi.SigInfo{Signal: abi.Signal(s.Number), Code: abi.SI_KERNEL}); err == node.ErrWait {
			return nil, err
		}
	}
	t.Node.TellClient(j.client, message.Signalled{})
	return nil, nil
}

// stop ends every process of a job, whatever group or session it has gone to.
type stop struct {
	job      *job
	deadline int64
	warned   bool
	kill     proc.Tally
	finished bool
}

// stop does nothing to a job whose first process has ended: what that left running was meant to stay.
func (j *job) stop(n *node.Node, grace int64) {
	if j.stopping == nil && j.stage <= running {
		j.stopping = &stop{job: j, deadline: n.Now() + grace}
		n.Spawn(j.stopping)
	}
}

func (s *stop) Serve(t *node.Task) (any, error) {
	j := s.job
	if j.stage == launching {
		return nil, j.changed.Wait(t)
	}
	if j.root != nil && !s.kill.Kill {
		if j.stage == running && !j.detached && t.Node.Now() < s.deadline {
			// The warning has a task of its own, so a member that is cut off does not spare the others.
			if !s.warned {
				t.Node.Spawn(&warning{Group: j.root.PID})
				s.warned = true
			}
			_ = j.changed.Wait(t)
			return nil, t.WakeAt(s.deadline)
		}
		s.kill = proc.Tally{Job: j.root.Job, Kill: true}
	}
	if j.root != nil {
		if _, err := s.kill.Serve(t); err != nil {
			return nil, err
		}
	}
	s.finished = true
	j.changed.WakeAll()
	return nil, nil
}

// warning sends SIGTERM to a process group.
type warning struct {
	Group proc.PID
	ask   node.Ask
}

func (w *warning) Serve(t *node.Task) (any, error) {
	return nil, proc.SignalGroup(t, &w.ask, w.Group, abi.SigInfo{Signal: abi.SIGTERM, Code: abi.SI_KERNEL})
}
