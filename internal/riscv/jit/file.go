package jit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
)

// A file is the translation of a text. It comes from the cache, or else is made in the background once
// the text has been interpreted for a while. It is then kept for as long as the process lives.
type file struct {
	text  riscv.Text
	slot  int
	entry cacheEntry

	image atomic.Pointer[image] // nil while it is pending
	heat  atomic.Int64          // instructions interpreted
	ready chan struct{}
}

func openFile(text riscv.Text, slot int, entry cacheEntry) *file {
	f := &file{text: text, slot: slot, entry: entry, ready: make(chan struct{})}
	if m := entry.load(); m != nil {
		f.image.Store(&m)
	}
	return f
}

func (f *file) Slot() int                   { return f.slot }
func (f *file) Pending() bool               { return f.image.Load() == nil }
func (f *file) Entry(offset uint64) uintptr { return f.image.Load().Entry(offset) }

const (
	// Every process that wants a translation would interpret while it is being made, and take the host's
	// cores from the one that makes it. So they wait for up to a pause after each stretch of instructions.
	stretch = 1 << 15
	pause   = 2 * time.Millisecond
)

// Interpreted implements riscv.File.
func (f *file) Interpreted(instructions int64) {
	threshold := int64(10_000 + (f.text.End-f.text.Start)/256)
	after := f.heat.Add(instructions) - threshold
	before := after - instructions
	switch {
	case after < 0:
	case before < 0:
		go f.obtain()
	case before/stretch != after/stretch:
		select {
		case <-f.ready:
		case <-time.After(pause):
		}
	}
}

func (f *file) publish(m image) {
	f.image.Store(&m)
	close(f.ready)
}

// obtain waits for another process to make the translation, or makes it.
func (f *file) obtain() {
	shared, unlock := f.entry.await()
	if shared != nil {
		f.publish(shared)
		return
	}
	defer unlock()
	src := textSource(&f.text, f.slot)
	room, err := mapAnonymous(imageBound(len(src.text)), writable)
	if err != nil {
		f.publish(untranslated)
		return
	}
	_ = unix.Madvise(room[min(len(room), hugePage):], unix.MADV_HUGEPAGE) // only advice
	built, err := translateOnAllCores(src, room)
	if err != nil {
		built = untranslated
	} else if f.entry.store(built, f.publish) {
		unmap(room)
		return
	} else if unix.Mprotect(room, executable) != nil {
		built = untranslated
	}
	f.publish(built)
}

const hugePage = 2 << 20

// widening serialises the changes to GOMAXPROCS.
var widening sync.Mutex

// translateOnAllCores may raise GOMAXPROCS for a while: an instance normally keeps to a core or two, but
// a whole chip may be waiting for this.
func translateOnAllCores(src *source, room []byte) (image, error) {
	const bytesPerWorker = 256 << 10
	workers := min(runtime.NumCPU(), 1+len(src.text)/bytesPerWorker)
	if workers > runtime.GOMAXPROCS(0) && widening.TryLock() {
		defer widening.Unlock()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(workers))
	}
	return translate(src, room, make([]emitter, workers))
}
