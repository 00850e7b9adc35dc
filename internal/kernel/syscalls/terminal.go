package syscalls

import (
	"cmp"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declareIoctl(ioctlTerminal,
		abi.TCSETS, abi.TCSETSW, abi.TCSETSF, abi.TCGETS2, abi.TCSETS2, abi.TCSETSW2, abi.TCSETSF2,
		abi.TCGETA, abi.TCSETA, abi.TCSETAW, abi.TCSETAF,
		abi.TCSBRK, abi.TCSBRKP, abi.TCXONC, abi.TCFLSH, abi.TIOCGWINSZ, abi.TIOCSWINSZ,
		abi.TIOCSCTTY, abi.TIOCNOTTY, abi.TIOCGPGRP, abi.TIOCSPGRP, abi.TIOCGSID, abi.TIOCGPTN, abi.TIOCSPTLCK, abi.TIOCGPTLCK,
		abi.TIOCEXCL, abi.TIOCNXCL, abi.TIOCGEXCL, abi.TIOCPKT, abi.TIOCGPKT, abi.TIOCSETD, abi.TIOCGETD,
		abi.TIOCSBRK, abi.TIOCCBRK, abi.TIOCGSOFTCAR, abi.TIOCSSOFTCAR)
	declareIoctl(ioctlGetModes, abi.TCGETS)
	declareIoctl(ioctlUnsent, abi.TIOCOUTQ)
	declareIoctl(ioctlOpenPeer, abi.TIOCGPTPEER)

	codec.Register((*openTerminal)(nil), setTerminal{}, (*outputQueue)(nil))
	fs.OpenTerminal = func(device fs.Special) node.Request { return &openTerminal{Special: device} }
	terminal.Orphaned = proc.Orphaned
	terminal.Kill = func(t *node.Task, ask *node.Ask, session, target int32, info abi.SigInfo) error {
		if target < 0 {
			return proc.SignalGroupOf(t, ask, session, -target, info)
		}
		return proc.Kill(t, ask, target, info, nil)
	}
}

// jobControl describes the calling thread to a terminal.
func (c *Call) jobControl() (caps.Caller, error) {
	a, err := c.Attributes()
	if err != nil {
		return caps.Caller{}, err
	}
	caller := caps.Caller{PID: c.Thread.Process.PID, TID: c.Thread.TID, Group: a.Group, Session: a.Session, Terminal: a.Terminal, Credentials: c.Thread.Credentials}
	for _, signal := range [...]abi.Signal{abi.SIGTTIN, abi.SIGTTOU} {
		if c.Thread.Mask.Has(signal) || a.Action(signal).Handler == abi.SIG_IGN {
			caller.Deaf |= signal.Set()
		}
	}
	return caller, nil
}

// setTerminal is the Edit that changes the controlling terminal. It fails with EPERM if another thread has taken one since the caller saw last.
type setTerminal struct{ last, name node.Name }

func (s setTerminal) Apply(a *proc.Attributes) (uint64, error) {
	if a.Terminal != (node.Name{}) && a.Terminal != s.last && a.Terminal != s.name {
		return 0, abi.EPERM
	}
	a.Terminal = s.name
	return 0, nil
}

var secondAsk = stateOf[node.Ask]()

// A takeover is what a leader must do about its last terminal in order to take one.
type takeover struct {
	last                node.Name
	kept, forget, adopt node.Ask
	// These are for when another of its threads has taken a terminal meanwhile.
	describe, rivalKept, giveBack node.Ask
}

var takingOver = stateOf[takeover]()

// barred reports whether the leader still has that terminal.
func (o *takeover) barred(t *node.Task, last node.Name) (bool, error) {
	if !o.kept.Begun() {
		o.last = last
	}
	if o.last == (node.Name{}) {
		return false, nil
	}
	return node.Do[bool](t, &o.kept, o.last.Home, terminal.Kept{Terminal: o.last})
}

