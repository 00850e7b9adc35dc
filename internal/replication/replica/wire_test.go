package replica

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/replication/channel"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
	"rookery/internal/replication/wire/wiretest"
)

// samples has one value of everything that is decoded.
func samples() []wire.Coded {
	k := snapshot.Checkpoint{Position: wire.Position{Term: 5, Index: 6}, Chain: 7, Manifest: 8, Ledger: 9, Size: 10, Sum: 11, Weight: 12}
	m := members{3, []uint64{8, 9, 10}, []uint64{8, 9, 18}, []uint64{17}}
	l := wal.Lineage{{Epoch: 2, Round: 3, Start: 4}}
	entries := []*pb.Entry{wire.NewEntry(1, 2, pb.EntryNormal, []byte("data"))}
	return []wire.Coded{
		&raftMessage{kind: pb.MsgApp, to: 9, from: 8, term: 4, entries: entries},
		&channel.Batch{Peer: 1, Flags: channel.FlagPoke, Hearsay: -1, First: 1, Messages: [][]byte{{1}, {}}, Token: 2, Failure: "no"},
		&Window{Cut: inFull, successor: true, Now: 3, inputs: []input{{inputMessage, 2, 1, []byte("hello")}}},
		&report{id: 9, members: m, doubt: wal.DoubtEmpty, lineage: l}, &welcome{1, 2, 3, m, l}, &offer{1, 2, 3, k, m},
		&order{1, passLead, 2, "", 3, []uint64{4}, l}, &probe{1, 2}, &note{1, 2, never, 4}, &roll{1, 2},
		&chunk{1, 2, 3, nil}, &held{1, 2, 3}, &elsewhere{1},
		&moved{1}, &ack{1, 2, 3}, &unreachable{1}, &appended{raftMessage: raftMessage{kind: pb.MsgApp, to: 9, from: 8, term: 4, entries: entries}, haste: atOnce},
		&parcel{wire.Position{Term: 1, Index: 2}, []uint64{9, 10}, 3, 4, Mail, nil},
		&starvation{true, true, 1}, &askRoom{1, true, 2}, &tellRoom{true, true, 1}, &marker{1, 2, true}, &recall{1, []takenBy{{2, 3}}}, &replayed{1},
		&plea{1, 2, true, true}, &pleaAnswer{1, true, true},
		&ledger{1, 2, 3, "why", []ledgerLine{{4, 5, 11, 12, 6, 7, [][]byte{{8}}, 9, 10}}},
	}
}

func FuzzDecode(f *testing.F) {
	wiretest.Fuzz(f, samples, func(data []byte) { splitFrame(data, 3) })
}

func TestRecordsTellTornFromCorrupt(t *testing.T) {
	record := wire.AppendRecord(nil, &probe{1 << 40, 2})
	for size := range record {
		if _, state := wire.ReadRecord(record[:size], &probe{}); state != wire.RecordTorn {
			t.Errorf("the first %d bytes do not count as torn", size)
		}
	}
	for bit := range 8 * len(record) {
		damaged := bytes.Clone(record)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, state := wire.ReadRecord(damaged, &probe{}); state != wire.RecordCorrupt {
			t.Errorf("a flip of bit %d does not count as corrupt", bit)
		}
	}
}
