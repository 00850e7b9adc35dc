package folder

import (
	"bytes"
	"context"
	"encoding/gob"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A Locker keeps the locks of a process's servers when that dies, for the next. A lock belongs to an open file, and one that is on
// its way through a socket stays open. So it is a pair of sockets that another process holds, and that nobody reads.
//
// Invariant: each file that has a lock is in some message there. Each lock belongs to one of a few groups, and a group's new
// messages are sent just before its old ones are taken out. So the sockets need room for only one group twice.
// If a message cannot be sent, its locks only end with this process, which the chip then reports.
type Locker struct {
	in, out int

	mu sync.Mutex
	// queued has the group of each message, in their order.
	queued []int
	locks  map[foldermsg.Folder][]keptLock
	// unclaimed has the folders whose locks are an earlier process's, and that no server has had since.
	unclaimed map[foldermsg.Folder]bool
}

// A keptLock is a lockedFile in a Locker. Its descriptors are its own, and follow in the order of the fields.
type keptLock struct {
	Folder                    foldermsg.Folder
	Journal, Since            uint64
	Handle                    foldermsg.Handle
	Flocked, Ranged, Writable bool
	Flock                     int16
	Ranges                    []foldermsg.Range
	// Removed says that it is no lock, but one of server.removed.
	Removed bool

	fds []int
}

const (
	// locksInMessage is within Linux's bound of 253 descriptors.
	locksInMessage = 100
	lockGroups     = 16
	// claimWithin is how long an earlier process's locks wait for a server of their folder, and then for its term.
	claimWithin = 30 * time.Second
)

// LockerSockets makes the pair of a Locker, for the process that outlives the servers.
func LockerSockets() ([]*os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return []*os.File{os.NewFile(uintptr(fds[0]), "locker"), os.NewFile(uintptr(fds[1]), "locker")}, nil
}

// OpenLocker takes over those sockets, and what is in them.
func OpenLocker(in, out int) *Locker {
	k := &Locker{in: in, out: out, locks: map[foldermsg.Folder][]keptLock{}, unclaimed: map[foldermsg.Folder]bool{}}
	if unix.SetsockoptInt(out, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0) != nil {
		return nil
	}
	text, control := make([]byte, 1<<20), make([]byte, unix.CmsgSpace(2*4*locksInMessage))
	_ = unix.SetsockoptInt(in, unix.SOL_SOCKET, unix.SO_SNDBUF, 8<<20) // Linux gives as much of that as it may
	for {
		size, controlSize, _, _, err := unix.Recvmsg(out, text, control, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
		if err != nil {
			break
		}
		k.queued = append(k.queued, k.takeIn(text[:size], control[:controlSize]))
	}
	k.publish()
	time.AfterFunc(claimWithin, k.dropUnclaimed)
	return k
}

// takeIn lets a later message's lock replace an earlier one's. It returns the message's group.
func (k *Locker) takeIn(text, control []byte) (group int) {
	var fds []int
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	var locks []keptLock
	_ = gob.NewDecoder(bytes.NewReader(text)).Decode(&locks) // or else there are none
	for _, l := range locks {
		group = l.group()
		count := countOf(l.Flocked, l.Ranged, l.Removed)
		if count > len(fds) {
			break
		}
		l.fds, fds = fds[:count], fds[count:]
		k.locks[l.Folder] = append(slices.DeleteFunc(k.locks[l.Folder], func(old keptLock) bool {
			same := old.Handle == l.Handle && old.Removed == l.Removed
			if same {
				closeAll(old.fds)
			}
			return same
		}), l)
		k.unclaimed[l.Folder] = true
	}
	closeAll(fds)
	return group
}

func (l keptLock) group() int { return int(uint64(l.Handle) * 0x9e3779b97f4a7c15 >> 32 % lockGroups) }

func closeAll(fds []int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
}

func (k *Locker) dropUnclaimed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for folder := range k.unclaimed {
		k.replace(folder, func() []keptLock { return nil })
	}
}

// replace takes over the descriptors that the function returns. It closes the old ones first, whose files stay open in their messages.
func (k *Locker) replace(folder foldermsg.Folder, locks func() []keptLock) {
	old := k.locks[folder]
	for _, l := range old {
		closeAll(l.fds)
	}
	now := locks()
	if k.locks[folder] = now; len(now) == 0 {
		delete(k.locks, folder)
	}
	if len(old)+len(now) > 0 {
		k.publish()
	}
}

func (k *Locker) publish() {
	var due [lockGroups][]keptLock
	for _, locks := range k.locks {
		for _, l := range locks {
			due[l.group()] = append(due[l.group()], l)
		}
	}
	old := k.queued
	k.queued = nil
	for _, group := range old {
		k.send(due[group])
		due[group] = nil
		_, _, _ = unix.Recvfrom(k.out, make([]byte, 1), unix.MSG_DONTWAIT) // Linux closes its descriptors
	}
	for _, locks := range due {
		k.send(locks)
	}
}

// send is for the locks of one group.
func (k *Locker) send(locks []keptLock) {
	for some := range slices.Chunk(locks, locksInMessage) {
		var text bytes.Buffer
		var fds []int
		for _, l := range some {
			fds = append(fds, l.fds...)
		}
		if gob.NewEncoder(&text).Encode(some) == nil && unix.Sendmsg(k.in, text.Bytes(), unix.UnixRights(fds...), nil, unix.MSG_DONTWAIT) == nil {
			k.queued = append(k.queued, some[0].group())
		}
	}
}

// saveLocks gives the Locker, if there is one, the locks as they are now.
func (s *server) saveLocks() {
	defer s.showBanner()
	if k := s.config.Locker; k != nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.replace(s.folder, s.locksToKeep)
	}
}

