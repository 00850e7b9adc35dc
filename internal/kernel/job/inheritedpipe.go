package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*inheritedPipe)(nil), (*pipeCall)(nil), (*pipeWatch)(nil)) }

// An inheritedPipe is a descriptor of the host's that is no regular file: a pipe, a FIFO, or whatever else can be read and written as one.
//
// Invariant: the chip holds none of its bytes, but those that a splice has failed to write. Each read and write is made on the host, where
// it does not wait, so a call that is interrupted has taken nothing. Only its readiness is a copy. That is renewed before any call
// of the job's on any end of the pipe returns, and follows another program's late.
type inheritedPipe struct {
	stream
	host hostDescription
	last message.Look
	// watched has the events of each PollCall that the client has yet to answer.
	watched []uint32
	// opening says that the client may not have the descriptor yet.
	opening  bool
	returned []byte
	// common is the same for all the job's ends of the pipe.
	common *fs.StreamLocks
	// written says that a guest has tried to write it.
	written bool
}

const (
	pipeEvents = abi.POLLIN | abi.POLLOUT
	pipeEnds   = abi.POLLHUP | abi.POLLERR
)

func openInheritedPipe(n *node.Node, j *job, d message.Descriptor) caps.Ticket {
	stat := j.streams.stderr.stat
	stat.Mode, stat.Dev, stat.Ino = abi.S_IFIFO|0o600, fs.HostDevice(d.Pipe.Device), d.Pipe.Inode
	p := newInheritedPipe(j, d.Number, stat)
	p.last.Events = d.Pipe.Events
	return p.open(n, d.Flags, p.path())
}

func newInheritedPipe(j *job, number int, stat abi.Stat) *inheritedPipe {
	host := newHostDescription(j, number)
	p := &inheritedPipe{stream: stream{stat: stat, hostFlags: host.hostFlags}, host: host, opening: true, common: new(fs.StreamLocks)}
	for _, end := range j.inherited.pipes {
		if end.stat.Dev == stat.Dev && end.stat.Ino == stat.Ino {
			p.common = end.common
		}
	}
	j.inherited.pipes = append(j.inherited.pipes, p)
	return p
}

func (p *inheritedPipe) open(n *node.Node, flags uint32, path string) caps.Ticket {
	p.opening = false
	p.watch(n)
	return caps.NewRoot(n, p, flags&(abi.O_ACCMODE|abi.O_NONBLOCK), path)
}

func (p *inheritedPipe) forget() {
	in := &p.host.job.inherited
	in.pipes = slices.DeleteFunc(in.pipes, func(other *inheritedPipe) bool { return other == p })
}

// noteLooks passes over those that have been overtaken.
func (in *inheritance) noteLooks(n *node.Node, looks []message.Look) {
	for _, look := range looks {
		for _, p := range in.pipes {
			if p.descriptor == look.Descriptor && look.Serial > p.last.Serial {
				p.last = look
				p.watch(n)
			}
		}
	}
}

func (p *inheritedPipe) events() uint32 {
	events := p.last.Events & (pipeEvents | pipeEnds)
	if p.ended {
		events = abi.POLLERR
	}
	if len(p.returned) > 0 {
		events |= abi.POLLIN
	}
	return events
}

// A pipeCall is a read or a write. It waits between two tries.
type pipeCall struct {
	try   caps.Call
	waits bool
}

func (p *inheritedPipe) transfer(t *node.Task, c *caps.Call, request message.DescriptorCall, needed uint32) (*message.DescriptorResult, error) {
	if c.State == nil {
		c.State = new(pipeCall)
	}
	for call := c.State.(*pipeCall); ; *call = (pipeCall{waits: true}) {
		if call.waits && (t.Interrupted() || p.events()&(needed|pipeEnds) == 0) {
			return nil, p.activity.Wait(t, false)
		}
		call.waits = false
		r, err := p.host.call(t, &call.try, request)
		if r != nil {
			p.host.job.inherited.noteLooks(t.Node, r.Looks) // a signal may not have waited for that
		}
		if err != abi.EAGAIN || c.Nonblocking() {
			return r, err
		}
	}
}

// watch follows a look, and has the client tell of the next change.
func (p *inheritedPipe) watch(n *node.Node) {
	p.activity.Changed()
	if events := p.last.Events & (pipeEvents | pipeEnds); !p.ended && !p.opening && !slices.Contains(p.watched, events) {
		p.watched = append(p.watched, events)
		n.Spawn(&pipeWatch{pipe: p, events: events})
	}
}

