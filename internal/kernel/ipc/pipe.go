package ipc

import (
	"math/bits"
	"slices"
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*pipeEnd)(nil), (*PipeSize)(nil)) }

const (
	pipeDevice      = 0xe
	defaultPipeSize = 64 << 10
	// MaxPipeSize is the most that a pipe can be made to hold.
	MaxPipeSize = 1 << 20
)

type pipe struct {
	stat     abi.Stat
	data     Buffer
	size     int
	activity Activity
	ahead    caps.ReadAhead
	locks    fs.StreamLocks

	readers, writers side

	// packets are the stretches of data that were written with O_DIRECT. A read stops at the end of one, and
	// drops what it has no room for.
	packets []packet
	taken   []packet // those that the last read has finished, which Rewind may bring back
	written int64    // bytes, ever
	reads   uint64
}

// A packet's bounds count from the first byte that was ever written.
type packet struct{ start, end int64 }

// side counts the opens of a pipe for reading, or for writing.
type side struct{ open, ever int }

func (s *side) join() { s.open, s.ever = s.open+1, s.ever+1 }

// past is how many opens have come and gone.
func (s side) past() int { return s.ever - s.open }

// pipeEnd is one open of a pipe. A FIFO can be opened for both directions at once.
type pipeEnd struct {
	pipe *pipe
	// reads and writes say which sides it is counted on. It leaves one with the last capability that has the right.
	reads, writes  bool
	reader, writer bool // it was opened so
	// pastWriters had come and gone before this open. Only a later one can hang up on it.
	pastWriters int
	name        *fs.FIFOName // of a FIFO
}

// NewPipe makes a pipe on n, and returns its two ends. Kernel code uses an end that it keeps through
// caps.DoCap, with caps.Read and caps.Write.
func NewPipe(n *node.Node, flags uint32, owner cred.Owner, most uint64) (read, write caps.Ticket) {
	p := &pipe{stat: NewStat(n, pipeDevice, abi.S_IFIFO|0o600, owner), size: int(min(defaultPipeSize, most))}
	path := "pipe:[" + strconv.FormatUint(p.stat.Ino, 10) + "]"
	read = caps.NewRoot(n, p.open(true, false), flags&^abi.O_DIRECT|abi.O_RDONLY, path)
	write = caps.NewRoot(n, p.open(false, true), flags|abi.O_WRONLY, path)
	caps.Roam(n, &read, &write)
	return read, write
}

func (p *pipe) open(reads, writes bool) *pipeEnd {
	e := &pipeEnd{pipe: p, reads: reads, writes: writes, reader: reads, writer: writes, pastWriters: p.writers.past()}
	if reads {
		p.readers.join()
	}
	if writes {
		p.writers.join()
	}
	p.activity.waiters.WakeAll()
	return e
}

func (p *pipe) unread() int { return p.data.Len() + p.activity.Held() }

// room counts a page for each packet, as Linux does.
func (p *pipe) room() int {
	return p.size - max(p.unread(), len(p.packets)*abi.PIPE_BUF)
}

func (p *pipe) writable() bool { return p.room() >= abi.PIPE_BUF }

func (e *pipeEnd) Read(t *node.Task, c *caps.Call, size int) (data []byte, _ error) {
	if some, err := e.Await(t, c); !some {
		return nil, err
	}
	if p := e.pipe; len(p.packets) > 0 {
		data = p.takePackets(t.Node, size, c.Caller.PID != 0)
	} else {
		data = p.data.Take(t.Node, size)
	}
	if c.Hold {
		e.pipe.activity.Hold(len(data))
	} else {
		e.MadeRoom(t.Node)
	}
	return data, nil
}

// Holding implements caps.Awaiter.
func (e *pipeEnd) Holding() bool { return e.pipe.activity.Held() > 0 }

// Release implements caps.Awaiter.
func (e *pipeEnd) Release(n *node.Node) {
	e.pipe.activity.Release()
	e.MadeRoom(n)
}

// front is the place of the next byte to be read, as a packet's bounds count.
func (p *pipe) front() int64 { return p.written - int64(p.data.Len()) }

// takePackets reads for a guest no further than the end of the first packet, and drops the rest of that. A splice does neither.
func (p *pipe) takePackets(n *node.Node, size int, guest bool) []byte {
	first := p.packets[0]
	if guest {
		size = min(size, int(first.end-p.front()))
	}
	data := p.data.Take(n, size)
	if guest && p.front() > first.start {
		p.data.Take(n, int(first.end-p.front()))
	}
	for p.taken = nil; len(p.packets) > 0 && p.packets[0].end <= p.front(); p.packets = p.packets[1:] {
		p.taken = append(p.taken, p.packets[0])
	}
	return data
}

// packetsIn returns the packets among the bytes that a splice holds.
func (p *pipe) packetsIn(count int) (spans []caps.Span) {
	from := p.front() - int64(count)
	for _, k := range slices.Concat(p.taken, p.packets) {
		if start, end := max(k.start-from, 0), min(k.end-from, int64(count)); start < end {
			spans = append(spans, caps.Span{Start: int(start), End: int(end)})
		}
	}
	return spans
}

