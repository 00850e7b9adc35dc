package job

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() {
	codec.Register((*inputFile)(nil), (*measuring)(nil), (*rereading)(nil), (*mappingInput)(nil))
}

// mostBehind is how far back a guest can read again without the client. It covers any one read.
const mostBehind = 2 * caps.MaxTransfer

// An inputFile is a stdin that is a regular file on the host.
//
// Invariant: byte i of the stream is at position source.Offset+i. Reads at or near the stream's head go through the stream, which
// any client can carry on. Any other read is of a piece that the client is asked for. Neither changes anything on the host:
// for the offset see inputoffset.go.
type inputFile struct {
	caps.Inert
	job    *job
	in     *input
	alias  alias
	source message.Source
	// outputs are the job's, where they are files. One may be this very file.
	outputs [2]*outputFile
	// over says that the job is, and closed that it has closed the file.
	over, closed bool
	behind       ipc.Buffer // the last bytes before the head

	piece    ipc.Buffer
	pieceAt  int64
	hasPiece bool
	// wanted says that a read has waited for another piece, and asked that the present client knows.
	wanted, asked bool

	// The client is asked for the size, one question at a time. They are numbered, so that a call takes no answer to an older one.
	questions, answered int
	questioning         bool
	answers             node.Queue

	hostLocks *hostLocks
	question  *inspection // that the client has yet to answer, or nil

	// copy is what mappings show: a file in memory, with the first copied bytes. It is nil until one is asked for.
	copy   *caps.Ticket
	copied int64
	mapped bool // the copy may be in use
	// copiedFrom is the size and ctime of the host's file when the copy was last begun again.
	copiedFrom [2]int64
	ctime      int64 // as it was last measured

	// freshUntil is when the last measure stops standing for the file. changed says that one has found it otherwise than when it was first sent.
	freshUntil int64
	changed    bool
}

// openInputFile also returns descriptor 0.
func openInputFile(n *node.Node, j *job, in *input) (*inputFile, caps.Ticket) {
	source, file := j.start.Input, j.start.InputFile
	f := &inputFile{job: j, in: in, source: source, hostLocks: &hostLocks{job: j}}
	in.stat.Mtime = source.Mtime
	if file.Inode != 0 { // cat, grep and tar refuse to read what they write
		in.stat.Mode, in.stat.Dev, in.stat.Ino = abi.S_IFIFO|file.Permissions&0o777, fs.HostDevice(file.Device), file.Inode
	}
	var opened caps.File = &followedInput{f}
	if j.start.SharesInput() {
		opened = &sharedInput{f, newHostDescription(j, 0)}
	}
	ticket := caps.NewRoot(n, opened, abi.O_RDONLY, cmp.Or(file.Path, in.path()))
	d, _ := caps.Find(n, ticket.Cap)
	d.Offset = source.Offset
	return f, ticket
}

// head is the position of the first byte that has not been taken from the stream, and tail that of the first which has not come.
func (f *inputFile) head() int64 { return f.source.Offset + f.in.taken }
func (f *inputFile) tail() int64 { return f.head() + int64(f.in.data.Len()) }

// measuring is the state of a call that needs the size.
type measuring struct {
	order orderWait
	// earlierQuestions counts those that were asked until the order was given.
	earlierQuestions int
	ordered          bool
	grace            grace
}

// Size implements caps.Sized. The host may change the file, and programs such as `wc -c` and tail believe what they are told.
// So the client is asked.
func (f *inputFile) Size(t *node.Task, c *caps.Call) (int64, error) {
	if err := f.measure(t, c); err != nil || f.canMeasure() {
		return f.source.Size, err
	}
	return f.knownSize()
}

func (f *inputFile) canMeasure() bool {
	return f.in.client != 0 && !f.in.final && !f.in.other && !f.in.foreign
}

// measure returns nil once the client has answered a question that was asked after the call began, or once the stream is no longer
// the file. With no client it waits for one, since nobody else can see the file.
func (f *inputFile) measure(t *node.Task, c *caps.Call) error {
	if f.awaitClient() {
		return f.awaitBytes(t)
	} else if !f.canMeasure() {
		return nil
	}
	if _, begun := c.State.(*measuring); !begun {
		c.State = new(measuring)
	}
	m := c.State.(*measuring)
	if !m.ordered {
		if err := m.order.forQuestion(t, f, f.alias.used); err != nil {
			return err
		}
		m.earlierQuestions, m.ordered = f.questions, true
	}
	if f.answered > m.earlierQuestions {
		return nil
	}
	if m.grace.isSpent(t) {
		return abi.ERESTARTNOINTR
	}
	if !f.questioning {
		t.Node.TellClient(f.in.client, message.Measure{})
		f.questions, f.questioning = f.questions+1, true
	}
	return f.answers.Wait(t)
}

