// Package footprint has the host's processor fetch, all at once, the memory that a thread is about to need.
//
// The records of a thread that has slept are in none of the processor's caches, and each is found through a pointer
// in the last. So the misses would come one after another. A list of their addresses lets them overlap.
//
// A Footprint is only a hint. It keeps nothing alive, and an address that has gone stale does no harm.
package footprint

import "unsafe"

const lineSize = 64

// A Footprint lists runs of cache lines. Its zero value is empty.
type Footprint struct {
	count int
	// Each run is the address of its first line, plus how many more follow.
	runs [47]uintptr
}

// Add lists *p, unless p is nil or the list is full.
func Add[T any](f *Footprint, p *T) {
	if p != nil {
		f.add(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// AddSlice lists the elements of s.
func AddSlice[T any](f *Footprint, s []T) {
	if len(s) > 0 {
		f.add(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// mostLines bounds a run. The processor's own prefetcher follows a longer one.
const mostLines = 20

func (f *Footprint) add(p unsafe.Pointer, size uintptr) {
	if f.count < len(f.runs) {
		offset := uintptr(p) % lineSize
		f.runs[f.count] = uintptr(p) - offset + min((offset+size-1)/lineSize, mostLines-1)
		f.count++
	}
}

// MostAtOnce bounds the bytes that PrefetchBytes fetches.
const MostAtOnce = lineSize * lineSize

// PrefetchBytes starts to fetch the front of b. It is for a scan of small pages, at each of which the processor's own prefetcher stops.
func PrefetchBytes(b []byte) {
	if len(b) > 0 {
		lines := uintptr(min(len(b), MostAtOnce)-1) / lineSize
		prefetch([]uintptr{uintptr(unsafe.Pointer(&b[0]))&^(lineSize-1) + lines})
	}
}

// Clear empties the list.
func (f *Footprint) Clear() { f.count = 0 }

// Prefetch starts to fetch all that is listed, and does not wait.
func (f *Footprint) Prefetch() { prefetch(f.runs[:f.count]) }
