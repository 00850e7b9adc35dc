package client

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

// describeOutput returns nil unless w is a regular file that is open for writing.
func describeOutput(w io.Writer, stdin io.Reader) *message.OutputFile {
	f, isFile := w.(*os.File)
	if !isFile {
		return nil
	}
	source := describeInput(f)
	info, errStat := f.Stat()
	flags, errFlags := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
	if !source.Regular || errStat != nil || errFlags != nil || flags&unix.O_ACCMODE == unix.O_RDONLY {
		return nil
	}
	described := &message.OutputFile{
		Offset: source.Offset, Size: source.Size, Mtime: source.Mtime, Permissions: uint32(info.Mode().Perm()),
		Appends: flags&unix.O_APPEND != 0, Readable: flags&unix.O_ACCMODE == unix.O_RDWR,
		Syncs: flags&unix.O_DSYNC != 0, MayRead: mayRead(f),
		Foreign: os.Geteuid() != 0 && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid(),
	}
	if input, isFile := stdin.(*os.File); isFile {
		inputInfo, err := input.Stat()
		described.IsStdin = err == nil && os.SameFile(info, inputInfo)
		described.MovesStdin = described.IsStdin && described.Readable && hostfile.ShareOffset(f, input)
	}
	return described
}

// nextWrite is where a plain write to a file lands.
func nextWrite(f *message.OutputFile) int64 {
	if f.Appends {
		return f.Size
	}
	return f.Offset
}

// An editor is where an output goes that the job takes for a file.
type editor interface {
	io.Writer
	edit(e message.Edit, data []byte) error
}

// writerFor returns an editor of w, or w itself if the job's output is no file. A terminal, too, is simply shown what the job
// writes in the order in which it does.
func (s *session) writerFor(stream message.Stream, w io.Writer, greeting *message.Attached) io.Writer {
	first := s.start.OutputFiles[stream]
	switch {
	case w == nil || hasType(w, os.ModeCharDevice):
		return w
	case first != nil && greeting != nil && greeting.Output[stream] > 0:
		return plainOutput{w, errBeginningGone}
	case s.inOrder() && !s.paired && !s.start.OneOutput:
		return plainOutput{w, ErrNotSequential}
	case first == nil:
		return w
	}
	own := describeOutput(w, nil)
	if own == nil {
		return newSequentialOutput(w, first)
	}
	f := &outputFile{file: w.(*os.File), appends: first.Appends, isFirst: !s.stranger, locks: newFileLocks(w.(*os.File), os.O_WRONLY)}
	if own.MayRead {
		f.locks.mode = os.O_RDWR
	}
	if s.stranger {
		f.floor, f.shift = nextWrite(own), nextWrite(own)-nextWrite(first)
		f.otherMode = own.Appends != first.Appends
	}
	return f
}

