package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"rookery/internal/kernel/job/message"
)

// inputChunk is the most that one message of input carries.
const inputChunk = 256 << 10

const controlC = 3

// retryPause follows an EAGAIN. That is no failure: another program that shares the stream has made it non-blocking.
const retryPause = 5 * time.Millisecond

// startStreams starts the goroutines that carry the job's streams.
func (s *session) startStreams(ctx context.Context, greeting *message.Attached) {
	s.input = &input{link: &s.link, granted: make(chan struct{}, 1), interrupted: make(chan struct{}, 1), detached: s.start.Detached}
	sameFile := greeting == nil
	if greeting != nil {
		sameFile = s.input.inherit(s.job.Stdin, s.start.Input, greeting)
	}
	if !s.job.Detach { // whose job's input waits for the next client
		stdin := s.job.Stdin
		if describeInput(stdin).Regular {
			s.inputFile = &inputFile{file: stdin.(*os.File), origin: s.start.Input.Offset, aligned: sameFile}
			if stdin = s.inputFile; greeting != nil {
				s.inputFile.supplied = greeting.EarlierInput
			}
		}
		go s.input.run(ctx, stdin)
	}
	s.broken = make(chan struct{}, 1)
	s.outputs[message.Stdout] = s.startOutput(ctx, message.Stdout, s.job.Stdout)
	if s.outputs[message.Stderr] = s.outputs[message.Stdout]; !s.inOrder() {
		s.outputs[message.Stderr] = s.startOutput(ctx, message.Stderr, s.job.Stderr)
	}
}

// An inputFile is a stdin that is a regular file. Other commands share its offset: the next of a script, and any that run beside
// this one. So it is read as stdio would: ahead of the job, and what the job has not taken is given back in the end.
//
// Invariant: the offset never goes back over a byte that another command has read, unless the job has moved it to before where it began.
type inputFile struct {
	mu       sync.Mutex
	file     *os.File
	supplied int64 // to the job, by all its clients
	// aligned says that the job's positions are this file's: all that was supplied lies in it in one run, from origin on.
	aligned bool
	origin  int64
	// What lies between from and to has been read by this client alone.
	from, to  int64
	givenBack bool
}

var errGivenBack = errors.New("the job has ended")

func (f *inputFile) Read(b []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.givenBack {
		return 0, errGivenBack
	}
	n, err := f.file.Read(b)
	if n > 0 {
		now := f.offset()
		if now != f.to+int64(n) {
			f.from = now - int64(n)
		}
		f.to, f.supplied = now, f.supplied+int64(n)
		f.aligned = f.aligned && now == f.origin+f.supplied
	}
	return n, err
}

func (f *inputFile) offset() int64 {
	offset, _ := f.file.Seek(0, io.SeekCurrent) // it cannot fail on a regular file
	return offset
}

// giveBack is told how many bytes the job has taken in all.
func (f *inputFile) giveBack(taken int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch unread := min(f.supplied-taken, f.to-f.from); {
	case f.givenBack, taken == f.supplied:
	case f.aligned && f.offset() == f.origin+f.supplied:
		_, _ = f.file.Seek(taken-f.supplied, io.SeekCurrent)
	case unread > 0 && f.offset() == f.to:
		_, _ = f.file.Seek(-unread, io.SeekCurrent)
	}
	f.givenBack = true
}

var errNotAligned = errors.New("the job moved about in its file, and this client has another input, or another command has read a part of it")

