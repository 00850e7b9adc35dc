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
// last opened. One of which it cannot tell is among the mappable ones, until a lease has shown that it has no writer.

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

// A leaseTurn says when a mappable file is asked about by a lease. That takes an open, which has every other server ask again,
// and it can fail a host's open that will not wait. So it comes only once the looks have cost as much, and then ever more seldom.
type leaseTurn struct{ looks, asked int }

// looksPerLease is about what a lease costs.
const looksPerLease = 8

// isLeaseDue counts a look at a mappable name.
func (d *directory) isLeaseDue(name string) bool {
	if d.leaseTurns == nil {
		d.leaseTurns = map[string]leaseTurn{}
	}
	turn := d.leaseTurns[name]
	turn.looks++
	d.leaseTurns[name] = turn
	return turn.looks>>turn.asked >= looksPerLease
}

// dropUnmapped takes from the mappable names of a directory those of up to most that turn out to have no writer. It returns how many it has asked about.
func (s *server) dropUnmapped(d *directory, names map[string]bool, most int) (asked int) {
	if !d.covered || d.layered {
		return 0
	}
	var dir file
	defer func() { dir.close() }()
	for name := range names {
		if !d.isLeaseDue(name) || asked == most {
			continue
		} else if !dir.exists() {
			if dir, _ = s.openKnown(d.path, d.id); !dir.exists() { // which the look reports
				break
			}
		}
		d.leaseTurns[name] = leaseTurn{asked: d.leaseTurns[name].asked + 1}
		if asked++; s.hasNoWriter(dir, event{d.id, name}) {
			delete(names, name)
		}
	}
	return asked
}

// hasNoWriter takes the events of its own open before it asks, so that the answer covers them and any that Linux has merged with them.
// It is for a name that stays among the mappable ones otherwise.
func (s *server) hasNoWriter(dir file, at event) bool {
	f, _ := s.systems.open(dir.fd, at.name) // or else it has no type
	defer f.close()
	if !f.isRegular() {
		return false
	}
	r, err := f.reopen(unix.O_RDONLY | unix.O_NONBLOCK)
	if err != nil {
		return false
	}
	defer r.Close()
	s.watcher.beginAsking(at)
	if now, err := s.systems.stat(dir.fd, at.name); err != nil || now.id != f.id { // those may have been another file's
		return false
	}
	writers := hostfile.AskWriters(int(r.Fd()))
	s.watcher.noteAnswer(at, writers)
	return writers == hostfile.NoWriter
}

// beginAsking has the next answer about a name stand for all its events so far.
func (w *watcher) beginAsking(e event) {
	w.catchUp()
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.unasked[e.dir], e.name)
}
