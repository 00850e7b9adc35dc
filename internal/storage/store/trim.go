package store

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// What nothing needs may save work later, so a store keeps the newest of it, within bounds.
const (
	// Objects have so much, and the rig twice that, but no more than one part in cacheShare of the disk's room.
	mostCached, cacheShare = 2 << 30, 16
	mostStamps             = 256
	// A claim is kept for lostAfter though its chip cannot be found, and scratch for abandonedAfter.
	lostAfter, abandonedAfter = 7 * 24 * time.Hour, 24 * time.Hour

	trimEvery = time.Minute
)

// TakeTrimTurn reports whether a trim is due, and then has others wait for the next. A new store has none.
func (s Store) TakeTrimTurn() bool {
	info, err := os.Stat(s.path(signName))
	now := time.Now()
	return err == nil && now.Sub(info.ModTime()).Abs() > trimEvery && os.Chtimes(s.path(signName), now, now) == nil
}

// TrimInTurn is Trim for one who has that turn. It locks the store's sign meanwhile, so that Prune can wait for it.
func (s Store) TrimInTurn() {
	if sign, err := lockFolder(s.path(signName), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		defer sign.Close()
		_, _ = s.trim(nil, 0, s.cacheLimit()) // the next may do better
	}
}

// Trim keeps the store within its bounds, and returns how many bytes that has freed. It also removes the files that a chip has just
// found no use for, unless others need them or a large folder has them still.
func (s Store) Trim(dropped Needs) (freed int64, _ error) {
	return s.trim(dropped, 2*time.Second, s.cacheLimit())
}

func (s Store) cacheLimit() int64 { return int64(min(mostCached, s.Room()/cacheShare)) }

func (s Store) trim(dropped Needs, patience time.Duration, limit int64) (int64, error) {
	w, err := s.beginSweep(patience)
	if err != nil {
		return 0, err
	}
	defer w.end()
	links, err := s.userLinks()
	if err == nil {
		err = errors.Join(w.removeDeadClaims(links, lostAfter), s.removeDeadLinks(links, lostAfter))
	}
	if err != nil {
		return 0, err
	}
	left, inFolders, stamps := limit, s.ofLargeFolders(dropped), 0
	err = errors.Join(
		w.removeObjects(func(h image.Hash, info os.FileInfo) bool {
			if dropped.Has(h) && !inFolders.Has(h) || weightOf(info.Size()) > left {
				return false
			}
			left -= weightOf(info.Size())
			return true
		}),
		w.removeFrom("folders", func(os.FileInfo) bool { stamps++; return stamps <= mostStamps }),
		w.removeFrom("tmp", w.mayBeInUse),
		w.trimRig(2*limit),
	)
	return w.freed, err
}

func (w *sweep) mayBeInUse(scratch os.FileInfo) bool {
	return !w.alone && w.oldestProcess.Sub(scratch.ModTime()) < abandonedAfter
}

// ofLargeFolders returns those of some files that the stamps of a large folder name. Its next job would have to copy them all again.
func (s Store) ofLargeFolders(files Needs) Needs {
	const leastFiles = 1000
	named := Needs{}
	for _, info := range Spare(s).list("folders") {
		if len(files) == 0 || info.Size() < leastFiles*int64(stampSize) {
			continue
		}
		rows, _ := os.ReadFile(s.path("folders", info.Name())) // it only saves time
		for row := range slices.Chunk(rows[:len(rows)-len(rows)%stampSize], stampSize) {
			if h := image.Hash(row[stampSize-len(image.Hash{}):]); files.Has(h) {
				named.add(h, plainFile)
			}
		}
	}
	return named
}
