package store

import (
	"cmp"
	"errors"
	"math/bits"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A history is kept by its folder's path. So that it is found again when the folder has been moved, or copied with
// its times, it leaves marks: links to it, each named for the path and the time of one of the newest outputs. Only
// a copy of that output has both, to the nanosecond.

// mostMarks allows for the removal of the last few outputs.
const mostMarks = 4

func markOf(key uint64, mtime int64) uint64 { return key ^ bits.RotateLeft64(uint64(mtime), 1) }

func (h *history) marks() (marks []uint64) {
	var newest []uint64
	byAge := func(a, b uint64) int {
		return cmp.Or(cmp.Compare(h.files[b].shown, h.files[a].shown), cmp.Compare(a, b))
	}
	for key, r := range h.files {
		// A time in whole seconds was given by a program, which may give it to the same name in another folder.
		if r.is(output) && r.host%1e9 != 0 && (len(newest) < mostMarks || byAge(key, newest[mostMarks-1]) < 0) {
			at, _ := slices.BinarySearchFunc(newest, key, byAge)
			newest = slices.Insert(newest, at, key)
			newest = newest[:min(len(newest), mostMarks)]
		}
	}
	for _, key := range newest {
		marks = append(marks, markOf(key, h.files[key].host))
	}
	return marks
}

// moveMarks replaces the marks of the history of that name. One that is lost only leaves a moved folder without a history.
func (s Store) moveMarks(name string, old, marks []uint64) {
	path := func(mark uint64) string { return s.path("marks", strconv.FormatUint(mark, 16)) }
	for _, mark := range old {
		if target, _ := os.Readlink(path(mark)); target == name && !slices.Contains(marks, mark) {
			os.Remove(path(mark))
		}
	}
	for _, mark := range marks {
		if !slices.Contains(old, mark) {
			os.Remove(path(mark)) // it may lead to where the folder was
			_ = os.Symlink(name, path(mark))
		}
	}
}

func (h *history) hasOutputAmong(files []found) bool {
	return slices.ContainsFunc(files, func(f found) bool {
		r := h.files[keyOf(f.path)]
		return r.is(output) && r.host == f.entry.Mtime
	})
}

// inherit gives a folder the history of the one which it was moved or copied from, if there is one.
func (s Store) inherit(h *history, files []found) error {
	entries, err := os.ReadDir(s.path("marks"))
	if err != nil {
		return unlessAbsent(err)
	}
	marks := make(map[uint64]string, len(entries))
	for _, e := range entries {
		mark, _ := strconv.ParseUint(e.Name(), 16, 64)
		marks[mark] = e.Name()
	}
	for _, f := range files {
		if mark, is := marks[markOf(keyOf(f.path), f.entry.Mtime)]; is {
			name, err := os.Readlink(s.path("marks", mark))
			if isNoLink(err) {
				continue
			} else if err != nil {
				return err
			}
			if from, err := s.loadHistory(name); err != nil {
				return err
			} else if len(from.files) > 0 {
				*h = *from
				return nil
			}
		}
	}
	return nil
}

func (s Store) isLiveMark(mark string) bool {
	name, err := os.Readlink(s.path("marks", mark))
	return !isNoLink(err) && (err != nil || s.isLiveHistory(name))
}

// isNoLink is for an error of Readlink.
func isNoLink(err error) bool { return isGone(err) || errors.Is(err, unix.EINVAL) }