// piece reads at one of the job's positions, and leaves the offset alone.
func (f *inputFile) piece(offset int64) ([]byte, error) {
	if f == nil {
		return nil, errNotAligned
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.aligned {
		return nil, errNotAligned
	}
	return io.ReadAll(io.NewSectionReader(f.file, offset, message.PieceSize))
}

// sendPiece answers a Fetch.
func (s *session) sendPiece(ctx context.Context, offset int64) {
	data, err := s.inputFile.piece(offset)
	piece := message.Piece{Offset: offset, Bytes: data}
	if err != nil {
		piece.Failure = err.Error()
		s.input.update(ctx, func() { s.input.cutBy = piece.Failure })
	}
	s.link.send(ctx, piece)
}

// inOrder reports whether this client must join stdout and stderr. One that starts a job has the kernel do that.
func (s *session) inOrder() bool { return s.stranger && s.job.OneOutput }

// input sends stdin, as far as the kernel gives credit.
type input struct {
	link    *currentLink
	granted chan struct{}
	// interrupted is nudged when Ctrl-C is read.
	interrupted chan struct{}
	// unfinished says that another client has left the job in the middle of its input, after earlier bytes.
	unfinished bool
	// piecewise says that the job began with no input, so that whoever attaches is expected to add some.
	piecewise bool
	detached  bool // by its first client
	earlier   int64

	mu sync.Mutex
	// recent is what has been read from offset on. It has all that the kernel may not have had, which is at most a window.
	recent       []byte
	offset, sent int64
	credit       int
	suspended    bool
	// ended says that there is no more to read, and endSent that the link has been told.
	ended, endSent bool
	// cutBy is what has cut the input short, here or at an earlier client. It is set before the job is told of the end.
	cutBy string
}

// describeInput tells a later client what the job would miss if this one were lost.
func describeInput(r io.Reader) message.Source {
	f, isFile := r.(*os.File)
	if !isFile {
		return message.Source{Some: r != nil}
	}
	info, err := f.Stat()
	switch {
	case err != nil:
		return message.Source{}
	case info.Mode()&fs.ModeCharDevice != 0:
		return message.Source{Some: info.Sys().(*syscall.Stat_t).Rdev != nullDevice && !term.IsTerminal(int(f.Fd()))}
	case !info.Mode().IsRegular(), info.Size() == 0 && isOfProc(f):
		return message.Source{Some: true}
	}
	offset, _ := f.Seek(0, io.SeekCurrent)
	return message.Source{Some: info.Size() > offset, Regular: true, Size: info.Size(), Mtime: info.ModTime().UnixNano(), Offset: offset}
}

// nullDevice is the number of /dev/null.
const nullDevice = 1<<8 | 3

// isOfProc reports whether f is in /proc, whose files have no size, whatever they hold.
func isOfProc(f *os.File) bool {
	var system unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &system) == nil && system.Type == unix.PROC_SUPER_MAGIC
}

// hasEnded reports whether r is a pipe or a socket that is empty, and that nobody can write to any more.
func hasEnded(r io.Reader) bool {
	f, isFile := r.(*os.File)
	if !isFile {
		return false
	}
	// The writers are looked at first, or the last one could write and leave in between.
	fds := []unix.PollFd{{Fd: int32(f.Fd()), Events: unix.POLLRDHUP}}
	if _, err := unix.Poll(fds, 0); err != nil || fds[0].Revents&(unix.POLLHUP|unix.POLLRDHUP) == 0 {
		return false
	}
	size, err := unix.IoctlGetInt(int(f.Fd()), unix.TIOCINQ)
	return err == nil && size == 0
}

// inherit takes the input over from earlier clients. Given the same file as they had, it goes on after what they have sent.
func (in *input) inherit(r io.Reader, first message.Source, greeting *message.Attached) (sameFile bool) {
	earlier, oneFile := greeting.EarlierInput, first.Regular && !greeting.ForeignInput
	if in.cutBy = greeting.InputFailure; oneFile && describeInput(r) == first {
		if _, err := r.(*os.File).Seek(earlier, io.SeekCurrent); err == nil {
			return true
		}
	}
	whole := oneFile && earlier == first.Size-first.Offset
	in.unfinished, in.piecewise, in.earlier = !whole && (first.Some || earlier > 0), !first.Some, earlier
	return false
}

// seam tells the user where this client's input was joined to that of another, if it was.
func (in *input) seam() string {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.unfinished || in.piecewise || in.earlier == 0 || in.sent == 0 {
		return ""
	}
	return fmt.Sprintf("the job had %d bytes of input from an earlier client, and this one's followed those", in.earlier)
}

