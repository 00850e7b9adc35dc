package instance

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// Beside its machines' pages, an instance holds Go's heap: logs, buffers, garbage, and its kernels' tables, pipes and sockets. That cannot
// go to a disk. So each instance tells its host how large its heap is, in the way that it does for its machines (holdings.go), and
// pages go to the disk sooner by as much (overflow.go).

// heapHolding is this process's figure. It is nil if the host's memory is not known, or the file cannot be made.
type heapHolding struct {
	mu   sync.Mutex
	id   int
	file *os.File
}

func heapsFile(cfg Config) string { return filepath.Join(holdingsDir(cfg), "heaps") }

func newHeapHolding(cfg Config) *heapHolding {
	file := openRoll(cfg, heapsFile(cfg))
	if file == nil {
		return nil
	}
	h := &heapHolding{id: cfg.ID, file: file}
	h.update()
	return h
}

// update is called after each collection, which is when a heap has grown by much.
func (h *heapHolding) update() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	setHeld(h.file, h.id, heapSize())
}

// heapSize is the lesser of two bounds. Go counts pages that it has never touched, and Linux those of an interpreted guest.
func heapSize() int64 {
	size := int64(readMetric("/memory/classes/total:bytes") - readMetric("/memory/classes/heap/released:bytes"))
	text, _ := os.ReadFile("/proc/self/statm")
	var mapped, resident, shared int64
	_, err := fmt.Sscan(string(text), &mapped, &resident, &shared)
	if err != nil {
		return size
	}
	return min(size, (resident-shared)*int64(os.Getpagesize()))
}

// heapsOnHost adds up the heaps of the host's instances.
func heapsOnHost(cfg Config) int64 { return heapSize() + heldBeside(cfg, heapsFile(cfg)) }

// shrinking is set while shrink is at work.
var shrinking atomic.Bool

// shrink gives the heap's garbage back to the host, in the background. It is for an instance that has given up a machine, and
// may now be too idle to collect anything for minutes.
func (h *heapHolding) shrink() {
	const worthwhile = 16 << 20
	if !shrinking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer shrinking.Store(false)
		if heapSize() > worthwhile {
			runtime.GC() // it takes two collections to empty a sync.Pool
			debug.FreeOSMemory()
			h.update()
		}
	}()
}
