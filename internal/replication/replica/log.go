package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
)

// entryOverhead is about what an entry costs in memory beyond its data.
const entryOverhead = 160

// log is a checkpoint and the entries that follow it, in memory and in one file.
//
// Invariant: before.index <= base.index <= last().index. Memory keeps a few entries that the
// checkpoint covers, so that a backup that is just behind needs no checkpoint to catch up.
type log struct {
	base    snapshot.Checkpoint
	before  wire.Position // of the entry that precedes entries[0]
	entries []*pb.Entry

	name   string
	file   diskio.File
	size   int64  // without the blanks
	sum    uint32 // of so much
	blanks blanks
}

func (l *log) last() wire.Position {
	if len(l.entries) == 0 {
		return l.before
	}
	e := l.entries[len(l.entries)-1]
	return wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// lastIndex is last().index, without a look at the entry.
func (l *log) lastIndex() uint64 { return l.before.Index + uint64(len(l.entries)) }

// since returns the entries after index, which must be in memory.
func (l *log) since(index uint64) []*pb.Entry { return l.entries[index-l.before.Index:] }

func (l *log) holds(p wire.Position) bool {
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// add appends entries, in place of any that it has from their first index on.
func (l *log) add(entries []*pb.Entry) {
	keep := int(entries[0].GetIndex() - l.before.Index - 1)
	if keep < len(l.entries) {
		l.entries = slices.Clip(l.entries[:keep]) // Raft may still hold the old tail
	}
	l.entries = append(l.entries, entries...)
}

// rebased returns the log that starts at c, a checkpoint of one of l's entries.
func (l *log) rebased(c snapshot.Checkpoint) *log {
	const marginBytes = 128 << 10
	first := int(c.Index - l.before.Index)
	for size := 0; first > 0; first-- {
		if size += len(l.entries[first-1].Data) + entryOverhead; size > marginBytes {
			break
		}
	}
	before := wire.Position{Index: l.before.Index + uint64(first)}
	before.Term, _ = l.Term(before.Index)
	return &log{base: c, before: before, entries: slices.Clone(l.entries[first:])}
}

// emptyLog returns a log with nothing after c.
func emptyLog(c snapshot.Checkpoint) *log { return &log{base: c, before: c.Position} }

// Term is part of raft.Storage, as are the methods below.
func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.before.Index:
		return 0, raft.ErrCompacted
	case index == l.before.Index:
		return l.before.Term, nil
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.before.Index-1].GetTerm(), nil
}

func (l *log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.before.Index {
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

func (l *log) FirstIndex() (uint64, error) { return l.before.Index + 1, nil }

// Snapshot never gives Raft one: a backup that needs one is offered it anyway (ship.go).
func (l *log) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

// bytesAfter is what the log would write again, were it cut at p.
func (l *log) bytesAfter(p wire.Position) (bytes int64) {
	if l.holds(p) {
		for _, e := range l.since(p.Index) {
			bytes += int64(len(e.Data)) + entryOverhead
		}
	}
	return bytes
}
