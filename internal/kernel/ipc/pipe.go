package ipc

import (
	"math/bits"
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*pipeEnd)(nil), PipeSize{}) }

const (
	pipeDevice      = 0xe
	defaultPipeSize = 64 << 10
	// MaxPipeSize is the most that a pipe can be made to hold.
	MaxPipeSize = 1 << 20
)

type pipe struct {
	stat     abi.Stat
	volume   *fs.Volume // of a FIFO
	data     Buffer
	size     int
	activity Activity

	readers, writers side
}

// side counts the opens of a pipe for reading, or for writing.
type side struct{ open, ever int }

func (s *side) join() { s.open, s.ever = s.open+1, s.ever+1 }

// pipeEnd is one open of a pipe. A FIFO can be opened for both directions at once.
type pipeEnd struct {
	pipe          *pipe
	reads, writes bool
	// pastWriters had come and gone before this open. Only a later one can hang up on it.
	pastWriters int
}

// NewPipe makes a pipe on n, and returns its two ends. Kernel code uses an end that it keeps through
// caps.DoCap, with caps.Read and caps.Write.
func NewPipe(n *node.Node, flags uint32) (read, write caps.Ticket) {
	p := &pipe{stat: NewStat(n, pipeDevice, abi.S_IFIFO|0o600), size: defaultPipeSize}
	path := "pipe:[" + strconv.FormatUint(p.stat.Ino, 10) + "]"
	read = caps.NewRoot(n, p.open(true, false), flags|abi.O_RDONLY, path)
	return read, caps.NewRoot(n, p.open(false, true), flags|abi.O_WRONLY, path)
}

func (p *pipe) open(reads, writes bool) *pipeEnd {
	e := &pipeEnd{p, reads, writes, p.writers.ever - p.writers.open}
	if reads {
		p.readers.join()
	}
	if writes {
		p.writers.join()
	}
	p.activity.waiters.WakeAll()
	return e
}

func (p *pipe) room() int { return p.size - p.data.Len() }

func (e *pipeEnd) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if some, err := e.Await(t, c); !some {
		return nil, err
	}
	e.pipe.activity.Departed()
	return e.pipe.data.Take(t.Node, size), nil
}

func (e *pipeEnd) Await(t *node.Task, c *caps.Call) (bool, error) {
	p := e.pipe
	if err := p.activity.AwaitSplice(t); err != nil {
		return false, err
	}
	if p.data.Len() > 0 || p.writers.open == 0 {
		return p.data.Len() > 0, nil
	}
	return false, p.activity.Wait(t, c.Nonblocking())
}

func (e *pipeEnd) Activity() *Activity { return &e.pipe.activity }

func (e *pipeEnd) Rewind(n *node.Node, data []byte) {
	e.pipe.data.PutFirst(n, data)
	e.pipe.activity.Arrived()
}

func (e *pipeEnd) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	p := e.pipe
	if p.readers.open == 0 {
		return 0, abi.EPIPE
	}
	count := len(data)
	if !c.Overfill {
		count = min(count, p.room())
	}
	if count <= 0 || count < len(data) && len(data) <= abi.PIPE_BUF {
		return 0, p.activity.Wait(t, c.Nonblocking())
	}
	if err := Spare(t.Node); err != nil {
		return 0, err
	}
	p.data.Put(t.Node, data[:count])
	p.activity.Arrived()
	return count, nil
}

func (e *pipeEnd) Stat(*node.Task, *caps.Call) (abi.Stat, error) { return e.pipe.stat, nil }

func (e *pipeEnd) Unread() int { return e.pipe.data.Len() }

func (e *pipeEnd) Poll(t *node.Task) caps.Readiness {
	p := e.pipe
	reading := If(p.data.Len() > 0, abi.POLLIN) | If(p.writers.open == 0 && p.writers.ever > e.pastWriters, abi.POLLHUP)
	writing := If(p.room() >= abi.PIPE_BUF, abi.POLLOUT) | If(p.readers.open == 0, abi.POLLERR)
	return p.activity.Report(t, If(e.reads, reading)|If(e.writes, writing))
}

func (e *pipeEnd) Close(t *node.Task, _ *caps.Call) error {
	p := e.pipe
	if e.reads {
		p.readers.open--
	}
	if e.writes {
		p.writers.open--
	}
	if p.readers.open == 0 || p.writers.open == 0 {
		p.activity.Changed()
	}
	if p.readers.open == 0 && p.writers.open == 0 {
		p.data.Clear(t.Node)
		delete(part.Of(t.Node).fifos, keyOf(p.stat))
	}
	return nil
}

// PipeSize is the Operation of F_GETPIPE_SZ and F_SETPIPE_SZ. Its answer is the size, an int.
type PipeSize struct {
	Set  bool
	Size uint32
}

// Apply implements caps.Operation.
func (s PipeSize) Apply(_ *node.Task, d *caps.Description) (any, error) {
	e, ok := d.File().(*pipeEnd)
	if !ok {
		return nil, abi.EBADF
	}
	p, size := e.pipe, 1<<bits.Len32(max(s.Size, abi.PIPE_BUF)-1)
	switch {
	case !s.Set:
	case size > MaxPipeSize:
		return nil, abi.EPERM
	case size < p.data.Len():
		return nil, abi.EBUSY
	default:
		p.size = size
		p.activity.Departed()
	}
	return p.size, nil
}
