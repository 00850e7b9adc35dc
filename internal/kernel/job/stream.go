package job

import (
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

func init() { codec.Register((*input)(nil), (*output)(nil)) }

const streamDevice = 0xf

// stream is what input and output have in common. To a guest each is one end of a pipe; the other end
// is the client, when there is one.
type stream struct {
	caps.Inert
	hostFlags
	stat     abi.Stat
	activity ipc.Activity
	locks    fs.StreamLocks
	// ended says that the client's end has gone, and closed that the guests' has.
	ended, closed bool
	// seeded says that the job has a seed, so no call may show how far the client has got.
	seeded bool
}

func newStream(n *node.Node, owner cred.Owner) stream {
	return stream{stat: ipc.NewStat(n, streamDevice, abi.S_IFIFO|0o600, owner), activity: ipc.Activity{Outside: node.AwaitsClient}}
}

func (s *stream) path() string { return "pipe:[" + strconv.FormatUint(s.stat.Ino, 10) + "]" }

func (s *stream) Stat(*node.Task, *caps.Call) (abi.Stat, error) { return s.stat, nil }

// Inode implements fs.Unnamed.
func (s *stream) Inode() *abi.Stat { return &s.stat }

// adopt takes in what the client has seen of the stream's file.
func (s *stream) adopt(a message.Attributes) {
	s.stat.Mode, s.stat.Nlink = s.stat.Mode&^0o777|a.Permissions&0o777, a.Links
	s.stat.Atime, s.stat.Mtime, s.stat.Ctime = a.Atime, a.Mtime, a.Ctime
}

func (s *stream) end() {
	s.ended = true
	s.activity.Changed()
}

// input is a job's stdin.
//
// Invariant: what is buffered and what the client may still send add up to at most node.Core.UnderWay, and
// what a splice or a failed read has put back.
type input struct {
	stream
	data     ipc.Buffer
	client   machine.Peer // or 0, and then readers wait
	credit   int          // that the client has
	received int64        // from the job's owner
	earlier  int64        // from those before
	taken    int64        // by guests
	// other says that the owner has another Source than the first client had, and foreign that such a one has sent something.
	other, foreign bool
	failure        string // see message.End
	ahead          lookahead
	offset         hostOffset
	pace           pace
	source         message.Source // the owner's
	sole           bool           // see message.SoleReader
	stranded       stranded
	// returnedTo is where the bytes end that the client had removed from its pipe, and that a call has put back.
	returnedTo int64
	extents    extents
	typed      bool // see message.Source
	waiting    waitingInput
	polled     bool // a call has looked at it without waiting, before its end
	watched    bool // a message.WatchInput has yet to be answered
	// final says that the input cannot go on: the job is over, or the input had ended when a client came with another.
	final bool
}

// longestLine is the most that a terminal gives to one read.
const longestLine = 4096

// want asks for more, once there is room for a good deal. Nothing is asked for before the first read or poll.
// A terminal is asked only for the bytes that a caller needs now.
func (in *input) want(n *node.Node, needed int) {
	in.report(n, 0)
	window := n.Self().UnderWay()
	room := window - in.data.Len() - in.credit
	worthwhile := room >= window/4
	if in.typed {
		room, worthwhile = needed, needed > 0 && room == window && !in.ended
	}
	if worthwhile && !in.final && in.client != 0 {
		in.credit += room
		n.TellClient(in.client, message.Credit{Stream: message.Stdin, Bytes: room})
	}
}

// reopen takes back the end of the input: a FIFO may get a new writer, and a file may grow.
func (in *input) reopen() {
	in.ended, in.waiting = in.final, waitingInput{}
	in.activity.Wake()
}

// arrive drops what a client had no credit for.
func (in *input) arrive(n *node.Node, data []byte) {
	data = data[:min(len(data), in.credit)]
	in.received, in.foreign = in.received+int64(len(data)), in.foreign || in.other
	in.credit -= len(data)
	in.extents.add(data)
	if in.typed {
		in.credit = 0
	}
	if !in.closed && !in.final {
		in.reopen()
		in.extendSamples(data)
		in.data.Put(n, data)
		in.activity.Arrived()
	}
}

func (in *input) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if some, err := in.await(t, c, size); !some {
		if err == nil && in.typed && in.failure == "" { // Ctrl-D ends one read
			in.credit = 0
			in.reopen()
		}
		return nil, err
	}
	if c.Tentative != caps.Copied {
		var err error
		if size, err = in.claim(t, c, min(size, in.data.Len())); err != nil {
			return nil, err
		}
	}
	if c.Tentative == 0 && !c.Faults { // bytes that may be put back must not be reported as read
		defer in.want(t.Node, 0)
	}
	data := in.data.Take(t.Node, size)
	in.moveOffset(t.Node, int64(len(data)))
	if in.taken += int64(len(data)); c.Hold {
		in.activity.Hold(len(data))
	}
	return data, nil
}

// Holding implements caps.Awaiter.
func (in *input) Holding() bool { return in.activity.Held() > 0 }

// Release implements caps.Awaiter.
func (in *input) Release(*node.Node) { in.activity.Release() }

func (in *input) Await(t *node.Task, c *caps.Call) (bool, error) { return in.await(t, c, longestLine) }

