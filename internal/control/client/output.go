package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// output writes stdout or stderr, or both, on a goroutine of its own, so that a reader who stalls holds up
// only that. Credit bounds what is queued.
//
// Other programs may write to the same file or pipe, and on Linux none of them would get in between the bytes of one write.
// So a write of the job's is never split, and small ones are joined only up to PIPE_BUF, beyond which a pipe would split them.
type output struct {
	mu     sync.Mutex
	queued []byte
	steps  []outputStep // among queued, in order
	// joinedFrom is where the last of the host's writes begins in queued.
	joinedFrom int
	// partial is the start of a write whose rest has yet to come. That needs no credit.
	partial message.Data
	// paired says that the writer is an outputPair, and last is the stream that it will then have turned to.
	paired bool
	last   message.Stream
	// ends is where each stream will be when all that is queued has been written.
	ends [message.Streams]int64
	// written is how far each has been, and advanced is closed and replaced when that changes.
	written  [message.Streams]int64
	advanced chan struct{}
	finished bool
	added    chan struct{}
	told     [message.Streams]int64 // to the kernel, by copy

	// to is where it goes, and failure is the first error that that has given. They are for the goroutine that writes.
	to      io.Writer
	failure error
	right   right
	// kept says that the chip keeps the output for another client if this one cannot write it.
	kept bool

	// writes counts the steps that are done. A stream stays stuck until it has caught up: see awaitOffset.
	writes atomic.Int64
	stuck  [message.Streams]atomic.Bool

	ended atomic.Pointer[message.End] // what the kernel has been told, if anything
	done  chan struct{}
	err   error // once done is closed
}

// An outputStep takes the place of the plain write of the queued bytes from start to end. There may be none.
// With neither an edit nor an answer, it only ends one plain write before the next.
type outputStep struct {
	start, end int
	edit       message.Edit
	// answer, if set, replies to a question about where the output goes. It is called even if the output has failed.
	answer func()
}

func (s *session) startOutput(ctx context.Context, stream message.Stream, w io.Writer) *output {
	if w == nil {
		w = io.Discard
	}
	out := &output{added: make(chan struct{}, 1), advanced: make(chan struct{}), done: make(chan struct{}), paired: s.paired, to: w, kept: s.stranger || s.outlivesClient()}
	out.right = s.tenure.over(stream, [...]any{message.Stdout: s.job.Stdout, message.Stderr: s.job.Stderr}[stream])
	go func() {
		defer close(out.done)
		defer dropLocks(w)
		switch out.err = out.copy(ctx, &s.link, w); {
		case out.err == nil:
		case readerLeft(out.err) && !s.stranger:
			out.end(ctx, &s.link, message.End{Stream: stream})
		case out.kept: // a full disk here must not cost the job its life, nor its output
			out.tellUnwritable(ctx, &s.link, stream)
			nudge(s.broken)
		default: // no other client will come, so this one must see the job through, and bring its files
			if out.copy(ctx, &s.link, &drain{left: mostDrained, until: time.Now().Add(longestDrain)}) == errDrained {
				out.end(ctx, &s.link, message.End{Stream: stream, Failure: out.err.Error()})
				_ = out.copy(ctx, &s.link, io.Discard) // questions still need their answers
			}
		}
	}()
	return out
}

// tellUnwritable makes the job's fsync wait for a client that can write the output.
func (out *output) tellUnwritable(ctx context.Context, l *currentLink, stream message.Stream) {
	if readerLeft(out.err) {
		return
	}
	l.send(ctx, message.Unwritable{Stream: stream})
	if out.paired {
		l.send(ctx, message.Unwritable{Stream: message.Stderr})
	}
}

func (out *output) end(ctx context.Context, l *currentLink, m message.End) {
	out.ended.Store(&m)
	out.tellEnd(ctx, l)
}

// tellEnd tells the kernel that the output has ended, if it has.
func (out *output) tellEnd(ctx context.Context, l *currentLink) {
	if m := out.ended.Load(); m != nil {
		l.send(ctx, *m)
		if out.paired {
			l.send(ctx, message.End{Stream: message.Stderr, Failure: m.Failure})
		}
	}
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
	defer out.mu.Unlock()
	if d.Stream != out.partial.Stream {
		out.queuePartial()
	}
	if len(out.partial.Bytes) == 0 {
		out.partial.Stream, out.partial.Edit = d.Stream, d.Edit
	}
	out.partial.Bytes = append(out.partial.Bytes, d.Bytes...)
	if !d.Partial {
		out.queuePartial()
	}
}

// queuePartial queues as much of a write as has come. It is called with mu locked.
func (out *output) queuePartial() {
	d := out.partial
	start, end := len(out.queued), len(out.queued)+len(d.Bytes)
	if start < end && out.paired && d.Stream != out.last {
		out.steps, out.last = append(out.steps, outputStep{start: start, end: start, answer: turnTo(out.to, d.Stream)}), d.Stream
	}
	switch {
	case start == end:
		return
	case d.Edit.Kind != message.NoEdit:
		out.steps, out.joinedFrom = append(out.steps, outputStep{start: start, end: end, edit: d.Edit}), end
	case end-out.joinedFrom > abi.PIPE_BUF:
		out.steps, out.joinedFrom = append(out.steps, outputStep{start: start, end: start}), start
	}
	out.queued, out.partial.Bytes = append(out.queued, d.Bytes...), d.Bytes[:0]
	out.ends[d.Stream] += int64(len(d.Bytes))
	nudge(out.added)
}