// measured drops an answer that was not asked for.
func (f *inputFile) measured(n *node.Node, m message.Measured) {
	if !f.questioning {
		return
	}
	isRewritten := f.ctime == 0 && m.Mtime != f.source.Mtime || f.ctime != 0 && m.Ctime != f.ctime
	if m.Known && (m.Size != f.source.Size || isRewritten) {
		f.source.Size, f.hasPiece, f.changed = max(0, m.Size), false, true
	}
	if m.Known {
		f.in.adopt(m.Attributes)
		f.ctime = m.Ctime
	}
	if m.More {
		f.in.reopen()
	}
	f.answered, f.questioning, f.freshUntil = f.questions, false, n.Now()+measureLasts
	f.answers.WakeAll()
}

// part forgets what a client that has gone was asked.
func (f *inputFile) part() {
	f.asked, f.questioning, f.question = false, false, nil
	f.answers.WakeAll()
}

func (f *inputFile) knownSize() (int64, error) {
	switch {
	case f.in.ended && f.tail() > f.source.Offset:
		return f.tail(), nil
	case f.in.other || f.in.foreign:
		return 0, abi.ESPIPE
	case f.in.ended:
		return min(f.source.Size, f.tail()), nil // it was opened at its end, or beyond
	}
	return max(f.source.Size, f.tail()), nil
}

// Distant implements caps.Distant.
func (f *inputFile) Distant() {}

// measureLasts is for how long reads that come in a row go by one measure, unless the job hears from the host meanwhile.
const measureLasts = 10 * node.Millisecond

// readElsewhere is Read for a call that does not use the host's offset, so that nothing else shows it whether the bytes that were sent ahead still stand.
func (f *inputFile) readElsewhere(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if !f.canMeasure() || f.alias.rewritten {
		return f.Read(t, c, size)
	}
	if _, begun := c.State.(*measuring); begun || c.State == nil && t.Node.Now() >= f.freshUntil {
		if err := f.measure(t, c); err != nil {
			return nil, err
		}
	}
	return f.read(t, c, size, !f.changed)
}

// Read is short only at the end, and knows no EAGAIN, as on any file.
func (f *inputFile) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	return f.read(t, c, size, true)
}

func (f *inputFile) read(t *node.Task, c *caps.Call, size int, usesStream bool) ([]byte, error) {
	end := c.Offset + int64(size)
	for _, out := range f.outputs {
		if !f.over && out.hasOverwritten(c.Offset, end) {
			c.AtRootOffset = false // which would be the output's
			return out.Read(t, c, size)
		}
	}
	if f.alias.rewritten && !f.in.other && !f.in.foreign && !f.in.final {
		return f.reread(t, c, size)
	}
	inStream := usesStream && c.Offset >= f.head()-int64(f.behind.Len()) && c.Offset <= f.tail()
	if inStream && f.in.ended && end > f.tail() || !inStream && end > f.source.Size {
		if err := f.measure(t, c); err != nil { // the file may have grown
			return nil, err
		}
	}
	switch {
	case f.over, f.in.ended && c.Offset >= f.tail() && (inStream || !f.canMeasure() || c.Offset >= f.source.Size):
		return nil, nil
	case !inStream:
		return f.readPiece(t, c.Offset, size)
	}
	return f.readStream(t, c.Offset, size)
}

// rereading is the state of a call that has the client do its work.
type rereading struct {
	order    orderWait
	question *inspection
	grace    grace
}

// reread is Read for a file that the job changes by its name.
func (f *inputFile) reread(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if _, begun := c.State.(*rereading); !begun {
		c.State = new(rereading)
	}
	r := c.State.(*rereading)
	if err := r.order.forInput(t, f); err != nil {
		return nil, err
	}
	switch q := r.question; {
	case q.isAnswered() && !q.answer.Known:
		return nil, abi.EIO
	case q.isAnswered():
		return q.answer.Bytes[:min(size, len(q.answer.Bytes))], nil
	case r.grace.isSpent(t):
		return nil, abi.ERESTARTNOINTR
	}
	if q := f.ask(t.Node, message.InspectOutput{Position: c.Offset, Length: size}); q != nil {
		r.question = q
	}
	return nil, f.wait(t)
}

// EditOnHost implements fs.HostInode. Like a lock, it waits for a client.
func (f *inputFile) EditOnHost(t *node.Task, c *caps.Call, e fs.Edit) error {
	if c.State == nil {
		c.State = new(rereading)
	}
	r := c.State.(*rereading)
	stat, edits, err := editAttributes(t, f.in.stat, e)
	switch q := r.question; {
	case err != nil:
		return err
	case q.isAnswered() && q.answer.Errno != 0:
		return q.answer.Errno
	case q.isAnswered(), len(edits) == 0, !f.hasClient() && !f.awaitClient():
		f.in.stat = stat
		return nil
	case r.grace.isSpent(t):
		return abi.ERESTARTNOINTR
	}
	if err := r.order.forHost(t, f.job); err != nil {
		return err
	}
	r.question = cmp.Or(f.ask(t.Node, message.InspectOutput{Attributes: edits}), r.question)
	return f.wait(t)
}

