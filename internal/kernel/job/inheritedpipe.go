package job

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*inheritedPipe)(nil), (*pipeCall)(nil), (*pipeWatch)(nil)) }

// An inheritedPipe is a descriptor of the host's that is no regular file: a pipe, a FIFO, or whatever else can be read and written as one.
//
// Invariant: the chip holds none of its bytes. Each read and write is made on the host, where it does not wait, so a call that is
// interrupted has taken nothing. Only its readiness is a copy, which follows another program's read or write late.
type inheritedPipe struct {
	stream
	host   hostDescription
	events uint32
	// watched has the events of each PollCall that the client has yet to answer.
	watched  []uint32
	readable bool
	written  bool // a guest has tried to
}

const (
	pipeEvents = abi.POLLIN | abi.POLLOUT
	pipeEnds   = abi.POLLHUP | abi.POLLERR
)

func openInheritedPipe(n *node.Node, j *job, d message.Descriptor) caps.Ticket {
	stat := j.streams.stderr.stat
	stat.Mode, stat.Dev, stat.Ino = abi.S_IFIFO|0o600, fs.HostDevice(d.Pipe.Device), d.Pipe.Inode
	return openHostsPipe(n, j, d, stat)
}

// openHostsPipe takes a Descriptor with a Path for a FIFO's.
func openHostsPipe(n *node.Node, j *job, d message.Descriptor, stat abi.Stat) caps.Ticket {
	host := newHostDescription(j, d.Number)
	p := &inheritedPipe{stream: stream{stat: stat, hostFlags: host.hostFlags}, host: host}
	p.readable, j.inherited.pipes = d.Flags&abi.O_ACCMODE != abi.O_WRONLY, append(j.inherited.pipes, p)
	p.note(n, d.Pipe.Events)
	return caps.NewRoot(n, p, d.Flags&(abi.O_ACCMODE|abi.O_NONBLOCK), cmp.Or(d.Path, p.path()))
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
		if call.waits && (t.Interrupted() || p.events&(needed|pipeEnds) == 0) {
			return nil, p.activity.Wait(t, false)
		}
		call.waits = false
		r, err := p.host.call(t, &call.try, request)
		if r != nil {
			p.note(t.Node, r.Events)
		}
		if err != abi.EAGAIN || c.Nonblocking() {
			return r, err
		}
	}
}

// note also has the client tell of the next change.
func (p *inheritedPipe) note(n *node.Node, events uint32) {
	p.events = events & (pipeEvents | pipeEnds)
	p.activity.Changed()
	if !p.ended && !slices.Contains(p.watched, p.events) {
		p.watched = append(p.watched, p.events)
		n.Spawn(&pipeWatch{pipe: p, events: p.events})
	}
}

func (p *inheritedPipe) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	r, err := p.transfer(t, c, message.DescriptorCall{Kind: message.ReadCall, Size: int64(size)}, abi.POLLIN)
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
	for _, end := range p.host.job.inherited.pipes {
		if end != p && end.readable && end.stat.Dev == p.stat.Dev && end.stat.Ino == p.stat.Ino {
			end.note(t.Node, end.events|abi.POLLIN)
		}
	}
	return min(max(r.Count, 0), len(data)), nil
}

// Await implements caps.Awaiter, so that a read into no buffer takes nothing.
func (p *inheritedPipe) Await(t *node.Task, c *caps.Call) (bool, error) {
	if p.events&(abi.POLLIN|pipeEnds) == 0 {
		return false, p.activity.Wait(t, c.Nonblocking())
	}
	return p.events&abi.POLLIN != 0, nil
}

// PutBack fails, since the host's pipe takes nothing back.
func (p *inheritedPipe) PutBack(*node.Task, []byte) error { return abi.EFAULT }
func (p *inheritedPipe) Holding() bool                    { return false }
func (p *inheritedPipe) Release(*node.Node)               {}

// Poll implements caps.Poller.
func (p *inheritedPipe) Poll(t *node.Task) caps.Readiness {
	return p.activity.Report(t, p.events)
}

func (p *inheritedPipe) Close(t *node.Task, c *caps.Call) error {
	in := &p.host.job.inherited
	in.pipes = slices.DeleteFunc(in.pipes, func(other *inheritedPipe) bool { return other == p })
	return p.host.Close(t, c)
}

type pipeWatch struct {
	pipe   *inheritedPipe
	events uint32
	call   caps.Call
}

func (w *pipeWatch) Serve(t *node.Task) (any, error) {
	p := w.pipe
	r, err := p.host.call(t, &w.call, message.DescriptorCall{Kind: message.PollCall, Size: int64(w.events)})
	if err == node.ErrWait {
		return nil, err
	}
	p.watched = slices.DeleteFunc(p.watched, func(events uint32) bool { return events == w.events })
	if p.ended = err != nil; p.ended {
		p.note(t.Node, abi.POLLERR)
	} else {
		p.note(t.Node, r.Events)
	}
	return nil, nil
}
