package folder

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// After a reboot the ledger cannot say which of the unsynced changes are on the disk. A journalling file system has kept the changes of
// names up to some point, and any mixture of bytes: a file may have its last name and length, and zeros for some of its data.
// So the server first looks at all those changes together. It finds each file by its id, skips the changes of names that are there
// already, and writes the bytes again into the right file, whatever that is called by now.

// A replay is the plan for changes of which there is no record.
type replay struct {
	files map[foldermsg.Handle]*replayedFile
	// reached is the last change of names whose effect has been found.
	reached uint64
	// damaged has the files of which the user has been told.
	damaged []foldermsg.FileID
}

type replayedFile struct {
	id foldermsg.FileID // or zero if the chip never heard it
	// names are all those that it has at some time, each with the change that gives it, or 0.
	names []arrivalAt
	// path is where it has been found, or "".
	path string
	// removed is the last change that takes a name from it, or 0.
	removed uint64
	writes  []foldermsg.Change
}

type arrivalAt struct {
	number uint64
	path   string
}

// replayPatience is how long the server waits for the next of those changes, before it plans with the ones that it has.
const replayPatience = 5 * time.Second

// isUnrecorded reports whether a message is a change that an earlier server may have made with no record.
func (s *server) isUnrecorded(message any) bool {
	c, is := message.(foldermsg.Change)
	return is && s.serving && c.Number <= s.ledger.BlindThrough
}

// replayAll gathers such changes, and makes them. It returns any other message that has ended the gathering.
func (s *server) replayAll(ctx context.Context, next arrival, arrivals <-chan arrival) (arrival, error) {
	var changes []foldermsg.Change
	var dates []foldermsg.Date
	for {
		if date, is := next.message.(foldermsg.Date); is {
			dates = append(dates, date)
		} else if s.isUnrecorded(next.message) {
			changes = append(changes, next.message.(foldermsg.Change))
		} else {
			break
		}
		next = arrival{}
		if changes[len(changes)-1].Number < s.ledger.BlindThrough {
			select {
			case next = <-arrivals:
			case <-time.After(replayPatience):
			case <-ctx.Done():
				next.err = ctx.Err()
			}
		}
	}
	if next.err != nil {
		return next, next.err
	}
	if err := s.endRest(); err != nil {
		return next, err
	}
	plan, err := s.planReplay(changes)
	s.replay = plan
	defer func() { s.replay = nil }()
	for i := 0; i < len(changes) && err == nil; i++ {
		err = s.serve(ctx, changes[i])
	}
	for i := 0; i < len(dates) && err == nil; i++ {
		err = s.takeDate(ctx, dates[i])
	}
	return next, err
}

func (s *server) planReplay(changes []foldermsg.Change) (*replay, error) {
	r := &replay{files: map[foldermsg.Handle]*replayedFile{}}
	above := map[string]bool{} // the directories of all the names so far
	addName := func(f *replayedFile, name arrivalAt) {
		if f == nil || name.path == "" || name.number == 0 && slices.ContainsFunc(f.names, func(had arrivalAt) bool { return had.path == name.path }) {
			return
		}
		f.names = append(f.names, name)
		for dir := path.Dir(name.path); dir != "." && dir != "/" && !above[dir]; dir = path.Dir(dir) {
			above[dir] = true
		}
	}
	moveBelow := func(from, to string) {
		if !above[from] {
			return
		}
		for _, f := range r.files {
			if len(f.names) > 0 && f.removed == 0 {
				last := f.names[len(f.names)-1]
				if rest, below := strings.CutPrefix(last.path, from+"/"); below {
					addName(f, arrivalAt{last.number, to + "/" + rest})
				}
			}
		}
	}
	for _, c := range changes {
		f, other := r.add(c.File), r.add(c.To)
		if c.Op == foldermsg.Skip || f == nil {
			continue
		} else if c.Op == foldermsg.Create {
			addName(f, arrivalAt{c.Number, c.File.Path})
		}
		addName(f, arrivalAt{0, c.File.Path})
		addName(other, arrivalAt{0, c.To.Path})
		switch c.Op {
		case foldermsg.Write, foldermsg.Append:
			f.writes = append(f.writes, c)
		case foldermsg.Remove:
			f.removed = c.Number
		case foldermsg.Link:
			addName(f, arrivalAt{c.Number, c.To.Path})
		case foldermsg.Rename:
			moveBelow(c.File.Path, c.To.Path)
			addName(f, arrivalAt{c.Number, c.To.Path})
			if other != nil {
				other.removed = c.Number
			}
		case foldermsg.Exchange:
			addName(f, arrivalAt{c.Number, c.To.Path})
			addName(other, arrivalAt{c.Number, c.File.Path})
		}
	}
	return r, s.findReplayed(r)
}