// finish follows the taking of a terminal, and makes it the leader's. If that has another by now, it gives this one back and fails with EPERM.
func (o *takeover) finish(t *node.Task, leader proc.PID, taken node.Name) error {
	if o.last != (node.Name{}) && o.last != taken {
		if err := o.forget.Do(t, o.last.Home, terminal.Forget{Terminal: o.last}); err != nil {
			return err
		}
	}
	if _, err := proc.Change(t, &o.adopt, leader, setTerminal{o.last, taken}); err != abi.EPERM {
		return err
	}
	now, err := proc.Describe(t, &o.describe, leader)
	if err != nil {
		return err
	}
	rival := now.Attributes.Terminal
	if kept, err := node.Do[bool](t, &o.rivalKept, rival.Home, terminal.Kept{Terminal: rival}); err != nil {
		return err
	} else if kept {
		return cmp.Or[error](o.giveBack.Do(t, taken.Home, terminal.Forget{Terminal: taken}), abi.EPERM)
	}
	*o = takeover{last: rival, kept: o.rivalKept}
	return o.finish(t, leader, taken)
}

// outputQueue is the Operation of TIOCOUTQ, whose number is also that of SIOCOUTQ.
type outputQueue struct{ ofSocket socket.Unsent }

func (op *outputQueue) Apply(t *node.Task, d *caps.Description) (any, error) {
	if size, err := op.ofSocket.Apply(t, d); err != abi.ENOTSOCK {
		return size, err
	}
	reply, err := (&terminal.Control{Command: abi.TIOCOUTQ}).Apply(t, d)
	if err != nil {
		return nil, err
	}
	return int32(binary.LittleEndian.Uint32(reply.(terminal.Reply).Bytes)), nil
}

func ioctlUnsent(c *Call) (uint64, error) { return ioctlNumber(new(outputQueue))(c) }

// noTerminal is the last root that was found to be none, as it then never is.
type noTerminal struct{ cap caps.Cap }

type askedForModes struct{ cap caps.Cap }

var (
	noTerminalPart = node.NewPart(func(*node.Node) *noTerminal { return new(noTerminal) })
	askingForModes = stateOf[askedForModes]()
)

// ioctlGetModes is isatty, which each part of a compiler asks of the same stderr, mostly on another kernel.
func ioctlGetModes(c *Call) (result uint64, err error) {
	known, asked := noTerminalPart.Of(c.Node), askingForModes(c)
	if !c.Ask.Begun() {
		if asked.cap, err = c.Files().Lookup(c.Task, c.Int(0)); err != nil {
			return 0, err
		} else if asked.cap == known.cap {
			return 0, abi.ENOTTY
		}
	}
	if result, err = ioctlTerminal(c); err == abi.ENOTTY && !asked.cap.Derived {
		known.cap = asked.cap
	}
	return result, err
}

func ioctlTerminal(c *Call) (uint64, error) {
	op := &terminal.Control{Command: uint32(c.Args[1])}
	if !c.Ask.Begun() {
		if err := loadTerminalControl(c, op); err == abi.EFAULT {
			op.Faults = true
		} else if err != nil {
			return 0, err
		}
	}
	reply, err := apply[terminal.Reply](c, op)
	switch {
	case err != nil:
		return 0, err
	case op.Command == abi.TIOCSCTTY:
		return 0, takingOver(c).finish(c.Task, c.Thread.Process.PID, reply.Terminal)
	case op.Command == abi.TIOCNOTTY:
		_, err := c.Edit(&takingOver(c).adopt, setTerminal{last: takingOver(c).last})
		return 0, onlyWaiting(err) // a terminal that has been taken since stays
	case op.Command == abi.TIOCGPTN:
		c.Thread.Process.NoteReading("the number of a terminal")
	case op.Command == abi.TIOCGPGRP || op.Command == abi.TIOCGSID:
		if reply.Bytes, err = c.showPIDAt(reply.Bytes); err != nil {
			return 0, err
		}
	}
	c.Mem.Write(c.Args[2], reply.Bytes)
	return 0, nil
}

