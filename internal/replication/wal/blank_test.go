package wal

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
)

var syncsEach = Policy{Mode: commit.SyncBeforeMail}

// No process has named the end of this file. Whatever of it is left, it has all its entries or is doubted.
func TestALogThatIsCutAfterACrashIsDoubted(t *testing.T) {
	bothWaysWith(t, syncsEach, func(t *testing.T, open func() *lateLog) {
		l := open()
		var cuts []int
		for i := range 12 {
			cuts = append(cuts, len(l.bytes()), len(l.bytes())+1)
			if l.add(1, bytes.Repeat([]byte{7}, 1+i*97)); i == 6 && l.journal != nil {
				l.journal.StartSegment()
			}
		}
		whole, err := os.ReadFile(l.path())
		diskio.Must(err)
		last := l.Log.Last()
		for at := 0; at < len(whole); at += sectorSize {
			cuts = append(cuts, at, at+200)
		}
		for _, size := range cuts {
			size = min(size, len(whole))
			for how, data := range map[string][]byte{"cut": whole[:size], "zeroed": slices.Concat(whole[:size], make([]byte, len(whole)-size))} {
				if s := l.readAs(syncsEach, data); s.Doubt == "" && s.Log.Last() != last {
					t.Fatalf("%s at %d of %d, it ends at %v and is believed", how, size, len(whole), s.Log.Last())
				}
			}
		}
		if s := l.readAs(syncsEach, whole); s.Doubt != "" || s.Log.Last() != last {
			t.Errorf("whole, it is %q", s.Doubt)
		}
		diskio.Must(os.Remove(l.path()))
		if stores, _ := ReadLogs(l.folder, "chip", syncsEach); stores["k0."] != nil && stores["k0."].Doubt == "" {
			t.Error("with its last file gone, it is believed")
		}
	})
}

// The power may fail at any sector of a write.
func TestALogThatIsTornIsBelieved(t *testing.T) {
	bothWaysWith(t, syncsEach, func(t *testing.T, open func() *lateLog) {
		l := open()
		for _, size := range []int{1, 400, 3000, 1, 700} {
			from, last := len(l.bytes()), l.Log.Last()
			l.add(1, bytes.Repeat([]byte{7}, size))
			whole, err := os.ReadFile(l.path())
			diskio.Must(err)
			for at := sectorEnd(from - 1); at < len(TrimBlanks(whole, 0)); at += sectorSize {
				if s := l.readAs(syncsEach, slices.Concat(whole[:at], Blanks(int64(at), len(whole)-at))); s.Doubt != "" || s.Log.Last() != last {
					t.Fatalf("torn at %d, it is %q and ends at %v", at, s.Doubt, s.Log.Last())
				}
			}
			l.readAs(syncsEach, whole)
		}
	})
}

func TestAWholeLogIsBelievedWhereverItEnds(t *testing.T) {
	bothWaysWith(t, syncsEach, func(t *testing.T, open func() *lateLog) {
		for size := 0; size < sectorSize; size += 23 {
			l := open()
			l.add(1, make([]byte, size))
			if stores, err := ReadLogs(l.folder, "chip", syncsEach); err != nil || stores["k0."].Doubt != "" {
				t.Errorf("with an entry of %d bytes it is doubted: %v", size, err)
			}
		}
	})
}
