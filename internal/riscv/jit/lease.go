package jit

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// Rookery never writes a file of the cache in place, but another program may: a cp over it, or a clean-up that
// truncates. A mapping would show that at once, as wrong code or as SIGBUS. So each mapped file is held under a read
// lease. Linux then keeps a writer waiting and sends SIGIO, and the mapping moves to a spare file with the same bytes,
// at the same address, before the lease is given up.
//
// Where the file system gives no leases, as on NFS, or beyond mostLeases, the process runs a private copy instead.

// A lease guards one mapping.
type lease struct {
	mutex  sync.Mutex
	memory []byte
	backing
}

// A backing is the file that a mapping shows. It is zero once nothing is left to guard.
type backing struct {
	entry cacheEntry
	file  *os.File
	watch *hostfile.Watch
}

// leases has the lease of each guarded mapping, by its first byte.
var leases = struct {
	sync.Mutex
	all     map[*byte]*lease
	watched sync.Once
}{all: map[*byte]*lease{}}

// mostLeases leaves the descriptors of a process to its sockets and logs: it is a small part of a low limit, and half of
// what a high one has beyond the needs of the largest chip.
var mostLeases = sync.OnceValue(func() int {
	const smallPart, largestChip = 32, 8192
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // without it, none
	return max(int(limit.Cur)/smallPart, (int(limit.Cur)-largestChip)/2)
})

// watchLeases starts to listen for writers. The signal does not say which file has one.
func watchLeases() {
	broken := make(chan os.Signal, 1)
	signal.Notify(broken, unix.SIGIO)
	go func() {
		for range broken {
			leases.Lock()
			for _, l := range leases.all {
				go l.yield()
			}
			leases.Unlock()
		}
	}()
}

// trusted is the time since started until which all leases are known to hold.
var (
	started = time.Now()
	trusted atomic.Int64
)

// Vouch returns only if no mapped file has been overwritten until now; hostfile.CheckWatched does the same for rot.
// A process that has been stopped for longer than Linux keeps a
// writer waiting runs on for a moment before it hears the signal, and nothing may come of what it does then.
func Vouch() {
	now := time.Since(started)
	if now < time.Duration(trusted.Load()) {
		return
	}
	leases.Lock()
	all := slices.Collect(maps.Values(leases.all))
	leases.Unlock()
	checked := make(chan struct{})
	go func() { // whose panic no kernel can take for its own
		for _, l := range all {
			l.yield()
		}
		close(checked)
	}()
	<-checked
	trusted.Store(int64(now + hostfile.LeaseTrust()))
}

// guard keeps a file open, and so its lease, until its mapping is unmapped. It reports whether it can, and the file is whole.
func guard(memory []byte, entry cacheEntry, file *os.File, writers hostfile.Writers) bool {
	leases.watched.Do(watchLeases)
	leases.Lock()
	defer leases.Unlock()
	if len(leases.all) >= mostLeases() || !writers.AllowWatch(int(file.Fd())) {
		return false
	}
	watch := entry.watch(file, memory)
	if watch == nil {
		return false
	}
	// Linux would signal the thread that asked, which may have ended by then.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETOWN, os.Getpid())
	l := &lease{memory: memory, backing: backing{entry, file, watch}}
	leases.all[&memory[0]] = l
	if l.broken() { // its signal may have come too early
		go l.yield()
	}
	return true
}

// withWatch calls use with the watch of a mapping, if it has one.
func withWatch(memory []byte, use func(*hostfile.Watch)) {
	leases.Lock()
	l := leases.all[unsafe.SliceData(memory)]
	leases.Unlock()
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.watch != nil {
		use(l.watch)
	}
}

// unguard takes a mapping's lease off the list, stops its watch, and returns what it was on, if anything.
func unguard(memory []byte) backing {
	leases.Lock()
	l := leases.all[&memory[0]]
	delete(leases.all, &memory[0])
	leases.Unlock()
	if l == nil {
		return backing{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	was := l.backing
	l.backing = backing{}
	if was.file != nil {
		was.watch.Stop()
	}
	return was
}

func (l *lease) broken() bool {
	kind, _ := unix.FcntlInt(l.file.Fd(), unix.F_GETLEASE, 0)
	return kind != unix.F_RDLCK
}

// yield lets a writer have the file, if one is waiting.
func (l *lease) yield() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.file != nil && l.broken() {
		if err := l.move(); err != nil {
			// The process is started again, and its kernels are replayed from their logs.
			panic(fmt.Sprintf("another program has opened %s for writing, and its code cannot be trusted any more: %v", l.file.Name(), err))
		}
	}
}

// move puts a spare in the place of the mapping, and takes over the spare's lease.
func (l *lease) move() error {
	// Linux waits only for its lease-break-time, which is 45 s, and this process may have been stopped for longer.
	if !l.entry.matches(l.file, int64(len(l.memory))+checksumSize) {
		return errors.New("it has already changed")
	}
	spare, err := l.spare()
	if err != nil {
		return err
	}
	next := unguard(spare)
	l.watch.Stop()
	releasePrivate(spare) // its address is about to be free for others
	size := uintptr(len(l.memory))
	if _, err := unix.MremapPtr(unsafe.Pointer(&spare[0]), size, unsafe.Pointer(&l.memory[0]), size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED); err != nil {
		return err
	}
	codeMappings.Add(-1) // the two have become one
	l.file.Close()
	inUse := l.watch.InUse
	l.backing = next
	if l.file != nil {
		l.watch.Mapping, l.watch.InUse = l.memory, inUse
		l.watch.Start()
	}
	return nil
}

// spare returns another mapping with the same bytes. All who have the file share one spare, if the cache can take it.
func (l *lease) spare() (spare []byte, _ error) {
	var info unix.Stat_t
	_ = unix.Fstat(int(l.file.Fd()), &info) // the name only saves work, for the bytes are compared
	entry := cacheEntry(filepath.Join(filepath.Dir(string(l.entry)), fmt.Sprintf("spare-%d-%d", info.Ino, info.Mtim.Nano())))
	accept := func(m image) bool {
		if bytes.Equal(m, l.memory) {
			spare = m
		} else if m != nil {
			unmap(m)
		}
		return spare != nil
	}
	if unlock, ours := entry.await(func() bool { return accept(entry.load()) }); ours {
		accept(entry.store(l.memory))
		unlock()
	}
	if spare != nil {
		return spare, nil
	}
	spare, err := mapAnonymous(len(l.memory), writable)
	if err != nil {
		return nil, err
	}
	copy(spare, l.memory)
	return spare, unix.Mprotect(spare, executable)
}
