package terminal

import (
	"slices"

	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*master)(nil), (*slave)(nil), (*progress)(nil)) }

// progress is what a call on either side remembers between steps.
type progress struct {
	signals  node.Round
	typed    int   // by a write to the master, which now waits for its signal
	seen     int   // bytes of input, when deadline was set
	deadline int64 // of VTIME
}

func progressOf(c *caps.Call) *progress {
	if c.State == nil {
		c.State = new(progress)
	}
	return c.State.(*progress)
}

// master is the side of the keyboard and the screen.
type master struct {
	fs.PtmxInode
	tty *terminal
}

func (m *master) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	tty := m.tty
	switch {
	case tty.packets.untold != 0:
		news := tty.packets.untold
		tty.packets.untold = 0
		return []byte{news}, nil
	case tty.output.Len() > 0 && tty.packets.on:
		tty.activity.Departed()
		return append([]byte{0}, tty.output.Take(t.Node, size-1)...), nil
	case tty.output.Len() > 0:
		tty.activity.Departed()
		return tty.output.Take(t.Node, size), nil
	case tty.slaveClosed:
		return nil, abi.EIO
	}
	return nil, tty.activity.Wait(t, c.Nonblocking())
}

// Write types keys, up to the first that sends a signal.
func (m *master) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	tty, p := m.tty, progressOf(c)
	for p.typed < len(data) && p.signals.Len() == 0 && (!tty.inputFull() || tty.signalOf(data[p.typed]) != 0) {
		if signal := tty.press(t.Node, data[p.typed]); signal != 0 {
			tty.send(t, &p.signals, -tty.foreground, signal)
		}
		p.typed++
		tty.activity.Onsets.Note(t.Node, abi.POLLIN)
		tty.activity.Arrived()
	}
	if p.typed == 0 {
		return 0, tty.activity.Wait(t, c.Nonblocking())
	}
	return p.typed, p.signals.Wait()
}

func (tty *terminal) inputFull() bool { return tty.input.Len()+len(tty.lines) >= queueSize }

func (m *master) Stat(*node.Task, *caps.Call) (abi.Stat, error) { return fs.MasterStat(m.tty.id), nil }

// Terminal tells package fs that it is no pipe.
func (*master) Terminal() {}

func (m *master) Facts(*node.Node) string { return fmt.Sprintf("tty-index:\t%d\n", m.tty.id.Number()) }

func (m *master) Unread() (int, error) { return m.tty.output.Len(), nil }

func (m *master) Poll(t *node.Task) caps.Readiness {
	tty := m.tty
	return tty.activity.Report(t, ipc.If(tty.packets.untold != 0, abi.POLLIN|abi.POLLPRI)|
		ipc.If(tty.output.Len() > 0, abi.POLLIN)|ipc.If(!tty.inputFull(), abi.POLLOUT)|ipc.If(tty.slaveClosed, abi.POLLHUP))
}

// Close hangs up.
func (m *master) Close(t *node.Task, c *caps.Call) error {
	tty, s, signals := m.tty, part.Of(t.Node), &progressOf(c).signals
	if !tty.hungUp {
		tty.hungUp, tty.packets = true, packetMode{}
		delete(s.numbered, tty.id)
		tty.flushInput(t.Node)
		tty.output.Clear(t.Node)
		tty.activity.Changed()
		tty.send(t, signals, tty.session, abi.SIGHUP, abi.SIGCONT)
		if tty.lent && tty.foreground != tty.session { // as the user's shell would
			tty.send(t, signals, -tty.foreground, abi.SIGHUP, abi.SIGCONT)
		}
		if tty.lent || tty.session == 0 { // any other stays for its leader's Release, which tells the foreground
			delete(s.named, tty.name)
		}
	}
	return signals.Wait()
}

// slave is the side that programs run on.
type slave struct{ tty *terminal }

func (s *slave) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	tty, p := s.tty, progressOf(c)
	if err := tty.admit(t, &p.signals, c.Caller, abi.SIGTTIN); err != nil || tty.hungUp {
		return nil, err
	} else if err := tty.activity.AwaitHeld(t, !c.Nonblocking()); err != nil {
		return nil, err
	}
	if tty.local(abi.ICANON) {
		if len(tty.lines) == 0 {
			return nil, tty.activity.Wait(t, c.Nonblocking())
		}
		size = min(size, tty.lines[0].length)
		if tty.lines[0].length -= size; tty.lines[0].length == 0 {
			tty.lines = tty.lines[1:]
		}
	} else if err := tty.awaitRaw(t, p, size, c.Nonblocking()); err != nil {
		return nil, err
	}
	tty.activity.Departed()
	return tty.input.Take(t.Node, size), nil
}

