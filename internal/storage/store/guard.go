package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Rookery never writes a file of the store in place, but another program may, and a mapping would show that at once. Guests run
// from those mappings, so they cannot be checked at each use, and a copy of each compiler for each instance would fill the host.
// So a guarded Disk maps a file only under a read lease, as the translator does (jit/lease.go). Linux then keeps a writer waiting and
// sends SIGIO. The store is given a new file under the name, and the mappings move to that before the writer gets the old one.
// A file that cannot have a lease is copied, and the copy is checked.
//
// Invariant: once Vouch has returned, no byte that the Disk had given until then has been overwritten, or has rotted (rot.go).

type guard struct {
	store   Store
	started time.Time
	trusted atomic.Int64 // the time since started until which all leases are known to hold

	mu          sync.Mutex
	leases      map[int]image.Hash      // by descriptor
	watches     map[int]*hostfile.Watch // of their mappings
	descriptors map[*hostfile.Watch]int
}

// Guard makes the Disk safe from other programs' writes to the store. It comes before the first use.
func (d *Disk) Guard() {
	d.guard = &guard{store: d.store, started: time.Now(), leases: map[int]image.Hash{}, watches: map[int]*hostfile.Watch{}, descriptors: map[*hostfile.Watch]int{}}
	broken := make(chan os.Signal, 1)
	signal.Notify(broken, unix.SIGIO)
	go func() {
		for range broken { // which does not say for which file
			d.guard.yieldAll()
		}
	}()
}

// Vouch ends the process if a file of a guarded Disk has changed. A process that has been stopped for longer than Linux keeps a
// writer waiting runs on for a moment before it hears the signal, and nothing may come of what it does then.
func (d *Disk) Vouch() {
	if g := d.guard; g != nil {
		if now := time.Since(g.started); now >= time.Duration(g.trusted.Load()) {
			g.yieldAll()
			g.trusted.Store(int64(now + hostfile.LeaseTrust()))
		}
		hostfile.CheckWatched()
	}
}

// mostLeases leaves descriptors for sockets and logs, and for the translator, which takes half of what the largest chip can spare.
var mostLeases = sync.OnceValue(func() int64 {
	const smallPart, largestChip = 32, 8192
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // without it, none
	return max(int64(limit.Cur)/smallPart, (int64(limit.Cur)-largestChip)/4)
})

// lease reports whether any writer will have to wait until a file is closed.
func lease(fd int) bool {
	if !hostfile.Lease(fd).AllowWatch(fd) {
		return false
	}
	// Linux would signal the thread that asked, which may have ended by then.
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETOWN, os.Getpid())
	return err == nil
}

// keep takes over the descriptor of a file that has a lease and is mapped.
func (g *guard) keep(fd int, h image.Hash, watch *hostfile.Watch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	watch.Retire = func(fd int) { g.store.renew(map[int]image.Hash{fd: h}) }
	g.leases[fd], g.watches[fd], g.descriptors[watch] = h, watch, fd
	watch.SetFile(fd)
	if isBroken(fd) { // its signal may have come too early
		g.yieldAllLocked()
	}
}

// drop ends a watch and any lease of its file, and has that unmapped. The lock keeps it from being moved meanwhile.
func (g *guard) drop(watch *hostfile.Watch, unmap func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	watch.Stop()
	unmap()
	if fd, leased := g.descriptors[watch]; leased {
		g.closeLocked(fd)
	}
}

func (g *guard) closeLocked(fd int) {
	if watch := g.watches[fd]; g.descriptors[watch] == fd {
		delete(g.descriptors, watch)
	}
	delete(g.watches, fd)
	delete(g.leases, fd)
	unix.Close(fd)
}

func isBroken(fd int) bool {
	kind, _ := unix.FcntlInt(uintptr(fd), unix.F_GETLEASE, 0)
	return kind != unix.F_RDLCK
}

func (g *guard) yieldAll() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.yieldAllLocked()
}

// yieldAllLocked lets writers have the files that they are waiting for. One that does not wait, as touch does not, breaks
// thousands of leases at once, and kernels stand still meanwhile. So many files share a sync and a search of the mappings.
func (g *guard) yieldAllLocked() {
	const atOnce = 256 // each takes a second descriptor
	for {
		broken := map[int]image.Hash{}
		for fd, h := range g.leases {
			if len(broken) < atOnce && isBroken(fd) {
				broken[fd] = h
			}
		}
		if len(broken) == 0 {
			return
		}
		if err := g.yieldLocked(broken); err != nil { // The process is started again, and its kernels are replayed from their logs.
			log.Fatalf("another program has opened a file of the store for writing, and what was read of it cannot be trusted any more: %v", err)
		}
	}
}

