package terminal

import (
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Control)(nil), Reply{}) }

// Control is the Operation of a terminal's ioctls, on either side. Its answer is a Reply.
type Control struct {
	Command uint32
	Caller  caps.Caller
	// HasTerminal says that the caller has a controlling terminal.
	HasTerminal bool
	// Faults says that the argument is at a bad address.
	Faults bool
	// The command takes one of these.
	Modes  abi.Termios
	Narrow *abi.Termio
	Size   abi.Winsize
	Number int32
	// Session is that of the group which TIOCSPGRP names, or 0 if there is none.
	Session int32

	admission, signals node.Round
	applied            bool
}

// A Reply is what a Control found out.
type Reply struct {
	// Bytes are for the guest's argument to point at.
	Bytes []byte
	// Terminal names the terminal.
	Terminal node.Name
}

// Apply implements caps.Operation.
func (op *Control) Apply(t *node.Task, d *caps.Description) (any, error) {
	var tty *terminal
	m, onMaster := d.File().(*master)
	if onMaster {
		tty = m.tty
	} else if s, ok := d.File().(*slave); ok {
		tty = s.tty
	} else {
		return nil, abi.ENOTTY
	}
	if op.applied {
		return Reply{Terminal: tty.name}, op.signals.Wait()
	}
	if op.disturbs() && !onMaster {
		if err := tty.admit(t, &op.admission, op.Caller, abi.SIGTTOU); err != nil {
			return nil, err
		}
	}
	if tty.hungUp && op.Command == abi.TIOCSPGRP {
		return nil, abi.ENOTTY
	} else if tty.hungUp {
		return nil, abi.EIO
	} else if !onMaster && slices.Contains(ofMasters, op.Command) {
		return nil, abi.ENOTTY
	} else if op.Faults {
		return nil, abi.EFAULT
	} else if op.Command == abi.TIOCSCTTY && d.Cap.Lent() && !tty.controls(op.Caller) { // /dev/tty would outlive a revoke
		return nil, abi.EPERM
	}
	if value, err := op.query(tty, onMaster); value != nil || err != nil {
		b, _ := binary.Append(nil, binary.LittleEndian, value)
		return Reply{Bytes: b}, err
	}
	if err := op.change(t, tty, onMaster); err != nil {
		return nil, err
	}
	op.applied = true
	return Reply{Terminal: tty.name}, op.signals.Wait()
}

var ofMasters = []uint32{abi.TIOCGPTN, abi.TIOCSPTLCK, abi.TIOCGPTLCK, abi.TIOCPKT, abi.TIOCGPKT}

// disturbs reports whether the command is only for the foreground.
func (op *Control) disturbs() bool {
	switch op.Command {
	case abi.TCSETS, abi.TCSETSW, abi.TCSETSF, abi.TCFLSH, abi.TCXONC, abi.TCSBRK, abi.TCSBRKP, abi.TIOCSPGRP, abi.TIOCSETD, abi.TIOCSBRK, abi.TIOCCBRK:
		return true
	}
	return false
}

// query returns the value that the command asks for, or nil if it is another kind of command.
func (op *Control) query(tty *terminal, onMaster bool) (any, error) {
	switch op.Command {
	case abi.TCGETS:
		return tty.modes, nil
	case abi.TCGETA:
		return tty.modes.Narrow(), nil
	case abi.TCGETS2:
		return struct {
			abi.Termios
			In, Out uint32
		}{tty.modes, 38400, 38400}, nil
	case abi.TIOCGWINSZ:
		return tty.size, nil
	case abi.TIOCOUTQ: // output is at the master as soon as it is written
		return int32(0), nil
	case abi.TIOCGPTN:
		return int32(tty.id.Number()), nil
	case abi.TIOCGPTLCK:
		return truth(tty.locked), nil
	case abi.TIOCGPKT:
		return truth(tty.packets.on), nil
	case abi.TIOCGEXCL:
		return truth(*tty.exclusiveSide(onMaster)), nil
	case abi.TIOCGETD: // N_TTY is the only discipline
		return int32(0), nil
	case abi.TIOCGSOFTCAR:
		return truth(tty.modes.Control&abi.CLOCAL != 0), nil
	case abi.TIOCGPGRP:
		return tty.foreground, refuseUnless(onMaster || tty.controls(op.Caller), abi.ENOTTY)
	case abi.TIOCGSID:
		return tty.session, refuseUnless(onMaster && tty.session != 0 || tty.controls(op.Caller), abi.ENOTTY)
	}
	return nil, nil
}

