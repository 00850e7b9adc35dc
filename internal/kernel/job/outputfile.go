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
	"rookery/internal/kernel/vm"
)

func init() { codec.Register((*outputFile)(nil), (*inspecting)(nil)) }

// An outputFile is a stdout or stderr that is a regular file on the host.
//
// Writes, seeks and truncations go into the transcript, so they wait for no client. The job's first description stands for
// the host's, whose offset other commands share: its writes are plain ones, and land wherever that offset then is. A call that
// shows the offset or the size asks the client, since those commands may have written too. With no client the output
// is in no file of the host's, and has the figures that follow from the job's own calls.
type outputFile struct {
	job   *job
	out   *output
	state message.OutputFile // as it will be once the whole transcript is in the file
	edits int                // counts those that are no plain writes
	// twin is the job's other output, if that is a second description of the same file.
	twin *outputFile
	// What stdin has been sent of the file may be out of date from overwrittenFrom up to overwrittenTo.
	overwrittenFrom, overwrittenTo int64

	question *inspection // that the client has yet to answer, or nil
	answers  node.Queue

	// synced is how much of the stream is known to be on the host's disk. refused says that a client has failed to write it since.
	synced  int64
	refused bool

	alias alias
	// inFolder is how much of the stream the job's folders are known to have taken in.
	inFolder int64
	// returned is how much of it is of calls that have returned. Until sharedUntil, a call returns only once the folders have its part.
	returned, sharedUntil int64

	hostLocks *hostLocks
}

// An inspection is one message.InspectOutput.
type inspection struct {
	// before and edits are the outputFile's at the time.
	before message.OutputFile
	edits  int
	end    int64 // of its stream
	// answer is nil while it is awaited, and stays so if the client has left.
	answer *message.OutputState
}

// inspecting is the state of a call that waits for the client.
type inspecting struct {
	// earlier was asked before the call began, so its answer may be too old.
	earlier, own *inspection
	grace        grace
	order        orderWait
	syncEnd      int64 // of the stream, once the edit of a Sync is in it
}

func inspectingOf(f *outputFile, c *caps.Call) *inspecting {
	if _, begun := c.State.(*inspecting); !begun { // a read of stdin may have begun in another way
		c.State = &inspecting{earlier: f.question}
	}
	return c.State.(*inspecting)
}

func openOutputFile(n *node.Node, j *job, out *output, state message.OutputFile) caps.Ticket {
	out.file = &outputFile{job: j, out: out, state: state, hostLocks: &hostLocks{job: j}}
	out.stat.Mode, out.stat.Mtime = abi.S_IFREG|state.Permissions&0o777, state.Mtime
	// cat, grep and tar refuse to read what they write, which may also be in a live folder.
	out.stat.Dev, out.stat.Ino = fs.HostDevice(state.Device), state.Inode
	flags := uint32(abi.O_WRONLY)
	if state.Readable || state.MayRead {
		flags = abi.O_RDWR
	}
	if state.Appends {
		flags |= abi.O_APPEND
	}
	if state.Syncs {
		flags |= abi.O_DSYNC
	}
	ticket := caps.NewRoot(n, out.file, flags, cmp.Or(state.Path, out.path()))
	d, _ := caps.Find(n, ticket.Cap)
	if d.Offset = state.Offset; !state.Readable {
		d.Flags |= abi.O_WRONLY // any right to read is only for those who open /dev/stdout, as a linker does
	}
	return ticket
}

// Distant implements caps.Distant.
func (f *outputFile) Distant() {}

// hasClient reports whether anyone could answer a question.
func (f *outputFile) hasClient() bool {
	return f.out.transcript.reader != nil && !f.out.ended && !f.out.orphaned
}

func (f *outputFile) isAheadOfFolder() bool {
	return f.inFolder < f.out.transcript.logs[f.out.which].end
}

// ask is send, for the state and some bytes.
func (f *outputFile) ask(n *node.Node, position int64, length int) (asked bool) {
	return f.send(n, message.InspectOutput{Position: position, Length: length})
}

