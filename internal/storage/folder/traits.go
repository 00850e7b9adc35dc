package folder

import (
	"context"
	"math"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// giveTraits parts what holds for a regular file from what holds only for the name by which it was found.
func (s *server) giveTraits(described *foldermsg.Stat, st status) {
	on := s.mounts.byID[st.mount]
	// Jobs that have such a view are read-only anyway, and may share these names with the jobs of a folder that is not.
	isAllReadOnly := !s.mounts.wasWritable && s.mounts.view.ReadOnly && !s.standsIn()
	if (described.ReadOnly || on.readOnly) && !isAllReadOnly {
		described.Traits |= foldermsg.OnReadOnly
	}
	if described.ReadOnly && !st.immutable { // Linux asks the mount only once the file's own rights have let it pass
		described.Denied &^= unix.W_OK
	}
	if described.ReadOnly = false; on.noExec && s.isOnRepeat(st) {
		if described.Traits |= foldermsg.OnNoExec; st.mode&0o111 != 0 {
			described.Denied &^= unix.X_OK
		}
	}
	if s.mayPart(st) {
		described.Traits |= foldermsg.Layered
	}
}

// mayPart reports whether a file's names are Layered.
func (s *server) mayPart(st status) bool {
	return st.isRegular() && st.links > 1 && s.systems.of(st).layered
}

// A kinship is what is known of the Layered names that show one id. In a lower layer Linux has an inode for each, unless the overlay
// has an index. Nothing tells that of a single name, so the second that is met is compared with the first.
type kinship struct {
	first          event
	decided, apart bool
}

// isApart is for a Layered name that the chip is about to be told of.
func (s *server) isApart(p place) bool {
	at, k := s.nameOf(p), s.kinships[p.found.id]
	if k.decided {
		return k.apart
	}
	s.kinships[p.found.id] = kinship{first: at}
	d := s.dirs[k.first.dir]
	if d == nil || d.hostID == p.dir.id && k.first.name == p.name {
		return false
	}
	first, _, _ := s.findByPath(path.Join(d.path, k.first.name)) // or else it has gone
	defer first.close()
	second, _ := s.open(p)
	defer second.close()
	if first.id != p.found.id || !second.exists() {
		return false
	}
	if k.apart, k.decided = s.watcher.tellApart(first, second); !k.decided {
		k.apart, k.decided = tellApartByLock(first, second)
	}
	if k.apart {
		s.doubt(d, k.first.name)
		s.watcher.suspect(k.first)
	}
	s.kinships[p.found.id] = k
	return k.apart
}

// mistakenFor is for a Layered name by which the chip opens a file. Another server may have told it of that, and the job may have come by
// a name that only this one has told of. If the two turn out to be Apart, it returns a look at the latter.
func (s *server) mistakenFor(t foldermsg.Target) []look {
	p, err := s.locate(t.Path)
	defer p.close()
	k := s.kinships[p.found.id]
	if err != nil || !s.isExpected(t, p.found) || k.decided || s.dirs[k.first.dir] == nil || !s.isApart(p) {
		return nil
	}
	return []look{{s.dirs[k.first.dir], scope{names: []string{k.first.name}}}}
}

// tellApart reports whether Linux has two inodes for two files, if it can be asked. It has one watch for each.
func (w *watcher) tellApart(a, b file) (apart, known bool) {
	if w.file == nil {
		return false, false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var watches [2]int
	for i, f := range [...]file{a, b} {
		watch, err := unix.InotifyAddWatch(w.fd, pathOf(f.fd), unix.IN_DELETE_SELF|unix.IN_MASK_ADD)
		if err != nil {
			return false, false
		} else if _, had := w.files[int32(watch)]; !had {
			defer unix.InotifyRmWatch(w.fd, uint32(watch))
		}
		watches[i] = watch
	}
	return watches[0] != watches[1], true
}

// tellApartByLock is tellApart for a user who has no inotify left. It comes second, since for an instant it would be in the way of
// a host's lock for writing on all the file.
func tellApartByLock(a, b file) (apart, known bool) {
	var open [2]lockedFile
	for i, f := range [...]file{a, b} {
		r, err := f.reopen(unix.O_RDONLY | unix.O_NONBLOCK)
		if err != nil {
			return false, false
		}
		defer r.Close()
		open[i].ranged = r
	}
	probe := foldermsg.Range{Type: abi.F_RDLCK, First: math.MaxInt64 - 1, Last: math.MaxInt64 - 1}
	if open[0].setRange(probe) != nil {
		return false, false
	}
	obstacle, err := open[1].test([]foldermsg.Range{{Type: abi.F_WRLCK, First: probe.First, Last: probe.Last}})
	return err == nil, err == nil || obstacle == probe
}

// noteCopiedUp tells the chip if a held file has been copied up, which its descriptor follows. It then returns the new id.
func (s *server) noteCopiedUp(handle foldermsg.Handle) (_ foldermsg.FileID, copied bool) {
	if !s.handles.mayPart[handle] {
		return foldermsg.FileID{}, false
	}
	held := s.handles.open[handle]
	st, err := s.systems.stat(held.fd, "")
	if err != nil || st.id == held.id {
		return foldermsg.FileID{}, false
	}
	delete(s.handles.mayPart, handle)
	s.handles.countMapped(held, -1)
	held.id = st.id
	s.handles.countMapped(held, 1)
	if _, known := s.ledger.left[handle]; known {
		s.ledger.left[handle] = foldermsg.State{ID: st.id}
	}
	s.sendLater(foldermsg.CopiedUp{File: handle, ID: st.id, Device: s.shownDevice(st)})
	return st.id, true
}

func (s *server) noteAllCopiedUp() {
	for handle := range s.handles.mayPart {
		s.noteCopiedUp(handle)
	}
}

// followCopy corrects the state in which a change has left a file, if that has copied it up.
func (s *server) followCopy(t foldermsg.Target, left *foldermsg.State) {
	if id, copied := s.noteCopiedUp(t.Handle); copied && left.ID != id && left.ID != (foldermsg.FileID{}) {
		*left = foldermsg.State{ID: id}
	}
}

// followName is followCopy for a file that has got a name, and that only another folder's server may hold. It reports whether the inode takes the id of now.
func (s *server) followName(t foldermsg.Target, before, now status) bool {
	k := s.kinships[before.id]
	isAlone := !t.HasOtherNames && (k.apart || !k.decided)
	if !s.mayPart(before) || !isAlone || s.handles.mayPart[t.Handle] || now.id == before.id || !sameWrites(now.version, before.version) {
		return false
	}
	s.sendLater(foldermsg.CopiedUp{File: t.Handle, ID: now.id, Device: s.shownDevice(now)})
	return true
}

// part answers a Probe that Parts. Overlayfs copies a file up under the one name by which it is first changed, or opened for that.
func (s *server) part(ctx context.Context, m foldermsg.Probe) error {
	copied, err := s.copyUp(m.File)
	return s.answerProbe(ctx, foldermsg.Probed{Question: m.Question, Errno: errnoOf(err)}, copied)
}

// tellParted is for a name that has another id after copyUp, unless the host has put another file there. The inode must follow before any Listing.
func (s *server) tellParted(handle foldermsg.Handle, f file, now status) {
	_, changed := s.ledger.left[handle] // by another name, then
	if st, err := s.systems.stat(f.fd, ""); err == nil && st.id == now.id && !changed {
		s.sendLater(foldermsg.CopiedUp{ByName: true, File: handle, ID: now.id, Device: s.shownDevice(now)})
	}
}

// copyUp fails with ESTALE unless the path still leads to the same file afterwards. It returns the name if that has a new version.
func (s *server) copyUp(t foldermsg.Target) (copied event, _ error) {
	p, err := s.locate(t.Path)
	if err != nil {
		return copied, err
	}
	defer p.close()
	if !s.isExpected(t, p.found) {
		return copied, unix.ESTALE
	} else if s.guard.checkChange(p.dir, p.name, p.found) != nil { // the change itself is refused
		return copied, nil
	}
	f, err := s.open(p)
	if err != nil {
		return copied, err
	}
	defer f.close()
	w, err := f.reopen(unix.O_WRONLY | unix.O_NONBLOCK)
	if err == nil {
		w.Close()
	} else if err == unix.EACCES || err == unix.ETXTBSY || err == unix.EAGAIN { // its attributes may be changed all the same
		err = f.chmod(f.perm())
	}
	if err != nil && err != unix.EPERM { // or else it is not the user's to change, and the call has its own error
		return copied, err
	}
	now, err := s.systems.stat(p.dir.fd, p.name)
	if err != nil {
		return copied, unix.ESTALE
	} else if now.id != f.id {
		s.tellParted(t.Handle, f, now)
		return copied, unix.ESTALE
	} else if s.noteOwnCopyUp(f) {
		copied = s.nameOf(p)
	}
	return copied, nil
}
