package folder

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// An open waits until the server holds its file, and starts again if the file has left its name by then. So that it can catch one
// that the host replaces all the time, the server keeps a descriptor of each new version that it reports, for a moment.
// No event tells of a held file that has left the names that are watched.

// reportedFor is the least time for which such a descriptor is kept, unless there are too many.
const reportedFor = time.Second

// keepReported fails with ESTALE if the file has just left its place.
func (s *server) keepReported(p place) error {
	if !s.systems.of(p.found).local { // on NFS, a removed file that is open keeps its directory
		return nil
	}
	if s.mayPart(p.found) { // its id may be that of another name's inode too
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
	h.generations.age()
	h.reported.age()
	h.footholds.age()
	if h.agedAt = time.Now(); len(h.older)+len(h.reported.older)+len(h.footholds.older) == 0 {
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
	if fd, kept := s.handles.reported.get(s.expected(t).ID); kept {
		f, err = s.systems.duplicate(fd)
	}
	return f, event{}, err
}

// placeOfHeld is for a link to a file that has left the folder. Its dir is that file, and it has no name.
func (s *server) placeOfHeld(t foldermsg.Target) (place, error) {
	f, _, err := s.find(t)
	if err == unix.ESTALE || err == nil && f.links == 0 {
		f.close()
		return place{}, unix.ENOENT
	}
	return place{dir: f, found: f.status}, err
}

// isReportedAt reports whether Listings tell of a file by a name.
func (s *server) isReportedAt(at event, st status) bool {
	d := s.reliedOn()[at.dir]
	return d != nil && !d.lost && d.told[at.name].id == s.chipID(st)
}

// reportNameless tells of the changes and the users of the held files that no Listing tells of.
func (s *server) reportNameless(ctx context.Context) error {
	s.noteAllCopiedUp()
	for handle, held := range s.handles.open {
		if !held.regular {
			continue
		}
		st, err := s.systems.stat(held.fd, "")
		if err == nil && st.version == held.version { // so a whole round of looks has met it
			held.known = st.version
		}
		if err != nil || st.version == held.version && st.links > 0 && !held.nameless {
			continue
		}
		was, f := *held, file{fd: held.fd, status: st}
		path, at := s.presentPath(f)
		held.version, held.removed, held.nameless, held.at = st.version, st.links == 0, !s.isReportedAt(at, st), at
		if st.links == 0 && held.users != foldermsg.NoUsers {
			held.users = cmp.Or(s.usersOf(handle, f, !was.removed), held.users)
		}
		silent := held.nameless && s.hasSilentChange(f)
		if !silent && held.users == was.users && (!held.nameless || was.nameless && st.version == was.version) {
			continue
		}
		stat, err := s.describe(f.fd, "", st)
		if err != nil { // so it is looked at again
			*held = was
			continue
		}
		if err := s.send(ctx, foldermsg.Written{File: handle, Stat: stat, Users: held.users, InFolder: path != "", Silent: silent}); err != nil {
			return err
		}
	}
	return s.reportWatched(ctx)
}
