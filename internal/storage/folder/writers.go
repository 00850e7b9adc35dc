package folder

import (
	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// A store through a mapping has no event, so a file that has a writer must be looked at again and again. Events cannot count those:
// Linux merges equal ones, and drops some. They only say of which files it must be asked.
//
// Invariant: when a Check or a Lock is answered, Linux has been asked about each file in use whose bytes the chip has, since that was
// last opened. One of which it cannot tell is among the mappable ones.

// noteUseLocked takes an event of a name that is no directory's.
func (w *watcher) noteUseLocked(e event, mask uint32) {
	if mask&(unix.IN_CLOSE_WRITE|unix.IN_MOVE|unix.IN_DELETE) != 0 {
		delete(w.writers, e)
		delete(w.unasked[e.dir], e.name)
	}
	if mask&(unix.IN_OPEN|unix.IN_CLOSE_WRITE|unix.IN_MOVED_TO) != 0 {
		w.addUnaskedLocked(e)
	}
}

func (w *watcher) addUnaskedLocked(e event) {
	if w.unasked[e.dir] == nil {
		w.unasked[e.dir] = map[string]bool{}
	}
	w.unasked[e.dir][e.name] = true
}

// suspectWriters is for a directory whose events have been lost.
func (w *watcher) suspectWriters(d *directory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for name := range d.told {
		w.addUnaskedLocked(event{d.id, name})
	}
}

// takeUnasked returns the names in some directories that are to be asked about.
func (w *watcher) takeUnasked(among map[foldermsg.FileID]*directory) map[*directory]map[string]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	taken := map[*directory]map[string]bool{}
	for id, names := range w.unasked {
		if d := among[id]; d != nil {
			taken[d] = names
			delete(w.unasked, id)
		}
	}
	return taken
}

// noteAnswer takes what Linux has said of a name, unless a later event has overtaken that.
func (w *watcher) noteAnswer(e event, writers hostfile.Writers) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.unasked[e.dir][e.name]:
	case writers == hostfile.SomeWriter:
		w.writers[e] = true
	case writers == hostfile.NoWriter:
		delete(w.writers, e)
		delete(w.opens, e)
	}
}

// askWriters follows the taking of events. It returns looks at the files of which Linux cannot tell.
func (s *server) askWriters() (looks []look) {
	for d, names := range s.watcher.takeUnasked(s.inUse) {
		if !d.covered { // all its names are looked at anyway
			continue
		}
		dir, _ := s.openKnown(d.path, d.id)
		for name := range names {
			at, writers := event{d.id, name}, hostfile.CannotTell
			if s.copies[d.told[name].id] == (fileCopy{}) { // a fetch asks by itself
				continue
			} else if dir.exists() {
				writers = hostfile.AskWritersAt(dir.fd, name)
			}
			if s.watcher.noteAnswer(at, writers); writers == hostfile.CannotTell || writers == hostfile.MaybeMapped {
				s.noteLayered(at)
				looks = append(looks, look{d, scope{names: []string{name}}})
			}
		}
		dir.close()
	}
	return looks
}