// Typed returns the input, for those who lend it. A slave is no ipc.Source itself, since a splice knows nothing of job control.
func (s *slave) Typed() ipc.Source { return typed{s.tty} }

type typed struct{ tty *terminal }

func (in typed) Activity() *ipc.Activity { return &in.tty.activity }
func (in typed) MadeRoom(*node.Node)     {}

func (in typed) Rewind(n *node.Node, data []byte) {
	if in.tty.input.PutFirst(n, data); in.tty.local(abi.ICANON) {
		in.tty.lines = slices.Insert(in.tty.lines, 0, line{length: len(data)})
	}
	in.tty.activity.Arrived()
}

// awaitRaw returns nil when VMIN and VTIME let a read take what there is, be it nothing.
func (tty *terminal) awaitRaw(t *node.Task, p *progress, size int, nonblocking bool) error {
	least, timeout := int(tty.modes.Keys[abi.VMIN]), int64(tty.modes.Keys[abi.VTIME])*100*node.Millisecond
	have, now := tty.input.Len(), t.Node.Now()
	if have >= min(max(least, 1), size) || least == 0 && timeout == 0 {
		return nil
	}
	err := tty.activity.Wait(t, nonblocking)
	switch {
	case err != node.ErrWait && have > 0:
		return nil
	case err != node.ErrWait, timeout == 0, least > 0 && have == 0:
		return err
	case p.deadline == 0 || have > p.seen:
		p.deadline, p.seen = now+timeout, have
	case now >= p.deadline:
		return nil
	}
	return t.WakeAt(p.deadline)
}

func (s *slave) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	tty, p := s.tty, progressOf(c)
	if tty.local(abi.TOSTOP) || p.signals.Len() > 0 {
		if err := tty.admit(t, &p.signals, c.Caller, abi.SIGTTOU); err != nil {
			return 0, err
		}
	}
	switch {
	case tty.hungUp && tty.lent:
		return len(data), nil
	case tty.hungUp:
		return 0, abi.EIO
	case !tty.writable():
		return 0, tty.activity.Wait(t, c.Nonblocking())
	case tty.screen != nil && tty.screen.BeforeShow(t) != nil:
		return 0, node.ErrWait
	default:
		data = data[:min(len(data), queueSize-tty.output.Len())]
	}
	tty.show(t.Node, data)
	tty.activity.Onsets.Note(t.Node, abi.POLLIN)
	tty.activity.Arrived()
	return len(data), nil
}

// WriteUnseen implements caps.Blind.
func (s *slave) WriteUnseen(size int) (int, error) {
	if s.tty.hungUp && !s.tty.lent {
		return 0, abi.EIO
	}
	return 0, refuseUnless(size == 0, abi.EFAULT)
}

func (tty *terminal) writable() bool { return !tty.stopped && tty.output.Len() < queueSize }

func (s *slave) Stat(*node.Task, *caps.Call) (abi.Stat, error) { return s.tty.stat, nil }

// Inode implements fs.Unnamed.
func (s *slave) Inode() *abi.Stat { return &s.tty.stat }

// Terminal is as for a master.
func (*slave) Terminal() {}

func (s *slave) Unread() (int, error) {
	return s.tty.input.Len() + s.tty.activity.Held(), refuseUnless(!s.tty.hungUp, abi.EIO)
}

func (s *slave) Poll(t *node.Task) caps.Readiness {
	tty, least := s.tty, 1
	if keys := &tty.modes.Keys; !tty.local(abi.ICANON) && keys[abi.VTIME] == 0 {
		least = max(least, int(keys[abi.VMIN]))
	}
	return tty.activity.Report(t, ipc.If(len(tty.lines) > 0 || tty.input.Len()+tty.activity.Held() >= least, abi.POLLIN)|
		ipc.If(tty.writable(), abi.POLLOUT)|ipc.If(tty.hungUp, abi.POLLIN|abi.POLLOUT|abi.POLLERR|abi.POLLHUP))
}

func (s *slave) Close(*node.Task, *caps.Call) error {
	if s.tty.slaves--; s.tty.slaves == 0 {
		s.tty.slaveClosed = true
		s.tty.activity.Changed()
	}
	return nil
}

// Locks is for package fs.
func (s *slave) Locks() *fs.StreamLocks { return &s.tty.slaveLocks }

// Unlock implements caps.Locker.
func (s *slave) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	return s.tty.slaveLocks.Unlock(t, process, through)
}
