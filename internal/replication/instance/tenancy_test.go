package instance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/replication/hostnet"
)

func newTenancy(t *testing.T) tenancy {
	disk := tenancy{chip: hostnet.Chip{State: t.TempDir()}}
	for _, dir := range []string{disk.folder(), claimsDir(disk.chip)} {
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return disk
}

func TestTheRoomOfAnotherDiskIsNotMissed(t *testing.T) {
	const vast int64 = 1 << 60
	first, moved := newTenancy(t), newTenancy(t)
	for _, disk := range []*tenancy{&first, &moved} {
		if err := os.WriteFile(filepath.Join(claimsDir(disk.chip), fmt.Sprintf(first.noteFormat(), vast)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		disk.begin()
	}
	if size, _ := moved.measure(); first.most() != vast || moved.most() == vast || size > 0 && moved.most() == 0 {
		t.Errorf("the chip is said to have had %d bytes, and its copy %d", first.most(), moved.most())
	}
}

// The disk was full when it was last read, and has been emptied since.
func TestOthersAreBlamedByTheFigureThatRefusedTheRoom(t *testing.T) {
	disk := newTenancy(t)
	if disk.begin(); disk.most() == 0 {
		t.Skip("the disk does not tell its room")
	}
	if full, empty := disk.Usurped(0), disk.Usurped(disk.most()); full != disk.most()-disk.held() || empty != 0 {
		t.Errorf("of %d bytes, others are said to have taken %d of a full disk, and %d of an empty one", disk.most(), full, empty)
	}
}