// add returns the record of a Target's file, or nil if it stands for none.
func (r *replay) add(t foldermsg.Target) *replayedFile {
	if t.Handle == 0 {
		return nil
	} else if r.files[t.Handle] == nil {
		r.files[t.Handle] = new(replayedFile)
	}
	f := r.files[t.Handle]
	f.id = cmp.Or(f.id, t.Seen.ID)
	return f
}

// findReplayed looks for each file under all its names.
func (s *server) findReplayed(r *replay) error {
	for _, f := range r.files {
		for _, name := range f.names {
			there, err := s.isAt(f, name.path)
			if err != nil {
				return fmt.Errorf("%s: %w", s.hostPath(name.path), err)
			} else if there {
				f.path, r.reached = name.path, max(r.reached, name.number)
			}
		}
	}
	return nil
}

// isAt reports whether a file has a name now. If so it notes its present id, since a reboot may give a disk another number.
func (s *server) isAt(f *replayedFile, path string) (bool, error) {
	p, err := s.locate(path)
	defer p.close()
	if err != nil && !isOutOfReach(err) && err != unix.ENAMETOOLONG {
		return false, err
	}
	there := p.found.exists() && p.found.id.Inode == f.id.Inode && p.found.id.Birth == f.id.Birth
	if there {
		f.id = s.chipID(p.found)
	}
	return there, nil
}

// followReplay fits a change to what has been found. It reports whether there is nothing left to do.
func (a *attempt) followReplay() (done bool, err error) {
	r := a.replay
	f := r.files[a.File.Handle]
	if f == nil {
		return false, nil
	}
	for _, t := range []*foldermsg.Target{&a.File, &a.To} {
		if known := r.files[t.Handle]; known != nil && known.path != "" {
			t.Seen = a.expected(*t)
			t.Seen.ID, t.Follows = known.id, false
		} else if _, madeAgain := a.ledger.left[t.Handle]; madeAgain {
			t.Follows = true
		}
	}
	switch {
	case f.path == "": // if it was there before, or was made by now, then it has also been removed
		done = a.Number <= f.removed && f.id != (foldermsg.FileID{}) && f.names[0].number <= r.reached && a.top.id.Inode == a.folder.Top.Inode
	case a.Number > r.reached:
	case a.Op == foldermsg.Create, a.Op == foldermsg.Link:
		done = true
	case a.Op == foldermsg.Remove, a.Op == foldermsg.Rename, a.Op == foldermsg.Exchange:
		done, err = a.isAt(f, a.File.Path)
		done = !done
	default:
		a.File.Path = f.path
	}
	if done {
		a.result.File.ID = f.id
		a.dirty.addSystem(a.top)
	} else if a.Op == foldermsg.Rename && f.path != "" {
		f.path = a.To.Path
	}
	return done, err
}

// isExplained reports whether each of some bytes at an offset is zero, or is what one of the replayed changes puts there.
func (a *attempt) isExplained(there []byte, offset int64) bool {
	there = slices.Clone(there)
	for _, c := range a.replay.files[a.File.Handle].writes {
		for at := max(offset, c.Offset); at < min(offset+int64(len(there)), c.Offset+int64(len(c.Data))); at++ {
			if there[at-offset] == c.Data[at-c.Offset] {
				there[at-offset] = 0
			}
		}
	}
	return !slices.ContainsFunc(there, func(b byte) bool { return b != 0 })
}

// overwritesOnlyItsOwn reports whether a change of bytes meets nothing but the replayed changes' own work.
func (a *attempt) overwritesOnlyItsOwn(f file) (bool, error) {
	start, end := a.Offset, a.Offset+int64(len(a.Data))
	switch {
	case a.Op == foldermsg.Truncate:
		start, end = a.Size, f.size()
	case a.Op == foldermsg.Punch:
		end = start + a.Size
	case a.Op == foldermsg.Append && start > f.size():
		return false, nil
	}
	for ; start < min(end, f.size()); start += foldermsg.MostData {
		there, err := readAt(f, start, int(min(end-start, foldermsg.MostData)))
		if err != nil || !a.isExplained(there, start) {
			return false, err
		}
	}
	return true, nil
}

// noteZeros tells the user if a file in which an append cannot be placed has zeros that may stand for lost bytes.
func (a *attempt) noteZeros(f file) error {
	tail, err := readAt(f, a.Offset, 4*foldermsg.MostData)
	if bytes.IndexByte(tail, 0) >= 0 && bytes.IndexByte(a.Data, 0) < 0 && !slices.Contains(a.replay.damaged, f.id) {
		a.replay.damaged = append(a.replay.damaged, f.id)
		a.problem("%s has zeros where its machine lost what had been appended: the job's bytes follow them", a.hostPath(a.File.Path))
	}
	return err
}
