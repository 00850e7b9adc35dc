package wal

import (
	"slices"
	"strconv"
	"strings"

	"rookery/internal/replication/diskio"
)

// A file that has been cut short, or whose end has become zeros, looks like one whose last write was torn. So a process that stops leaves
// an empty file for each, whose name says how far that is synced. One that ends sooner is damaged, and does not pass for an old copy.
//
// Invariant: an end is named only once the file is synced that far. Any may be missing.

const endPrefix = "end-"

// endsOf begins the names of a file's ends. They have no dots, so that none is taken for a log.
func endsOf(file string) string { return endPrefix + strings.ReplaceAll(file, ".", "-") + "=" }

// isCutShort reports whether a file, of which so much is whole, has once had more. Of several ends it takes the least:
// a backup that is copied over an earlier one may have those of another file with that name.
func isCutShort(file string, whole int, names []string) (short bool) {
	prefix := endsOf(file)
	for _, name := range names {
		if digits, is := strings.CutPrefix(name, prefix); is {
			if end, _ := strconv.Atoi(digits); whole >= end {
				return false
			}
			short = true
		}
	}
	return short
}

// NameEnds is for files of a real disk that will not grow any more.
func NameEnds(disk diskio.Disk, files []*File) {
	for _, f := range files {
		if end, err := disk.Open(endsOf(f.tail.File) + strconv.FormatInt(f.synced, 10)); err == nil {
			end.Close()
		}
	}
}

// DropEnds removes those of files that have gone, whose names may be used again.
func DropEnds(disk diskio.Disk) {
	names, _ := disk.List() // the next process tries again
	for _, name := range names {
		isItsFile := func(file string) bool { return HasEntries(file) && strings.HasPrefix(name, endsOf(file)) }
		if strings.HasPrefix(name, endPrefix) && !slices.ContainsFunc(names, isItsFile) {
			_ = disk.Remove(name)
		}
	}
}
