package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is about what an entry costs in memory beyond its data.
const entryOverhead = 160

// log is a checkpoint and the entries that follow it, in memory and in one file.
//
// Invariant: before.index <= base.index <= last().index. Memory keeps a few entries that the
// checkpoint covers, so that a backup that is just behind needs no checkpoint to catch up.
type log struct {
	base    checkpoint
	before  position // of the entry that precedes entries[0]
	entries []*pb.Entry

	name   string
	file   File
	size   int64  // without the blanks
	sum    uint32 // of so much
	blanks blanks
}

func (l *log) last() position {
	if len(l.entries) == 0 {
		return l.before
	}
	e := l.entries[len(l.entries)-1]
	return position{e.GetTerm(), e.GetIndex()}
}

// lastIndex is last().index, without a look at the entry.
func (l *log) lastIndex() uint64 { return l.before.index + uint64(len(l.entries)) }

// since returns the entries after index, which must be in memory.
func (l *log) since(index uint64) []*pb.Entry { return l.entries[index-l.before.index:] }

func (l *log) holds(p position) bool {
	term, err := l.Term(p.index)
	return err == nil && term == p.term
}

// add appends entries, in place of any that it has from their first index on.
func (l *log) add(entries []*pb.Entry) {
	keep := int(entries[0].GetIndex() - l.before.index - 1)
	if keep < len(l.entries) {
		l.entries = slices.Clip(l.entries[:keep]) // Raft may still hold the old tail
	}
	l.entries = append(l.entries, entries...)
}

// rebased returns the log that starts at c, a checkpoint of one of l's entries.
func (l *log) rebased(c checkpoint) *log {
	const marginBytes = 128 << 10
	first := int(c.index - l.before.index)
	for size := 0; first > 0; first-- {
		if size += len(l.entries[first-1].Data) + entryOverhead; size > marginBytes {
			break
		}
	}
	before := position{index: l.before.index + uint64(first)}
	before.term, _ = l.Term(before.index)
	return &log{base: c, before: before, entries: slices.Clone(l.entries[first:])}
}

// emptyLog returns a log with nothing after c.
func emptyLog(c checkpoint) *log { return &log{base: c, before: c.position} }

// Term is part of raft.Storage, as are the methods below.
func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.before.index:
		return 0, raft.ErrCompacted
	case index == l.before.index:
		return l.before.term, nil
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.before.index-1].GetTerm(), nil
}

func (l *log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.before.index {
		return nil, raft.ErrCompacted
	}
	entries := l.since(lo - 1)[:hi-lo]
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.Data)); size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (l *log) FirstIndex() (uint64, error) { return l.before.index + 1, nil }

// Snapshot never gives Raft one: a backup that needs one is offered it anyway (ship.go).
func (l *log) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

// bytesAfter is what the log would write again, were it cut at p.
func (l *log) bytesAfter(p position) (bytes int64) {
	if l.holds(p) {
		for _, e := range l.since(p.index) {
			bytes += int64(len(e.Data)) + entryOverhead
		}
	}
	return bytes
}