func loadTerminalControl(c *Call, op *terminal.Control) (err error) {
	if op.Caller, err = c.jobControl(); err != nil {
		return err
	}
	switch op.Command {
	case abi.TIOCSCTTY:
		op.HasTerminal, err = takingOver(c).barred(c.Task, op.Caller.Terminal)
	case abi.TIOCNOTTY:
		takingOver(c).last = op.Caller.Terminal
	case abi.TCSETS2, abi.TCSETSW2, abi.TCSETSF2: // the speeds mean nothing
		op.Command -= abi.TCSETS2 - abi.TCSETS
		fallthrough
	case abi.TCSETS, abi.TCSETSW, abi.TCSETSF:
		return c.Load(c.Args[2], &op.Modes)
	case abi.TCSETA, abi.TCSETAW, abi.TCSETAF:
		op.Command, op.Narrow = op.Command-(abi.TCSETA-abi.TCSETS), new(abi.Termio)
		return c.Load(c.Args[2], op.Narrow)
	case abi.TIOCSWINSZ:
		return c.Load(c.Args[2], &op.Size)
	case abi.TIOCSPTLCK, abi.TIOCPKT, abi.TIOCSETD, abi.TIOCSSOFTCAR:
		return c.Load(c.Args[2], &op.Number)
	case abi.TIOCSPGRP:
		return loadForeground(c, op)
	}
	op.Number = int32(c.Args[2])
	return err
}

// loadForeground finds the session of the group that is named. As on Linux, a process may stand for the group that it is yet to lead.
func loadForeground(c *Call, op *terminal.Control) (err error) {
	if err := c.Load(c.Args[2], &op.Number); err != nil || op.Number <= 0 {
		return err
	} else if err := c.Thread.TakePIDs(&op.Number); err != nil {
		return err
	}
	op.Session, err = node.Do[proc.PID](c.Task, secondAsk(c), c.Node.ID, &proc.FindSession{ID: op.Number})
	return onlyWaiting(err)
}

func ioctlOpenPeer(c *Call) (uint64, error) {
	flags := uint32(c.Args[2])
	opened, err := apply[terminal.Opened](c, terminal.Open{Flags: flags & (abi.O_ACCMODE | abi.O_NONBLOCK), Privileged: c.Thread.Capable(abi.CAP_SYS_ADMIN)})
	if err != nil {
		return 0, err
	}
	c.Changed = true
	return c.InstallOne(secondAsk(c), flags, opened.Ticket)
}

// openTerminal opens /dev/ptmx, /dev/tty or /dev/pts/N. Its answer is a caps.Ticket.
type openTerminal struct {
	fs.Special
	describe, open node.Ask
	takeover       takeover
}

func (o *openTerminal) Serve(t *node.Task) (any, error) {
	if o.Stat.Rdev == fs.PtmxDevice {
		return node.Do[caps.Ticket](t, &o.open, t.Node.ID, terminal.NewMaster{Devpts: o.Terminal, Flags: o.Flags, Owner: o.Opener.UID})
	}
	opener, err := proc.Describe(t, &o.describe, o.PID)
	if err != nil {
		return nil, err
	}
	a, none := opener.Attributes, node.Name{}
	open := terminal.Open{ID: o.Terminal, Flags: o.Flags, Session: a.Session, Privileged: a.Credentials.Capable(abi.CAP_SYS_ADMIN)}
	if o.Flags&abi.O_NOCTTY == 0 && a.Session == o.PID && o.Stat.Rdev != fs.TTYDevice {
		barred, err := o.takeover.barred(t, a.Terminal)
		if err != nil {
			return nil, err
		}
		open.Adopt = !barred
	}
	home := open.ID.Home(t.Node)
	if o.Stat.Rdev == fs.TTYDevice {
		if open.Name, home = a.Terminal, a.Terminal.Home; a.Terminal == none {
			return nil, abi.ENXIO
		}
	}
	opened, err := node.Do[terminal.Opened](t, &o.open, home, open)
	if err == nil && opened.Adopted != none {
		err = onlyWaiting(o.takeover.finish(t, o.PID, opened.Adopted)) // it is open, even if it has been given back
	}
	return opened.Ticket, err
}
