package folder

import (
	"bytes"
	"context"
	"encoding/gob"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// A locker keeps a server's locks when that dies, for the next. A lock belongs to an open file, and one that is on its way through
// a socket stays open. So it is a pair of sockets that nobody reads, of which a keeper (keeper.go) holds the end that has the messages.
//
// Invariant: each file that has a lock is in some message there. Each lock belongs to one of a few groups, and a group's new
// messages are sent just before its old ones are taken out. So the sockets need room for only one group twice.
// If a message cannot be sent, its locks end with this process, and the chip then stops their jobs.
type locker struct {
	in, shelf *os.File
	// queued has the group of each message, in their order.
	queued []int
	// keeper is the link to that, or nil. startedAt is when the last was started.
	keeper    *os.File
	startedAt time.Time
}

// A keptLock is a lockedFile in a locker. Its descriptors follow in the order of the fields.
type keptLock struct {
	Since                     uint64
	Top                       foldermsg.FileID
	Handle                    foldermsg.Handle
	Flocked, Ranged, Writable bool
	Flock                     int16
	Ranges                    []foldermsg.Range

	fds []int
}

const (
	// locksInMessage is within Linux's bound of 253 descriptors.
	locksInMessage = 100
	lockGroups     = 16
	// standbyKeeps is for how long a server that stands by has its own descriptors of the locks. The one before it may only be its dead forerunner.
	standbyKeeps = 30 * time.Second
)

func socketPair() (a, b *os.File, _ error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(fds[0]), "locker"), os.NewFile(uintptr(fds[1]), "locker"), nil
}

// newLocker returns nil if it fails.
func newLocker() *locker {
	in, shelf, err := socketPair()
	if err != nil {
		return nil
	}
	_ = unix.SetsockoptInt(int(in.Fd()), unix.SOL_SOCKET, unix.SO_SNDBUF, 8<<20) // Linux gives as much of that as it may
	return &locker{in: in, shelf: shelf}
}

// close leaves all that it has to its keeper.
func (k *locker) close() {
	if k != nil {
		k.in.Close()
		k.shelf.Close()
		k.keeper.Close()
	}
}

