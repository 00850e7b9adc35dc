package folder

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func (s *server) planReplay(ctx context.Context, changes []foldermsg.Change) (*replay, error) {
	h := nameHistory{replay: &replay{files: map[foldermsg.Handle]*replayedFile{}, generations: map[foldermsg.Generation]bool{}}, above: map[string]bool{}, moves: map[string][]move{}}
	for _, c := range changes {
		if c.Op != foldermsg.Skip && c.File.Handle != 0 {
			h.add(c)
		}
	}
	for _, f := range h.files {
		if err := s.findReplayed(h.replay, f); err != nil {
			return nil, err
		}
	}
	if s.top.id.Inode == s.folder.Top.Inode { // in a copy of the folder, no file is found
		h.reached = h.likeliestPrefix(s.ledger.Synced)
	}
	for _, f := range h.files {
		for _, name := range f.names {
			if name.found && !f.inStep {
				f.path, f.inStep = name.path, name.holdsAfter(h.reached)
			}
		}
	}
	if err := s.newLinkSearch(h.unlinkedFiles()).finish(ctx); err != nil {
		return nil, err
	}
	const slack = int64(2 * time.Second) // for changes that were made, and whose Results were lost
	for _, f := range h.files {
		if f.path == "" {
			continue
		}
		edited, err := s.mayBeEdited(f)
		f.untouched = err == nil && !edited && f.ctime <= s.clock.momentToHost(h.lastMade)+slack
		if err == nil {
			err = s.doubtIfUnproven(f, edited)
		}
		if err != nil && !isOutOfReach(err) {
			h.close()
			return nil, fmt.Errorf("%s: %w", s.hostPath(f.path), err)
		}
	}
	return h.replay, nil
}

// unlinkedFiles returns the files that were written and have then lost all the names that the changes mention, but may have others.
func (r *replay) unlinkedFiles() map[foldermsg.FileID]*replayedFile {
	files := map[foldermsg.FileID]*replayedFile{}
	for _, f := range r.files {
		isOldAndWritten := len(f.byteChanges) > 0 && f.byteChanges[0].Op != foldermsg.Create
		isNamed := f.path != "" || slices.ContainsFunc(f.names, func(n nameSpan) bool { return n.until > r.reached })
		// With no time of birth, another file that has taken its inode would pass for it.
		if isOldAndWritten && !isNamed && !f.lostAll && f.id.Birth != 0 {
			files[f.id] = f
		}
	}
	for _, f := range r.files {
		if files[f.id] != f { // it was made within the same tick of the clock, and has taken the inode
			delete(files, f.id)
		}
	}
	return files
}

// A nameHistory works out which names each file has, and when.
type nameHistory struct {
	*replay
	above map[string]bool   // the directories of all the names so far
	moves map[string][]move // by the new name
}

type move struct {
	number uint64
	from   string
}

func (h *nameHistory) add(c foldermsg.Change) {
	if c.MadeAt != 0 {
		h.lastHeard, h.lastMade = c.Number, max(h.lastMade, c.MadeAt)
	}
	f, other := h.fileOf(c.File, c.Op != foldermsg.Create), h.fileOf(c.To, true)
	f.noteChange(c)
	other.noteTarget(c.To, c)
	from, to := c.File.Path, c.To.Path
	switch c.Op {
	case foldermsg.Write, foldermsg.Append:
		f.writes = append(f.writes, c)
	case foldermsg.Create:
		h.give(f, from, c.Number)
		f.generation, h.generations[c.Generation] = c.Generation, true
	case foldermsg.Remove:
		f.take(from, c.Number)
		f.lostAll = c.TookLast
	case foldermsg.Link:
		h.give(f, to, c.Number)
	case foldermsg.Rename, foldermsg.Exchange:
		other.take(to, c.Number)
		other.lostAll = c.TookLast
		h.move(f, from, to, c.Number)
		if c.Op == foldermsg.Exchange {
			h.move(other, to, from, c.Number)
		}
	}
}

