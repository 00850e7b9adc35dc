package folder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

const watchedEvents = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_MOVED_TO | unix.IN_MODIFY | unix.IN_ATTRIB |
	unix.IN_OPEN | unix.IN_CLOSE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF | unix.IN_ONLYDIR | unix.IN_EXCL_UNLINK

// A watcher collects inotify's events for the directories that have been listed.
//
// Events are only hints. inotify misses stores through a mapping, writes through a hard link in another directory, and
// other machines' changes. So a directory that cannot be watched is no error: its changes are only noticed later.
type watcher struct {
	// fd is the inotify instance, and file an epoll that has only that, for one event at a time. It is nil if Linux has none left for this user.
	// Go's poller would be woken by each event of the server's own changes.
	file *os.File
	fd   int
	// ready gets a value when there may be events to take.
	ready chan struct{}
	// unclosed has the files that the chip has been told are so, until it is told of a close. It belongs to the server's goroutine.
	unclosed map[foldermsg.FileID]bool

	mu      sync.Mutex
	dirs    map[int32]foldermsg.FileID // by watch
	files   map[int32]event            // likewise
	pending map[event]int              // the rank of each one's latest occurrence
	count   int                        // of all events so far
	// opens counts how often each file is open, and so may be mapped. It is only a hint, since Linux merges equal events.
	opens map[event]int
	// unasked and writers are as in writers.go.
	unasked map[foldermsg.FileID]map[string]bool
	writers map[event]bool
	// stories are those of the pending names, and unwatched the names whose files' own watches have ended.
	stories    map[event]foldermsg.Story
	unwatched  []event
	overflowed bool
	buf        []byte
}

// An event says that a name in a directory may have changed. The name "" is the directory itself.
type event struct {
	dir  foldermsg.FileID
	name string
}

// mostEvents bounds those that are pending. Any more count as an overflow.
const mostEvents = 1 << 16

var nextEvent = unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}

func newWatcher() *watcher {
	w := &watcher{ready: make(chan struct{}, 1), dirs: map[int32]foldermsg.FileID{}, pending: map[event]int{}, opens: map[event]int{}}
	w.files, w.stories, w.unclosed = map[int32]event{}, map[event]foldermsg.Story{}, map[foldermsg.FileID]bool{}
	w.unasked, w.writers = map[foldermsg.FileID]map[string]bool{}, map[event]bool{}
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return w
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil || unix.SetNonblock(epoll, true) != nil || unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &nextEvent) != nil {
		closeAll([]int{fd, epoll})
		return w
	}
	w.fd, w.file, w.buf = fd, os.NewFile(uintptr(epoll), "inotify"), make([]byte, 64<<10)
	go w.collect()
	return w
}

func (w *watcher) close() {
	if w.file != nil {
		w.file.Close() // which waits for collect
		unix.Close(w.fd)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	fileWatches.Add(-int64(len(w.files)))
	clear(w.files)
}

// add watches an open directory, and reports whether it could.
func (w *watcher) add(dir int, id foldermsg.FileID) bool {
	if w.file == nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	watch, err := unix.InotifyAddWatch(w.fd, pathOf(dir), watchedEvents)
	if err != nil {
		return false
	}
	w.dirs[int32(watch)] = id
	return true
}

// collect empties Linux's queue whenever it has events, until the watcher is closed.
func (w *watcher) collect() {
	conn, err := w.file.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Read(func(epoll uintptr) (done bool) { // it fails when the file is closed
		if ready, _ := retryFor(func() (int, error) { return unix.EpollWait(int(epoll), make([]unix.EpollEvent, 1), 0) }); ready > 0 {
			w.catchUp()
			time.Sleep(eventDelay / 2)
			_ = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, w.fd, &nextEvent) // or else the server finds the events when it polls
		}
		return false
	})
}

func (w *watcher) signalLocked() {
	if len(w.pending) > 0 || w.overflowed {
		select {
		case w.ready <- struct{}{}:
		default:
		}
	}
}

// suspect adds an event that Linux may not send.
func (w *watcher) suspect(e event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count++
	w.pending[e] = 2 * w.count
	w.signalLocked()
}

// suspectAll says that anything may have changed with no event.
func (w *watcher) suspectAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overflowed = true
	w.signalLocked()
}

// mostOpens bounds the files that are known to be open.
const mostOpens = 4096

// noteWriter is for a file that may have been opened before its directory was watched.
func (w *watcher) noteWriter(e event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		w.readLocked()
	}
	if len(w.opens) < mostOpens {
		w.opens[e] = max(w.opens[e], 1)
	}
}

func (w *watcher) isOpen(e event) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.opens[e] > 0 || w.writers[e]
}

// catchUp takes in all that Linux has queued.
func (w *watcher) catchUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		w.readLocked()
		w.signalLocked()
	}
}

func (w *watcher) hasPendingClose(e event) bool {
	w.catchUp()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stories[e]&foldermsg.Closed != 0
}

// openFiles has those that some program has open, unless there are more than most. It tells of each whether that is sure to be a writer.
func (w *watcher) openFiles(most int) map[event]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if max(len(w.opens), len(w.writers)) > most {
		return nil
	}
	open := maps.Clone(w.writers)
	for e := range w.opens {
		open[e] = w.writers[e]
	}
	return open
}

