package instance

import (
	"context"
	"io"
	"sync"
)

// keptByOutlet is the largest buffer that is used again.
const keptByOutlet = 1 << 20

// An outlet is a queue of whole frames that any goroutine may add to, and that another writes out.
type outlet struct {
	limit int
	ready chan struct{} // has a token if out may not be empty

	mu  sync.Mutex
	out []byte
}

func (o *outlet) init(limit int) { o.limit, o.ready = limit, make(chan struct{}, 1) }

// put copies frames, or drops them if too much waits already.
func (o *outlet) put(frames []byte) {
	o.mu.Lock()
	first := len(o.out) == 0
	if len(o.out) < o.limit {
		o.out = append(o.out, frames...)
	}
	o.mu.Unlock()
	if first {
		o.signal()
	}
}

func (o *outlet) signal() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// take returns all that waits, in exchange for an empty buffer.
func (o *outlet) take(empty []byte) (frames []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames, o.out = o.out, empty
	return frames
}

func (o *outlet) discard() {
	select {
	case <-o.ready:
	default:
	}
	o.take(nil)
}

// await waits until there is something to write, or reports that ctx is done.
func (o *outlet) await(ctx context.Context) bool {
	select {
	case <-o.ready:
		o.signal()
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// drain writes what comes, until that fails or ctx is done.
func (o *outlet) drain(ctx context.Context, w io.Writer) {
	var frames []byte
	for {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return
		}
		if cap(frames) > keptByOutlet {
			frames = nil
		}
		frames = o.take(frames[:0])
		if _, err := w.Write(frames); err != nil {
			return
		}
	}
}
