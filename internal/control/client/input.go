package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"rookery/internal/kernel/job/message"
)

// inputChunk is the most that one message of input carries.
const inputChunk = 256 << 10

const controlC = 3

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
	typed     bool // each credit is good for one read: see message.Source
	solitude  solitude
	tenure    *tenure

	mu sync.Mutex
	// recent is what has been read from offset on. It has all that the kernel may not have had, which is at most a window.
	recent       []byte
	offset, sent int64
	consumed     int64 // see message.Consumed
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
		device := info.Sys().(*syscall.Stat_t).Rdev
		return message.Source{Some: device != nullDevice && !term.IsTerminal(int(f.Fd())), Typed: !isInexhaustible(device)}
	case !info.Mode().IsRegular(), info.Size() == 0 && isOfProc(f):
		pipe := pipeID(f)
		return message.Source{Some: true, Pipe: pipe, Typed: pipe == message.PipeID{} && !canGiveBack(f)}
	}
	offset, _ := f.Seek(0, io.SeekCurrent)
	return message.Source{Some: info.Size() > offset, Regular: true, Size: info.Size(), Mtime: info.ModTime().UnixNano(), Offset: offset, File: fileID(f, info)}
}

// fileID has the time of birth, since a new file often gets the number of one that has just been removed.
func fileID(f *os.File, info fs.FileInfo) message.FileID {
	stat := info.Sys().(*syscall.Stat_t)
	id := message.FileID{Device: stat.Dev, Inode: stat.Ino}
	var more unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		id.Born = time.Unix(more.Btime.Sec, int64(more.Btime.Nsec)).UnixNano()
	}
	return id
}

// nullDevice is the number of /dev/null.
const nullDevice = 1<<8 | 3

// isInexhaustible reports whether a device loses nothing by being read ahead.
func isInexhaustible(device uint64) bool {
	const zero, full, random, urandom = 1<<8 | 5, 1<<8 | 7, 1<<8 | 8, 1<<8 | 9
	return slices.Contains([]uint64{nullDevice, zero, full, random, urandom}, device)
}

// isOfProc reports whether f is in /proc, whose files have no size, whatever they hold.
func isOfProc(f *os.File) bool {
	var system unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &system) == nil && system.Type == unix.PROC_SUPER_MAGIC
}

// hasEnded reports whether r is a pipe or a socket that is empty, and that nobody can write to any more.
func hasEnded(r io.Reader) bool {
	f, isFile := r.(*os.File)
	return isFile && (&peeker{fd: int(f.Fd())}).endsAfter(0)
}

// inherit takes the input over from earlier clients. It reports whether all of it is from one file, which this client has too.
func (in *input) inherit(first message.Source, greeting *message.Attached) (sameFile bool) {
	earlier, oneFile := greeting.EarlierInput, first.Regular && !greeting.ForeignInput
	if in.cutBy = greeting.InputFailure; greeting.Had != nil {
		return oneFile && greeting.Had.Source == first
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
		in.link.send(ctx, message.Data{Stream: message.Stdin, Offset: in.consumed, Bytes: unsent[:size]})
		in.sent, in.credit, unsent = in.sent+int64(size), in.credit-size, unsent[size:]
		if in.typed {
			in.credit = 0
		}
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
	in.update(ctx, func() {
		in.credit += credit
		if in.typed && in.endSent && in.cutBy == "" { // the job has had that Ctrl-D, and reads on
			in.ended, in.endSent = false, false
		}
	})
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

// tell sends a message after the input so far, unless there is no link.
func (in *input) tell(ctx context.Context, m any) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.suspended {
		in.link.send(ctx, m)
	}
}

// dropUnsent forgets what the kernel has not been sent, and the end of the input.
func (in *input) dropUnsent() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.recent, in.ended, in.endSent = in.recent[:in.sent-in.offset], false, false
}

func (in *input) dropCredit() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.credit = 0
}

// run reads and sends an input that cannot be looked into, up to its end. some says that it has had bytes before.
func (in *input) run(ctx context.Context, r io.Reader, some bool) {
	if r == nil {
		in.end(ctx, nil, false)
		return
	}
	var buf []byte
	for ctx.Err() == nil && !in.tenure.isOver() {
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
		some = some || n > 0
		if errors.Is(err, syscall.EAGAIN) {
			awaitReady(r, unix.POLLIN)
		} else if err != nil {
			in.end(ctx, err, some)
			if !in.typed {
				return
			}
		}
	}
}

// unreadIn counts the bytes that wait in a pipe, a socket or a terminal.
func unreadIn(f *os.File) int { return (&peeker{fd: int(f.Fd())}).unread() }

// watchTerminal answers a message.WatchInput.
func (in *input) watchTerminal(ctx context.Context, terminal *os.File) {
	const lookEveryMilliseconds = 200 // at ctx
	for ctx.Err() == nil && !in.tellOfTyping(ctx, terminal) {
		isReadable(terminal, lookEveryMilliseconds)
	}
}

func isReadable(f *os.File, waitMilliseconds int) bool {
	return pollEvents(int(f.Fd()), unix.POLLIN, waitMilliseconds) != 0
}

// tellOfTyping reports whether there was anything to tell. With no credit nothing here reads the terminal, so what it sees stays there.
func (in *input) tellOfTyping(ctx context.Context, terminal *os.File) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	unsent := len(in.recent) - int(in.sent-in.offset)
	if unsent == 0 && !isReadable(terminal, 0) {
		return false
	}
	var waits message.InputWaits
	if in.credit == 0 {
		waits.Bytes = max(1, unsent+unreadIn(terminal)) // Ctrl-D is no byte, and ends a read too
	}
	if !in.suspended { // or else the kernel asks anew on the next link
		in.link.send(ctx, waits)
	}
	return true
}

// end ends the input after a read that gave err. some says whether this client had any.
func (in *input) end(ctx context.Context, err error, some bool) {
	in.update(ctx, func() {
		in.ended = true
		if in.typed {
			in.credit = 0
		}
		switch {
		case err != nil && err != io.EOF && !errors.Is(err, syscall.EBADF): // nohup leaves a stdin that is not open for reading
			in.cutBy = err.Error()
		case !in.unfinished || some:
		case in.detached && in.earlier == 0:
			in.cutBy = "--detach sends none, and attach was given none"
		default:
			in.cutBy = fmt.Sprintf("its client was lost after %d bytes, and the next had no more", in.earlier)
		}
	})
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
