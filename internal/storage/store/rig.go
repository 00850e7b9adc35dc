package store

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// Each thing of the rig has a mark beside it. Its users share a lock on that, its time is that of the last use, and a sweep notes the thing's size in it.
const markSuffix = ".used"

var rigMarks sync.Map // of each path, an *os.File

// Rig is a place for something that a test or a benchmark could make again. That stays for as long as this process does.
func (s Store) Rig(name string) string {
	path := s.path("rig", name)
	if _, marked := rigMarks.Load(path); !marked {
		mark, _ := lockMark(path, unix.LOCK_SH) // where it cannot be had, nor can a sweep's
		now := time.Now()
		_ = os.Chtimes(path+markSuffix, now, now) // or else it only goes sooner
		rigMarks.Store(path, mark)
	}
	return path
}

func lockMark(path string, how int) (*os.File, error) {
	for {
		mark, err := os.OpenFile(path+markSuffix, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		var st unix.Stat_t
		if err = errors.Join(flock(mark, how), unix.Fstat(int(mark.Fd()), &st)); err == nil && st.Nlink > 0 {
			return mark, nil
		}
		if mark.Close(); err != nil {
			return nil, err
		}
	}
}

// trimRig keeps what is in use, and so many bytes of what was used last.
func (w *sweep) trimRig(limit int64) (err error) {
	used := map[string]time.Time{}
	var paths []string
	for _, info := range Spare(w.store).list("rig") {
		if strings.HasPrefix(info.Name(), ".") && w.mayBeInUse(info) { // a draft
			continue
		}
		path := w.store.path("rig", strings.TrimSuffix(strings.TrimSuffix(info.Name(), markSuffix), ".lock"))
		if used[path].IsZero() {
			paths = append(paths, path)
		}
		used[path] = info.ModTime()
	}
	slices.SortFunc(paths, func(a, b string) int { return used[b].Compare(used[a]) })
	for _, path := range paths {
		mark, inUse := lockMark(path, unix.LOCK_EX|unix.LOCK_NB)
		if inUse != nil {
			continue
		}
		size, _ := strconv.ParseInt(string(hostfile.ReadUpTo(mark.Name(), 32)), 10, 64)
		if size == 0 {
			size = sizeOfFiles(path)
			_, _ = mark.WriteAt(strconv.AppendInt(nil, size, 10), 0) // or else it is added up again
			_ = os.Chtimes(mark.Name(), used[path], used[path])
		}
		if weight := max(size, 1<<20); weight <= limit { // so that their number is bounded too
			limit -= weight
		} else {
			w.freed += size
			err = errors.Join(err, w.store.removeWhole(path), unlessAbsent(os.Remove(path+".lock")), os.Remove(mark.Name()))
		}
		mark.Close()
	}
	return err
}

// removeWhole never leaves a part of a thing under its name.
func (s Store) removeWhole(path string) error {
	aside := s.path("rig", ".removed")
	return errors.Join(os.RemoveAll(aside), unlessAbsent(os.Rename(path, aside)), os.RemoveAll(aside))
}
