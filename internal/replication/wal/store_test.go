package wal

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
	"rookery/internal/replication/wire/wiretest"
)

func FuzzRecords(f *testing.F) {
	wiretest.Fuzz(f, func() []wire.Coded {
		k := snapshot.Checkpoint{Position: wire.Position{Term: 5, Index: 6}, Chain: 7, Manifest: 8, Ledger: 9, Size: 10, Sum: 11, Weight: 12}
		l := Lineage{{2, 3, 4}}
		entries := []*pb.Entry{wire.NewEntry(1, 2, pb.EntryNormal, []byte("data"))}
		return []wire.Coded{
			&logRecord{recordHead, Standing{2, DoubtCorrupt, "boot", l}, "chip", k, entries, k.Position, false},
			&label{1, 2, true, wire.Position{Term: 3, Index: 4}, watermark{5, 6}, true},
			&journalRecord{writes: []journalWrite{{"k1.log.2", 3, []byte{4}}}},
		}
	})
}