func (p *inheritedPipe) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	p.host.job.inherited.pipeRead = true
	kind := message.ReadCall
	switch c.Tentative {
	case caps.Copied:
		kind = message.PeekCall
	case caps.MovedToStream: // no more than a writable one takes
		size = min(size, abi.PIPE_BUF)
	}
	if call, begun := c.State.(*pipeCall); len(p.returned) > 0 && (!begun || call.waits) {
		data := p.returned[:min(size, len(p.returned))]
		if kind == message.ReadCall {
			p.returned = p.returned[len(data):]
		}
		return data, nil
	}
	r, err := p.transfer(t, c, message.DescriptorCall{Kind: kind, Size: int64(size)}, abi.POLLIN)
	if err != nil {
		return nil, err
	}
	return r.Bytes[:min(size, len(r.Bytes))], nil
}

func (p *inheritedPipe) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	p.written = true
	r, err := p.transfer(t, c, message.DescriptorCall{Kind: message.WriteCall, Bytes: data}, abi.POLLOUT)
	if err != nil {
		return 0, err
	}
	return min(max(r.Count, 0), len(data)), nil
}

// Activity implements ipc.Source.
func (p *inheritedPipe) Activity() *ipc.Activity { return &p.activity }

// Rewind implements ipc.Source.
func (p *inheritedPipe) Rewind(_ *node.Node, data []byte) {
	p.returned = slices.Concat(data, p.returned)
	p.activity.Arrived()
}

// MadeRoom implements ipc.Source.
func (p *inheritedPipe) MadeRoom(*node.Node) {}

// Peeks implements ipc.Peeker.
func (p *inheritedPipe) Peeks() {}

func (p *inheritedPipe) count(t *node.Task, c *caps.Call, kind message.CallKind, size int64) (int, error) {
	r, err := p.host.call(t, c, message.DescriptorCall{Kind: kind, Size: size})
	if err != nil {
		return 0, err
	}
	return r.Count, nil
}

// UnreadOutside implements caps.BufferedOutside.
func (p *inheritedPipe) UnreadOutside(t *node.Task, c *caps.Call) (int, error) {
	count, err := p.count(t, c, message.UnreadCall, 0)
	return len(p.returned) + count, err
}

// SizeOutside implements ipc.OutsidePipe.
func (p *inheritedPipe) SizeOutside(t *node.Task, c *caps.Call, size int64) (int, error) {
	return p.count(t, c, message.PipeSizeCall, size)
}

// LockOutside implements fs.LockedOutside.
func (p *inheritedPipe) LockOutside(t *node.Task, c *caps.Call, l fs.OutsideLock) (abi.Flock, error) {
	return p.host.LockOutside(t, c, l)
}

// LocksOnlyRootOutside is for package fs, as is Locks.
func (p *inheritedPipe) LocksOnlyRootOutside()  {}
func (p *inheritedPipe) Locks() *fs.StreamLocks { return p.common }

// Unlock implements caps.Locker.
func (p *inheritedPipe) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	return p.common.Unlock(t, process, through)
}

// Await implements caps.Awaiter, so that a read into no buffer takes nothing.
func (p *inheritedPipe) Await(t *node.Task, c *caps.Call) (bool, error) {
	if p.events()&(abi.POLLIN|pipeEnds) == 0 {
		return false, p.activity.Wait(t, c.Nonblocking())
	}
	return p.events()&abi.POLLIN != 0, nil
}

// PutBack fails, since the host's pipe takes nothing back.
func (p *inheritedPipe) PutBack(*node.Task, []byte) error { return abi.EFAULT }
func (p *inheritedPipe) Holding() bool                    { return false }
func (p *inheritedPipe) Release(*node.Node)               {}

// Poll implements caps.Poller.
func (p *inheritedPipe) Poll(t *node.Task) caps.Readiness {
	return p.activity.Report(t, p.events())
}

func (p *inheritedPipe) Close(t *node.Task, c *caps.Call) error {
	p.forget()
	return p.host.Close(t, c)
}

type pipeWatch struct {
	pipe   *inheritedPipe
	events uint32
	call   caps.Call
}

func (w *pipeWatch) Serve(t *node.Task) (any, error) {
	p := w.pipe
	_, err := p.host.call(t, &w.call, message.DescriptorCall{Kind: message.PollCall, Size: int64(w.events)})
	if err == node.ErrWait {
		return nil, err
	}
	p.watched = slices.DeleteFunc(p.watched, func(events uint32) bool { return events == w.events })
	p.ended = err != nil || !slices.Contains(p.host.job.inherited.pipes, p)
	p.watch(t.Node)
	return nil, nil
}