// update makes a change, sends what it allows, and returns how much more there is credit for.
func (in *input) update(ctx context.Context, change func()) (room int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if change(); in.suspended {
		return 0
	}
	unsent := in.recent[in.sent-in.offset:]
	if size := min(len(unsent), in.credit); size > 0 {
		in.link.send(ctx, message.Data{Stream: message.Stdin, Bytes: unsent[:size]})
		in.sent, in.credit, unsent = in.sent+int64(size), in.credit-size, unsent[size:]
	}
	if in.ended && !in.endSent && len(unsent) == 0 {
		in.link.send(ctx, message.End{Stream: message.Stdin, Failure: in.cutBy})
		in.endSent = true
	}
	if old := in.sent - in.offset - message.Window; old > 0 {
		in.recent, in.offset = in.recent[old:], in.offset+old
	}
	return in.credit
}

// add is for input that was read before the first credit.
func (in *input) add(early []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.recent = append(in.recent, early...)
}

func (in *input) grant(ctx context.Context, credit int) {
	in.update(ctx, func() { in.credit += credit })
	nudge(in.granted)
}

// suspend holds the input back while there is no link.
func (in *input) suspend() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.suspended, in.credit = true, 0
}

// gone counts the bytes that can no longer be sent again.
func (in *input) gone() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.offset
}

// resume goes on after the bytes that the kernel has had.
func (in *input) resume(ctx context.Context, received int64) {
	in.update(ctx, func() { in.suspended, in.sent, in.endSent = false, received, false })
}

func (in *input) run(ctx context.Context, r io.Reader) {
	if r != nil {
		in.copy(ctx, r)
	}
	if ctx.Err() == nil {
		in.update(ctx, func() { in.ended = true })
	}
}

func (in *input) copy(ctx context.Context, r io.Reader) {
	var buf []byte
	for some := false; ctx.Err() == nil; {
		room := min(in.update(ctx, func() {}), inputChunk)
		if room == 0 {
			select {
			case <-in.granted:
			case <-ctx.Done():
			}
			continue
		}
		if buf == nil {
			buf = make([]byte, inputChunk)
		}
		n, err := r.Read(buf[:room])
		in.update(ctx, func() { in.recent = append(in.recent, buf[:n]...) })
		if bytes.IndexByte(buf[:n], controlC) >= 0 {
			nudge(in.interrupted)
		}
		switch some = some || n > 0; {
		case err == nil:
			continue
		case errors.Is(err, syscall.EAGAIN):
			time.Sleep(retryPause)
			continue
		case err == errGivenBack:
		case err != io.EOF && !errors.Is(err, syscall.EBADF): // nohup leaves a stdin that is not open for reading
			in.update(ctx, func() { in.cutBy = err.Error() })
		case in.unfinished && !some:
			in.update(ctx, func() {
				in.cutBy = fmt.Sprintf("its client was lost after %d bytes, and the next had no more", in.earlier)
				if in.detached && in.earlier == 0 {
					in.cutBy = "--detach sends none, and attach was given none"
				}
			})
		}
		return
	}
}

// failure is not nil if the job has been given only a part of its input, which it cannot tell from the whole.
func (in *input) failure() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.cutBy == "" {
		return nil
	}
	return fmt.Errorf("reading the job's input: %s; the job took that for its end, so do not trust what it made", in.cutBy)
}

// output writes stdout or stderr, or both, on a goroutine of its own, so that a reader who stalls holds up
// only that. Credit bounds what is queued.
type output struct {
	mu     sync.Mutex
	queued []byte
	// ends is where each stream will be when all that is queued has been written.
	ends     [message.Streams]int64
	finished bool
	added    chan struct{}
	told     [message.Streams]int64 // to the kernel, by copy

	ended atomic.Pointer[message.End] // what the kernel has been told, if anything
	done  chan struct{}
	err   error // once done is closed
}

