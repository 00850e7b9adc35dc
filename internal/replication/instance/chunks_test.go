package instance

import (
	"testing"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/storage/chunkfile"
)

// A hookedDisk calls opening before each Open.
type hookedDisk struct {
	diskio.Disk
	opening func()
}

func (d *hookedDisk) Open(name string) (diskio.File, error) {
	d.opening()
	return d.Disk.Open(name)
}

// The look that finds a chunk touched uses that news up, and a scrub's read may be past the place by then.
func TestAScrubDoesNotClearALaterSuspicion(t *testing.T) {
	folder, _ := writtenLog(t)
	d := &hookedDisk{folder, func() {}}
	chunks := snapshot.OpenChunks(d, "k0.", nil, nil)
	c, data := new(chunkfile.Builder).Finish()
	if err := chunks.Put(c, data); err != nil {
		t.Fatal(err)
	}
	d.opening = func() { chunks.Suspect(c) }
	if chunks.Check(c); chunks.Has(c) || !chunks.IsUnchecked(c) {
		t.Error("the chunk will not be read again")
	}
	d.opening = func() {}
	if !chunks.Check(c) || !chunks.Has(c) {
		t.Error("the next read has not cleared it")
	}
}
