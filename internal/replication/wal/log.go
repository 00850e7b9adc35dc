package wal

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
)

// EntryOverhead is about what an entry costs in memory beyond its data.
const EntryOverhead = 160

// Log is a checkpoint and the entries that follow it, in memory and in one file.
//
// Invariant: Before.Index <= Base.Index <= Last().Index. Memory keeps a few entries that the
// checkpoint covers, so that a backup that is just behind needs no checkpoint to catch up.
type Log struct {
	Base    snapshot.Checkpoint
	Before  wire.Position // of the entry that precedes entries[0]
	entries []*pb.Entry

	// Stable is the last entry that is known to be, and synced is Store.Synced.
	Stable, synced wire.Position

	Name   string
	File   *File
	Size   int64  // without the blanks
	Sum    uint32 // of so much
	blanks blanks
}

// Last is where the log ends.
func (l *Log) Last() wire.Position {
	if len(l.entries) == 0 {
		return l.Before
	}
	e := l.entries[len(l.entries)-1]
	return wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// LastIndex is Last().Index, without a look at the entry.
func (l *Log) LastIndex() uint64 { return l.Before.Index + uint64(len(l.entries)) }

// Since returns the entries after index, which must be in memory.
func (l *Log) Since(index uint64) []*pb.Entry { return l.entries[index-l.Before.Index:] }

// Holds reports whether the log has an entry, by its term and index.
func (l *Log) Holds(p wire.Position) bool {
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// add appends entries, in place of any that it has from their first index on.
func (l *Log) add(entries []*pb.Entry) {
	keep := int(entries[0].GetIndex() - l.Before.Index - 1)
	if keep < len(l.entries) {
		l.entries = slices.Clip(l.entries[:keep]) // Raft may still hold the old tail
		if l.synced.Index > l.LastIndex() {
			l.synced = l.Last()
		}
	}
	l.entries = append(l.entries, entries...)
}

// Rebased returns the log that starts at c, a checkpoint of one of l's entries.
func (l *Log) Rebased(c snapshot.Checkpoint) *Log {
	const marginBytes = 128 << 10
	first := int(c.Index - l.Before.Index)
	for size := 0; first > 0; first-- {
		if size += len(l.entries[first-1].Data) + EntryOverhead; size > marginBytes {
			break
		}
	}
	before := wire.Position{Index: l.Before.Index + uint64(first)}
	before.Term, _ = l.Term(before.Index)
	return &Log{Base: c, Before: before, entries: slices.Clone(l.entries[first:]), Stable: l.Stable, synced: l.synced}
}

// DropMargin forgets the entries that the checkpoint covers.
func (l *Log) DropMargin() { l.entries, l.Before = l.Since(l.Base.Index), l.Base.Position }

// Continued returns a log with l's entries up to an index, and then others.
func (l *Log) Continued(index uint64, rest []*pb.Entry) *Log {
	return &Log{Base: l.Base, Before: l.Before, entries: slices.Concat(l.entries[:index-l.Before.Index], rest), Stable: l.Stable}
}

// EmptyLog returns a log with nothing after c.
func EmptyLog(c snapshot.Checkpoint) *Log { return &Log{Base: c, Before: c.Position} }

// Term is part of raft.Storage, as are the methods below.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.Before.Index:
		return 0, raft.ErrCompacted
	case index == l.Before.Index:
		return l.Before.Term, nil
	case index > l.LastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.Before.Index-1].GetTerm(), nil
}

func (l *Log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.Before.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.Since(lo - 1)[:hi-lo]
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.Data)); size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (l *Log) FirstIndex() (uint64, error) { return l.Before.Index + 1, nil }

// Snapshot never gives Raft one: a backup that needs one is offered it anyway (replica/ship.go).
func (l *Log) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

// BytesAfter is what the log would write again, were it cut at p.
func (l *Log) BytesAfter(p wire.Position) (bytes int64) {
	if l.Holds(p) {
		for _, e := range l.Since(p.Index) {
			bytes += int64(len(e.Data)) + EntryOverhead
		}
	}
	return bytes
}