// send sends a question, unless one is open or some of the output has yet to be sent.
func (f *outputFile) send(n *node.Node, m message.InspectOutput) (asked bool) {
	tr := f.out.transcript
	if f.question != nil || !f.hasClient() || tr.behind(f.out.which) || f.twin != nil && tr.behind(f.twin.out.which) {
		return false
	}
	f.question = &inspection{before: f.state, edits: f.edits, end: tr.logs[f.out.which].end}
	m.Stream = f.out.which
	n.TellClient(tr.reader.client, m)
	return true
}

// wait has the task woken by an answer, or by any change of the output.
func (f *outputFile) wait(t *node.Task) error {
	f.out.activity.Report(t, 0)
	return f.answers.Wait(t)
}

// refresh brings the state up to what other commands have done to the file.
func (f *outputFile) refresh(t *node.Task, c *caps.Call) error {
	call := inspectingOf(f, c)
	if !f.hasClient() || call.own != nil && call.own.answer != nil {
		return nil
	}
	if err := call.order.forOutput(t, f); err != nil {
		call.earlier = f.question
		return err
	}
	f.ask(t.Node, 0, 0)
	if f.question != nil && f.question != call.earlier {
		call.own = f.question
	}
	if call.grace.isSpent(t) {
		return abi.ERESTARTNOINTR
	}
	return f.wait(t)
}

// answered drops an answer that was not asked for.
func (f *outputFile) answered(m message.OutputState) {
	q := f.question
	if q == nil {
		return
	}
	m.Bytes = slices.Clone(m.Bytes)
	q.answer, f.question = &m, nil
	f.answers.WakeAll()
	if !m.Known || q.edits != f.edits {
		return
	}
	// Plain writes that were made since the question follow what the client saw.
	offset, size := max(0, m.Offset), max(0, m.Size)
	if !f.state.Appends {
		offset += f.state.Offset - q.before.Offset
	} else if f.state != q.before {
		offset = size + f.state.Size - q.before.Size
	}
	own := f.out.stat
	if m.Attributes != nil {
		f.out.adopt(*m.Attributes)
	}
	if f.state != q.before {
		size, f.out.stat.Mtime, f.out.stat.Ctime = max(size, offset), own.Mtime, own.Ctime
	}
	f.state.Offset, f.state.Size = offset, size
	f.tellTwin()
}

// tellTwin follows a change of the file. It counts as an edit there, which an answer that is on its way may not show.
func (f *outputFile) tellTwin() {
	if twin := f.twin; twin != nil {
		twin.out.stat = f.out.stat
		if twin.state.Size != f.state.Size {
			twin.state.Size = f.state.Size
			twin.edits++
		}
	}
}

// noteOverwrite comes before an edit is applied.
func (f *outputFile) noteOverwrite(edit message.Edit, length int64) {
	from, to := edit.Position, edit.Position+max(length, edit.Length)
	switch {
	case edit.Kind == message.NoEdit && !f.state.Appends:
		from, to = f.state.Offset, f.state.Offset+length
	case edit.Kind == message.Truncate:
		to = fs.MaxSize
	case edit.Kind != message.WriteAt && edit.Kind != message.PunchHole:
		return
	}
	if f.overwrittenTo == 0 {
		f.overwrittenFrom = from
	}
	f.overwrittenFrom, f.overwrittenTo = min(f.overwrittenFrom, from), max(f.overwrittenTo, to)
}

// hasOverwritten reports whether stdin is this file, and the job may have changed some of a range of it. f may be nil.
func (f *outputFile) hasOverwritten(from, to int64) bool {
	return f != nil && f.state.IsStdin && from < f.overwrittenTo && f.overwrittenFrom < to
}

// editAttributes returns what an Edit makes of a stream's file, and what the host must do for that.
func editAttributes(t *node.Task, old abi.Stat, e fs.Edit) (stat abi.Stat, edits []message.Edit, _ error) {
	stat = old
	if err := fs.EditUnnamed(t, &stat, e); err != nil {
		return old, nil, err
	}
	if stat.Mode&0o777 != old.Mode&0o777 {
		edits = append(edits, message.Edit{Kind: message.SetMode, Position: int64(stat.Mode & 0o777)})
	}
	if stat.Atime != old.Atime {
		edits = append(edits, message.Edit{Kind: message.SetAtime, Position: stat.Atime})
	}
	if stat.Mtime != old.Mtime {
		edits = append(edits, message.Edit{Kind: message.SetMtime, Position: stat.Mtime})
	}
	return stat, edits, nil
}