// mayBeRewritten reports whether the job may have changed what it has been sent of the file.
func (f *inputFile) mayBeRewritten() bool {
	return f.alias.rewritten || slices.ContainsFunc(f.outputs[:], func(out *outputFile) bool { return out.hasOverwritten(0, fs.MaxSize) })
}

// ask returns nil if the question must wait.
func (f *inputFile) ask(n *node.Node, m message.InspectOutput) *inspection {
	if f.question != nil || !f.hasClient() {
		return nil
	}
	f.question, m.Stream = new(inspection), message.Stdin
	n.TellClient(f.in.client, m)
	return f.question
}

// inspected drops an answer that was not asked for.
func (f *inputFile) inspected(m message.OutputState) {
	if f.question != nil {
		m.Bytes = slices.Clone(m.Bytes)
		f.question.answer, f.question = &m, nil
		f.answers.WakeAll()
	}
}

func (f *inputFile) readStream(t *node.Task, offset int64, size int) ([]byte, error) {
	n, in, end := t.Node, f.in, offset+int64(size)
	f.advance(n, min(end, f.tail()))
	in.want(n, size)
	// What another client joins on may be a pipe, whose writer waits for an answer.
	if f.head() < end && !in.ended && !(in.other && f.head() > offset) {
		return nil, f.awaitBytes(t)
	}
	data := f.behind.Bytes()[f.behind.Len()-int(f.head()-offset):]
	return data[:min(size, len(data))], nil
}

// advance moves the head on to a position, unless it is beyond that.
func (f *inputFile) advance(n *node.Node, to int64) {
	if count := to - f.head(); count > 0 {
		f.behind.Put(n, f.in.data.Take(n, int(count)))
		f.behind.Take(n, max(0, f.behind.Len()-mostBehind))
		f.in.taken += count
		f.hasPiece = f.hasPiece && f.piece.Len() == message.PieceSize // the file may have grown beyond a last piece
	}
}

func (f *inputFile) readPiece(t *node.Task, offset int64, size int) ([]byte, error) {
	skip, length := offset-f.pieceAt, int64(f.piece.Len())
	if last := length < message.PieceSize; f.hasPiece && skip >= 0 && (last || skip+int64(size) <= length) {
		return f.piece.Bytes()[min(skip, length):min(skip+int64(size), length)], nil
	}
	if f.wanted = true; !f.asked && f.in.client != 0 {
		if skip < 0 { // the guest may be reading backwards
			offset = max(0, offset+int64(size)-message.PieceSize)
		}
		t.Node.TellClient(f.in.client, message.Fetch{Offset: offset})
		f.asked = true
	}
	return nil, f.awaitBytes(t)
}

// awaitBytes gives no EINTR, as no file does, unless a client with another input carries the stream on.
func (f *inputFile) awaitBytes(t *node.Task) error {
	err := f.in.activity.Wait(t, false)
	if err == abi.ERESTARTSYS && !f.in.other {
		return abi.ERESTARTNOINTR
	}
	return err
}

// arrive drops a piece that was not asked for.
func (f *inputFile) arrive(n *node.Node, m message.Piece) {
	if !f.asked {
		return
	}
	if m.Failure != "" {
		f.in.failure = m.Failure
	}
	f.piece.Clear(n)
	f.piece.Put(n, m.Bytes[:min(len(m.Bytes), message.PieceSize)])
	f.pieceAt, f.hasPiece, f.wanted, f.asked = max(0, m.Offset), true, false, false
	f.in.activity.Arrived()
}

// orphan leaves nothing to read.
func (f *inputFile) orphan(n *node.Node) {
	f.over, f.wanted, f.asked = true, false, false
	f.behind.Clear(n)
	f.piece.Clear(n)
}

// mappingInput is how far a Map has got.
type mappingInput struct {
	write         *caps.Write // of a piece, to
	to            caps.Cap
	cut           *fs.EditOpen // of that, to the size of a file that has changed
	begun, filled bool
	measure, call caps.Call
	grace         grace
}