// readShelf returns new descriptors of what another server has left in its locker. A later message's lock replaces an earlier one's.
func readShelf(shelf *os.File) []keptLock {
	latest := map[foldermsg.Handle]keptLock{}
	text, control := make([]byte, 1<<20), make([]byte, unix.CmsgSpace(2*4*locksInMessage))
	for err := unix.SetsockoptInt(int(shelf.Fd()), unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0); err == nil; {
		size, controlSize, _, _, err := unix.Recvmsg(int(shelf.Fd()), text, control, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
		if err != nil || size == 0 {
			break
		}
		fds := descriptorsOf(control[:controlSize])
		var locks []keptLock
		_ = gob.NewDecoder(bytes.NewReader(text[:size])).Decode(&locks) // or else there are none
		for _, l := range locks {
			count := countOf(l.Flocked, l.Ranged)
			if count > len(fds) {
				break
			}
			l.fds, fds = fds[:count], fds[count:]
			closeAll(latest[l.Handle].fds)
			latest[l.Handle] = l
		}
		closeAll(fds)
	}
	return slices.Collect(maps.Values(latest))
}

func (l keptLock) group() int { return int(uint64(l.Handle) * 0x9e3779b97f4a7c15 >> 32 % lockGroups) }

func closeAll(fds []int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
}

// publish puts some locks in the place of all that it has.
func (k *locker) publish(locks []keptLock) {
	var due [lockGroups][]keptLock
	for _, l := range locks {
		due[l.group()] = append(due[l.group()], l)
	}
	old := k.queued
	k.queued = nil
	for _, group := range old {
		k.send(due[group])
		due[group] = nil
		_, _, _ = unix.Recvfrom(int(k.shelf.Fd()), make([]byte, 1), unix.MSG_DONTWAIT) // Linux closes its descriptors
	}
	for _, locks := range due {
		k.send(locks)
	}
}

// send is for the locks of one group.
func (k *locker) send(locks []keptLock) {
	for some := range slices.Chunk(locks, locksInMessage) {
		var text bytes.Buffer
		var fds []int
		for _, l := range some {
			fds = append(fds, l.fds...)
		}
		if gob.NewEncoder(&text).Encode(some) == nil && unix.Sendmsg(int(k.in.Fd()), text.Bytes(), unix.UnixRights(fds...), nil, unix.MSG_DONTWAIT) == nil {
			k.queued = append(k.queued, some[0].group())
		}
	}
}

// saveLocks gives the locker, if there is one, the locks as they are now.
func (s *server) saveLocks() {
	if s.locker == nil {
		return
	}
	var locks []keptLock
	for handle, l := range s.locks {
		kept := keptLock{Since: l.since, Top: l.top, Handle: handle, Flocked: l.flocked != nil, Ranged: l.ranged != nil, Writable: l.writable, Flock: l.flock, Ranges: l.ranges}
		for _, f := range l.openFiles() {
			kept.fds = append(kept.fds, int(f.Fd()))
		}
		locks = append(locks, kept)
	}
	s.locker.publish(locks)
}

// keepLocks is saveLocks, and starts a keeper if one is needed. It needs the ledger's lock.
func (s *server) keepLocks() {
	if s.locker == nil && s.config.StartKeeper != nil && len(s.locks) > 0 {
		s.locker = newLocker()
	}
	if s.saveLocks(); s.locker.needsKeeper() {
		s.locker.startedAt = time.Now()
		link, _ := s.startKeeper(false) // or else the next poll tries again
		s.locker.giveTo(link)
	}
}

// needsKeeper reports whether it has locks, and its keeper has gone or never came. One that cannot be started is tried once a second.
func (k *locker) needsKeeper() bool {
	return k != nil && len(k.queued) > 0 && (k.keeper == nil || isReadable(k.keeper, 0)) && time.Since(k.startedAt) > time.Second
}

// giveTo takes over the link to a keeper, or nil.
func (k *locker) giveTo(link *os.File) {
	k.keeper.Close()
	if k.keeper = link; link != nil && sendFile(link, k.shelf) != nil {
		link.Close()
		k.keeper = nil
	}
}

// withLedger makes a change that no server may make once it has been replaced.
func (s *server) withLedger(ctx context.Context, change func()) error {
	err := s.ledger.lock(ctx)
	if err == nil {
		change()
		s.ledger.unlock()
	}
	return err
}

// mendKeepers replaces those that have been killed.
func (s *server) mendKeepers(ctx context.Context) error {
	s.hearKeeper(0)
	if err := s.tellKeeper(ctx); err != nil || !s.serving || !s.locker.needsKeeper() {
		return err
	}
	return s.withLedger(ctx, s.keepLocks)
}

// claimLocks takes over those that the folder's keeper has, if there is one.
func (s *server) claimLocks(ctx context.Context) error {
	if err := s.ledger.lock(ctx); err != nil {
		return err
	}
	defer s.ledger.unlock()
	link, shelf, err := s.askKeeper(ctx)
	if link == nil {
		return err
	}
	defer shelf.Close()
	for _, kept := range readShelf(shelf) {
		s.takeKept(kept)
	}
	if s.locker = newLocker(); s.locker == nil {
		link.Close()
		return unix.EMFILE
	}
	s.saveLocks()
	s.locker.giveTo(link)
	return nil
}

func (s *server) takeKept(kept keptLock) {
	l := &lockedFile{flock: kept.Flock, ranges: kept.Ranges, writable: kept.Writable, since: kept.Since, top: kept.Top, taken: lockCost * len(kept.fds)}
	descriptorsTaken.Add(int64(l.taken)) // whatever the ceiling, since they are open already
	if kept.Flocked {
		l.flocked = os.NewFile(uintptr(kept.fds[0]), "the file")
	}
	if kept.Ranged {
		l.ranged, l.shared = os.NewFile(uintptr(kept.fds[len(kept.fds)-1]), "the file"), true // there is no telling any more
	}
	s.locks[kept.Handle] = l
}

// offerLocks begins a term. It tells the chip which locks have been held all along.
func (s *server) offerLocks(ctx context.Context, m foldermsg.Serving) error {
	hasKeepers := s.config.StartKeeper != nil
	if m.Journal != s.locksJournal || hasKeepers && m.Term != s.locksTerm+1 { // another server may have had the same open files since
		s.leaveLocks()
	}
	if s.locksJournal, s.locksTerm = m.Journal, m.Term; hasKeepers && s.locker == nil && len(s.locks) == 0 {
		if err := s.claimLocks(ctx); err != nil {
			return err
		}
	}
	// In a copy of the folder, the same Handles stand for other files.
	if err := s.endLocks(ctx, func(l *lockedFile) bool { return l.top != s.top.id }); err != nil || len(s.locks) == 0 {
		return err
	}
	var kept foldermsg.Kept
	for handle, l := range s.locks {
		l.inherited, kept.Files = true, append(kept.Files, foldermsg.KeptFile{File: handle, Since: l.since})
	}
	return s.send(ctx, kept)
}

// endInherited gives up the locks that the chip has not named in this term.
func (s *server) endInherited(ctx context.Context) error {
	return s.endLocks(ctx, func(l *lockedFile) bool { return l.inherited })
}

// endLocks gives up some. A paused server may have their files open too.
func (s *server) endLocks(ctx context.Context, ends func(*lockedFile) bool) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(s.locks)), ends) {
		return nil
	}
	return s.withLedger(ctx, func() {
		for handle, l := range s.locks {
			if ends(l) {
				_ = l.set(abi.F_UNLCK, nil) // or else the close does it
				l.close()
				delete(s.locks, handle)
			}
		}
		s.saveLocks()
		s.noteRanged()
	})
}

// leaveLocks closes this server's descriptors. The keeper has its own, until the chip has no more use for them.
func (s *server) leaveLocks() {
	s.locker.close()
	s.locker = nil
	for _, l := range s.locks {
		l.close()
	}
	clear(s.locks)
	s.noteRanged()
}
