package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// Each thread has its own credentials, as in Linux, where it is libc that has all of them follow a setuid. They are in its
// Context, so they move with it and no check of its own asks anybody. Those of the first thread stand for the process
// when another signals or inspects it, and so the home has a copy.

func init() { codec.Register(publishCredentials{}) }

// Become gives the thread other credentials, once its home knows. It may return ErrWait, and must then be given the same again.
func (t *Thread) Become(ask *node.Ask, next *cred.Credentials) error {
	p := t.Process
	if r := (publishCredentials{p.PID, next, t.TID == p.PID, next.Differs(t.Credentials)}); r.Differs || r.First && (next != nil || t.Credentials != nil) {
		if err := ask.Do(t.Task, p.Home, r); err != nil {
			return err
		}
	}
	t.Credentials = next
	return nil
}

type publishCredentials struct {
	PID            PID
	Credentials    *cred.Credentials
	First, Differs bool
}

func (r publishCredentials) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	return nil, p.edit(t, func(a *Attributes) error {
		if r.First {
			a.Credentials = r.Credentials
		}
		if r.Differs {
			a.Undumpable, p.deathWish = true, 0
		}
		return nil
	})
}

// MayBeInspectedBy reports whether a thread of another process may look into this one.
func (a *Attributes) MayBeInspectedBy(by *cred.Credentials) bool {
	return by.MayInspect(a.Credentials, !a.Undumpable)
}

// A Sender is the guest who sends a signal. nil stands for the kernel, and for whoever may signal anybody.
type Sender struct {
	PID, Session, Reaper PID
	Credentials          *cred.Credentials
	// Queued is how many signals wait for the target's user, once that has been counted (users.go).
	Queued *uint64
}

// permit refuses a signal to a thread of a process. The session matters only for SIGCONT.
func (s *Sender) permit(signal abi.Signal, pid, session PID, target *cred.Credentials) error {
	if s == nil || s.PID == pid || s.Credentials.MaySignal(target) || signal == abi.SIGCONT && s.Session == session {
		return nil
	}
	return abi.EPERM
}

func (s *Sender) permitProcess(signal abi.Signal, pid PID, a *Attributes) error {
	return s.permit(signal, pid, a.Session, a.Credentials)
}
