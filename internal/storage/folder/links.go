package folder

import (
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// The host can give a file a second name where no directory is watched, and write through that. Only a watch of the file itself
// tells of that. While it has the link it is among the silentFiles.
//
// Invariant: when a Check or a Lock is answered, each file in use has such a watch, or has just been looked at.

// fileWatches counts those of all servers of this process.
var fileWatches atomic.Int64

// mostFileWatches leaves most of the user's watches to directories, and to other programs.
var mostFileWatches = sync.OnceValue(func() int64 {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches") // or else there are none
	limit, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return limit / 4
})

const (
	// sweepFiles is how many of the files with no watch are looked at each second, when no job waits for that.
	sweepFiles = 1024
	allFiles   = math.MaxInt
)

// unwatchedFiles returns looks at some of the files in use that have no watch, and gives them one where it can.
func (s *server) unwatchedFiles(most int) (looks []look) {
	for _, d := range s.inUse {
		if len(d.unwatched) == 0 || !d.covered || d.lost || most == 0 { // or else all its names are looked at anyway
			continue
		}
		dir, err := s.openKnown(d.path, d.id)
		var names []string
		for name := range d.unwatched {
			if names = append(names, name); err == nil && s.watcher.addFile(dir.fd, event{d.id, name}) {
				delete(d.unwatched, name)
				s.seekEarlierWriter(dir, event{d.id, name})
			}
			if most--; most == 0 {
				break
			}
		}
		dir.close()
		looks = append(looks, look{d, scope{names: names}})
	}
	return looks
}

// seekEarlierWriter has a file looked at again and again if a program may have mapped it before its directory was watched.
// A fetch finds that out by itself.
func (s *server) seekEarlierWriter(dir file, at event) {
	f, err := s.systems.open(dir.fd, at.name)
	if err == nil && f.isRegular() && f.size() > 0 && s.copies[f.id] == (fileCopy{}) && hasOtherWriter(f) {
		s.watcher.noteWriter(at)
	}
	f.close()
}

// addFile watches the file at a name of an open directory, and reports whether it could. A look at the name must follow.
func (w *watcher) addFile(dir int, at event) bool {
	if w.file == nil || fileWatches.Load() >= mostFileWatches() {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// The name may stand for a watched directory by now, which keeps its events.
	watch, err := unix.InotifyAddWatch(w.fd, hostfile.At(dir, at.name), unix.IN_ATTRIB|unix.IN_MODIFY|unix.IN_DONT_FOLLOW|unix.IN_MASK_ADD)
	if err != nil {
		return false
	}
	if _, had := w.files[int32(watch)]; !had {
		fileWatches.Add(1)
	}
	w.files[int32(watch)] = at
	return true
}

// noteFileLocked takes an event of a file's own watch.
func (w *watcher) noteFileLocked(watch int32, mask uint32, rank int) {
	at, known := w.files[watch]
	if known && mask&unix.IN_IGNORED != 0 {
		delete(w.files, watch)
		fileWatches.Add(-1)
		w.unwatched = append(w.unwatched, at)
	}
	if _, pending := w.pending[at]; known && !pending && !w.overflowed {
		w.pending[at] = rank
	}
}