// Map implements caps.Mapper. Pages need a home on the chip, so the whole file is fetched, but only for a job that maps it.
func (f *inputFile) Map(t *node.Task, c *caps.Call) (vm.Source, error) {
	if c.State == nil {
		c.State = &mappingInput{call: caps.Call{Shared: c.Shared}}
	}
	m := c.State.(*mappingInput)
	if !m.begun {
		if err := f.measure(t, &m.measure); err != nil {
			return vm.Source{}, err
		}
		if now := [2]int64{f.source.Size, f.ctime}; f.canMeasure() && now != f.copiedFrom {
			f.copied, f.copiedFrom, f.hasPiece = 0, now, false
			if f.copy != nil {
				m.to, m.cut = f.copy.Cap, &fs.EditOpen{Edit: fs.Resize{Size: f.source.Size}}
			}
		}
	}
	if m.begun = true; m.cut != nil {
		if _, err := caps.DoCap[any](t, &c.Ask, m.to, m.cut); err == node.ErrWait {
			return vm.Source{}, err
		}
		m.cut, c.Ask = nil, node.Ask{}
	}
	if !m.filled {
		if err := f.fillCopy(t, &c.Ask, m); err == abi.ERESTARTNOINTR && f.hasClient() && !m.grace.isSpent(t) {
			return vm.Source{}, f.wait(t) // or a file that keeps changing would be begun again at each signal
		} else if err == abi.ERESTARTSYS {
			return vm.Source{}, abi.ERESTARTNOINTR // mmap knows no EINTR, and what has been copied stays
		} else if err != nil {
			return vm.Source{}, err
		}
	}
	m.filled, f.mapped = true, true
	d, _ := caps.Find(t.Node, f.copy.Cap)
	return d.File().(caps.Mapper).Map(t, &m.call)
}

// fillCopy brings the copy up to the file's size. Several calls may be at it at once, and then write the same bytes.
func (f *inputFile) fillCopy(t *node.Task, ask *node.Ask, m *mappingInput) error {
	for {
		if m.write == nil {
			piece, err := f.nextToCopy(t)
			if len(piece) == 0 {
				return err
			}
			m.to, m.write = f.copy.Cap, &caps.Write{At: caps.Position{Explicit: true, Offset: f.copied}, Bytes: slices.Clone(piece)}
		}
		count, err := caps.DoCap[int](t, ask, m.to, m.write)
		switch {
		case err == node.ErrWait, err == abi.ERESTARTSYS:
			return err
		case f.copy == nil || f.copy.Cap != m.to: // another call has found no room
			return abi.ENOMEM
		case err != nil:
			if !f.mapped { // the program may go on by reading, and need the room
				f.dropCopy(t.Node)
			}
			return abi.ENOMEM
		}
		f.copied = max(f.copied, m.write.At.Offset+int64(count))
		m.write, *ask = nil, node.Ask{}
	}
}

// nextToCopy returns nothing once there is a copy, and it is whole.
func (f *inputFile) nextToCopy(t *node.Task) ([]byte, error) {
	size, err := f.knownSize()
	if f.canMeasure() { // as Map has
		size = f.source.Size
	}
	switch {
	case err != nil, f.over:
		return nil, abi.ENODEV
	case uint64(size) > t.Node.MostMapped():
		return nil, abi.ENOMEM
	}
	if f.copy == nil {
		ticket, err := fs.NewMemoryFile(t, "stdin", false, cred.Owner{})
		if err == abi.ENOSPC {
			return nil, abi.ENOMEM
		} else if err != nil {
			return nil, err
		}
		f.copy = &ticket
	}
	if f.copied >= size {
		return nil, nil
	}
	piece, err := f.readPiece(t, f.copied, message.PieceSize)
	if len(piece) == 0 && f.in.failure != "" {
		return nil, cmp.Or[error](err, abi.EIO)
	}
	return piece, err
}

func (f *inputFile) dropCopy(n *node.Node) {
	if f.copy != nil {
		f.copy.Drop(n)
		f.copy, f.copied = nil, 0
	}
}

// Close comes after the last mapping has gone, since each keeps its description.
// The client closes its own too, which ends its locks unless a program of the host's has it.
func (f *inputFile) Close(t *node.Task, _ *caps.Call) error {
	f.dropCopy(t.Node)
	if f.in.locks.Used() && !f.closed {
		f.hostLocks.close(t.Node, f, message.LockOwner{})
	}
	if f.closed = true; f.hostLocks.releasing > 0 && f.hasClient() && !f.job.isHurried() {
		_, _ = f.hostLocks.released.Wait(t), f.job.changed.Wait(t)
		return node.ErrWait
	}
	return nil
}

// Stat tells of a pipe while a client with another input carries the stream on, since nobody knows its size then.
func (f *inputFile) Stat(t *node.Task, c *caps.Call) (abi.Stat, error) {
	stat := f.in.stat
	if size, err := f.Size(t, c); err == node.ErrWait || err == abi.ERESTARTNOINTR {
		return stat, err
	} else if err == nil {
		stat.Mode, stat.Size = stat.Mode&^abi.S_IFMT|abi.S_IFREG, size
	}
	return stat, nil
}

// Inode implements fs.Unnamed.
func (f *inputFile) Inode() *abi.Stat { return f.in.Inode() }
