package ipc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// state is this package's part of a kernel.
type state struct {
	buffered uint64 // bytes in all Buffers
	lasting  int    // bytes that Hold has paid for
	fifos    map[fifoKey]*pipe
}

var part = node.NewPart(func(*node.Node) *state { return &state{fifos: map[fifoKey]*pipe{}} })

// Leftovers is zero on a kernel that is home to no buffered byte and no open FIFO.
func Leftovers(n *node.Node) int { return int(part.Of(n).buffered) + len(part.Of(n).fifos) }

// Spare returns ENOMEM when too much of the kernel's memory is in Buffers. Each file bounds its own,
// but nothing bounds the number of files.
func Spare(n *node.Node) error {
	if limit := n.Self().MostBuffered(); limit > 0 && part.Of(n).buffered > limit {
		return abi.ENOMEM
	}
	return nil
}

// Plentiful reports whether so little is in Buffers that one may take more than its usual bound, and nobody be refused for that.
// That is up to a sixteenth of the kernel's memory, as with Linux's tcp_mem.
func Plentiful(n *node.Node) bool { return PlentifulWith(n, 0) }

// PlentifulWith is Plentiful once so many more bytes have come.
func PlentifulWith(n *node.Node, more int) bool {
	limit := n.Self().MostBuffered()
	return limit == 0 || part.Of(n).buffered+uint64(more) < limit/4
}

// Buffered is the bytes in all Buffers.
func Buffered(n *node.Node) uint64 { return part.Of(n).buffered }

// A Buffer is a queue of bytes. It must be emptied before it is forgotten.
type Buffer struct {
	bytes      []byte
	travelling bool // see Leave
}

// Len is the number of bytes queued.
func (b *Buffer) Len() int { return len(b.bytes) }

// Bytes are those queued, oldest first.
func (b *Buffer) Bytes() []byte { return b.bytes }

// Put adds a copy of data.
func (b *Buffer) Put(n *node.Node, data []byte) {
	if len(data) > cap(b.bytes)-len(b.bytes) { // append would add only a quarter to a long one, and copy each byte five times
		b.bytes = slices.Grow(b.bytes, len(b.bytes)+len(data))
	}
	b.bytes = append(b.bytes, data...)
	part.Of(n).buffered += uint64(len(data))
}

// PutFirst adds a copy of data before all else.
func (b *Buffer) PutFirst(n *node.Node, data []byte) {
	b.bytes = slices.Concat(data, b.bytes)
	part.Of(n).buffered += uint64(len(data))
}

// Take removes at most size bytes. They are never written to again.
func (b *Buffer) Take(n *node.Node, size int) []byte {
	size = min(size, len(b.bytes))
	taken := b.bytes[:size:size]
	if b.bytes = b.bytes[size:]; len(b.bytes) == 0 {
		b.bytes = nil
	}
	part.Of(n).buffered -= uint64(size)
	return taken
}

// Clear removes everything.
func (b *Buffer) Clear(n *node.Node) { b.Take(n, b.Len()) }

// Activity is where calls and polls wait for a file to change. They are woken in the order in which
// they came, and those that find nothing queue up again in that order, so no waiter starves.
type Activity struct {
	Onsets caps.OnsetLog
	// Outside, unless it is zero, says who changes the file, where no guest does.
	Outside              node.Awaited
	waiters              node.Queue
	arrivals, departures uint64
	held                 int  // see Hold
	full                 bool // see NoteRoom
	lent, wanted         bool // see Lend
}

// AwaitHeld waits while a splice or a read holds bytes of the stream. That is not long, so even a call that must not
// block waits, as it does for a pipe's mutex on Linux. A signal has it fail only if it blocks, and otherwise start again.
func (a *Activity) AwaitHeld(t *node.Task, blocks bool) error {
	switch {
	case a.held == 0:
		return nil
	case t.Interrupted() && !blocks:
		return abi.ERESTARTNOINTR
	}
	a.wantHeld()
	return a.waiters.WaitInterruptibly(t)
}

// OutwaitHeld is AwaitHeld for a call that must not fail. What it puts back then goes before what was held.
func (a *Activity) OutwaitHeld(t *node.Task) error {
	if a.held > 0 {
		a.wantHeld()
		return a.waiters.Wait(t)
	}
	return nil
}

// Hold says that so many bytes have been taken and may be put back. They still take up room, and count as unread.
func (a *Activity) Hold(count int) { a.held = count }

// Lend is Hold for one who keeps the bytes until they are Wanted.
func (a *Activity) Lend(count int) { a.held, a.lent = count, true }

// Wanted reports whether a reader waits for the bytes that are lent. It has t woken when that changes.
func (a *Activity) Wanted(t *node.Task) bool {
	_ = a.waiters.Wait(t)
	return a.wanted
}

func (a *Activity) wantHeld() {
	if a.lent && !a.wanted {
		a.wanted = true
		a.waiters.WakeAll()
	}
}

// Held is that count, until Release.
func (a *Activity) Held() int { return a.held }

// Release wakes the other readers.
func (a *Activity) Release() {
	a.held, a.lent, a.wanted = 0, false, false
	a.waiters.WakeAll()
}

// Arrived says that there is more to read.
func (a *Activity) Arrived() {
	a.arrivals++
	a.waiters.WakeAll()
}

// Departed says that there is more room to write.
func (a *Activity) Departed() {
	a.departures++
	a.waiters.WakeAll()
}

// Wake is Departed for a pipe or a TCP connection, where room is an edge only if there had been none.
func (a *Activity) Wake() { a.waiters.WakeAll() }

// Full reports what NoteRoom was last told.
func (a *Activity) Full() bool { return a.full }

// NoteRoom finds those edges. It must follow each write, even one that must wait, and go before each Report.
func (a *Activity) NoteRoom(some bool) {
	if some && a.full {
		a.departures++
	}
	a.full = !some
}

// Changed says that something has happened which concerns readers and writers alike.
func (a *Activity) Changed() {
	a.arrivals++
	a.Departed()
}

// Wait waits interruptibly for the next change, or returns EAGAIN.
func (a *Activity) Wait(t *node.Task, nonblocking bool) error {
	if nonblocking {
		return abi.EAGAIN
	}
	t.Awaits(a.Outside)
	return a.waiters.WaitInterruptibly(t)
}

// Awaited reports whether a task waits for it to change.
func (a *Activity) Awaited() bool { return a.waiters.Waiting() }

// Report does the rest of caps.Poller's work, given the events.
func (a *Activity) Report(t *node.Task, events uint32) caps.Readiness {
	_ = a.waiters.Wait(t)
	if a.Outside == node.AwaitsInput { // a poll of an output mostly looks only for its end
		t.Awaits(a.Outside)
	}
	return caps.Readiness{Events: events, Arrivals: a.arrivals, Departures: a.departures, Onsets: a.Onsets.Tell()}
}

// If returns events if the condition holds, and otherwise none.
func If(condition bool, events uint32) uint32 {
	if condition {
		return events
	}
	return 0
}

// NewStat describes a new file that has no name, on a device that stands for its kind.
func NewStat(n *node.Node, device uint64, mode uint32, owner cred.Owner) abi.Stat {
	now, inode := n.Date(), n.NewName().Serial*uint64(n.Kernels())+uint64(n.ID)
	return abi.Stat{Dev: device, Ino: inode, Mode: mode, Nlink: 1, UID: owner.UID, GID: owner.GID, Atime: now, Mtime: now, Ctime: now}
}