func (e *pipeEnd) Await(t *node.Task, c *caps.Call) (bool, error) {
	p := e.pipe
	if err := p.activity.AwaitHeld(t, !c.Nonblocking() && p.data.Len() == 0); err != nil {
		return false, err
	}
	if !failpoint.On(failpoint.ReadLentBytes) {
		if err := p.ahead.Settle(t); err != nil {
			return false, err
		}
	}
	if p.data.Len() > 0 || p.writers.open == 0 {
		return p.data.Len() > 0, nil
	}
	return false, p.activity.Wait(t, c.Nonblocking())
}

func (e *pipeEnd) Activity() *Activity { return &e.pipe.activity }

func (e *pipeEnd) ReadAhead() *caps.ReadAhead { return &e.pipe.ahead }

// Holds implements caps.Holder. All the opens of a pipe share its bytes.
func (e *pipeEnd) Holds() int {
	return e.pipe.data.Len() / max(1, e.pipe.readers.open+e.pipe.writers.open)
}

func (e *pipeEnd) Lendable() []byte {
	if e.pipe.writable() {
		return e.Front()
	}
	return nil
}

// Front implements caps.Flow.
func (e *pipeEnd) Front() []byte {
	if p := e.pipe; len(p.packets) == 0 && p.activity.Held() == 0 {
		return p.data.Bytes()
	}
	return nil
}

func (e *pipeEnd) Skip(n *node.Node, count int) {
	e.pipe.data.Take(n, count)
	e.MadeRoom(n)
}

func (e *pipeEnd) MadeRoom(n *node.Node) {
	if e.pipe.activity.Full() {
		e.pipe.activity.Onsets.Note(n, abi.POLLOUT)
	}
	e.pipe.reads++
	e.pipe.activity.Wake()
}

// SignalledEdges implements proc.Reticent. With O_ASYNC, Linux tells a writer of every read.
func (e *pipeEnd) SignalledEdges(r caps.Readiness) caps.Readiness {
	r.Departures += e.pipe.reads
	return r
}

func (e *pipeEnd) Rewind(n *node.Node, data []byte) {
	p := e.pipe
	p.data.PutFirst(n, data)
	back := slices.DeleteFunc(p.taken, func(k packet) bool { return k.end <= p.front() })
	p.packets, p.taken = slices.Insert(p.packets, 0, back...), nil
	p.activity.Arrived()
}

// PutBack implements caps.Awaiter. The pipe may then hold more than its size.
func (e *pipeEnd) PutBack(t *node.Task, data []byte) error {
	if err := e.pipe.activity.OutwaitHeld(t); err != nil {
		return err
	}
	if err := e.pipe.ahead.Settle(t); err != nil {
		return err
	}
	e.Rewind(t.Node, data)
	return nil
}

func (e *pipeEnd) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	p := e.pipe
	if p.readers.open == 0 {
		return 0, abi.EPIPE
	}
	isPacket := c.Flags&abi.O_DIRECT != 0 && !c.Spliced
	if err := p.ahead.AwaitRoom(t, len(data) <= p.room() && c.Packets == nil, !c.Nonblocking()); err != nil {
		return 0, err
	}
	if isPacket {
		data = data[:min(len(data), abi.PIPE_BUF)]
	}
	count := min(len(data), p.room())
	if count <= 0 || count < len(data) && len(data) <= abi.PIPE_BUF || c.Packets != nil && !p.writable() {
		p.activity.NoteRoom(false)
		return 0, p.activity.Wait(t, c.Nonblocking())
	}
	if err := Spare(t.Node); err != nil {
		return 0, err
	}
	if isPacket {
		p.packets = append(p.packets, packet{p.written, p.written + int64(count)})
	}
	for _, k := range c.Packets {
		if (len(p.packets)+1)*abi.PIPE_BUF > p.size {
			count = min(count, k.Start)
		}
		if k.Start >= count {
			break
		}
		p.packets = append(p.packets, packet{p.written + int64(k.Start), p.written + int64(min(k.End, count))})
	}
	p.data.Put(t.Node, data[:count])
	p.written += int64(count)
	p.activity.NoteRoom(p.writable())
	p.activity.Onsets.Note(t.Node, abi.POLLIN)
	p.activity.Arrived()
	p.ahead.Wrote(t.Node, p.data.Len() == count)
	return count, nil
}

// WriteUnseen implements caps.Blind.
func (e *pipeEnd) WriteUnseen(size int) (int, error) {
	switch {
	case size == 0:
		return 0, nil
	case e.pipe.readers.open == 0:
		return 0, abi.EPIPE
	}
	return 0, abi.EFAULT
}

func (e *pipeEnd) Stat(t *node.Task, c *caps.Call) (abi.Stat, error) {
	if e.name != nil {
		return e.name.Stat(t, c)
	}
	return e.pipe.stat, nil
}

