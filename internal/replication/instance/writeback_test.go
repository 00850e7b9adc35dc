package instance

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"

	"rookery/internal/replication/diskio"
	records "rookery/internal/replication/wire"
	"rookery/internal/storage/hostfile/disktest"
)

// Another program is the first to hear of the failure, and the device works again before anybody else syncs.
func TestNoSyncHidesAFailedWriteBack(t *testing.T) {
	device := disktest.NewFailing(t)
	d, err := openDisk(device.Dir + "/instances/0")
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	open := func(d diskio.Disk, name string) diskio.File {
		f, err := d.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		return f
	}
	data := bytes.Repeat([]byte("an entry\n"), 30_000)
	extent := diskio.Extent{From: 70_001, To: int64(len(data)), Sum: records.Checksum(0, data[70_001:])}
	write := func(name string) diskio.File {
		f := open(d, name)
		if _, err := f.WriteAt(data, 0); err != nil {
			t.Fatal(err)
		}
		return f
	}
	write("taken")
	device.Fail()
	writer := write("dropped")
	other, err := os.Open(d.Path("dropped"))
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	if other.Sync() == nil {
		t.Fatal("the device has not failed")
	}
	device.Mend()

	if first, second := writer.Sync(), writer.Sync(); first == nil || second == nil || open(d, "dropped").Sync() == nil {
		t.Error("a sync in the writer's process succeeds")
	}
	if diskio.Confirm(open(othersDisk{d}, "dropped"), extent) == nil {
		t.Error("another process confirms what the device has dropped")
	}
	taken := open(othersDisk{d}, "taken")
	if err := diskio.Confirm(taken, extent); err != nil {
		t.Errorf("what the device has taken is not confirmed: %v", err)
	}
	if taken.Close(); !errors.Is(taken.Sync(), fs.ErrClosed) {
		t.Error("the sync of a closed file does not say so")
	}
}