func truth(condition bool) uint32 { return ipc.If(condition, 1) }

func (tty *terminal) exclusiveSide(onMaster bool) *bool {
	if onMaster {
		return &tty.exclusive.master
	}
	return &tty.exclusive.slave
}

func refuseUnless(condition bool, refusal abi.Errno) error {
	if condition {
		return nil
	}
	return refusal
}

func (op *Control) change(t *node.Task, tty *terminal, onMaster bool) error {
	switch op.Command {
	case abi.TCSETSF:
		tty.flushInput(t.Node)
		fallthrough
	case abi.TCSETS, abi.TCSETSW:
		if op.Narrow != nil {
			op.Modes = tty.modes.With(*op.Narrow)
		}
		tty.setModes(t.Node, op.Modes)
	case abi.TCSBRK, abi.TCSBRKP, abi.TIOCSBRK, abi.TIOCCBRK: // there is no line to break, and nothing to drain
	case abi.TCFLSH:
		return tty.flush(t.Node, op.Number, onMaster)
	case abi.TCXONC:
		return tty.controlFlow(t.Node, op.Number)
	case abi.TIOCSWINSZ:
		if tty.size != op.Size {
			tty.size = op.Size
			tty.send(t, &op.signals, -tty.foreground, abi.SIGWINCH)
		}
	case abi.TIOCSPTLCK:
		tty.locked = op.Number != 0
	case abi.TIOCPKT:
		if on := op.Number != 0; on != tty.packets.on {
			tty.packets = packetMode{on: on}
		}
	case abi.TIOCEXCL, abi.TIOCNXCL:
		*tty.exclusiveSide(onMaster) = op.Command == abi.TIOCEXCL
	case abi.TIOCSETD:
		return refuseUnless(op.Number == 0, abi.EINVAL)
	case abi.TIOCSSOFTCAR:
		tty.modes.Control = tty.modes.Control&^abi.CLOCAL | ipc.If(op.Number != 0, abi.CLOCAL)
	default:
		return op.changeSession(t, tty)
	}
	return nil
}

// controlFlow is tcflow. Only TCOON undoes TCOOFF, and it undoes nothing else.
func (tty *terminal) controlFlow(n *node.Node, action int32) error {
	switch action {
	case abi.TCOOFF, abi.TCOON:
		if off := action == abi.TCOOFF; off != tty.suspended {
			tty.suspended = off
			tty.setStopped(n, off)
		}
	case abi.TCIOFF, abi.TCION:
		if key := tty.modes.Keys[[...]int{abi.VSTOP, abi.VSTART}[action-abi.TCIOFF]]; key != 0 && !tty.suspended && tty.watched() {
			tty.output.Put(n, []byte{key})
			tty.activity.Arrived()
		}
	default:
		return abi.EINVAL
	}
	return nil
}

func (tty *terminal) flush(n *node.Node, which int32, onMaster bool) error {
	switch {
	case which < abi.TCIFLUSH || which > abi.TCIOFLUSH:
		return abi.EINVAL
	case which == abi.TCOFLUSH:
	case onMaster:
		tty.output.Clear(n)
		tty.activity.Departed()
	default:
		tty.flushInput(n)
	}
	if which != abi.TCIFLUSH && !onMaster {
		tty.tellMaster(abi.TIOCPKT_FLUSHWRITE, 0)
	}
	return nil
}