// take returns the events of all that has happened until now, each once, in the order of their latest occurrences.
// overflowed says that some are missing. It adds their stories to some earlier ones.
func (w *watcher) take(stories map[event]foldermsg.Story) (events, unwatched []event, overflowed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		w.readLocked()
	}
	if len(w.pending) > 0 {
		events = slices.SortedFunc(maps.Keys(w.pending), func(a, b event) int { return w.pending[a] - w.pending[b] })
		w.pending = map[event]int{}
	}
	for e, story := range w.stories {
		stories[e] = continued(stories[e], story)
	}
	clear(w.stories)
	unwatched, overflowed, w.unwatched, w.overflowed = w.unwatched, w.overflowed, nil, false
	return events, unwatched, overflowed
}

// peek returns the events that take would, with their stories, and leaves them pending.
func (w *watcher) peek() (events map[event]foldermsg.Story, overflowed bool) {
	w.catchUp()
	w.mu.Lock()
	defer w.mu.Unlock()
	events = make(map[event]foldermsg.Story, len(w.pending))
	for e := range w.pending {
		events[e] = w.stories[e]
	}
	return events, w.overflowed
}

const (
	closings = foldermsg.Closed | foldermsg.Unclosed
	losses   = foldermsg.MovedOut | foldermsg.Removed | foldermsg.LeftClosed
)

// continued keeps how a name first lost a file, and how it last got one.
func continued(story, next foldermsg.Story) foldermsg.Story {
	if next&losses != 0 && story&closings == foldermsg.Closed {
		next |= foldermsg.LeftClosed
	}
	if next&(foldermsg.WrittenThere|foldermsg.Touched) != 0 && next&(losses|foldermsg.MovedIn) == 0 {
		if next&foldermsg.Closed != 0 {
			story &^= foldermsg.Unclosed
		}
		return story | next
	}
	return cmp.Or(story&losses, next&losses) | next&^losses
}

// storyOf is for an event of a directory's watch. It reports false if that adds nothing to a story.
func storyOf(mask uint32) (foldermsg.Story, bool) {
	switch {
	case mask&unix.IN_MOVED_FROM != 0:
		return foldermsg.MovedOut, true
	case mask&unix.IN_DELETE != 0:
		return foldermsg.Removed, true
	case mask&unix.IN_MOVED_TO != 0:
		return foldermsg.MovedIn, true
	case mask&unix.IN_MODIFY != 0:
		return foldermsg.WrittenThere | foldermsg.Modified | foldermsg.Unclosed, true
	case mask&unix.IN_CLOSE_WRITE != 0:
		return foldermsg.WrittenThere | foldermsg.Closed, true
	case mask&unix.IN_ATTRIB != 0:
		return foldermsg.Touched, true
	}
	return foldermsg.Unclosed, mask&unix.IN_CREATE != 0
}

func (w *watcher) readLocked() {
	for {
		n, err := retryFor(func() (int, error) { return unix.Read(w.fd, w.buf) })
		if err != nil {
			w.overflowed = w.overflowed || err != unix.EAGAIN
			return
		}
		eachInotifyEvent(w.buf[:n], w.noteLocked)
		if n+unix.SizeofInotifyEvent+unix.NAME_MAX+1 <= len(w.buf) { // that emptied the queue, and a busy host would never let it stay so
			return
		}
	}
}

func (w *watcher) noteLocked(watch int32, mask uint32, name string) {
	if mask&unix.IN_Q_OVERFLOW != 0 || len(w.pending) >= mostEvents {
		w.overflowed = true
	}
	w.count++
	rank := 2 * w.count
	if mask&unix.IN_MOVED_FROM != 0 {
		rank += 3 // after the next event, which is the arrival at the new name
	}
	w.noteFileLocked(watch, mask, rank)
	dir, known := w.dirs[watch]
	e := event{dir, name}
	if known && mask&unix.IN_ISDIR == 0 {
		w.noteUseLocked(e, mask)
	}
	switch {
	case !known || mask&unix.IN_ISDIR != 0:
	case mask&unix.IN_OPEN != 0 && len(w.opens) < mostOpens:
		w.opens[e]++
	case mask&unix.IN_CLOSE != 0 && w.opens[e] > 1:
		w.opens[e]--
	case mask&(unix.IN_CLOSE|unix.IN_DELETE|unix.IN_MOVE) != 0:
		delete(w.opens, e)
	}
	if known && !w.overflowed && mask&(unix.IN_OPEN|unix.IN_CLOSE_NOWRITE) == 0 {
		w.pending[e] = rank
		if story, is := storyOf(mask); is {
			w.stories[e] = continued(w.stories[e], story)
		}
	}
	if mask&unix.IN_IGNORED != 0 {
		delete(w.dirs, watch)
		delete(w.unasked, dir)
	}
}

func eachInotifyEvent(read []byte, take func(watch int32, mask uint32, name string)) {
	for len(read) >= unix.SizeofInotifyEvent {
		watch, mask := int32(binary.NativeEndian.Uint32(read)), binary.NativeEndian.Uint32(read[4:])
		end := unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(read[12:]))
		take(watch, mask, string(bytes.TrimRight(read[unix.SizeofInotifyEvent:end], "\x00")))
		read = read[end:]
	}
}