func hasType(w io.Writer, types os.FileMode) bool {
	f, isFile := w.(*os.File)
	if !isFile {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode()&types != 0
}

// An outputFile does to a file on the host what the job does to its stdout or stderr.
type outputFile struct {
	file    *os.File
	appends bool // the job's plain writes do
	isFirst bool // it is the description that the job was started with
	// A client that attaches adds shift to the job's positions, and leaves alone what its file holds before floor.
	shift, floor int64
	// otherMode says that the file differs in O_APPEND from the job's, so that its offset cannot follow the job's edits.
	otherMode bool
	// modeChanged says that the job has made it differ so. What the job wrote earlier may be yet to come.
	modeChanged bool
	// byPosition says that the job's offset is kept in offset, and is not the file's.
	byPosition bool
	offset     int64
	locks      *fileLocks
}

func (f *outputFile) Write(data []byte) (int, error) {
	switch {
	case f.modeChanged && f.appends:
		return len(data), f.appendAndMove(data)
	case f.modeChanged:
		end, err := f.file.Seek(int64(len(data)), io.SeekCurrent)
		if err != nil {
			return 0, err
		}
		return len(data), f.writeAt(data, end-int64(len(data)))
	case !f.byPosition:
		return f.file.Write(data)
	}
	edit := message.Edit{Kind: message.WriteAt, Position: f.offset}
	if f.appends {
		edit.Kind = message.Append
	}
	if err := f.edit(edit, data); err != nil {
		return 0, err
	}
	end, err := f.file.Seek(0, io.SeekEnd) // where the next command goes on
	f.offset += int64(len(data))
	if f.appends {
		f.offset = end - f.shift
	}
	return len(data), err
}

func (f *outputFile) edit(e message.Edit, data []byte) error {
	switch e.Kind {
	case message.Sync:
		return f.file.Sync()
	case message.SetMode, message.SetAtime, message.SetMtime:
		return f.setAttribute(e)
	}
	if f.otherMode && !f.byPosition {
		f.byPosition, f.offset = true, max(f.floor, describeInput(f.file).Offset)-f.shift
	}
	fd, position := int(f.file.Fd()), e.Position+f.shift
	switch e.Kind {
	case message.Append:
		return f.withFlags(os.O_WRONLY|os.O_APPEND, func(file *os.File) (int, error) { return file.Write(data) })
	case message.AppendAndMove:
		return f.appendAndMove(data)
	case message.Seek:
		f.offset, f.byPosition = e.Position, f.byPosition || position < f.floor
		if f.byPosition {
			return nil
		}
		whence := io.SeekStart
		if f.isFirst && e.Whence != io.SeekStart {
			position, whence = e.Length, int(e.Whence)
		}
		_, err := f.file.Seek(position, whence)
		return err
	case message.Truncate:
		if position < f.floor { // the job has cut off what the first file held before it, so its output now begins earlier
			f.shift, position = f.floor-e.Position, f.floor
		}
		return f.file.Truncate(position)
	}
	below := max(0, f.floor-position)
	if e.Kind == message.WriteAt {
		return f.writeAt(data[min(below, int64(len(data))):], position+below)
	}
	if e.Length <= below {
		return nil
	}
	modes := map[message.EditKind]uint32{message.Reserve: unix.FALLOC_FL_KEEP_SIZE, message.PunchHole: unix.FALLOC_FL_KEEP_SIZE | unix.FALLOC_FL_PUNCH_HOLE}
	return os.NewSyscallError("fallocate", unix.Fallocate(fd, modes[e.Kind], position+below, e.Length-below))
}

// setAttribute leaves alone a file that has more in it than the job's had.
func (f *outputFile) setAttribute(e message.Edit) (err error) {
	if f.shift == 0 {
		err = setAttribute(f.file, e)
	}
	if errors.Is(err, syscall.EPERM) { // a client that attaches may have another user's file, whose bytes must still be written
		return nil
	}
	return err
}

// setAttribute lets no set-id bit reach the host, as in a folder.
func setAttribute(file *os.File, e message.Edit) error {
	switch e.Kind {
	case message.SetMode:
		return file.Chmod(os.FileMode(e.Position).Perm())
	case message.SetAtime:
		return os.Chtimes(descriptorPath(file), time.Unix(0, e.Position), time.Time{})
	}
	return os.Chtimes(descriptorPath(file), time.Time{}, time.Unix(0, e.Position))
}

func attributesOf(f *os.File) (message.Attributes, error) {
	var s unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &s)
	return message.Attributes{Permissions: s.Mode & 0o777, Links: uint32(s.Nlink), Atime: s.Atim.Nano(), Mtime: s.Mtim.Nano(), Ctime: s.Ctim.Nano()}, err
}

func descriptorPath(f *os.File) string { return "/proc/self/fd/" + strconv.Itoa(int(f.Fd())) }

// atOffset has pwritev2 use the offset, and move it.
const atOffset = -1

// appendAndMove does both in one call, or a command that shares the offset could write over the data.
func (f *outputFile) appendAndMove(data []byte) error {
	for len(data) > 0 {
		count, err := unix.Pwritev2(int(f.file.Fd()), [][]byte{data}, atOffset, unix.RWF_APPEND)
		if err != nil {
			return os.NewSyscallError("write", err)
		}
		data = data[count:]
	}
	end, err := f.file.Seek(0, io.SeekCurrent)
	f.offset = end - f.shift
	return err
}

func (f *outputFile) writeAt(data []byte, position int64) error {
	flags, err := unix.FcntlInt(f.file.Fd(), unix.F_GETFL, 0)
	if err == nil && flags&unix.O_APPEND != 0 { // with which Linux appends whatever the position
		return f.withFlags(os.O_WRONLY, func(file *os.File) (int, error) { return file.WriteAt(data, position) })
	}
	for len(data) > 0 { // os.File refuses if it had that flag at first
		count, err := unix.Pwrite(int(f.file.Fd()), data, position)
		if err != nil {
			return &os.PathError{Op: "write", Path: f.file.Name(), Err: err}
		}
		data, position = data[count:], position+int64(count)
	}
	return nil
}

// withFlags opens the file again, as the job has. The flags of the descriptor that it came by belong to other commands too.
func (f *outputFile) withFlags(flags int, use func(*os.File) (int, error)) error {
	file, err := os.OpenFile(descriptorPath(f.file), flags, 0)
	if err != nil {
		return err
	}
	_, err = use(file)
	return errors.Join(err, file.Close())
}

