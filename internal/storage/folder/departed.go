package folder

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A guest that has opened a file keeps it, whatever the host then does to its name. But the server hears of the open only later.
// So it keeps a descriptor of each new version that it reports, for a moment. And no event tells of a held file that has no name.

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
	if fd, kept := s.handles.reported.get(s.expected(t).ID); kept && err == unix.ESTALE {
		f, err = s.systems.duplicate(fd)
		return f, event{}, err
	}
	return f, name, err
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
