package folder

import (
	"context"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// Each job of a test harness runs a new program. So a server stores that while the job is still being started, and names its bytes when
// the chip first asks for its name. See journal/drop-in.md.
//
// Invariant: such a copy is named only as any other is used again, while it is the file's in copies; and only under the hold that it was put with.

// A program is such a copy.
type program struct {
	*reading                   // nil while it is being made
	waiting  []foldermsg.Fetch // for that
}

// fetchProgram begins to copy the file at a path, unless it has been. If it cannot, the job finds out why.
func (s *server) fetchProgram(ctx context.Context, path string) {
	if path == "" || !s.serving || s.endRest() != nil {
		return
	}
	p, err := s.locate(path)
	defer p.close()
	if st := p.found; err != nil || !st.isRegular() || st.mode&unix.S_IXUSR == 0 || st.size() == 0 || st.size() > largeFile ||
		s.copies[st.id].version == st.version || s.programs[s.chipID(st)] != nil {
		return
	}
	if f, err := s.open(p); err != nil || !forBatches.take(readingCost) {
		f.close()
	} else {
		s.programs[s.chipID(f.status)] = new(program)
		s.beginLargeFetch(ctx, largeFetch{reading: &reading{file: f, name: s.nameOf(p)}, program: s.chipID(f.status)})
	}
}

// endProgram keeps a copy if it is still good, and goes on with the fetches that have waited for it.
func (s *server) endProgram(ctx context.Context, l largeFetch, unchanged bool) error {
	waiting := s.programs[l.program].waiting
	if delete(s.programs, l.program); l.err == nil && unchanged && s.copies[l.id].version != l.version {
		s.noteCopies([]*reading{l.reading})
		s.findGaps(l.reading)
		s.programs[l.program] = &program{reading: l.reading}
	}
	if len(waiting) == 0 {
		return nil
	}
	return s.serve(ctx, waiting)
}

// awaitsProgram puts a Fetch off if its file is being copied already.
func (s *server) awaitsProgram(q foldermsg.Fetch, id foldermsg.FileID) bool {
	p := s.programs[id]
	if p == nil || p.reading != nil {
		return false
	}
	p.waiting = append(p.waiting, q)
	return true
}

// takeProgram returns a file's copy, which is secure, or nil. One that is doubtful must just have been read again.
func (s *server) takeProgram(id foldermsg.FileID, version foldermsg.Version) *reading {
	p := s.programs[id]
	if p == nil || p.reading == nil {
		return nil
	}
	delete(s.programs, id)
	if c := s.copies[p.id]; c.version != p.version || c.content != p.entry.Content || s.versionOf(p.status) != version {
		return nil
	}
	return p.reading
}

// addPrograms names the bytes of those in the answer to a List.
func (s *server) addPrograms(l foldermsg.Listing) {
	for i, e := range l.Entries {
		if r := s.takeProgram(e.Stat.ID, e.Stat.Version); r != nil && r.entry.Size == e.Stat.Size {
			r.giveContent(&l.Entries[i].Stat)
			s.noteUse(event{l.Dir, e.Name})
			s.watchCopy(r, event{l.Dir, e.Name})
		}
	}
}
