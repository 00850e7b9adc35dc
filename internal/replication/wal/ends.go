package wal

import (
	"slices"
	"strconv"
	"strings"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// A file that has been cut short, or whose end has become zeros, looks like one whose last write was torn. So a process that stops leaves
// an empty file for each, as `down` does for one that has died, whose name says how far that is synced. One that ends sooner is damaged, and does not pass for an old copy.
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
		nameEnd(disk, f.tail.File, f.synced)
	}
}

func nameEnd(disk diskio.Disk, file string, synced int64) {
	if end, err := disk.Open(endsOf(file) + strconv.FormatInt(synced, 10)); err == nil {
		end.Close()
	}
}

// NameLeftEnds is NameEnds for the files of a process that has died. It changes none, and passes over any that has an end or cannot be read.
func NameLeftEnds(disk diskio.Disk, chip string, p Policy) {
	names, _ := disk.List()
	for _, file := range names {
		if !HasEntries(file) || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, endsOf(file)) }) {
			continue
		}
		data, err := diskio.ReadFile(disk, file)
		if err != nil {
			continue
		}
		if inJournal(file) {
			data = data[:parseLog(data, chip, p).whole]
		} else {
			data = wholeRecords(data)
		}
		if f, err := disk.Open(file); err == nil {
			if diskio.Confirm(f, diskio.Extent{To: int64(len(data)), Sum: wire.Checksum(0, data)}) == nil {
				nameEnd(disk, file, int64(len(data)))
			}
			f.Close()
		}
	}
}

// wholeRecords returns a segment up to the first record that is not whole.
func wholeRecords(segment []byte) []byte {
	for rest := segment; ; {
		next, state := wire.ReadRecord(rest, new(journalRecord))
		if state != wire.RecordWhole {
			return segment[:len(segment)-len(rest)]
		}
		rest = next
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
