package hostfile

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A mapped file that has been checked can still change: Linux may evict a page, and later read it again from a disk on which it has
// rotted. Linux tells nobody of that. But to evict a page it must take it out of every mapping. So a watched file is mapped a second
// time, and that mapping, the canary, is read only to check the file. A page that is not in the canary has been evicted since it was
// last checked. It is read back even if it is not cached, for it may have come, been used and gone again. See journal/rot-beneath-mappings.md.
//
// Invariant: once CheckWatched has returned, each page of a watched file that the process had read before the call is right, or the
// file has been reported as damaged. Beyond LimitReadBack that holds only for pages that are still cached.

// A Watch looks for rot beneath one mapped file.
type Watch struct {
	// Mapping is read-only and shared, and starts on a page boundary.
	Mapping []byte
	// Sums are those of the right bytes.
	Sums Sums
	// Damaged is called if Mapping may have shown other bytes. It must not use a Watch.
	Damaged func()
	// Retire, if it is set, is called first if the file of SetFile may have been stored to. It takes that file's name
	// away, for the bytes may be right again, and the next process would then map it beside the same writer.
	Retire func(fd int)
	// InUse, if it is set, reports whether Mapping may still be read. If not, the Watch stops by itself sooner or later.
	InUse func() bool

	// canary is nil for a file that is checked by reading all of it.
	canary []byte
	// readsBack says that the file counts against LimitReadBack.
	readsBack bool
	// gaps has the spans that were only partly cached when they were last checked, by their offsets.
	gaps map[int]pageSet
	// unusedChecks counts the checks since the file was last in use.
	unusedChecks int
	// idleLooks is the same for the checks of its exposure.
	idleLooks int
	exposure  exposure
}

const (
	// leastCanary is the size below which it is about as quick to read a file as to look at its canary.
	leastCanary = 32 << 10
	// mostCanaries keeps them to a small part of the mappings that Linux allows a process.
	mostCanaries = 2048
	// mostUnusedChecks is about how many checks of a file cost as much as to start watching it again.
	mostUnusedChecks = 32
	// mostReadBack bounds what one check reads from the disk, while kernels wait.
	mostReadBack = 1 << 30
)

// watched is the state of all of this process's watches.
var watched = struct {
	sync.Mutex
	all      map[*Watch]struct{}
	canaries int
	// readBack is the size of the files that are read back, which is at most readBackLimit.
	readBack, readBackLimit int64
	// exposed are those of all whose files are.
	exposed    map[*Watch]struct{}
	anyExposed atomic.Bool
	// crowd is the number of watches at which those that are not in use are stopped.
	crowd int
	// faults and reads are the counts as they were before the last check.
	faults atomic.Int64
	reads  int64
}{all: map[*Watch]struct{}{}, exposed: map[*Watch]struct{}{}, readBackLimit: mostReadBack}

// LimitReadBack bounds the total size of the files whose evicted pages are read back. If those did not fit in the host's
// memory, each check would read them all again.
func LimitReadBack(bytes int64) {
	watched.Lock()
	defer watched.Unlock()
	watched.readBackLimit = min(bytes, mostReadBack)
}

// Start checks the file and watches it from now on. If it is watched already, that costs nothing.
func (w *Watch) Start() {
	watched.Lock()
	defer watched.Unlock()
	w.unusedChecks, w.idleLooks = 0, 0
	if _, started := watched.all[w]; !started {
		w.add()
		w.check()
	}
}

// StartIfSumIs is Start for a file of which only the whole checksum is known. It sets Sums, and reports whether the file is right.
func (w *Watch) StartIfSumIs(seed, whole uint32) bool {
	watched.Lock()
	defer watched.Unlock()
	w.add()
	through := w.canary
	if through == nil {
		through = w.Mapping
	}
	err := UnlessItFaults(func() { w.Sums = SumsOf(seed, through) })
	if err != nil || w.Sums.Whole() != whole {
		w.remove()
		return false
	}
	return true
}

// SetInUse sets InUse of a Watch that has been started.
func (w *Watch) SetInUse(inUse func() bool) {
	watched.Lock()
	defer watched.Unlock()
	w.InUse = inUse
}

// Stop checks the file a last time, for what has been read of it until now. It comes before Mapping is unmapped.
func (w *Watch) Stop() {
	watched.Lock()
	defer watched.Unlock()
	if _, started := watched.all[w]; started {
		w.check()
		w.checkStores()
		w.remove()
	}
}

