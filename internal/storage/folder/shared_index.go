package folder

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// SQLite in WAL mode lets readers go on beside a writer, through an index that all of them map. A job's stores cross to the host only as
// writes do, so there each side would find the other's half made. Both are whole once a lock has passed between them.
//
// Invariant: while a job has any of the locks of such an index, no program of the host's has one too, unless both only read.

// These are from SQLite's file format. The locks for writing and for a checkpoint come before those of the readers.
const (
	indexSuffix                                    = "-shm"
	firstIndexLock, firstReaderLock, lastIndexLock = 120, 123, 127
)

// hostRanges returns the record locks that stand for a Lock's on the host.
func hostRanges(m foldermsg.Lock) []foldermsg.Range {
	if m.Test || !strings.HasSuffix(m.File.Path, indexSuffix) {
		return m.Ranges
	}
	var before, readers, after []foldermsg.Range
	writes := false
	for _, r := range m.Ranges {
		switch {
		case r.Last < firstIndexLock:
			before = append(before, r)
		case r.First > lastIndexLock:
			after = append(after, r)
		case r.First < firstIndexLock, r.First < firstReaderLock && r.Type == abi.F_RDLCK:
			return m.Ranges // SQLite takes no such lock
		default:
			if r.Last > lastIndexLock { // it has been joined with the next
				after = append(after, foldermsg.Range{Type: r.Type, First: lastIndexLock + 1, Last: r.Last})
				r.Last = lastIndexLock
			}
			readers, writes = append(readers, r), writes || r.Type == abi.F_WRLCK
		}
	}
	switch {
	case writes:
		return slices.Concat(before, []foldermsg.Range{{Type: abi.F_WRLCK, First: firstIndexLock, Last: lastIndexLock}}, after)
	case readers != nil:
		return slices.Concat(before, []foldermsg.Range{{Type: abi.F_RDLCK, First: firstIndexLock, Last: firstReaderLock - 1}}, readers, after)
	}
	return m.Ranges
}
