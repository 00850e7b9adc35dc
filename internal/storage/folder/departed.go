package folder

import (
	"cmp"
	"context"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A guest that has opened a file keeps it, whatever the host then does to its name. But the server hears of the open only later.
// So it keeps a descriptor of each new version that it reports, and of each file that the host is known to have open, for a moment.
// Failing that, it looks in /proc. And no event tells of a held file that has no name.

// reportedFor is the least time for which such a descriptor is kept, unless there are too many.
const reportedFor = time.Second

// keepReported fails with ESTALE if the file has just left its place.
func (s *server) keepReported(p place) error {
	if !s.systems.of(p.found).local { // on NFS, a removed file that is open keeps its directory
		return nil
	}
	f, err := s.open(p)
	if err == nil {
		s.handles.reported.keep(s.chipID(f.status), f)
		f.close()
	}
	return err
}

// ageReported lets the room of removed files go. Time counts only once the chip has shown that it has heard of them.
func (s *server) ageReported(ctx context.Context) error {
	h := &s.handles
	if len(s.dateQuestions) > 0 {
		h.agedAt = time.Now()
	}
	if time.Since(h.agedAt) < reportedFor {
		return nil
	}
	h.reported.age()
	if h.agedAt = time.Now(); len(h.reported.older) == 0 {
		return nil
	}
	return s.askDate(ctx, nil)
}

// findOpened is find for a file that a guest has opened, or is opening.
func (s *server) findOpened(t foldermsg.Target) (file, event, error) {
	f, name, err := s.find(t)
	if err != unix.ESTALE {
		return f, name, err
	}
	if fd, kept := s.findDeparted(s.expected(t).ID); kept {
		f, err = s.systems.duplicate(fd)
	}
	return f, event{}, err
}

// keepOpened leaves out other mounts, which a descriptor would keep busy.
func (s *server) keepOpened() {
	for _, e := range s.watcher.openFiles(descriptorShare() / 8) {
		d := s.inUse[e.dir]
		if d == nil {
			continue
		}
		if _, kept := s.handles.reported.newer[d.told[e.name].id]; kept {
			continue
		}
		p, err := s.locate(path.Join(d.path, e.name))
		if err == nil && p.found.isRegular() && p.found.mount == s.top.mount && s.chipID(p.found) == d.told[e.name].id {
			_ = s.keepReported(p) // or else it has just gone
		}
		p.close()
	}
}

// A departure is what is known of a file that has left its name, or may be about to.
type departure struct {
	name string
	// unseen says that it has been written since it was last looked at, and searched that /proc has been asked.
	unseen, searched bool
}

// departures forgets the oldest when it has many.
type departures struct {
	newer, older map[foldermsg.FileID]*departure
}

func (all *departures) get(id foldermsg.FileID) *departure {
	return cmp.Or(all.newer[id], all.older[id])
}

func (all *departures) note(d *directory, name string, written bool) {
	const many = 1 << 15
	told := d.told[name]
	if told.mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	unseen := written || all.isUnseen(told.id)
	if all.newer == nil || len(all.newer) >= many {
		all.older, all.newer = all.newer, map[foldermsg.FileID]*departure{}
	}
	all.newer[told.id] = &departure{name: name, unseen: unseen}
}

// noteSeen is for a file that is at a name, in a version that the chip has or is being told.
func (all *departures) noteSeen(id foldermsg.FileID) {
	delete(all.newer, id)
	delete(all.older, id)
}

func (all *departures) isUnseen(id foldermsg.FileID) bool {
	d := all.get(id)
	return d != nil && d.unseen
}

// findDeparted lends a descriptor of a file that has left its name and is not held.
func (s *server) findDeparted(id foldermsg.FileID) (fd int, found bool) {
	d := s.handles.departures.get(id)
	if fd, found = s.handles.reported.get(id); found || d == nil || d.searched {
		return fd, found
	}
	d.searched = true
	for _, link := range descriptorsIn("/proc/[0-9]*", id, "/"+d.name+" (deleted)") {
		fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil { // it has just been closed
			continue
		}
		f, err := s.systems.adopt(fd)
		if err == nil && s.chipID(f.status) == id {
			s.handles.reported.keep(id, f)
		}
		f.close()
	}
	return s.handles.reported.get(id)
}

// reportNameless tells of the writes and the users of the held files that have no name in the folder.
func (s *server) reportNameless(ctx context.Context) error {
	for handle, held := range s.handles.open {
		if !held.regular {
			continue
		}
		st, err := s.systems.stat(held.fd, "")
		if err != nil || st.version == held.version && st.links > 0 && !held.nameless {
			continue
		}
		was, f := *held, file{held.fd, st}
		held.version, held.nameless = st.version, st.links == 0 || s.presentPath(f) == ""
		if st.links == 0 && held.users != foldermsg.NoUsers {
			held.users = cmp.Or(s.usersOf(handle, f, !was.nameless), held.users)
		}
		if held.users == was.users && (!held.nameless || sameWrites(st.version, was.version)) {
			continue
		}
		if err := s.send(ctx, foldermsg.Written{File: handle, Version: s.versionOf(st), Users: held.users}); err != nil {
			return err
		}
	}
	return nil
}
