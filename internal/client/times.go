package client

import (
	"math"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/kernel/job/message"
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

// retime gives the staged changes their times on the host, and lists the files and links among them.
func (st *staging) retime(taken, shown *image.Tree, ended, present int64) (outputs []store.Output, err error) {
	if err := st.closeFile(); err != nil {
		return nil, err
	}
	for i, host := range hostTimes(st.changes, taken, shown, ended, present) {
		c := &st.changes[i]
		if kind := c.Mode.Type(); kind == image.Regular || kind == image.Symlink {
			size := max(c.Size, int64(len(c.Target)))
			outputs = append(outputs, store.Output{Path: c.Path, Size: size, Host: host, Shown: c.Mtime, Future: c.Mtime > ended})
			if host != c.Mtime {
				err = setMtime(unix.AT_FDCWD, st.path(i), host)
			}
		}
		if c.Mtime = host; err != nil {
			return nil, err
		}
	}
	return outputs, nil
}

// inPlace returns the outputs that the folder now holds, with their times as its file system keeps them.
func inPlace(top string, outputs []store.Output) (kept []store.Output) {
	const finestRounding, coarsestRounding = 100, int64(2 * time.Second)
	for _, o := range outputs {
		seen, err := look(unix.AT_FDCWD, filepath.Join(top, o.Path), false)
		rounded := seen.Mtime%finestRounding == 0 && seen.Mtime < o.Host && o.Host-seen.Mtime < coarsestRounding
		if err == nil && seen.Size == o.Size && (seen.Mtime == o.Host || rounded) {
			o.Host = seen.Mtime
			kept = append(kept, o)
		}
	}
	return kept
}

// retime is for a job whose clock had reached ended.
func (s *session) retime(f *folder, ended int64) error {
	shown, err := s.disk.OpenTree(f.shown)
	if err == nil {
		f.outputs, err = f.staging.retime(f.base, shown, ended, s.chip.Instances().Clock().UnixNano())
	}
	return err
}

// noteOutputs lets the next job in the folder tell what has changed since this one.
func (s *session) noteOutputs(f *folder) {
	if err := s.chip.Store.NoteOutputs(f.dir, f.taken, f.base, inPlace(f.dir, f.outputs)); err != nil {
		s.note("the job's files are in place, but the next job will know them only by their times: %v", err)
	}
	if len(f.outputs) > 0 {
		s.chip.Store.Seal(f.dir, time.Unix(0, s.start.TakenAt), f.staging.began)
	}
}

// noteSuspectTimes tells the user of files whose order could not be made sure of.
func (s *session) noteSuspectTimes(f store.Folder) {
	if f.Doubt != "" {
		s.note("%s", f.Doubt)
	}
	if f.Suspects > 0 {
		s.note("%s is dated in the future (files so dated: %d), as if by a wrong clock, and the job saw an earlier time; "+
			"if make left something out, build afresh", f.Suspect, f.Suspects)
	}
}