// fileOf returns the record of a Target's file, which is a new one each time if it stands for none. existed says that the file has that name by now.
func (h *nameHistory) fileOf(t foldermsg.Target, existed bool) *replayedFile {
	f := cmp.Or(h.files[t.Handle], new(replayedFile))
	if t.Handle == 0 {
		return f
	}
	h.files[t.Handle], f.id = f, cmp.Or(f.id, t.Seen.ID)
	if !existed || t.Path == "" || f.current(t.Path) >= 0 {
		return f
	}
	// It has had that name from the start, but its directories may have moved.
	for name, until := t.Path, uint64(never); until > 0; {
		earlier, since := h.lastMoveAbove(name, until)
		h.give(f, name, since)
		f.names[len(f.names)-1].until = until
		name, until = earlier, since
	}
	return f
}

// lastMoveAbove finds the last change before a number that moved a directory above a name, or 0, and what the name was until then.
func (h *nameHistory) lastMoveAbove(name string, before uint64) (earlier string, number uint64) {
	for dir := path.Dir(name); dir != "." && dir != "/"; dir = path.Dir(dir) {
		for _, m := range h.moves[dir] {
			if number < m.number && m.number < before {
				earlier, number = m.from+strings.TrimPrefix(name, dir), m.number
			}
		}
	}
	return earlier, number
}

func (h *nameHistory) give(f *replayedFile, name string, number uint64) {
	f.names = append(f.names, nameSpan{path: name, from: number, until: never})
	for dir := path.Dir(name); !h.above[dir]; dir = path.Dir(dir) {
		h.above[dir] = true
	}
}

// current returns the index of a name that the file still has, or -1.
func (f *replayedFile) current(name string) int {
	return slices.IndexFunc(f.names, func(n nameSpan) bool { return n.until == never && n.path == name })
}

func (f *replayedFile) take(name string, number uint64) {
	if i := f.current(name); i >= 0 {
		f.names[i].until = number
	}
}

// move renames a file, and all that is below it.
func (h *nameHistory) move(f *replayedFile, from, to string, number uint64) {
	f.take(from, number)
	h.give(f, to, number)
	h.moves[to] = append(h.moves[to], move{number, from})
	if !h.above[from] {
		return
	}
	for _, below := range h.files {
		for i, name := range below.names {
			if rest, is := strings.CutPrefix(name.path, from+"/"); is && name.until == never && name.from < number {
				below.names[i].until = number
				h.give(below, to+"/"+rest, number)
			}
		}
	}
}

// findReplayed looks for a file under all its names.
func (s *server) findReplayed(r *replay, f *replayedFile) error {
	for i, name := range f.names {
		found, err := s.lookFor(r, f, name.path)
		if err != nil {
			return fmt.Errorf("%s: %w", s.hostPath(name.path), err)
		} else if found.exists() {
			f.names[i].found, f.ctime = true, found.version.Ctime
		}
	}
	return nil
}

// lookFor returns the zero status unless a file has a name now. It notes its present id, since a reboot may give a disk another number.
func (s *server) lookFor(r *replay, f *replayedFile, path string) (status, error) {
	p, err := s.locate(path)
	defer p.close()
	if err != nil && !isOutOfReach(err) && err != unix.ENAMETOOLONG {
		return status{}, err
	} else if !p.found.exists() || p.found.id.Inode != f.id.Inode || p.found.id.Birth != f.id.Birth || r.isAnother(f, s.generationOf(p, p.found)) {
		return status{}, nil
	}
	f.id = s.chipID(p.found)
	return p.found, nil
}

// likeliestPrefix returns the first change after which the names agree best with what has been found. One name alone cannot
// tell, since a file may come back to it. A file that is there counts for more than one that is not, which the host may have removed.
// Those through synced are on the disk, whether or not the chip has heard that.
func (r *replay) likeliestPrefix(synced uint64) (best uint64) {
	steps := map[uint64]int{synced: 0}
	for _, f := range r.files {
		for _, name := range f.names {
			weight := 0
			if name.found {
				weight = 4
			} else if f.id != (foldermsg.FileID{}) {
				weight = -1
			}
			steps[name.from] += weight
			steps[name.until] -= weight
		}
	}
	delete(steps, never)
	score, bestScore := 0, math.MinInt
	for _, number := range slices.Sorted(maps.Keys(steps)) {
		score += steps[number]
		if number >= synced && score > bestScore {
			best, bestScore = number, score
		}
	}
	return best
}
