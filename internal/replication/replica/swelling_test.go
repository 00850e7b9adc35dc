package replica

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
)

// saverOnFullDisk has the figures of a kernel whose files and heap have filled a disk of 900 MiB.
func saverOnFullDisk() (*saver, *progress) {
	const mib = 1 << 20
	n := &Node{now: second, cfg: Config{
		Layout: Layout{Kernels: 3}, MaxLog: 4 * mib, LogSpace: 96 * mib, Room: freeRoom(172 * mib), Rand: rand.New(rand.NewPCG(0, 0)),
	}}
	base := snapshot.Checkpoint{Size: 60 * mib, ChunkBytes: 173 * mib}
	v := &saver{n: n, store: &wal.Store{Log: wal.EmptyLog(base)}, chain: &snapshot.Writer{}, live: 60 * mib, heaps: 32 * mib}
	v.room = newRoom(&group{n: n, seats: []int{0, 1, 2}})
	p := &progress{}
	p.hints.Size, p.hints.Files, p.hints.InChunks = 98*mib, 65*mib, 232*mib
	return v, p
}

// Pages that were in a chunk count as new when they are written over, and not as rewritten.
func TestRewritesThatAreHeldGetTheirCheckpoint(t *testing.T) {
	v, p := saverOnFullDisk()
	v.room.read(v.claim(p))
	v.judgeWrites(p)
	v.atMargin -= 4 << 20
	p.hints.Lasting, p.unsaved = 2<<20, 2<<20
	v.room.read(v.claim(p))
	if v.judgeWrites(p); v.room.writes != machine.DiskHoldsRewrites {
		t.Fatal("rewrites are not held")
	}
	if !v.couldSaveFiles(p) {
		t.Error("no checkpoint is to show that they have swollen nothing, so they will be refused")
	}
}

// A checkpoint's chunks pass from the engine's count to the log's, and its sync lies between the two.
func TestChunksCountWhileTheirCheckpointIsSynced(t *testing.T) {
	v, p := saverOnFullDisk()
	v.n.cfg.Host, v.store.Disk = stuckHost{}, emptyDisk{}
	v.store.Log.Base.ChunkBytes, p.chunks.Added = 0, 56<<20
	bytes, claim := v.chunkBytes(p), v.claim(p).Files
	v.chain = &snapshot.Writer{File: sink{}, Change: p.chunks, Live: v.live, Heaps: v.heaps}
	v.saving, p.chunks = &ledger{}, snapshot.ChunkChange{}
	if v.noteTaken(p); v.chunkBytes(p) != bytes || v.claim(p).Files != claim {
		t.Errorf("the chunks took %d bytes and now take %d; the claim was %d and is now %d", bytes, v.chunkBytes(p), claim, v.claim(p).Files)
	}
}

// sink is a file that takes every write.
type sink struct{ diskio.File }

func (sink) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

type emptyDisk struct{ diskio.Disk }

func (emptyDisk) List() ([]string, error) { return nil, nil }

// stuckHost finishes no sync.
type stuckHost struct{ Host }

func (stuckHost) Background(func() error, func(error)) {}
