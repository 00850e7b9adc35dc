package jit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/riscv"
	"rookery/internal/storage/hostfile"
	disk "rookery/internal/storage/image"
)

// A file is the translation of a text. It comes from the cache, or else is made in the background once
// the text has been interpreted for a while. Later generations are made from samples (profile.go). All
// are kept for as long as the file is, since a core may still be running them. It goes with its text's Keeper.
type file struct {
	text  riscv.Text
	slot  int
	key   fileKey
	entry cacheEntry
	// carried may be nil.
	carried CarriedProfiles

	current  atomic.Pointer[generation] // nil while the first is pending
	heat     atomic.Int64               // instructions interpreted
	demanded sync.Once
	ready    chan struct{} // closed when there is a first
	// users is an object of its own, so that the watches which ask it do not keep the file alive.
	users *hostfile.Users[riscv.Use]
	profile
}

type generation struct {
	image
	number   int
	previous *generation
}

func openFile(text riscv.Text, slot int, key fileKey, entry cacheEntry) *file {
	f := &file{text: text, slot: slot, key: key, entry: entry, ready: make(chan struct{}), users: new(hostfile.Users[riscv.Use])}
	f.loadAfter(-1)
	return f
}

// loadAfter takes the latest generation from the cache, and reports whether there was one after this.
func (f *file) loadAfter(number int) bool {
	for latest := lastGeneration; latest > number && mayMapTranslation(); latest-- {
		if m := f.entry.generation(latest).load(); m != nil {
			f.publish(f.own(m), latest)
			return true
		}
	}
	return false
}

// own has a new mapping freed with the text that f translates.
func (f *file) own(m image) image {
	switch k := f.text.Keeper.(type) {
	case *keeper:
		runtime.AddCleanup(k, unmap, []byte(m[:cap(m)]))
	case *disk.Keeper:
		if k != nil {
			runtime.AddCleanup(k, unmap, []byte(m[:cap(m)]))
		}
	}
	return m
}

func (f *file) publish(m image, number int) {
	if f.current.Swap(&generation{m, number, f.current.Load()}) == nil {
		close(f.ready)
	}
	withWatch(m, func(w *hostfile.Watch) { w.SetInUse(f.users.Any) })
}

// Use implements riscv.File.
func (f *file) Use() *riscv.Use {
	use := f.users.Join(riscv.Use{Of: f})
	for g := f.current.Load(); g != nil; g = g.previous {
		withWatch(g.image, (*hostfile.Watch).Start)
	}
	return use
}

func (f *file) Slot() int                   { return f.slot }
func (f *file) Pending() bool               { return f.current.Load() == nil }
func (f *file) Entry(offset uint64) uintptr { return f.current.Load().Entry(offset) }

func (f *file) Convention() int { return int(f.current.Load().word(conventionWord)) }

func (f *file) Locate(host uintptr) (site riscv.Site, ok bool) {
	for g := f.current.Load(); g != nil && !ok; g = g.previous {
		site, ok = g.Locate(host)
	}
	return site, ok
}

func (f *file) Generation() int {
	if g := f.current.Load(); g != nil {
		return g.number
	}
	return 0
}

const (
	// Every process that wants a translation would interpret while it is being made, and take the host's
	// cores from the one that makes it. So they wait for up to a pause after each stretch of instructions.
	stretch = 1 << 15
	pause   = 2 * time.Millisecond
)

// Interpreted implements riscv.File.
func (f *file) Interpreted(instructions int64) {
	// A byte costs about as much to translate as twenty instructions do to interpret, and a test that is linked statically runs once
	// and uses few of its bytes. A huge text is a compiler's, and will be wanted.
	size := int64(f.text.End - f.text.Start)
	threshold := 10_000 + min(2*size, 500_000)
	after := f.heat.Add(instructions) - threshold
	before := after - instructions
	switch {
	case after < 0:
	case before < 0:
		f.Demand()
	case before/stretch != after/stretch:
		select {
		case <-f.ready:
		case <-time.After(pause):
		}
	}
}