// EditInode implements fs.Resizable.
func (f *outputFile) EditInode(t *node.Task, e fs.Edit) error {
	stat, edits, err := editAttributes(t, f.out.stat, e)
	switch {
	case err != nil:
		return err
	case len(edits) == 0:
	case f.state.Foreign:
		return abi.EPERM
	case f.out.ended:
		return abi.EIO
	case !f.out.orphaned && f.out.room(t, 1) == 0 && t.Interrupted():
		return abi.ERESTARTNOINTR
	case !f.out.orphaned && f.out.room(t, 1) == 0:
		return f.wait(t)
	case f.out.mayPrint(t) != nil:
		return node.ErrWait
	}
	f.out.stat = stat
	for _, edit := range edits {
		f.apply(t.Node, edit, nil)
	}
	return nil
}

// part forgets what a client that has gone was asked.
func (f *outputFile) part() {
	f.question = nil
	f.answers.WakeAll()
}

// Size implements caps.Sized.
func (f *outputFile) Size(t *node.Task, c *caps.Call) (int64, error) {
	err := f.refresh(t, c)
	return f.state.Size, err
}

func (f *outputFile) Stat(t *node.Task, c *caps.Call) (abi.Stat, error) {
	size, err := f.Size(t, c)
	stat := f.out.stat
	stat.Size = size
	return stat, err
}

// SeekOnHost implements caps.HostShared.
func (f *outputFile) SeekOnHost(t *node.Task, c *caps.Call, offset int64, whence int) (int64, error) {
	if err := f.refresh(t, c); err != nil {
		return 0, err
	}
	target, err := caps.SeekTarget(offset, whence, f.state.Offset, f.state.Size)
	if err != nil || target < 0 || target == f.state.Offset {
		return target, err
	}
	edit := message.Edit{Kind: message.Seek, Position: target}
	if whence == abi.SEEK_CUR || whence == abi.SEEK_END {
		edit.Whence, edit.Length = uint8(whence), offset
	}
	return target, f.record(t, c, edit, nil)
}

// Write is never short for want of room, and knows no EAGAIN, as on any file.
func (f *outputFile) Write(t *node.Task, c *caps.Call, data []byte) (count int, err error) {
	if _, written := c.State.(*concluding); !written {
		if count, err = f.write(t, c, data); err != nil {
			return 0, err
		}
	}
	return f.conclude(t, c, count)
}

func (f *outputFile) write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	appends := c.Flags&abi.O_APPEND != 0
	if c.AtRootOffset {
		c.Offset = f.state.Offset
	}
	edit := message.Edit{Kind: message.WriteAt, Position: c.Offset}
	if appends {
		c.Offset, edit = f.state.Size, message.Edit{Kind: message.Append}
	}
	switch {
	case c.Offset >= c.Limit.Bytes():
		return 0, caps.ErrOverLimit
	case c.Offset >= fs.MaxSize:
		return 0, abi.EFBIG
	}
	data = data[:min(int64(len(data)), min(c.Limit.Bytes(), fs.MaxSize)-c.Offset)]
	if c.AtRootOffset && appends == f.state.Appends {
		edit = message.Edit{}
	} else if c.AtRootOffset && appends { // the job has set O_APPEND, as make does. Only the host knows where the end is
		edit.Kind = message.AppendAndMove
	}
	if err := f.record(t, c, edit, data); err != nil {
		return 0, err
	}
	if end := c.Offset + int64(len(data)); c.AtRootOffset && end != f.state.Offset { // the job has cleared O_APPEND
		f.apply(t.Node, message.Edit{Kind: message.Seek, Position: end}, nil)
	}
	return len(data), nil
}

// EditSpace implements fs.Resizable.
func (f *outputFile) EditSpace(t *node.Task, c *caps.Call, e fs.Edit) error {
	if _, edited := c.State.(*concluding); !edited {
		if err := f.editSpace(t, c, e); err != nil {
			return err
		}
	}
	_, err := f.conclude(t, c, 0)
	return err
}

