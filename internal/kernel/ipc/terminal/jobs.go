package terminal

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*signalling)(nil), (*suspension)(nil), (*Release)(nil), Kept{}, Describe{}, Description{}, Forget{})
}

// Kill sends a signal to a process, or to a group if target is negative. The package above, which
// knows processes, sets it. A terminal's signals are the kernel's, and need no right. So it spares a group of another
// session than the terminal's, which may have the number that the foreground once had.
var Kill func(t *node.Task, ask *node.Ask, session, target int32, info abi.SigInfo) error

// Orphaned reports whether a process group is. It is set as Kill is.
var Orphaned func(t *node.Task, ask *node.Ask, group int32) (bool, error)

// send adds to a round the sending of some signals, one after another. A target of zero is nobody.
func (tty *terminal) send(t *node.Task, round *node.Round, target int32, signals ...abi.Signal) {
	if target != 0 {
		round.Ask(t, t.Node.ID, &signalling{session: tty.session, target: target, signals: signals})
	}
}

type signalling struct {
	session, target int32
	signals         []abi.Signal
	ask             node.Ask
}

func (s *signalling) Serve(t *node.Task) (any, error) {
	for ; len(s.signals) > 0; s.signals, s.ask = s.signals[1:], (node.Ask{}) {
		if err := Kill(t, &s.ask, s.session, s.target, abi.SigInfo{Signal: s.signals[0], Code: abi.SI_KERNEL}); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// suspension signals a group in the background. It fails with EIO if the signal would not stop that.
type suspension struct {
	session, group int32
	signal         abi.Signal
	orphaned, kill node.Ask
}

func (s *suspension) Serve(t *node.Task) (any, error) {
	switch orphaned, err := Orphaned(t, &s.orphaned, s.group); {
	case err != nil:
		return nil, err
	case orphaned:
		return nil, abi.EIO
	}
	return nil, Kill(t, &s.kill, s.session, -s.group, abi.SigInfo{Signal: s.signal, Code: abi.SI_KERNEL})
}

func (tty *terminal) controls(c caps.Caller) bool {
	return tty.session != 0 && tty.name == c.Terminal
}

// admit returns nil if the caller may use the terminal. A group in the background gets a signal
// instead, and the call starts again when it has been dealt with.
func (tty *terminal) admit(t *node.Task, round *node.Round, c caps.Caller, signal abi.Signal) error {
	switch {
	case round.Len() > 0:
	case tty.hungUp || !tty.controls(c) || c.Group == tty.foreground:
		return nil
	case c.Deaf.Has(signal):
		return refuseUnless(signal == abi.SIGTTOU, abi.EIO)
	default:
		round.Ask(t, t.Node.ID, &suspension{session: c.Session, group: c.Group, signal: signal})
	}
	if err := round.Wait(); err != nil {
		return err
	}
	if _, err := round.Answer(0); err == abi.EIO {
		return err
	}
	return abi.ERESTARTSYS
}

func (op *Control) changeSession(t *node.Task, tty *terminal) error {
	leader, controls := op.Caller.PID == op.Caller.Session, tty.controls(op.Caller)
	switch {
	case op.Command == abi.TIOCSCTTY:
		if leader && controls {
			return nil
		}
		if !leader || op.HasTerminal || tty.session != 0 && (op.Number != 1 || !op.Caller.Credentials.Capable(abi.CAP_SYS_ADMIN)) {
			return abi.EPERM
		}
		tty.disown(t.Node)
		Assign(t.Node, tty.name, op.Caller.PID, op.Caller.PID)
	case !controls:
		return abi.ENOTTY
	case op.Command == abi.TIOCNOTTY:
		if leader {
			tty.release(t, &op.signals, abi.SIGHUP, abi.SIGCONT)
		}
	case op.Command != abi.TIOCSPGRP:
		return abi.ENOTTY
	case op.Number <= 0:
		return abi.EINVAL
	case op.Session == 0:
		return abi.ESRCH
	case op.Session != tty.session:
		return abi.EPERM
	default:
		tty.foreground, tty.jobControl = op.Number, true
	}
	return nil
}

func (tty *terminal) release(t *node.Task, round *node.Round, signals ...abi.Signal) {
	tty.send(t, round, -tty.foreground, signals...)
	tty.disown(t.Node)
}

// disown takes the terminal from its session. It gets a new name, so that every process that has the old one has lost it for good.
func (tty *terminal) disown(n *node.Node) {
	named := part.Of(n).named
	delete(named, tty.name)
	if tty.name, tty.session, tty.foreground, tty.leaderless = n.NewName(), 0, 0, 0; !tty.hungUp {
		named[tty.name] = tty
	}
}

// Kept is the Request, for a terminal's home, whose answer is whether those who were given that name still have the terminal, a bool.
type Kept struct{ Terminal node.Name }

// Serve implements node.Request.
func (k Kept) Serve(t *node.Task) (any, error) {
	tty := part.Of(t.Node).named[k.Terminal]
	return tty != nil && !tty.hungUp, nil
}

// Describe is the Request, for a terminal's home, whose answer is its Description.
type Describe struct{ Terminal node.Name }

// A Description is what /proc/PID/stat shows of a controlling terminal.
type Description struct {
	Device     uint64
	Foreground int32
}

// None is that of a process that has no terminal, or has lost it.
var None = Description{Foreground: -1}

// Serve implements node.Request.
func (d Describe) Serve(t *node.Task) (any, error) {
	if tty := part.Of(t.Node).named[d.Terminal]; tty != nil && !tty.hungUp {
		return Description{tty.stat.Rdev, tty.foreground}, nil
	}
	return None, nil
}

// Forget tells the home of a terminal that its leader has taken another, and so will send no Release.
type Forget struct{ Terminal node.Name }

// Serve implements node.Request.
func (f Forget) Serve(t *node.Task) (any, error) {
	if tty := part.Of(t.Node).named[f.Terminal]; tty != nil {
		tty.disown(t.Node)
	}
	return nil, nil
}

// Release is the Request, for the terminal's home, that says that its session's leader has exited.
type Release struct {
	Terminal node.Name
	Session  int32
	// Leader differs from that if it has stood in for one who is outside the chip.
	Leader int32

	signals node.Round
}

// Serve implements node.Request.
func (r *Release) Serve(t *node.Task) (any, error) {
	if tty := part.Of(t.Node).named[r.Terminal]; tty != nil && tty.session == r.Session {
		if tty.lent && (tty.foreground == tty.session || tty.foreground == r.Leader) { // another group is a command of a shell that has been killed
			tty.foreground = 0
		}
		switch {
		case tty.hungUp:
			tty.release(t, &r.signals, abi.SIGHUP, abi.SIGCONT)
		case tty.lent: // it keeps its name, until another session takes it
			tty.send(t, &r.signals, -tty.foreground, abi.SIGHUP)
			tty.leaderless, tty.session, tty.foreground = tty.session, 0, 0
		default:
			tty.release(t, &r.signals, abi.SIGHUP)
		}
	}
	return nil, r.signals.Wait()
}