// Inode implements fs.Unnamed.
func (e *pipeEnd) Inode() *abi.Stat { return &e.pipe.stat }

func (e *pipeEnd) Unread() (int, error) { return e.pipe.unread(), nil }

func (e *pipeEnd) Poll(t *node.Task) caps.Readiness {
	return pipeSide{e.pipe, e.reads, e.writes, e.pastWriters}.Poll(t)
}

// A pipeSide is a pipe as one description sees it.
type pipeSide struct {
	pipe          *pipe
	reads, writes bool
	pastWriters   int
}

// Side implements caps.Sided. A capability that may neither read nor write sees what its family does.
func (e *pipeEnd) Side(d *caps.Description) caps.Poller {
	reads, writes := d.Cap.Rights.Has(caps.MayRead), d.Cap.Rights.Has(caps.MayWrite)
	return pipeSide{e.pipe, e.reads && (reads || !writes), e.writes && (writes || !reads), max(e.pastWriters, d.Since)}
}

func (s pipeSide) Poll(t *node.Task) caps.Readiness {
	p := s.pipe
	unsettled := s.reads && p.ahead.Poll(t)
	if s.writes {
		p.ahead.PollForRoom(t)
	}
	reading := If(p.unread() > 0 && !unsettled, abi.POLLIN) | If(p.writers.open == 0 && p.writers.ever > s.pastWriters, abi.POLLHUP)
	writing := If(p.writable(), abi.POLLOUT) | If(p.readers.open == 0, abi.POLLERR)
	p.activity.NoteRoom(p.writable())
	return p.activity.Report(t, If(s.reads, reading)|If(s.writes, writing))
}

func (e *pipeEnd) Close(t *node.Task, c *caps.Call) error {
	if c.State == nil { // which only the name sets
		if err := e.leave(t); err != nil {
			return err
		}
	}
	if e.name == nil {
		return nil
	}
	return e.name.Close(t, c, e.writer)
}

func (e *pipeEnd) leave(t *node.Task) error {
	if e.reader { // bytes may be on loan even after EndReading
		if err := e.pipe.ahead.Settle(t); err != nil {
			return err
		}
	}
	e.EndReading(t.Node)
	e.EndWriting(t.Node)
	return nil
}

// EndReading implements caps.ReadEnder.
func (e *pipeEnd) EndReading(n *node.Node) {
	if e.reads {
		e.reads = false
		e.pipe.drop(n, &e.pipe.readers)
	}
}

// EndWriting implements caps.WriteEnder.
func (e *pipeEnd) EndWriting(n *node.Node) {
	if e.writes {
		e.writes = false
		e.pipe.drop(n, &e.pipe.writers)
	}
}

// drop takes an open off one side.
func (p *pipe) drop(n *node.Node, from *side) {
	from.open--
	if p.readers.open == 0 || p.writers.open == 0 {
		p.activity.Onsets.Note(n, abi.POLLIN|abi.POLLOUT)
		p.activity.Changed()
	}
	if p.readers.open == 0 && p.writers.open == 0 {
		p.data.Clear(n)
		delete(part.Of(n).fifos, keyOf(p.stat))
	}
}

// PipeSize is the Operation of F_GETPIPE_SZ and F_SETPIPE_SZ. Its answer is the size, an int.
type PipeSize struct {
	Set  bool
	Size uint32
	// Most is as far as the caller may make it grow.
	Most uint64

	call caps.Call
}

// An OutsidePipe is one of a host's.
type OutsidePipe interface {
	// SizeOutside sets the size unless that is negative, and returns it.
	SizeOutside(t *node.Task, c *caps.Call, size int64) (int, error)
}

// Apply implements caps.Operation.
func (s *PipeSize) Apply(t *node.Task, d *caps.Description) (any, error) {
	if outside, is := d.File().(OutsidePipe); is && s.Set {
		return outside.SizeOutside(t, &s.call, int64(s.Size))
	} else if is {
		return outside.SizeOutside(t, &s.call, -1)
	}
	e, ok := d.File().(*pipeEnd)
	if !ok {
		return nil, abi.EBADF
	}
	if err := e.pipe.ahead.Settle(t); err != nil {
		return nil, err
	}
	p, size := e.pipe, 1<<bits.Len32(max(s.Size, abi.PIPE_BUF)-1)
	switch {
	case !s.Set:
	case s.Size > 1<<31:
		return nil, abi.EINVAL
	case size > p.size && uint64(size) > s.Most:
		return nil, abi.EPERM
	case size < p.size-p.room():
		return nil, abi.EBUSY
	default:
		p.size = size
		p.activity.Departed()
	}
	return p.size, nil
}

// Locks is for package fs.
func (e *pipeEnd) Locks() *fs.StreamLocks { return &e.pipe.locks }

// Unlock implements caps.Locker.
func (e *pipeEnd) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	return e.pipe.locks.Unlock(t, process, through)
}