// CheckWatched checks whatever the process may have read of the watched files since the last call.
//
// It is mostly quick. A page that was evicted can be seen again only by a page fault of this process, and only after some process
// has read from a disk. The canaries are looked at only if both have happened.
func CheckWatched() {
	checkExposed()
	faults, major := pageFaults()
	if faults == watched.faults.Load() {
		return
	}
	watched.Lock()
	defer watched.Unlock()
	reads, known := diskReads()
	reads += major // for a file system that has no block device
	for w := range watched.all {
		if known && reads == watched.reads {
			w.checkGaps()
		} else {
			w.checkOrExpire(mostUnusedChecks)
		}
	}
	watched.reads = reads
	watched.faults.Store(faults)
}

// The methods below are called with watched locked.

func (w *Watch) add() {
	if len(watched.all) >= watched.crowd {
		for other := range watched.all {
			other.checkOrExpire(0)
		}
		watched.crowd = max(mostCanaries/2, 2*len(watched.all))
	}
	watched.all[w] = struct{}{}
	if exposed, _ := w.lookForStores(); exposed { // the caller reads the file next
		watched.exposed[w] = struct{}{}
		watched.anyExposed.Store(true)
	}
	if len(w.Mapping) < leastCanary || watched.canaries == mostCanaries {
		return
	}
	// With an old size of 0, mremap maps the same pages a second time.
	twin, err := unix.MremapPtr(unsafe.Pointer(&w.Mapping[0]), 0, nil, uintptr(len(w.Mapping)), unix.MREMAP_MAYMOVE)
	if err == nil {
		w.canary, w.gaps = unsafe.Slice((*byte)(twin), len(w.Mapping)), map[int]pageSet{}
		watched.canaries++
	}
}

func (w *Watch) remove() {
	delete(watched.all, w)
	delete(watched.exposed, w)
	if w.readsBack {
		w.readsBack = false
		watched.readBack -= int64(len(w.Mapping))
	}
	if w.canary != nil {
		_ = unix.MunmapPtr(unsafe.Pointer(&w.canary[0]), uintptr(len(w.canary))) // a failure only wastes address space
		w.canary, w.gaps = nil, nil
		watched.canaries--
	}
}

// checkOrExpire checks the file, and stops watching it if it has not been in use for more than so many checks.
func (w *Watch) checkOrExpire(most int) {
	if w.InUse != nil && !w.InUse() { // first, or a last read could come after the last check
		w.unusedChecks++
	}
	w.check()
	if w.unusedChecks > most {
		w.checkStores()
		w.remove()
	}
}

func (w *Watch) check() {
	if w.canary == nil {
		w.compare(w.Mapping, 0)
		return
	}
	if total := watched.readBack + int64(len(w.Mapping)); !w.readsBack && total <= watched.readBackLimit {
		w.readsBack, watched.readBack = true, total
	}
	if isSurelyMapped(w.canary) {
		return
	}
	for offset := 0; offset < len(w.canary); offset += len(w.spanAt(offset)) {
		w.checkSpan(offset)
	}
}

// checkGaps is for pages that were still on their way from the disk at the last check.
func (w *Watch) checkGaps() {
	for offset, cached := range w.gaps {
		if cachedPages(w.spanAt(offset)) != cached {
			w.checkSpan(offset)
		}
	}
}

func (w *Watch) spanAt(offset int) []byte {
	rest, size := w.canary[offset:], spanPages*pageSize
	return rest[:min(len(rest), size-int(addressOf(rest))%size)]
}

// checkSpan reads no page from the disk, unless the file is one that is read back.
func (w *Watch) checkSpan(offset int) {
	span := w.spanAt(offset)
	checked, all := mappedPages(span)
	if !all && w.readsBack {
		w.compare(span, offset)
	}
	if all || w.readsBack {
		delete(w.gaps, offset)
		return
	}
	// To read a page maps its cached neighbours too, so this goes on until no more have come.
	count := 0
	for cached := cachedPages(span); cached != checked; cached = cachedPages(span) {
		checked, count = cached, 0
		for page := range pagesIn(span) {
			if at := page * pageSize; cached.has(page) {
				w.compare(span[at:min(at+pageSize, len(span))], offset+at)
				count++
			}
		}
	}
	if count == pagesIn(span) {
		delete(w.gaps, offset)
	} else {
		w.gaps[offset] = checked
	}
}

func (w *Watch) compare(part []byte, offset int) {
	right := false
	_ = UnlessItFaults(func() { right = w.Sums.Match(part, offset) }) // what cannot be read is not right
	if !right {
		w.Damaged()
	}
}
