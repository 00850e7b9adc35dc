package client

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A job dates its files by the chip's clock, and the host goes on to date others by its own.
//
// Invariant: what the job dated by its clock comes back in the same order, after the files that it was given and
// before the host's present. Where the clocks agree that is so already, and no time is changed.

// hostTimes returns the time that each change is to have on the host. The job was shown one tree in the place of the
// one that was taken, and its clock had reached ended.
func hostTimes(changes []message.Change, taken, shown *image.Tree, ended, present int64) []int64 {
	// A job that renames a file, or copies it with its time, hands back a time that it was shown.
	original := map[int64]int64{}
	newestTaken, newestShown := int64(math.MinInt64), int64(math.MinInt64)
	for node := range image.Node(taken.Len()) {
		host, seen := taken.Mtime(node), shown.Mtime(node)
		if host != seen || host >= present {
			original[seen] = host
		}
		if seen <= ended {
			newestShown = max(newestShown, seen)
			if host < present {
				newestTaken = max(newestTaken, host)
			}
		}
	}
	times := make([]int64, len(changes))
	var written, past []*int64
	for i, c := range changes {
		times[i] = c.Mtime
		if host, handedBack := original[c.Mtime]; handedBack {
			times[i] = host
		} else if c.Mtime <= ended {
			if past = append(past, &times[i]); c.Mtime > newestShown {
				written = append(written, &times[i])
			}
		}
	}
	image.RaiseTimes(written, newestTaken)
	image.LowerTimes(past, present)
	return times
}

// setUnfinishedAside is for each file that was still being written and would replace one of the host's. No time is right for it: a product
// would have to be older than its sources, and a source newer than its products. So it gets another name, and the host keeps its own.
//
// What the job may have made from such a file would then pass for made from the host's, and so is set aside too.
// Only what is sure to be built again keeps its name, and is dated as unfinished. It reports whether a finished file has lost its name.
func (s *session) setUnfinishedAside(done message.Done) (displaced bool) {
	readAt := map[image.Name]int64{}
	for _, r := range done.Reads {
		readAt[r.Name] = r.At
	}
	unfinished, from, date := map[image.Name]bool{}, int64(math.MaxInt64), int64(0)
	for _, f := range s.changedFolders() {
		for i, c := range f.staging.changes {
			if !c.Unfinished || !replacesFile(c, f.base) {
				continue
			}
			s.result.Notes = append(s.result.Notes, f.staging.setAside(i, f.base, "is unfinished"))
			name := image.NameOf(path.Base(c.Path))
			if at, read := readAt[name]; read {
				unfinished[name], from, date = true, min(from, at), c.Mtime
			}
		}
	}
	mayHold := func(c message.Change) bool {
		switch {
		case c.Unfinished || c.Mode.Type() != image.Regular || c.Changed < from:
			return false
		case c.Built: // a rule need not read what it depends on
			return true
		case c.Traced:
			return slices.ContainsFunc(c.Inputs, func(name image.Name) bool { return unfinished[name] })
		}
		return c.Content == image.Hash{}
	}
	count := 0
	for _, f := range s.changedFolders() {
		st := f.staging
		for i, c := range st.changes {
			switch {
			case !mayHold(c):
			case c.Built && (!replacesFile(c, f.base) || st.isCompiled(i)):
				st.changes[i].Mtime, st.changes[i].Unfinished = date, true
				count++
			default:
				s.result.Notes = append(s.result.Notes, st.setAside(i, f.base, "may be made from an unfinished file"))
				displaced = true
			}
		}
	}
	if count > 0 {
		s.note("what may have been built from an unfinished file is dated 1970 too (files so dated: %d)", count)
	}
	return displaced
}

func (st *staging) isCompiled(index int) bool {
	file, err := os.Open(st.path(index))
	if err != nil {
		return false
	}
	defer file.Close()
	return store.IsCompiled(file)
}

func replacesFile(c message.Change, base *image.Tree) bool {
	node, given := base.Find(c.Path)
	return given && base.Mode(node).Type() != image.Dir
}

