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