func (g *guard) yieldLocked(broken map[int]image.Hash) error {
	g.store.renew(broken)
	moves := map[int]int{}
	for fd, h := range broken {
		next, leased, err := g.store.successor(fd, h)
		if err != nil {
			return fmt.Errorf("%s: %w", g.store.object(h), err)
		}
		if moves[fd] = next; leased {
			g.leases[next] = h
		} else {
			defer unix.Close(next) // its mappings keep it
		}
	}
	if err := hostfile.Remap(moves); err != nil {
		return err
	}
	for fd, h := range broken {
		// Linux waits only for its lease-break-time, which is 45 s, and this process may have been stopped for longer.
		if !holds(fd, h) {
			return fmt.Errorf("%s: %w", g.store.object(h), errChanged)
		}
		log.Printf("another program has opened %s for writing; a copy has taken its place", g.store.object(h))
		if _, leased := g.leases[moves[fd]]; leased {
			g.watches[moves[fd]], g.descriptors[g.watches[fd]] = g.watches[fd], moves[fd]
			g.watches[fd].SetFile(moves[fd])
		} else {
			g.watches[fd].ForgetFile()
		}
		g.closeLocked(fd)
	}
	return nil
}

var errChanged = errors.New("it has already changed")

// successor opens another file with the bytes of one that a writer wants: the store's next, with a lease, or else one with no name.
func (s Store) successor(old int, h image.Hash) (fd int, leased bool, err error) {
	if fd, err = unix.Open(s.object(h), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		if !s.isAtItsName(old, h) && lease(fd) && holds(fd, h) {
			return fd, true, nil
		}
		unix.Close(fd)
	}
	var st unix.Stat_t
	if err := unix.Fstat(old, &st); err != nil {
		return 0, false, err
	}
	private := s.namelessFile(st.Size)
	if private == nil {
		if fd, err = unix.MemfdCreate("copy", unix.MFD_CLOEXEC); err != nil {
			return 0, false, err
		}
		private = os.NewFile(uintptr(fd), "a copy in memory")
	}
	defer private.Close()
	if copied, _, err := Sum(io.TeeReader(contentOf(old), private)); err != nil || copied != h {
		return 0, false, cmp.Or(err, errChanged)
	}
	fd, err = unix.FcntlInt(private.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	return fd, false, err
}

// renew puts copies in the place of files that are about to be damaged, so that the store loses nothing. Of all the instances that have
// a file, one does that. If it fails, the next reader finds the damage.
func (s Store) renew(files map[int]image.Hash) {
	const patience, poll = 5 * time.Second, 5 * time.Millisecond // the other may have been stopped
	files = maps.Clone(files)
	for start := time.Now(); len(files) > 0; {
		ours := map[int]image.Hash{}
		for fd, h := range files {
			if unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK || time.Since(start) > patience {
				ours[fd] = h
			}
		}
		s.replace(ours)
		for fd := range ours {
			_ = unix.Flock(fd, unix.LOCK_UN) // or else it goes with the descriptor
			delete(files, fd)
		}
		if len(ours) == 0 {
			time.Sleep(poll)
		}
	}
}

func (s Store) replace(files map[int]image.Hash) {
	_ = s.inBatch(func(b *batch) error {
		b.reserved = s.Room() / 4 // for the logs, as in Receive
		for fd, h := range files {
			if !s.isAtItsName(fd, h) {
				continue
			}
			if copied, _, err := b.copyIn(contentOf(fd)); err == nil && copied != h {
				return errChanged
			}
		}
		return nil
	})
}

func (s Store) isAtItsName(fd int, h image.Hash) bool {
	var open, named unix.Stat_t
	return unix.Fstat(fd, &open) == nil && unix.Stat(s.object(h), &named) == nil && open.Dev == named.Dev && open.Ino == named.Ino
}

// holds reports whether an open file has the content named h.
func holds(fd int, h image.Hash) bool {
	sum, _, err := Sum(contentOf(fd))
	return err == nil && sum == h
}
