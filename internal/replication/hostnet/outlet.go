package hostnet

import (
	"context"
	"io"
	"sync"
)

// MaxQueued is how much may wait for a peer before further frames are dropped.
const MaxQueued = 16 << 20

// KeptByOutlet is the largest buffer that is used again.
const KeptByOutlet = 1 << 20

func emptied(buf []byte) []byte {
	if cap(buf) > KeptByOutlet {
		return nil
	}
	return buf[:0]
}

// An Outlet is a queue of whole frames that any goroutine may add to, and that a switchboard writes out.
type Outlet struct {
	limit int
	ready chan struct{} // has a token if there may be frames and no jack

	mu   sync.Mutex
	out  []byte
	jack *jack
	// prompt says that out has a frame which is not at leisure.
	prompt bool
}

func (o *Outlet) Init(limit int) { o.limit, o.ready = limit, make(chan struct{}, 1) }

// Put copies frames, or drops them if too much waits already.
func (o *Outlet) Put(frames []byte) { o.putAt(false, frames) }

// putAt is put, for frames that may be at leisure: see replica.AtLeisure.
func (o *Outlet) putAt(leisure bool, frames []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.prompt = o.prompt || !leisure
	if len(o.out) < o.limit {
		o.out = append(o.out, frames...)
	}
	o.announce()
}

func (o *Outlet) announce() {
	if o.jack != nil {
		o.jack.board.flag(o.jack)
	} else if len(o.out) > 0 {
		signal(o.ready)
	}
}

func signal(token chan struct{}) {
	select {
	case token <- struct{}{}:
	default:
	}
}

// plug has the frames written to j from now on.
func (o *Outlet) plug(j *jack) {
	o.mu.Lock()
	defer o.mu.Unlock()
	j.outlet.Store(o)
	o.jack = j
	o.announce()
}

// unplug undoes plug, unless another jack has taken j's place.
func (o *Outlet) unplug(j *jack) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.jack == j {
		o.jack = nil
		o.announce()
	}
}

// take returns all that waits for j, in exchange for an empty buffer.
func (o *Outlet) take(j *jack, empty []byte) (frames []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.jack != j {
		return empty
	}
	frames, o.out, o.prompt = o.out, empty, false
	return frames
}

// atLeisure reports that there are frames, and that they can all wait.
func (o *Outlet) atLeisure() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.out) > 0 && !o.prompt
}

func (o *Outlet) discard() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.out = nil
	select {
	case <-o.ready:
	default:
	}
}

// await waits until there is something to write, or reports that ctx is done.
func (o *Outlet) await(ctx context.Context) bool {
	select {
	case <-o.ready:
		signal(o.ready)
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Drain writes what comes without a switchboard, until that fails or ctx is done.
func (o *Outlet) Drain(ctx context.Context, w io.Writer) {
	var frames []byte
	for {
		select {
		case <-o.ready:
		case <-ctx.Done():
			return
		}
		frames = o.take(nil, emptied(frames))
		if _, err := w.Write(frames); err != nil {
			return
		}
	}
}