func (in *input) await(t *node.Task, c *caps.Call, size int) (bool, error) {
	if err := in.activity.AwaitHeld(t, !c.Nonblocking() && in.data.Len() == 0); err != nil {
		return false, err
	}
	if in.data.Len() > 0 {
		return true, nil
	}
	if in.typed && c.Nonblocking() && !in.isComing(t) { // with credit the client would take what comes later
		in.watch(t)
	} else {
		in.want(t.Node, size)
	}
	if in.ended {
		return false, nil
	}
	in.polled = in.polled || c.Nonblocking()
	if c.Nonblocking() && in.isComing(t) {
		in.activity.Report(t, 0) // no signal interrupts a read that does not block
		return false, t.WakeAt(in.waiting.grace.endsAt)
	}
	return false, in.activity.Wait(t, c.Nonblocking())
}

func (in *input) Activity() *ipc.Activity { return &in.activity }

func (in *input) Rewind(n *node.Node, data []byte) {
	if in.looksAhead() {
		in.returnedTo = max(in.returnedTo, min(in.taken, in.ahead.reported()))
	}
	in.data.PutFirst(n, data)
	in.taken -= int64(len(data))
	in.moveOffset(n, -int64(len(data)))
	in.activity.Arrived()
}

// PutBack implements caps.Awaiter.
func (in *input) PutBack(t *node.Task, data []byte) error {
	if err := in.activity.OutwaitHeld(t); err != nil {
		return err
	}
	in.Rewind(t.Node, data)
	return nil
}

// MadeRoom follows a splice.
func (in *input) MadeRoom(n *node.Node) { in.want(n, 0) }

func (in *input) Unread() (int, error) {
	return in.data.Len() + in.activity.Held() + in.waiting.bytes, nil
}

func (in *input) Poll(t *node.Task) caps.Readiness {
	if in.typed {
		in.watch(t)
	} else {
		in.want(t.Node, 0)
	}
	return in.Glance(t)
}

// Glance implements caps.Fetcher.
func (in *input) Glance(t *node.Task) caps.Readiness {
	in.polled = in.polled || !in.ended
	return in.activity.Report(t, ipc.If(in.data.Len()+in.activity.Held() > 0 || in.isComing(t), abi.POLLIN)|ipc.If(in.ended, abi.POLLHUP))
}

func (in *input) Close(t *node.Task, _ *caps.Call) error {
	in.closed = true
	in.data.Clear(t.Node)
	return nil
}

// output is a job's stdout or stderr. A write that has returned is in the transcript, and so ahead of the
// news that the job has exited.
type output struct {
	stream
	which      message.Stream
	transcript *transcript
	file       *outputFile // through which guests write, or nil
	stdin      *input
	// orphaned says that the job is over. What its leftover processes write is dropped, so that a
	// server that was left running does not die of its log.
	orphaned bool
	failed   bool // see message.End
	showing  bool // the job's terminal may have bytes for it
	screened bool // a screen has yet to make its last read
}

func (out *output) isOpen() bool { return !out.closed && !out.orphaned }

func (out *output) orphan() {
	out.orphaned = true
	out.activity.Changed()
}

// room is how much may be written now. If that is less than wanted, the task is woken when another job leaves more.
func (out *output) room(t *node.Task, wanted int) int {
	if out.transcript.reader == nil && vm.Of(t.Node).KeptMuch() {
		_ = t.WakeAt(t.Node.Now() + node.Millisecond)
		return 0
	}
	room := out.transcript.room(t.Node, out.which)
	if room < wanted && out.transcript.reader == nil {
		_ = part.Of(t.Node).outputFreed.Wait(t)
		if vm.Of(t.Node).DiskIsShort() { // only a later window tells that it has room again
			_ = t.WakeAt(t.Node.Now() + node.Second)
		}
	}
	return room
}

func (out *output) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	if p, begun := c.State.(*printed); begun {
		return p.wait(t)
	}
	switch {
	case out.failed:
		return 0, abi.EIO
	case out.ended:
		return 0, abi.EPIPE
	case out.orphaned:
		return len(data), nil
	}
	whole := min(len(data), abi.PIPE_BUF)
	room := out.room(t, whole)
	if room < whole {
		return 0, out.activity.Wait(t, c.Nonblocking() && (!out.seeded || c.Spliced))
	}
	breaking, err := out.beginPrint(t)
	if err != nil {
		return 0, err
	}
	data = data[:min(len(data), room)]
	if out.put(t.Node, message.Edit{}, data); breaking == (fs.Breaking{}) {
		return len(data), nil
	}
	p := &printed{len(data), breaking}
	c.State = p
	return p.wait(t)
}

// put is the one way into the transcript.
func (out *output) put(n *node.Node, edit message.Edit, data []byte) {
	out.stdin.report(n, mostMarks) // whoever sees this output may go on to read the input
	out.stdin.tellOffset(n)
	out.showing = false
	out.transcript.write(n, out.which, edit, data)
}

func (out *output) Poll(t *node.Task) caps.Readiness {
	writable := out.orphaned || out.seeded || out.room(t, abi.PIPE_BUF) >= abi.PIPE_BUF
	return out.activity.Report(t, ipc.If(writable, abi.POLLOUT)|ipc.If(out.ended, abi.POLLERR))
}

func (out *output) Close(*node.Task, *caps.Call) error {
	out.closed = true
	out.activity.Changed()
	return nil
}

// Locks is for package fs.
func (s *stream) Locks() *fs.StreamLocks { return &s.locks }

// Unlock implements caps.Locker.
func (s *stream) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	return s.locks.Unlock(t, process, through)
}
