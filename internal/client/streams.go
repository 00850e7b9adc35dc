package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"rookery/internal/kernel/job/message"
)

// inputChunk is the most that one message of input carries.
const inputChunk = 256 << 10

const controlC = 3

// input sends stdin, as far as the kernel gives credit.
type input struct {
	credit  atomic.Int64
	granted chan struct{}
	// interrupted is nudged when Ctrl-C is read.
	interrupted chan struct{}
	// failed gets the error that cut the input short, before the job is told of its end.
	failed chan error
}

func startInput(ctx context.Context, l link, r io.Reader) *input {
	in := &input{granted: make(chan struct{}, 1), interrupted: make(chan struct{}, 1), failed: make(chan error, 1)}
	go func() {
		if r != nil {
			in.copy(ctx, l, r)
		}
		l.send(ctx, message.End{Stream: message.Stdin})
	}()
	return in
}

func (in *input) grant(credit int) {
	in.credit.Add(int64(credit))
	nudge(in.granted)
}

func (in *input) copy(ctx context.Context, l link, r io.Reader) {
	var buf []byte
	for ctx.Err() == nil {
		room := min(in.credit.Load(), inputChunk)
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
		if n > 0 {
			in.credit.Add(int64(-n))
			l.send(ctx, message.Data{Stream: message.Stdin, Bytes: buf[:n]})
			if bytes.IndexByte(buf[:n], controlC) >= 0 {
				nudge(in.interrupted)
			}
		}
		if err != nil {
			if err != io.EOF && !errors.Is(err, syscall.EBADF) { // nohup leaves a stdin that is not open for reading
				in.failed <- err
			}
			return
		}
	}
}

// failure is not nil if the job has been given only a part of its input, which it cannot tell from the whole.
func (in *input) failure() error {
	select {
	case err := <-in.failed:
		return fmt.Errorf("reading the job's input: %w; the job took that for its end, so do not trust what it made", err)
	default:
		return nil
	}
}

// output writes stdout or stderr on a goroutine of its own, so that a reader who stalls holds up
// only that stream. Credit bounds what is queued.
type output struct {
	mu       sync.Mutex
	queued   []byte
	finished bool
	added    chan struct{}
	done     chan error
}

func startOutput(ctx context.Context, l link, stream message.Stream, w io.Writer) *output {
	out := &output{added: make(chan struct{}, 1), done: make(chan error, 1)}
	if w == nil {
		w = io.Discard
	}
	go func() {
		err := out.copy(ctx, l, stream, w)
		if err != nil {
			l.send(ctx, message.End{Stream: stream})
		}
		if errors.Is(err, syscall.EPIPE) || errors.Is(err, io.ErrClosedPipe) {
			err = nil // the reader has had enough, which is the job's business
		}
		out.done <- err
	}()
	return out
}

func (out *output) add(b []byte) {
	out.mu.Lock()
	out.queued = append(out.queued, b...)
	out.mu.Unlock()
	nudge(out.added)
}

// finish says that nothing more will be added. The channel tells when all has been written.
func (out *output) finish() <-chan error {
	out.mu.Lock()
	out.finished = true
	out.mu.Unlock()
	nudge(out.added)
	return out.done
}

func (out *output) copy(ctx context.Context, l link, stream message.Stream, w io.Writer) error {
	var batch []byte
	for owed, last := 0, false; !last; {
		select {
		case <-out.added:
		case <-ctx.Done():
			return nil
		}
		out.mu.Lock()
		batch, out.queued, last = out.queued, batch[:0], out.finished
		out.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := w.Write(batch); err != nil {
			return err
		}
		// Each message costs the kernel a commit, so credit goes back in lumps.
		if owed += len(batch); owed >= message.Window/4 {
			l.send(ctx, message.Credit{Stream: stream, Bytes: owed})
			owed = 0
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