func (f *outputFile) editSpace(t *node.Task, c *caps.Call, e fs.Edit) error {
	var edit message.Edit
	var size int64 // that it gives the file, at least
	switch e := e.(type) {
	case fs.Resize:
		edit, size = message.Edit{Kind: message.Truncate, Position: e.Size}, e.Size
	case fs.PunchHole:
		edit = message.Edit{Kind: message.PunchHole, Position: e.Start, Length: e.End - e.Start}
	case *fs.Allocate:
		edit = message.Edit{Kind: message.Reserve, Position: e.Start, Length: e.End - e.Start}
		if !e.KeepSize {
			edit.Kind, size = message.Allocate, e.End
		}
	}
	switch {
	case size > max(f.state.Size, c.Limit.Bytes()):
		return caps.ErrOverLimit
	case size > fs.MaxSize:
		return abi.EFBIG
	}
	return f.record(t, c, edit, nil)
}

// record applies an edit, whole, once the transcript has any room.
func (f *outputFile) record(t *node.Task, c *caps.Call, edit message.Edit, data []byte) error {
	switch {
	case f.out.ended:
		return abi.EIO
	case f.out.orphaned || f.out.room(t, 1) > 0:
		err := f.out.mayPrint(t)
		if err == nil {
			f.apply(t.Node, edit, data)
		}
		return err
	case t.Interrupted() && !c.Continues, inspectingOf(f, c).grace.isSpent(t):
		return abi.ERESTARTNOINTR
	}
	return f.wait(t)
}

func (f *outputFile) apply(n *node.Node, edit message.Edit, data []byte) {
	state, length := &f.state, int64(len(data))
	f.noteOverwrite(edit, length)
	switch edit.Kind {
	case message.NoEdit:
		if state.Appends {
			state.Offset = state.Size
		}
		state.Offset += length
		state.Size = max(state.Size, state.Offset)
	case message.WriteAt:
		state.Size = max(state.Size, edit.Position+length)
	case message.Append:
		state.Size += length
	case message.AppendAndMove:
		state.Size += length
		state.Offset = state.Size
	case message.Seek:
		state.Offset = edit.Position
	case message.Truncate:
		state.Size = edit.Position
	case message.Allocate:
		state.Size = max(state.Size, edit.Position+edit.Length)
	}
	if edit.Kind != message.NoEdit {
		f.edits++
	}
	if edit.Kind != message.Seek && edit.Kind < message.Sync {
		f.out.stat.Mtime, f.out.stat.Ctime = n.Date(), n.Date()
	}
	f.tellTwin()
	if !edit.Writes() {
		data = []byte{0}
	}
	if !f.out.orphaned {
		f.out.put(n, edit, data)
	}
}

// Read is for a file that is open for reading too. Like a read of stdin, it waits for a client.
func (f *outputFile) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if c.Flags&abi.O_ACCMODE == abi.O_WRONLY {
		return nil, abi.EBADF
	}
	call := inspectingOf(f, c)
	if call.own != nil && call.own.answer != nil {
		answer := call.own.answer
		if !answer.Known {
			return nil, abi.EIO
		}
		data := answer.Bytes[:min(size, len(answer.Bytes))]
		if c.AtRootOffset && len(data) > 0 {
			f.apply(t.Node, message.Edit{Kind: message.Seek, Position: c.Offset + int64(len(data))}, nil)
		}
		return data, nil
	}
	switch {
	case f.out.orphaned:
		return nil, nil
	case f.out.ended:
		return nil, abi.EIO
	case call.grace.isSpent(t):
		return nil, abi.ERESTARTNOINTR
	}
	if err := call.order.forOutput(t, f); err != nil {
		return nil, err
	}
	if c.AtRootOffset && call.own == nil {
		c.Offset = f.state.Offset
	}
	asked := f.ask(t.Node, c.Offset, size)
	if asked {
		call.own = f.question
	}
	return nil, f.wait(t)
}

// Map implements caps.Mapper, as every regular file does. It refuses, since the pages have no home on the chip.
func (f *outputFile) Map(*node.Task, *caps.Call) (vm.Source, error) { return vm.Source{}, abi.ENODEV }

func (f *outputFile) Close(t *node.Task, c *caps.Call) error { return f.out.Close(t, c) }

// Inode implements fs.Unnamed.
func (f *outputFile) Inode() *abi.Stat { return f.out.Inode() }
