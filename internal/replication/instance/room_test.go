package instance

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
)

func TestAFailedInstanceWaitsOnlyForTheRoomOfItsLogs(t *testing.T) {
	dir := t.TempDir()
	for name, size := range map[string]int64{"k1.chain.0000000000000001": 1 << 40, "k1.log.2": 3000, "journal.4": 50_000} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, size)); err != nil {
			t.Fatal(err)
		}
	}
	if all, live := roomToStart(dir, 0), roomToStart(dir, 700); all != spareRoom+53_000 || live != spareRoom+700 || !hasRoom(dir, all) {
		t.Errorf("it wants %d bytes, and %d if it knows what is alive in its journal", all, live)
	}
}

func TestClaimsAreSeenByTheOtherSeatsOfAHost(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir()}
	one, two := newClaims(Config{Chip: chip, ID: 1}, nil), newClaims(Config{Chip: chip, ID: 2}, nil)
	claim := replica.Claim{Files: 1, Provisional: 2, Writing: 3, Owed: 4, Spare: 5, Logs: 6, Wanted: 7}
	one.Claim(0, claim)
	if others := one.Claim(1, claim); others != claim {
		t.Errorf("the others are %+v", others)
	}
	if others := two.Claim(0, claim); others != claim.Join(claim) || others.Spare != claim.Spare {
		t.Errorf("the others are %+v", others)
	}
	newClaims(Config{Chip: chip, ID: 1}, nil)
	if others := two.Claim(0, replica.Claim{}); others != (replica.Claim{}) {
		t.Errorf("a process that has ended still claims %+v", others)
	}
}

func TestAnInstanceThatStaysDownClaimsNothing(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir()}
	one, two := newClaims(Config{Chip: chip, ID: 1}, nil), newClaims(Config{Chip: chip, ID: 12}, nil)
	one.Claim(1, replica.Claim{Writing: 100})
	two.Claim(12, replica.Claim{Writing: 20})
	unix.Close(one.roll)
	if others := two.Claim(1, replica.Claim{}); others != (replica.Claim{Writing: 20}) {
		t.Errorf("the others are %+v", others)
	}
}

// Each step notes a false sum, and sees whether the next claim finds the true one. A test that is held up may find it needlessly.
func TestManyClaimsAreAddedUpOnlyWhenItMatters(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir(), Kernels: 256}
	disk, err := openDisk(chip.Dir(0))
	if err != nil {
		t.Fatal(err)
	}
	defer disk.close()
	c := newClaims(Config{Chip: chip}, disk)
	for kernel := range fewClaims {
		c.Claim(kernel, replica.Claim{Owed: 1})
	}
	free, sum := c.Free(), filepath.Join(c.dir, sumName)
	for name, step := range map[string]struct {
		claim   replica.Claim
		noted   replica.Claim
		logs    int64
		age     time.Duration
		addedUp bool
	}{
		"a small claim":          {claim: replica.Claim{Writing: free / 200}, age: -sumFresh / 2},
		"a large claim":          {claim: replica.Claim{Writing: free / 30}, addedUp: true},
		"a refused claim":        {claim: replica.Claim{Wanted: 1}, addedUp: true},
		"beside a refused claim": {noted: replica.Claim{Wanted: 1}, addedUp: true},
		"little room":            {noted: replica.Claim{Files: free / 3}, addedUp: true},
		"little beside the logs": {logs: free / 4 * 3, addedUp: true},
		"an old sum":             {age: 2 * sumFresh, addedUp: true},
		"a clock that went back": {age: -time.Hour, addedUp: true},
	} {
		c.Claim(-1, replica.Claim{})
		c.logSpace = step.logs
		c.noteSum(step.noted)
		before := time.Now().Add(-step.age)
		if err := os.Chtimes(filepath.Join(c.dir, summedName), before, before); err != nil {
			t.Fatal(err)
		}
		others := c.Claim(-1, step.claim)
		isHeldUp := !step.addedUp && time.Since(before) >= sumFresh
		if addedUp := others == (replica.Claim{Owed: fewClaims}); addedUp != step.addedUp && !isHeldUp {
			t.Errorf("%s: the others are %+v", name, others)
		}
		if info, err := os.Stat(sum); err != nil || info.Size() < step.claim.Total() {
			t.Errorf("%s is not in the sum: %v", name, err)
		}
	}
}

func TestASlowSyncEndsWithItsFault(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir()}
	if err := hostnet.ReplaceJSON(chip.FaultsFile(), hostnet.Faults{SlowDisks: map[int]time.Duration{0: time.Hour}}); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- ProbeDisk(chip) }()
	select {
	case <-ended:
		t.Fatal("the sync is not slow")
	case <-time.After(500 * time.Millisecond):
	}
	if err := hostnet.ReplaceJSON(chip.FaultsFile(), hostnet.Faults{}); err != nil {
		t.Fatal(err)
	}
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Fatal("the sync outlasts its fault")
	}
}

// A Mac's shared folder says this of itself.
func TestFreeRoomIsCountedInFragments(t *testing.T) {
	disk := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4 << 10, Blocks: 512, Bavail: 256}
	if free := freeIn(&disk, true); free != 1<<20 {
		t.Errorf("256 blocks of 4 KiB are taken for %d bytes", free)
	}
}
