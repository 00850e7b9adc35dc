package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

var thisBoot, nextBoot = Policy{Mode: commit.SyncBeforeOutput, Boot: "one"}, Policy{Mode: commit.SyncBeforeOutput, Boot: "two"}

// A lateLog is one whose entries are synced later, by itself or in a journal.
type lateLog struct {
	*Store
	folder  folderDisk
	journal *Journal
}

func bothWays(t *testing.T, test func(t *testing.T, open func() *lateLog)) {
	bothWaysWith(t, thisBoot, test)
}

func bothWaysWith(t *testing.T, p Policy, test func(t *testing.T, open func() *lateLog)) {
	for name, journalled := range map[string]bool{"alone": false, "in a journal": true} {
		t.Run(name, func(t *testing.T) {
			test(t, func() *lateLog {
				l := &lateLog{folder: folderDisk(t.TempDir())}
				var disk diskio.Disk = l.folder
				if journalled {
					l.journal = ReadJournal(disk, "chip", p)
					l.journal.Start(1<<20, 1)
					disk = l.journal
				}
				l.Store = NewStore(disk, "k0.", "chip", p)
				return l
			})
		})
	}
}

func (l *lateLog) add(term uint64, data []byte) {
	if l.Append([]*pb.Entry{wire.NewEntry(term, l.Log.LastIndex()+1, pb.EntryNormal, data)}); l.journal != nil {
		diskio.Must(l.journal.Commit())
	}
}

func (l *lateLog) beginSync() *Sync {
	y := BeginSync(l.journal, []*Store{l.Store})
	diskio.Must(y.Run())
	return y
}

func (l *lateLog) path() string {
	if l.journal != nil {
		return l.folder.Path(l.journal.Last().Name())
	}
	return l.folder.Path(l.Log.Name)
}

func (l *lateLog) bytes() []byte {
	data, err := os.ReadFile(l.path())
	diskio.Must(err)
	return TrimBlanks(data, 0)
}

// readAs puts data in place of the file.
func (l *lateLog) readAs(p Policy, data []byte) *Store {
	diskio.Must(os.WriteFile(l.path(), data, 0o600))
	stores, err := ReadLogs(l.folder, "chip", p)
	diskio.Must(err)
	if stores["k0."] == nil {
		return &Store{Standing: Standing{Doubt: DoubtEmpty}}
	}
	return stores["k0."]
}

func TestAnySectorsOfAnUnsyncedTailMayBeMissing(t *testing.T) {
	bothWays(t, func(t *testing.T, open func() *lateLog) {
		for seed := range uint64(60) {
			l, r := open(), rand.New(rand.NewPCG(seed, 0))
			grow := func() {
				for range 1 + r.IntN(8) {
					l.add(1, bytes.Repeat([]byte{byte(r.IntN(3))}, r.IntN(4000>>r.IntN(8))))
				}
			}
			grow()
			synced, end, y := len(l.bytes()), l.Log.Last(), l.beginSync()
			grow()
			y.Finish()
			grow()
			if l.Synced() != end {
				t.Fatalf("seed %d: it is synced as far as %v, and the sync began at %v", seed, l.Synced(), end)
			}
			data := l.bytes()
			for at := synced; at < len(data); at = sectorEnd(at) {
				if r.IntN(4) == 0 {
					if sector := data[at:min(len(data), sectorEnd(at))]; r.IntN(2) == 0 {
						clear(sector)
					} else {
						copy(sector, Blanks(int64(at), len(sector)))
					}
				}
			}
			if s := l.readAs(nextBoot, data[:len(data)-r.IntN(2)*r.IntN(len(data)-synced)]); s.Doubt != "" || !s.Rebooted || !s.Log.Holds(end) {
				t.Fatalf("seed %d: the log is %q, rebooted is %v, and it should hold %v", seed, s.Doubt, s.Rebooted, end)
			}
		}
	})
}

func TestDamageToWhatWasSyncedIsNoHole(t *testing.T) {
	bothWays(t, func(t *testing.T, open func() *lateLog) {
		l := open()
		l.add(1, []byte("first"))
		l.add(1, []byte("second"))
		synced := len(l.bytes())
		l.beginSync().Finish()
		noted := len(l.bytes())
		l.add(1, []byte("not synced"))
		whole := l.bytes()
		for at := range whole {
			data := bytes.Clone(whole)
			data[at] ^= 4
			if s := l.readAs(thisBoot, withBlanks(data)); s.Doubt == "" {
				t.Errorf("damage to byte %d of %d is missed in the boot that wrote it", at, len(data))
			}
			if s := l.readAs(nextBoot, withBlanks(data[:noted])); (s.Doubt != "") != (at < synced) {
				t.Errorf("with damage to byte %d, of %d that were synced, the log is %q", at, synced, s.Doubt)
			}
		}
	})
}

func withBlanks(data []byte) []byte { return slices.Concat(data, Blanks(int64(len(data)), 2000)) }

// SIGKILL can end a write at any page.
func TestAWriteOverBlanksMayBeCutShort(t *testing.T) {
	bothWays(t, func(t *testing.T, open func() *lateLog) {
		for size := 0; size < sectorSize; size += 7 {
			l := open()
			l.add(1, make([]byte, size))
			l.beginSync().Finish()
			if info, err := os.Stat(l.path()); err != nil || info.Size() < int64(len(l.bytes()))+sectorSize {
				t.Fatalf("a small sync has left no blanks (%v)", err)
			}
			start := len(l.bytes())
			l.add(1, bytes.Repeat([]byte("entry"), 300))
			whole := l.bytes()
			for end := sectorEnd(start); end < len(whole); end += sectorSize {
				if s := l.readAs(thisBoot, withBlanks(whole[:end])); s.Doubt != "" || s.Log.LastIndex() != 1 {
					t.Fatalf("cut at %d of %d, the log is %q", end, len(whole), s.Doubt)
				}
			}
		}
	})
}

// A guest may be copying a chip's folder, and so have records of a log in its messages.
func TestRecordsInsideAnEntryVouchForNothing(t *testing.T) {
	bothWays(t, func(t *testing.T, open func() *lateLog) {
		other, l := open(), open()
		for range 40 {
			other.add(1, bytes.Repeat([]byte("x"), 100))
			other.beginSync().Finish()
		}
		l.add(1, []byte("FIRST")) // no blank ends so
		hole := len(l.bytes())
		l.add(1, other.bytes())
		data := l.bytes()
		clear(data[hole:][:wire.RecordHeader])
		if s := l.readAs(nextBoot, data); s.Doubt != "" || s.Log.LastIndex() != 1 {
			t.Errorf("the log is %q, and ends at %v", s.Doubt, s.Log.Last())
		}
	})
}

func TestASyncDoesNotVouchForEntriesThatHaveBeenReplaced(t *testing.T) {
	bothWays(t, func(t *testing.T, open func() *lateLog) {
		l := open()
		l.add(1, nil)
		l.add(1, nil)
		l.beginSync().Finish()
		l.add(1, nil)
		y := l.beginSync()
		l.Append([]*pb.Entry{wire.NewEntry(2, 2, pb.EntryNormal, nil), wire.NewEntry(2, 3, pb.EntryNormal, nil)})
		if y.Finish(); l.Synced() != (wire.Position{Term: 1, Index: 1}) {
			t.Errorf("it is synced as far as %v", l.Synced())
		}
	})
}