// locksToKeep makes new descriptors.
func (s *server) locksToKeep() (locks []keptLock) {
	for handle, l := range s.locks {
		kept := keptLock{Folder: s.folder, Journal: s.locksJournal, Since: l.since, Handle: handle, Writable: l.writable, Flock: l.flock, Ranges: l.ranges}
		keep := func(f *os.File) bool {
			fd, err := duplicate(int(f.Fd())) // it fails for nil
			if err == nil {
				kept.fds = append(kept.fds, fd)
			}
			return err == nil
		}
		kept.Flocked = keep(l.flocked)
		kept.Ranged = keep(l.ranged)
		if kept.Flocked == (l.flocked != nil) && kept.Ranged == (l.ranged != nil) {
			locks = append(locks, kept)
		} else {
			closeAll(kept.fds)
		}
	}
	for handle, fd := range s.removed {
		if fd, err := duplicate(fd); err == nil {
			locks = append(locks, keptLock{Folder: s.folder, Journal: s.locksJournal, Handle: handle, Removed: true, fds: []int{fd}})
		}
	}
	return locks
}

// claimLocks gives a new server those that the Locker has for its folder.
func (s *server) claimLocks() {
	k := s.config.Locker
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.unclaimed, s.folder)
	for _, kept := range k.locks[s.folder] {
		if s.locksJournal = kept.Journal; kept.Removed {
			s.keepRemoved(kept.Handle, kept.fds[0])
			continue
		}
		var files []*os.File
		for _, fd := range kept.fds {
			if fd, err := duplicate(fd); err == nil {
				files = append(files, os.NewFile(uintptr(fd), "the file"))
			}
		}
		if len(files) != len(kept.fds) {
			continue
		}
		l := &lockedFile{flock: kept.Flock, ranges: kept.Ranges, writable: kept.Writable, since: kept.Since, taken: lockCost * len(files)}
		descriptorsTaken.Add(int64(l.taken)) // whatever the ceiling, since they are open already
		if kept.Flocked {
			l.flocked = files[0]
		}
		if kept.Ranged {
			l.ranged, l.shared = files[len(files)-1], true // there is no telling any more
		}
		s.locks[kept.Handle] = l
	}
}

// offerLocks begins a term. It tells the chip which locks have been held all along.
func (s *server) offerLocks(ctx context.Context, journal uint64) error {
	if journal != s.locksJournal {
		s.dropLocks(anyLock)
		s.dropAllRemoved()
	}
	if err := s.holdRemoved(ctx); err != nil {
		return err
	}
	s.awaitOthersLocks(ctx)
	if s.locksJournal, s.locksTerm = journal, s.ledger.term; len(s.locks) == 0 {
		return nil
	}
	s.showBanner()
	var kept foldermsg.Kept
	for handle, l := range s.locks {
		l.inherited, kept.Files = true, append(kept.Files, foldermsg.KeptFile{File: handle, Since: l.since})
	}
	return s.send(ctx, kept)
}

func anyLock(*lockedFile) bool { return true }

func isInherited(l *lockedFile) bool { return l.inherited }

func (s *server) dropLocks(due func(*lockedFile) bool) {
	maps.DeleteFunc(s.locks, func(_ foldermsg.Handle, l *lockedFile) bool {
		if due(l) {
			l.close()
		}
		return due(l)
	})
	s.saveLocks()
}

// endLocks leaves them in the Locker if the process is ending, since the next is to have them.
func (s *server) endLocks() {
	s.pool.mu.Lock()
	if s.pool.closed {
		s.config.Locker = nil
	}
	s.pool.mu.Unlock()
	s.dropLocks(anyLock)
	s.dropAllRemoved()
}
