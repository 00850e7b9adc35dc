package instance

import (
	"cmp"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
)

// A collection stops the loop twice, and each time waits for threads that on a full host have no core. That
// sets the tail of every wait. So an instance trades memory for fewer collections, as far as its host has it.

// shapeHeap is for a process that has just started. It returns the ballast, which is to be kept alive.
func shapeHeap(cfg Config) []byte {
	// One collection is enough, and on one thread: several spin for each other, which is dear while a whole chip is starting.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	kept := ballast(cfg)
	growInHugePages(cfg, len(kept))
	return kept
}

// neighbours is about how many instances share a host.
func neighbours(chip hostnet.Chip) int { return chip.Kernels/max(1, len(chip.Hosts)) + 1 }

// ballast makes the collector wait for more garbage while the heap is small, as most instances' are.
// It is never touched, but the garbage is, so there is less of it on a chip with many instances, or with little memory.
func ballast(cfg Config) []byte {
	return untouched(int(min(10<<20, (1800<<20)/int64(cfg.Chip.Kernels), shareOfMemory(cfg)/16)))
}

// shareOfMemory is an instance's even part of what its host has.
func shareOfMemory(cfg Config) int64 {
	return cmp.Or(cfg.Memory, math.MaxInt64) / int64(neighbours(cfg.Chip))
}

// affordableLog bounds replica.Config's MaxLog. Under a stream a log is up to ten times that, in the heap of each seat and then as garbage.
func affordableLog(cfg Config) int64 { return max(shareOfMemory(cfg)/128, leastLog) }

// untouched takes room in the heap and leaves it as it is. make would clear all of it, and so have the host back all of it,
// whenever its first page happened to have been used before. A Builder is the one way to allocate that never clears.
func untouched(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), size)
}

const (
	scantGarbage, usualGarbage, ampleGarbage = 25, 100, 300 // percent of what is live
	// Collections are frequent if so many in a row come within frequentGap, and no longer once one would not with the usual garbage.
	frequentRun = 3
	frequentGap = int64(4 * time.Second)
)

// collections follows the collector, and allows ample garbage while it runs frequently.
type collections struct {
	// allowance is the most garbage that may be called ample.
	allowance uint64
	// A heap is large if the host cannot spare as much again for its garbage.
	large   uint64
	gauge   *Gauge
	last    int64
	run     int
	percent int
	limited bool
}

// afterEachCollection calls f after the next collection, and so on.
func afterEachCollection(f func()) {
	runtime.AddCleanup(new([32]byte), func(f func()) {
		f()
		afterEachCollection(f)
	}, f)
}

func paceCollections(cfg Config) {
	var host unix.Sysinfo_t
	if percent := readMetric("/gc/gogc:percent"); percent != usualGarbage || debug.SetMemoryLimit(-1) != math.MaxInt64 || unix.Sysinfo(&host) != nil {
		return // the user has chosen
	}
	memory := cmp.Or(uint64(cfg.Memory), uint64(host.Totalram)*uint64(host.Unit))
	// A core's memory is meant to bound its instance, so the garbage is never ample beyond that.
	allowance := min(256<<20, memory/8/uint64(neighbours(cfg.Chip)), cmp.Or(uint64(cfg.CoreMemory), memory))
	afterEachCollection((&collections{allowance: allowance, large: memory / 32, gauge: cfg.Gauge, percent: usualGarbage}).collected)
}

// choose returns the garbage to allow, after a collection that came a gap after the last.
func (c *collections) choose(gap int64, live uint64) (percent int) {
	if c.run++; gap >= frequentGap/usualGarbage*int64(max(c.percent, usualGarbage)) {
		c.run = 0
	}
	switch {
	case live > c.large:
		return max(int(100*c.large/live), scantGarbage)
	case c.run >= frequentRun:
		return min(max(100*int(c.allowance/live), usualGarbage), ampleGarbage)
	}
	return usualGarbage
}

func (c *collections) collected() {
	live := max(1, readMetric("/gc/heap/live:bytes"))
	percent := c.choose(now()-c.last, live)
	c.last = now()
	if percent != c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
	if crowds := c.gauge.crowds(); crowds || c.limited {
		c.limited = crowds
		debug.SetMemoryLimit(limitFor(live, crowds))
	}
}

// limitFor leaves a process that crowds its host scant garbage. Only a limit has the runtime give back free pages before it takes others.
func limitFor(live uint64, crowds bool) int64 {
	const leastGarbage = 2 << 20
	if !crowds {
		return math.MaxInt64
	}
	limit := readMetric("/memory/classes/total:bytes") + live + max(live*scantGarbage/100, leastGarbage)
	for _, class := range [...]string{"objects", "free", "released"} {
		limit -= readMetric("/memory/classes/heap/" + class + ":bytes")
	}
	return int64(limit)
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
