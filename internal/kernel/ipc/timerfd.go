package ipc

import (
	"encoding/binary"
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*timerFD)(nil), SetTimer{}, Timer{}) }

// timerFD has no task of its own: expiries are counted when somebody looks, and whoever waits for one
// sets their own alarm. So a timer that nobody watches keeps no kernel awake.
type timerFD struct {
	caps.Notifier
	fs.AnonymousInode
	Counter
	// base is the clock that it was made with, and by the one that due is by. A length of time is always monotonic.
	base, by node.Clock
	timeline *node.Timeline // of those clocks, or nil
	due      int64          // or machine.Never
	interval int64
	expiries uint64
	// cancelOnSet has a read fail once if the date has jumped, which it had done jumps times.
	cancelOnSet, canceled bool
	jumps                 uint64
}

// NewTimerFD makes a timerfd on n.
func NewTimerFD(n *node.Node, timeline *node.Timeline, base node.Clock, flags uint32) caps.Ticket {
	timer := &timerFD{timeline: timeline, base: base, due: machine.Never}
	return NewRoamer(n, timer, flags&abi.O_NONBLOCK|abi.O_RDWR, "anon_inode:[timerfd]")
}

func (f *timerFD) catchUp(n *node.Node, now int64) {
	if now < f.due {
		return
	}
	if f.expiries == 0 {
		onset := n.Now()
		if f.timeline == nil {
			onset -= now - f.due
		}
		f.Activity.Onsets.NoteAt(onset, abi.POLLIN)
		f.Activity.Arrived()
	}
	if f.interval == 0 {
		f.expiries, f.due = 1, machine.Never
		return
	}
	late := now - f.due
	f.expiries += uint64(late/f.interval) + 1
	f.due = now + f.interval - late%f.interval
}

// ready catches up, and reports whether a read would return.
func (f *timerFD) ready(n *node.Node) bool {
	if f.cancelOnSet && f.jumps != n.DateJumps() {
		f.canceled, f.jumps = true, n.DateJumps()
		f.Activity.Arrived()
	}
	f.catchUp(n, n.ReadOn(f.timeline, f.by))
	return f.expiries > 0 || f.canceled
}

func (f *timerFD) await(t *node.Task) error {
	if f.cancelOnSet { // only a task that has an alarm hears of a jump
		const year = 365 * 24 * 3600 * node.Second
		return t.WakeBy(node.Realtime, min(f.due, t.Node.Date()+year))
	}
	return t.WakeOn(f.timeline, f.by, f.due)
}

func (f *timerFD) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if size < countSize {
		return nil, abi.EINVAL
	}
	if !f.ready(t.Node) {
		if err := f.Activity.Wait(t, c.Nonblocking()); err != node.ErrWait {
			return nil, err
		}
		return nil, f.await(t)
	}
	count, canceled := f.expiries, f.canceled
	f.expiries, f.canceled = 0, false
	f.Activity.Departed()
	if canceled {
		return nil, abi.ECANCELED
	}
	return binary.LittleEndian.AppendUint64(nil, count), nil
}

func (f *timerFD) Poll(t *node.Task) caps.Readiness {
	if !f.ready(t.Node) {
		_ = f.await(t)
	}
	return f.Activity.Report(t, If(f.expiries > 0 || f.canceled, abi.POLLIN))
}

// Facts leaves out the clock and the flags, of which only the effects are kept.
func (f *timerFD) Facts(n *node.Node) string {
	timer := f.read(n)
	return fmt.Sprintf("ticks: %d\nit_value: (%d, %d)\nit_interval: (%d, %d)\n",
		f.expiries, timer.Value/node.Second, timer.Value%node.Second, timer.Interval/node.Second, timer.Interval%node.Second)
}

func (f *timerFD) read(n *node.Node) Timer {
	now := n.ReadOn(f.timeline, f.by)
	if f.catchUp(n, now); f.due == machine.Never {
		return Timer{Interval: f.interval}
	}
	return Timer{f.interval, f.due - now}
}

// Timer is a struct itimerspec, in nanoseconds. A Value of zero is a timer that is off.
type Timer struct{ Interval, Value int64 }

// SetTimer is the Operation of timerfd_settime, and with no New that of timerfd_gettime. Its answer
// is the Timer as it was.
type SetTimer struct {
	New                   *Timer
	Absolute, CancelOnSet bool
}

// Apply implements caps.Operation.
func (s SetTimer) Apply(t *node.Task, d *caps.Description) (any, error) {
	f, ok := d.File().(*timerFD)
	if !ok {
		return nil, abi.EINVAL
	}
	old := f.read(t.Node)
	switch {
	case s.New == nil:
		return old, nil
	case !d.Cap.Rights.Has(caps.MayWrite):
		return nil, abi.EBADF
	case s.New.Value == 0:
		f.due = machine.Never
	case s.Absolute:
		f.by, f.due = f.base, s.New.Value
	default:
		f.by, f.due = node.Monotonic, t.Node.ReadOn(f.timeline, node.Monotonic)+s.New.Value
	}
	f.interval, f.expiries = s.New.Interval, 0
	f.cancelOnSet = s.CancelOnSet && s.Absolute && f.base == node.Realtime && f.timeline == nil
	f.canceled, f.jumps = false, t.Node.DateJumps()
	f.Activity.Departed()
	return old, nil
}
