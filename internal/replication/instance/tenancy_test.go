package instance

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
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
	held, _ := disk.held()
	if full, empty := disk.Usurped(0), disk.Usurped(disk.most()); full != disk.most()-held || empty != 0 {
		t.Errorf("of %d bytes, others are said to have taken %d of a full disk, and %d of an empty one", disk.most(), full, empty)
	}
}

func TestCheckpointsThatHaveComeFromOtherHostsAreBlamed(t *testing.T) {
	const size = 1 << 20
	disk := newTenancy(t)
	if disk.begin(); disk.most() == 0 {
		t.Skip("the disk does not tell its room")
	}
	for _, name := range []string{"k1.chain.1", "k2@3.chain.1", "k2@3.chunk.1", "k2@3.log.1"} {
		if err := os.WriteFile(disk.folder()+name, make([]byte, size), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if own := disk.most() - disk.Usurped(0); own/size != 2 {
		t.Errorf("%d bytes count against the disk's own guests", own)
	}
}

func TestManyClaimsAreAddedUpAgainOnlyForNews(t *testing.T) {
	chip := newTenancy(t).chip
	chip.Kernels = 2 * fewClaims
	open := func(id int) *claims {
		d, err := openDisk(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { d.close() })
		return newClaims(Config{Chip: chip, ID: id}, d)
	}
	a, b, short := open(0), open(1), replica.Claim{Wanted: 1}
	a.Claim(0, short)
	for kernel := range 2 * fewClaims {
		b.Claim(kernel, replica.Claim{Files: 10})
	}
	a.tally.servesUntil = 0
	for _, step := range []struct{ claim, want replica.Claim }{
		{replica.Claim{Files: 10}, replica.Claim{Files: 20 * fewClaims}},
		{replica.Claim{Files: 11}, replica.Claim{Files: 20 * fewClaims}},
		{replica.Claim{Files: 11, Writing: 1}, replica.Claim{Files: 20*fewClaims + 1, Writing: 1}},
		{replica.Claim{Writing: 1}, replica.Claim{Files: 20*fewClaims - 10, Writing: 1}},
	} {
		b.Claim(0, step.claim)
		if got := a.Claim(0, short); got != step.want {
			t.Errorf("after %+v the others have %+v", step.claim, got)
		}
		a.tally.servesUntil = math.MaxInt64
	}
}