// inspect answers in the job's positions.
func inspect(w io.Writer, m message.InspectOutput) message.OutputState {
	state := message.OutputState{Stream: m.Stream, OfLock: m.Lock != nil}
	w = writerOf(w, m.Stream)
	state.Syncs = syncs(w)
	f, isFile := w.(*outputFile)
	if !isFile {
		return state
	}
	if m.Lock != nil {
		state.Obstacle, state.Errno = f.locks.lock(*m.Lock)
	}
	now := describeInput(f.file)
	state.Known, state.Offset, state.Size = now.Regular, max(f.floor, now.Offset)-f.shift, now.Size-f.shift
	if a, err := attributesOf(f.file); err == nil && f.shift == 0 {
		state.Attributes = &a
	}
	if f.byPosition {
		state.Offset = f.offset
	}
	if m.Length > 0 {
		state.Bytes = make([]byte, min(m.Length, message.PieceSize))
		count, err := f.readAt(state.Bytes, m.Position+f.shift)
		state.Bytes, state.Known = state.Bytes[:count], (err == nil || errors.Is(err, io.EOF)) && m.Position+f.shift >= f.floor
	}
	return state
}

// syncs reports whether a Sync edit saves an output on a disk.
func syncs(w io.Writer) bool {
	if plain, isPlain := w.(plainOutput); isPlain {
		return describeOutput(plain.to, nil) != nil
	}
	_, isFile := w.(*outputFile)
	return isFile
}

func (f *outputFile) readAt(data []byte, position int64) (count int, err error) {
	read := func(file *os.File) (int, error) {
		count, err = file.ReadAt(data, position)
		return count, err
	}
	if _, err = read(f.file); errors.Is(err, syscall.EBADF) { // the job reads it through another description
		err = f.withFlags(os.O_RDONLY, read)
	}
	return count, err
}

// ErrNotSequential says that a job's output cannot be given as a plain stream of bytes.
var ErrNotSequential = errors.New("the job has moved about in the file that was its output, and this one cannot follow: give `rookery attach` a file for each output that the job had one for")

// A sequentialOutput gives a pipe what the job writes to a file, for as long as that is written in order.
type sequentialOutput struct {
	to      io.Writer
	appends bool
	// These are the job's offset, and the position of the pipe's next byte.
	offset, end int64
	begun       bool
}

func newSequentialOutput(to io.Writer, first *message.OutputFile) *sequentialOutput {
	return &sequentialOutput{to: to, appends: first.Appends, offset: first.Offset, end: nextWrite(first)}
}

func (s *sequentialOutput) Write(data []byte) (int, error) {
	if s.appends {
		s.offset = s.end
	}
	if err := s.edit(message.Edit{Kind: message.WriteAt, Position: s.offset}, data); err != nil {
		return 0, err
	}
	s.offset = s.end
	return len(data), nil
}

func (s *sequentialOutput) edit(e message.Edit, data []byte) error {
	switch {
	case e.Kind == message.AppendAndMove:
		s.offset = s.end + int64(len(data))
		fallthrough
	case e.Kind == message.Append, e.Kind == message.WriteAt && e.Position == s.end:
		s.end, s.begun = s.end+int64(len(data)), true
		return writeAll(s.to, data)
	case e.Kind == message.Seek:
		s.offset = e.Position
	case e.Kind == message.Truncate && (e.Position == s.end || e.Position < s.end && !s.begun):
		s.end = e.Position
	case !e.KeepsBytes():
		return ErrNotSequential
	}
	return nil
}

var errBeginningGone = errors.New("the job has moved about in the file that was its output, and the chip no longer has the beginning of that: " +
	"`rookery logs` gives the rest of what it wrote, in the order in which it did")

// A plainOutput cannot follow the job to another position: it takes both of its outputs, which were apart, or it lacks the beginning.
type plainOutput struct {
	to      io.Writer
	refusal error
}

func (p plainOutput) Write(data []byte) (int, error) { return len(data), writeAll(p.to, data) }

func (p plainOutput) edit(e message.Edit, data []byte) error {
	switch {
	case e.Kind == message.Append, e.Kind == message.AppendAndMove:
		return writeAll(p.to, data)
	case e.Kind == message.Sync && syncs(p):
		return p.to.(*os.File).Sync()
	case e.KeepsBytes():
		return nil
	}
	return p.refusal
}

// inspectOutput answers on the link that asked, since the kernel asks anew on another.
func (s *session) inspectOutput(ctx context.Context, m message.InspectOutput) {
	asker := s.link.Load()
	if m.Stream == message.Stdin {
		s.onInput.use(func() { asker.send(ctx, s.inspectInput(ctx, m)) })
		return
	}
	out := s.outputs[m.Stream]
	out.afterQueued(func() {
		if out.failure != nil && out.kept { // this client leaves, and the next is asked
			return
		}
		state := inspect(out.to, m)
		if out.failure != nil {
			state.Known, state.Failure = false, errnoOf(out.failure)
		}
		asker.send(ctx, state)
	})
}