// setAside gives a staged file another name, and returns what the user is to be told.
func (st *staging) setAside(index int, base *image.Tree, why string) string {
	c := &st.changes[index]
	dir, was := parentOf(c.Path), c.Path
	_, _ = firstFree(path.Base(was), func(name string) error { // a name that the host has taken since makes a conflict
		c.Path = path.Join(dir, name)
		_, given := base.Find(c.Path)
		if _, staged := st.indexes[c.Path]; given || staged {
			return unix.EEXIST
		}
		return nil
	})
	return fmt.Sprintf("%s is left as it was: the job's, which %s, is %s", path.Join(st.top, was), why, path.Join(st.top, c.Path))
}

// retime gives the staged changes their times on the host, and lists them.
func (st *staging) retime(taken, shown *image.Tree, ended, present int64) (outputs []store.Output, err error) {
	if err := st.closeFile(); err != nil {
		return nil, err
	}
	for i, host := range hostTimes(st.changes, taken, shown, ended, present) {
		c := &st.changes[i]
		kind, size := c.Mode.Type(), max(c.Size, int64(len(c.Target)))
		outputs = append(outputs, store.Output{
			Path: c.Path, Type: kind, Size: size, Host: host, Shown: c.Mtime, Future: c.Mtime > ended,
			Changed: max(c.Mtime, c.Changed), Moved: c.Origin != "", Built: c.Built, Late: c.Late, Traced: c.Traced, Inputs: c.Inputs,
		})
		if (host != c.Mtime || c.Unfinished) && (kind == image.Regular || kind == image.Symlink) {
			err = st.date(i, unix.NsecToTimespec(host))
		}
		if c.Mtime = host; err != nil {
			return nil, err
		}
		if kind != image.Dir && hostfile.IsFarthest(host) {
			st.giveExactTime(i)
		}
	}
	return outputs, nil
}

// giveExactTime is for a staged file whose time may be only the nearest that the chip can hold. It gets that of the file that it was.
func (st *staging) giveExactTime(index int) {
	c := st.changes[index]
	was := cmp.Or(c.Origin, c.Path)
	dir, err := hostfile.OpenBeneath(st.topDir, parentOf(was), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return
	}
	defer dir.Close()
	var old unix.Stat_t
	if unix.Lstat(at(dir, path.Base(was)), &old) == nil && hostfile.Nanoseconds(old.Mtim) == c.Mtime {
		_ = st.date(index, old.Mtim) // or it keeps the nearest
	}
}

// retime is for a job whose clock had reached ended.
func (s *session) retime(f *folder, ended int64) error {
	shown, err := s.disk.OpenTree(f.shown)
	if err == nil {
		f.outputs, err = f.staging.retime(f.base, shown, ended, s.chip.Instances().Clock().UnixNano())
	}
	return err
}

// withHistory calls install, and lets later jobs tell what this one wrote, and what has changed since it was given its folders.
func (s *session) withHistory(done message.Done, install func()) {
	job, failure := store.Job{Began: s.start.TakenAt, Ended: done.Time, Watched: done.Watched, Reads: done.Reads}, error(nil)
	// A job that has changed no folder may yet have built into the chip's own files, if those last.
	job.Lasting = !s.chip.IsTemporary() || s.start.SaveImage != ""
	if s.diverted != nil || len(s.changedFolders()) == 0 && !job.Lasting {
		install()
		return
	}
	for volume, f := range s.folders {
		if f.dir == "" || message.Volume(volume) == message.RootLayer {
			continue
		}
		shown, err := s.disk.OpenTree(f.shown)
		if failure = cmp.Or(failure, err); err == nil {
			place := store.Place{Dir: f.dir, Guest: f.guest}
			job.Visits = append(job.Visits, store.Visit{Place: place, Taken: f.base, Shown: shown, Outputs: f.outputs})
		}
	}
	_ = s.chip.Store.Expect(job) // NoteJob does the same and more, and tells of what fails
	install()
	if err := cmp.Or(failure, s.chip.Store.NoteJob(job, ownFolders(s.chip)...)); err != nil {
		s.note("the next job will know this one's files only by their times: %v", err)
	}
}

// noteSuspectTimes tells the user of files whose order could not be made sure of.
func (s *session) noteSuspectTimes(f store.Folder) {
	if f.Doubt != "" {
		s.note("%s", f.Doubt)
	}
	if f.Renewed != "" {
		s.note("%s", f.Renewed)
	}
	if f.Suspects > 0 {
		s.note("%s is dated in the future (files so dated: %d), as if by a wrong clock, and the job saw an earlier time; "+
			"if make left something out, build afresh", f.Suspect, f.Suspects)
	}
}
