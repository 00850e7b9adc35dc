package client

import (
	"encoding/binary"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// A program that uses a FIFO may have changed files first, so the job's folders are checked after each call on one. That costs more than the
// call, and is left out while only the job has used it. See journal/descriptors-of-the-hosts-programs.md.
//
// Invariant: a FIFO is private only while the job's own transfers explain all its events and the number of its bytes, and no end has hung up.
// The events show a program that has taken a token and put it back. The number shows a call whose event is yet to come, or has merged with the job's.

// fifoUses has those of the FIFOs that a job has opened. Its zero value is ready.
type fifoUses struct {
	mu      sync.Mutex
	inotify int // 0 until the first, as the streams have that number
	byWatch map[int32]*fifoUse
}

// A fifoUse is nil for a pipe that is not watched, and so never private.
type fifoUse struct {
	all    *fifoUses
	unread int
	shared bool // for good
}

// watch follows an open, after which the folders are checked.
func (all *fifoUses) watch(fd int) *fifoUse {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.inotify == 0 {
		all.inotify, _ = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK) // or else the next call fails
		all.byWatch = map[int32]*fifoUse{}
	}
	watch, err := unix.InotifyAddWatch(all.inotify, "/proc/self/fd/"+strconv.Itoa(fd), unix.IN_ACCESS|unix.IN_MODIFY)
	if err != nil {
		return nil
	}
	if all.byWatch[int32(watch)] == nil {
		unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
		all.byWatch[int32(watch)] = &fifoUse{all: all, unread: unread, shared: err != nil}
	}
	return all.byWatch[int32(watch)]
}

func (all *fifoUses) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.inotify > 0 {
		unix.Close(all.inotify)
	}
	all.inotify = -1
}

// takeEvents expects one of the FIFO that the job has just used, with this mask, or else none. Any other is another program's.
func (all *fifoUses) takeEvents(used *fifoUse, expected uint32) {
	var buf [16 * unix.SizeofInotifyEvent]byte // those of a file have no name
	for {
		n, err := unix.Read(all.inotify, buf[:])
		for event := range slices.Chunk(buf[:max(n, 0)], unix.SizeofInotifyEvent) {
			watch, mask := int32(binary.NativeEndian.Uint32(event)), binary.NativeEndian.Uint32(event[4:])
			switch u := all.byWatch[watch]; {
			case u == used && mask == expected:
				expected = 0
			case u != nil:
				u.shared = true
			default: // the queue has overflowed
				for _, u := range all.byWatch {
					u.shared = true
				}
			}
			if mask&unix.IN_IGNORED != 0 {
				delete(all.byWatch, watch)
			}
		}
		if n < len(buf) {
			used.shared = used.shared || expected != 0 || err != nil && err != unix.EAGAIN
			return
		}
	}
}

// transfer makes a read or a write of the job's, which must not wait.
func (u *fifoUse) transfer(writes bool, call func() (int, error)) (int, error) {
	if u == nil {
		return call()
	}
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	u.all.takeEvents(u, 0)
	count, err := call()
	if count > 0 && writes {
		u.unread += count
		u.all.takeEvents(u, unix.IN_MODIFY)
	} else if count > 0 {
		u.unread -= count
		u.all.takeEvents(u, unix.IN_ACCESS)
	} else if err == nil { // the end
		u.shared = true
	}
	return count, err
}

// isPrivate follows a call, and the looks that go with its answer.
func (u *fifoUse) isPrivate(fd int, looks []message.Look) bool {
	if u == nil {
		return false
	}
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
	u.all.takeEvents(u, 0)
	hasHungUp := slices.ContainsFunc(looks, func(l message.Look) bool { return l.Events&^pipeEvents != 0 })
	u.shared = u.shared || err != nil || unread != u.unread || hasHungUp
	return !u.shared
}

// isPrivate is false once it is closed.
func (d *descriptor) isPrivate(looks []message.Look) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.numbers) > 0 && d.use.isPrivate(d.numbers[0], looks)
}
