package instance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"rookery/internal/replication/hostnet"
)

// Beside its machines' frames, a process holds Go's heap and its translations: logs, buffers, garbage, and its kernels' tables, pipes and
// sockets. That cannot go to a disk. So each process tells its host all that it has in memory, in the way that an instance tells what its
// machines weigh (holdings.go), and frames go to a disk while the sum is too much (overflow.go).
//
// To add up hundreds of locks takes milliseconds. So small processes have a roll of their own, which is read only if the others hold much.

// A Gauge tells a host what one process holds, and reads what all do. One that is nil does nothing.
type Gauge struct {
	cfg          Config
	small, large *os.File
	// interpreted says that Linux counts the frames as the process's anonymous memory.
	interpreted bool

	frames  atomic.Int64 // the bytes of them that are in memory
	last    atomic.Pointer[reading]
	telling sync.Mutex
	// watching says that update will be called again. The last shrink came when shrunkAt bytes had been allocated.
	watching, shrinking atomic.Bool
	shrunkAt            atomic.Uint64
}

// A reading is what all the host's processes held at a time when this one had so many bytes of frames.
type reading struct{ all, at, frames int64 }

// NewGauge returns nil if the host's memory is not known, or the rolls cannot be made.
func NewGauge(cfg Config, interpreted bool) *Gauge {
	g := &Gauge{cfg: cfg, interpreted: interpreted}
	g.small, g.large = openRoll(cfg, filepath.Join(holdingsDir(cfg), "small")), openRoll(cfg, filepath.Join(holdingsDir(cfg), "large"))
	if g.small == nil || g.large == nil {
		return nil
	}
	g.update()
	return g
}

// A Helper is a process of a host that is no instance. Each has a span of the rolls that no instance has.
type Helper int

// The helpers.
const (
	HostHelper Helper = holdingSpans - 1 - iota
	SupervisorHelper
	FolderHelper
)

// Count has this process counted against the memory of its host, until ctx is done.
func (h Helper) Count(ctx context.Context, chip hostnet.Chip, memory int64) {
	g := NewGauge(Config{Chip: chip, ID: int(h), Memory: memory}, false)
	if g == nil {
		return
	}
	afterEachCollection(g.update)
	context.AfterFunc(ctx, g.close)
}

func (g *Gauge) close() {
	g.telling.Lock()
	defer g.telling.Unlock()
	g.small.Close()
	g.large.Close()
}

// update is called after each collection, which is when a heap has grown by much. A process that is large looks
// again soon, since it may be idle by the time that the host needs its garbage.
func (g *Gauge) update() {
	if g == nil {
		return
	}
	g.tell(g.frames.Load())
	heap := heapSize()
	if !g.isLarge(heap) {
		return
	}
	if g.isFull() && readMetric(allocated) > g.shrunkAt.Load()+uint64(heap)/2 {
		g.shrink()
	}
	if g.watching.CompareAndSwap(false, true) {
		time.AfterFunc(time.Duration(readingInterval(g.cfg, heap)), func() {
			g.watching.Store(false)
			g.update()
		})
	}
}

const allocated = "/gc/heap/allocs:bytes"

func (g *Gauge) isLarge(bytes int64) bool { return bytes > shareOfMemory(g.cfg)/4 }

// crowds reports that the host is full, and that this process has a large heap.
func (g *Gauge) crowds() bool { return g != nil && g.isLarge(heapSize()) && g.isFull() }

// isFull reports that the host's processes hold too much, by a reading that is new.
func (g *Gauge) isFull() bool {
	r := g.last.Load()
	if r == nil || now() > r.at+readingInterval(g.cfg, g.cfg.Memory) {
		r = g.read(g.frames.Load())
	}
	return r.all > mostResident(g.cfg)
}

// tell returns what this process holds, with so many bytes of frames.
func (g *Gauge) tell(frames int64) (held int64) {
	if held = anonymous() + frames; g.interpreted {
		held = max(held-frames, heapSize()+frames) // Linux counts no frame that is yet to be touched
	}
	held += heapGrowth()
	if g.telling.TryLock() { // the loop must not wait for a humble thread
		defer g.telling.Unlock()
		on, off := g.large, g.small
		if !g.isLarge(held) {
			on, off = off, on
		}
		setHeld(on, g.cfg.ID, held)
		setHeld(off, g.cfg.ID, 0)
	}
	return held
}

// all is what the host's processes hold, unless that is far from too much. It may then be less.
func (g *Gauge) all() int64 {
	if g == nil {
		return 0
	}
	const leastStep = 1 << 20
	frames, step := g.frames.Load(), max(leastStep, shareOfMemory(g.cfg)/32)
	if r := g.last.Load(); r != nil {
		serves := readingInterval(g.cfg, max(frames, step))
		if r.all > mostResident(g.cfg) {
			serves, step = readingInterval(g.cfg, max(frames, g.cfg.Memory/8)), leastStep
		}
		if max(frames-r.frames, r.frames-frames) < step && now() < r.at+serves {
			return r.all - r.frames + frames
		}
	}
	return g.read(frames).all
}

func (g *Gauge) read(frames int64) *reading {
	all := g.tell(frames) + heldBeside(g.cfg, g.large.Name()) + g.cfg.SetAside
	if all > g.cfg.Memory/4 {
		all += heldBeside(g.cfg, g.small.Name())
	}
	r := &reading{all, now(), frames}
	g.last.Store(r)
	return r
}

// mostResident is what a host's processes may have in memory. The rest is for growth that is yet to be told, and an eighth of a small
// host is less than the buffers of two checkpoints.
func mostResident(cfg Config) int64 {
	const leastRest = 80 << 20
	return min(mostHeld(cfg), max(cfg.Memory-leastRest, cfg.Memory/4*3))
}

// readingInterval is how often a host is read for the sake of so many bytes. All that it holds then make twenty readings a second.
func readingInterval(cfg Config, bytes int64) int64 {
	return int64(50*time.Millisecond) * max(1, cfg.Memory/bytes)
}

// anonymous is the bytes of the process that are in no file, or 0 if Linux does not say.
func anonymous() int64 {
	text, _ := os.ReadFile("/proc/self/statm")
	var mapped, resident, shared int64
	_, _ = fmt.Sscan(string(text), &mapped, &resident, &shared)
	return (resident - shared) * int64(os.Getpagesize())
}

// heapSize is the lesser of two bounds. Go counts pages that it has never touched, and Linux those of an interpreted guest.
func heapSize() int64 {
	return min(anonymous(), int64(readMetric("/memory/classes/total:bytes")-readMetric("/memory/classes/heap/released:bytes")))
}

// heapGrowth is how much more the heap may take of the host before its next collection.
func heapGrowth() int64 {
	growth := int64(readMetric("/gc/heap/goal:bytes"))
	for _, class := range [...]string{"objects", "unused", "free"} {
		growth -= int64(readMetric("/memory/classes/heap/" + class + ":bytes"))
	}
	return min(max(0, growth), heapSize()) // the goal has no bound while the collector is off
}

// shrink gives the heap's garbage back to the host, in the background. It is for an instance that has given up a machine, and
// may now be too idle to collect anything for minutes.
func (g *Gauge) shrink() {
	const worthwhile = 16 << 20
	if g == nil || !g.shrinking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer g.shrinking.Store(false)
		g.shrunkAt.Store(readMetric(allocated))
		if heap := heapSize(); heap > worthwhile || g.isLarge(heap) {
			runtime.GC() // it takes two collections to empty a sync.Pool
			debug.FreeOSMemory()
			g.update()
		}
	}()
}