// afterQueued has answer called once all that is queued has been written.
func (out *output) afterQueued(answer func()) {
	out.mu.Lock()
	out.steps = append(out.steps, outputStep{start: len(out.queued), end: len(out.queued), answer: answer})
	out.mu.Unlock()
	nudge(out.added)
}

// skip moves a stream on, past bytes that will not come.
func (out *output) skip(stream message.Stream, size int64) {
	out.mu.Lock()
	defer out.mu.Unlock()
	out.queuePartial()
	out.ends[stream] += size
	nudge(out.added)
}

// finish says that nothing more will be added. The channel is closed when all has been written, or has failed.
func (out *output) finish() <-chan struct{} {
	out.mu.Lock()
	out.queuePartial()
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
		steps := out.steps
		out.steps, out.joinedFrom = nil, 0
		out.mu.Unlock()
		err := errTenureOver
		if out.right.use(func() { err = out.writeBatch(w, batch, steps) }); err != nil {
			return err
		}
		out.advance(written)
		// Each message costs the kernel a commit, so credit goes back in lumps.
		for stream, offset := range written {
			if owed := offset - out.told[stream]; owed >= message.LeastCredit {
				l.send(ctx, message.Credit{Stream: message.Stream(stream), Bytes: int(owed), Offset: offset})
				out.told[stream] = offset
			}
		}
	}
	return nil
}

func (out *output) advance(written [message.Streams]int64) {
	out.mu.Lock()
	defer out.mu.Unlock()
	close(out.advanced)
	out.written, out.advanced = written, make(chan struct{})
}

// stuckAfter is how long a reader may take nothing before it counts as waiting for the job, as for one of its locks.
const stuckAfter = time.Second

// awaitOffset returns once so much of a stream has been written to w, or never will be, or its reader is stuck.
func (out *output) awaitOffset(stream message.Stream, end int64, w io.Writer) {
	for {
		out.mu.Lock()
		written, advanced, writes := out.written[stream], out.advanced, out.writes.Load()
		out.mu.Unlock()
		if written >= end {
			out.stuck[stream].Store(false)
			return
		} else if out.stuck[stream].Load() && isFull(w) {
			return
		}
		select {
		case <-advanced:
		case <-time.After(stuckAfter):
			if out.writes.Load() == writes && isFull(w) {
				out.stuck[stream].Store(true)
			}
		case <-out.done:
			return
		}
	}
}

func isFull(w io.Writer) bool {
	f, isFile := w.(*os.File)
	return isFile && pollEvents(int(f.Fd()), unix.POLLOUT, 0) == 0
}

// confirmOutput answers on the link that asked, since the kernel asks anew on another.
func (s *session) confirmOutput(ctx context.Context, asker *link, m message.AwaitOutput) {
	writers := [...]io.Writer{message.Stdout: s.job.Stdout, message.Stderr: s.job.Stderr}
	written := make(chan struct{})
	go func() {
		defer close(written)
		for _, stream := range []message.Stream{message.Stdout, message.Stderr} {
			s.outputs[stream].awaitOffset(stream, m.Ends[stream], writers[stream])
		}
	}()
	const nextLook = 10 * time.Millisecond
	for look := time.After(stuckAfter); ; {
		select {
		case <-written:
			asker.send(ctx, message.OutputWritten{})
			return
		case <-look:
			if look = time.After(nextLook); isFull(s.job.Stdout) || isFull(s.job.Stderr) {
				look = nil
				asker.send(ctx, message.OutputLags{})
			}
		}
	}
}

func (out *output) writeBatch(w io.Writer, batch []byte, steps []outputStep) (err error) {
	done := 0
	for _, step := range steps {
		if err == nil {
			err = writeAll(w, batch[done:step.start])
		}
		if step.answer != nil {
			out.failure = cmp.Or(out.failure, err)
			step.answer()
		} else if err == nil && step.edit.Kind != message.NoEdit {
			err = applyEdit(w, step.edit, batch[step.start:step.end])
		}
		done = step.end
		out.writes.Add(1)
	}
	if err == nil {
		err = writeAll(w, batch[done:])
	}
	out.failure = cmp.Or(out.failure, err)
	return err
}

func applyEdit(w io.Writer, e message.Edit, data []byte) error {
	if editor, edits := w.(editor); edits {
		return editor.edit(e, data)
	}
	if e.Writes() {
		return writeAll(w, data)
	}
	return nil
}

func writeAll(w io.Writer, data []byte) error {
	for len(data) > 0 {
		n, err := w.Write(data)
		data = data[n:]
		switch {
		case errors.Is(err, syscall.EAGAIN):
			awaitReady(w, unix.POLLOUT)
		case errors.Is(err, syscall.ECONNRESET) && isUnixSocket(w):
			return syscall.EPIPE // its reader has left with bytes unread. On a network this may be a failure instead
		case err != nil:
			return err
		}
	}
	return nil
}