func (s *session) startOutput(ctx context.Context, stream message.Stream, w io.Writer) *output {
	out := &output{added: make(chan struct{}, 1), done: make(chan struct{})}
	if w == nil {
		w = io.Discard
	}
	kept := s.stranger || s.outlivesClient()
	go func() {
		defer close(out.done)
		switch out.err = out.copy(ctx, &s.link, w); {
		case out.err == nil:
		case readerLeft(out.err) && !s.stranger:
			out.end(ctx, &s.link, message.End{Stream: stream})
		case kept: // a full disk here must not cost the job its life, nor its output
			nudge(s.broken)
		default: // no other client will come, so this one must see the job through, and bring its files
			if out.copy(ctx, &s.link, &drain{left: mostDrained, until: time.Now().Add(longestDrain)}) == errDrained {
				out.end(ctx, &s.link, message.End{Stream: stream, Failure: out.err.Error()})
			}
		}
	}()
	return out
}

func (out *output) end(ctx context.Context, l *currentLink, m message.End) {
	out.ended.Store(&m)
	l.send(ctx, m)
}

// A job that is seen through may go on so far as if its output were written. Then its writes fail, since it may never
// end otherwise.
const (
	mostDrained  = 64 << 20
	longestDrain = time.Minute
)

var errDrained = errors.New("enough has been dropped")

// A drain drops what is written to it, within bounds.
type drain struct {
	left  int
	until time.Time
}

func (d *drain) Write(b []byte) (int, error) {
	if d.left -= len(b); d.left < 0 || time.Now().After(d.until) {
		return 0, errDrained
	}
	return len(b), nil
}

// readerLeft tells a reader who has had enough from an output that has failed.
func readerLeft(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, io.ErrClosedPipe)
}

func isUnixSocket(w io.Writer) bool {
	f, isFile := w.(interface{ Fd() uintptr })
	if !isFile {
		return false
	}
	domain, err := unix.GetsockoptInt(int(f.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && domain == unix.AF_UNIX
}

func (out *output) add(d message.Data) {
	out.mu.Lock()
	out.queued = append(out.queued, d.Bytes...)
	out.ends[d.Stream] += int64(len(d.Bytes))
	out.mu.Unlock()
	nudge(out.added)
}

// skip moves a stream on, past bytes that will not come.
func (out *output) skip(stream message.Stream, size int64) {
	out.mu.Lock()
	defer out.mu.Unlock()
	out.ends[stream] += size
}

// finish says that nothing more will be added. The channel is closed when all has been written, or has failed.
func (out *output) finish() <-chan struct{} {
	out.mu.Lock()
	out.finished = true
	out.mu.Unlock()
	nudge(out.added)
	return out.done
}

func (out *output) copy(ctx context.Context, l *currentLink, w io.Writer) error {
	var batch []byte
	var written [message.Streams]int64
	nudge(out.added) // an earlier call may have failed with credit owed, or with the last batch
	for last := false; !last; {
		select {
		case <-out.added:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		out.mu.Lock()
		batch, out.queued, written, last = out.queued, batch[:0], out.ends, out.finished
		out.mu.Unlock()
		for rest := batch; len(rest) > 0; {
			n, err := w.Write(rest)
			if rest = rest[n:]; errors.Is(err, syscall.EAGAIN) && ctx.Err() == nil {
				time.Sleep(retryPause)
			} else if errors.Is(err, syscall.ECONNRESET) && isUnixSocket(w) {
				return syscall.EPIPE // its reader has left with bytes unread. On a network this may be a failure instead
			} else if err != nil {
				return err
			}
		}
		// Each message costs the kernel a commit, so credit goes back in lumps.
		for stream, offset := range written {
			if owed := offset - out.told[stream]; owed >= message.Window/4 {
				l.send(ctx, message.Credit{Stream: message.Stream(stream), Bytes: int(owed), Offset: offset})
				out.told[stream] = offset
			}
		}
	}
	return nil
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
