package folder

import (
	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// Guests open a retained file with no word, and its Hold may come after it has left its name. So the server retains only what
// such a late Hold would not have to look at again: a file that is as the chip was told, whose changes inotify reports.

// A retainedFile is as in foldermsg.Retain.
type retainedFile struct {
	fd   int
	id   foldermsg.FileID
	at   event
	kind uint32
}

// retain is the part of a Hold that offers files.
func (s *server) retain(m foldermsg.Retain) (retained []foldermsg.Handle, full bool) {
	if m.Path == "." {
		m.Dir = s.folder.Top
	}
	d := s.inUse[m.Dir]
	if d == nil || !d.covered || d.lost {
		return nil, false
	}
	dir, err := s.openKnown(m.Path, m.Dir)
	if err != nil {
		return nil, false
	}
	defer dir.close()
	var opened []foldermsg.Handle
	for _, offered := range m.Files {
		s.handles.dropRetained(offered.Handle)
		if d.told[offered.Name].id != offered.ID {
			continue
		} else if full = !takeRetained(); full {
			break
		}
		f, err := s.systems.open(dir.fd, offered.Name)
		at := event{d.id, offered.Name}
		if err != nil || s.chipID(f.status) != offered.ID || !s.mayRetain(f, at) {
			f.close()
			giveBackRetained()
			continue
		}
		s.handles.retain(offered.Handle, &retainedFile{f.fd, f.id, at, f.kind()})
		opened = append(opened, offered.Handle)
	}
	// A program that has a file open may have mapped it. And an old Linux reports the opens above, which would hide the host's among them.
	s.watcher.catchUp()
	for _, handle := range opened {
		if s.watcher.isOpen(s.handles.retained[handle].at) {
			s.handles.dropRetained(handle)
		} else {
			retained = append(retained, handle)
		}
	}
	return retained, full
}

// mayRetain leaves out other mounts than the top's, which the host could then not unmount.
func (s *server) mayRetain(f file, at event) bool {
	hasGiven := f.size() == 0 || s.copies[f.id].version == f.version // or else a Hold must adopt its copy
	return f.mount == s.top.mount && (f.isDir() || f.isRegular() && f.links == 1 && s.isTold(at, f.status) && hasGiven)
}

func (h *handles) retain(handle foldermsg.Handle, f *retainedFile) {
	if h.retained == nil {
		h.retained, h.retainedAt = map[foldermsg.Handle]*retainedFile{}, map[event]*retainedFile{}
	}
	if h.retained[handle] = f; f.kind == unix.S_IFREG {
		h.retainedAt[f.at] = f
	}
}

func (h *handles) dropRetained(handle foldermsg.Handle) {
	f := h.retained[handle]
	if f == nil {
		return
	}
	unix.Close(f.fd)
	giveBackRetained()
	if delete(h.retained, handle); h.retainedAt[f.at] == f {
		delete(h.retainedAt, f.at)
	}
}