// Demand implements riscv.File.
func (f *file) Demand() {
	f.demanded.Do(func() {
		if f.Pending() {
			go f.obtainFirst()
		}
	})
}

// obtainFirst skips the generations that a saved profile has been through.
func (f *file) obtainFirst() {
	if p := f.knownProfile(); p != nil {
		f.obtain(int(p.header.Generation), func() map[sample]int64 { return p.samples })
	} else {
		f.obtain(0, nil)
	}
}

// obtain waits for another process to make a generation, or makes it from the samples that gather returns.
func (f *file) obtain(number int, gather func() map[sample]int64) {
	entry := f.entry.generation(number)
	unlock, ours := entry.await(func() bool { return f.loadAfter(number - 1) })
	if !ours {
		return
	}
	defer unlock()
	defer runtime.KeepAlive(f.Use()) // a later generation is made from the first
	src := textSource(&f.text, f.slot, f.key.Direct)
	if gather != nil {
		src.samples = gather()
	}
	// The last is made whole, since it runs for long, and a jump through a detour costs a line of the host's cache.
	if 0 < number && number < lastGeneration {
		under, done := f.first()
		defer done()
		src.under = under
	}
	switch built := build(src, entry, func() { f.saveProfile(number, src.samples) }); {
	case built != nil:
		if f.publish(f.own(built), number); f.savesProfileOf(number) {
			f.entry.syncProfile()
		}
	case f.Pending():
		f.publish(untranslated, lastGeneration)
	default:
		f.publish(f.current.Load().image, lastGeneration)
	}
}

// first returns the first generation until done is called, or nil if that is no longer to be had.
func (f *file) first() (_ image, done func()) {
	for g := f.current.Load(); g != nil; g = g.previous {
		if g.number == 0 {
			return g.image, func() {}
		}
	}
	loaded := f.entry.generation(0).load()
	return loaded, func() { unmap(loaded) }
}

var textVoucher atomic.Pointer[func(text []byte)]

// VouchForTextsWith has a function called between making a translation and sharing it. That ends the process if a text may have
// changed meanwhile, since the cache would keep the wrong code under the right name.
func VouchForTextsWith(vouch func(text []byte)) { textVoucher.Store(&vouch) }

// build returns the image of src from the cache if it can be put there, or else from private memory, or nil.
// If src can be translated, it calls beforeSharing.
func build(src *source, entry cacheEntry, beforeSharing func()) image {
	if !mayMapTranslation() {
		return nil
	}
	room, inMemory := scratchFor(src, entry)
	if room == nil {
		return nil
	}
	var shared image
	if d, err := translateOnAllCores(src, room); err == nil {
		if vouch := textVoucher.Load(); vouch != nil {
			(*vouch)(src.text)
		}
		beforeSharing()
		if shared = entry.storeDraft(d); shared == nil && inMemory && d.size() <= len(room) && claimPrivate(room[:d.size()]) {
			built := room[:0]
			for part := range d.parts {
				built = append(built, part...)
			}
			if unix.Mprotect(room, executable) == nil {
				return built
			}
		}
	}
	go unmap(room)
	return shared
}

const hugePage = 2 << 20

// translateOnAllCores may raise GOMAXPROCS for a while: an instance normally keeps to a core or two, but
// a whole chip may be waiting for this.
func translateOnAllCores(src *source, room []byte) (draft, error) {
	const bytesPerWorker = 128 << 10
	workers := min(runtime.NumCPU(), 1+len(src.text)/bytesPerWorker)
	defer parallel.Widen(workers)()
	if src.under == nil {
		back(room[:min(len(room), src.likelySize())], unix.MADV_POPULATE_WRITE)
	}
	return translate(src, room, make([]emitter, workers))
}
