package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/lazy"
	"rookery/internal/storage/image"
)

// A process that has opened the store holds a shared lock on claims/ until it ends. That keeps its scratch from Prune.

var locks sync.Map // of each open Store, an *os.File

func (s Store) lock(how int) error {
	dir, held := locks.Load(s)
	if !held {
		f, err := os.Open(s.path("claims")) // the store itself may be open for others to read, and so to lock
		if err != nil {
			return err
		}
		if dir, held = locks.LoadOrStore(s, f); held {
			f.Close()
		}
	}
	return flock(dir.(*os.File), how)
}

// ownNames match what a store puts in those of its parts that are named as a person might name a folder. Earlier builds made a store of
// any folder, so the user may have files there.
var ownNames = map[string]func() *regexp.Regexp{
	"objects": lazy.Regexp(`[0-9a-f]{64}`),
	"folders": lazy.Regexp(`[0-9a-f]{64}`),
	"checked": lazy.Regexp(`[0-9a-f]{64}`),
	"tmp":     lazy.Regexp(`[0-9a-f]{64}|^(debs-|\.rookery-[a-z]+-)[0-9]+$|^[0-9]{5,10}$`),
}

// Prune removes all that no named image, chip or other process needs, and returns how many bytes that freed.
func (s Store) Prune() (freed int64, _ error) {
	// A claim is made just before the link to its chip, or before it is locked.
	const patience, fresh = 2 * time.Second, time.Minute
	s.endProcessClaim()
	const longestTrim = 5 * time.Minute
	if sign, err := lockFolderWithin(s.path(signName), longestTrim); err == nil { // or else the sweep says who is in the way
		defer sign.Close()
	}
	w, err := s.beginSweep(patience)
	if err != nil {
		return 0, err
	}
	defer w.end()
	links, err := s.userLinks()
	if err = cmp.Or(err, s.checkDisplaced()); err == nil {
		err = w.removeDeadClaims(links, fresh)
	}
	if err != nil {
		return 0, err
	}
	if err = w.doubt; err == nil {
		err = errors.Join(s.nameOrphans(links), s.removeDeadLinks(links, 0), w.removeObjects(func(image.Hash, os.FileInfo) bool { return false }))
	}
	for _, part := range []string{"folders", "histories", "marks", "displaced", "checked", "translations"} {
		err = errors.Join(err, w.removeFrom(part, func(os.FileInfo) bool { return false }))
	}
	w.alone = len(w.chips) == 0 && w.doubt == nil && s.lock(unix.LOCK_EX|unix.LOCK_NB) == nil
	err = errors.Join(err, w.removeFrom("tmp", w.mayBeInUse), w.trimRig(0), s.lock(unix.LOCK_SH))
	return w.freed, err
}

// sizeOfFiles adds up the file at path, or all those below it. It is only for telling the user.
func sizeOfFiles(path string) (size int64) {
	_ = filepath.WalkDir(path, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
