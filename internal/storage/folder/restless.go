package folder

import (
	"context"
	"maps"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
)

// A look shows the present, and the host may have changed other names since those were looked at. If it never rests, no number of
// looks shows one moment.
//
// Invariant: before the chip is sent what a look has found, it has all that the host changed before that look, or has been told
// that the directories and the held or retained files of those changes are Restless.

// A fileSet has the chip's names of some files and directories.
type fileSet map[foldermsg.FileID]bool

// unseenChanges returns the directories in use and the retained files that have events which have not been looked at, and the files that those say were written.
func (s *server) unseenChanges() (unseen, written fileSet) {
	unseen, written = fileSet{}, fileSet{}
	events, overflowed := s.watcher.peek()
	for e, story := range events {
		s.addRetained(unseen, e)
		if d := s.reliedOn()[e.dir]; d != nil && (d.whole || e.name == "" || len(d.knownAmong([]string{e.name})) > 0) {
			if unseen[d.id] = true; story&foldermsg.Modified != 0 {
				written[d.told[e.name].id] = true
			}
		}
	}
	if overflowed {
		for id := range s.reliedOn() {
			unseen[id] = true
		}
		for at := range s.handles.retainedAt {
			s.addRetained(unseen, at)
		}
	}
	return unseen, written
}

// addRetained adds the file that was retained at a name, if any, since guests may have it open.
func (s *server) addRetained(set fileSet, at event) {
	if f := s.handles.retainedAt[at]; f != nil {
		set[f.id] = true
	}
}

// A restlessBasis is what a held file's version has been found to differ from. It spares a look at each such file for each request.
type restlessBasis struct {
	isSet       bool
	known, left foldermsg.Version
}

// isRestless reports whether the host may have changed a held file, and the chip not know that. A write need not move its times.
func (s *server) isRestless(handle foldermsg.Handle, held *heldFile, written fileSet) bool {
	basis := restlessBasis{true, held.known, s.ledger.left[handle].Version}
	if held.aheadOf == basis { // no file goes back to a version
		return true
	}
	st, err := s.systems.stat(held.fd, "")
	mayBe := err == nil && st.isRegular() && !sameWrites(st.version, basis.left)
	if mayBe && st.version != held.known {
		held.aheadOf = basis
		return true
	}
	return mayBe && written[held.id]
}

// noteRestless goes between a look and the message that tells of it.
func (s *server) noteRestless(ctx context.Context) error {
	return s.noteRestlessBefore(ctx, nil, false)
}

// noteRestlessBefore is noteRestless for a report, which the chip takes in file by file. ofChanges says that the host is known to be at work.
func (s *server) noteRestlessBefore(ctx context.Context, report []foldermsg.Listing, ofChanges bool) error {
	before := len(s.restless)
	unseen, written := s.unseenChanges()
	maps.Copy(s.restless, unseen)
	for _, l := range report {
		for _, e := range l.Entries {
			written[e.Stat.ID] = written[e.Stat.ID] || l.Stories[e.Name]&foldermsg.Modified != 0
			s.addRetained(s.restless, event{l.Dir, e.Name})
		}
		for _, name := range l.Gone {
			s.addRetained(s.restless, event{l.Dir, name})
		}
	}
	for handle, held := range s.handles.open {
		if (ofChanges || len(unseen) > 0 || held.nameless && !s.isReportedAt(held.at, held.found)) && !s.restless[held.id] && s.isRestless(handle, held, written) {
			s.restless[held.id] = true
		}
	}
	return s.tellRestless(ctx, before)
}

// noteRest follows a report.
func (s *server) noteRest(ctx context.Context) error {
	before := len(s.restless)
	if before > 0 {
		unseen, written := s.unseenChanges()
		for handle, held := range s.handles.open {
			if s.restless[held.id] && s.isRestless(handle, held, written) {
				unseen[held.id] = true
			}
		}
		maps.DeleteFunc(s.restless, func(id foldermsg.FileID, _ bool) bool { return !unseen[id] })
	}
	return s.tellRestless(ctx, before)
}

func (s *server) tellRestless(ctx context.Context, before int) error {
	if len(s.restless) == before {
		return nil
	}
	return s.send(ctx, foldermsg.Restless{Dirs: slices.Collect(maps.Keys(s.restless))})
}
