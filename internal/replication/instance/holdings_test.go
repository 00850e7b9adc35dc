package instance

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
)

func TestOnlyLivingInstancesHoldMemory(t *testing.T) {
	cfg := Config{Chip: hostnet.Chip{State: t.TempDir()}, Memory: 1 << 30}
	first := newHoldings(cfg).(*holdings)
	cfg.ID++
	second := newHoldings(cfg)
	first.Hold(0, 300<<20)
	first.Hold(1, 200<<20)
	if second.Hold(0, 300<<20); !second.Fits() {
		t.Error("800 MiB do not fit")
	}
	if second.Hold(0, 500<<20); second.Fits() {
		t.Error("1000 MiB fit")
	}
	if first.file.Close(); !second.Fits() {
		t.Error("an instance that has ended still holds memory")
	}
}

func TestInstancesWriteNoFileToSayWhatTheyHold(t *testing.T) {
	cfg := Config{Chip: hostnet.Chip{State: t.TempDir()}, Memory: 1 << 30}
	h := newHoldings(cfg).(*holdings)
	defer h.file.Close()
	h.Hold(0, 300<<20)
	flags, err := unix.FcntlInt(h.file.Fd(), unix.F_GETFL, 0)
	if size := sizeOf(holdingsDir(cfg), "*"); err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY || size != 0 {
		t.Errorf("the file that others read is open with flags %#o (%v), and its folder has %d bytes", flags, err, size)
	}
}

func TestHoldingsAddUpAsTheyGrowAndShrink(t *testing.T) {
	const most = 1 << 30
	state, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	var all []*holdings
	for _, id := range []int{7, 0, 1, 300, 2, 255} {
		h := newHoldings(Config{Chip: hostnet.Chip{State: state}, ID: id, Memory: most}).(*holdings)
		defer h.file.Close()
		all = append(all, h)
	}
	held, sum := make([]int64, len(all)), int64(0)
	for range 500 {
		i, bytes := random.IntN(len(all)), random.Int64N(4)*random.Int64N(most/4)
		all[i].Hold(0, bytes)
		held[i], sum = bytes, sum-held[i]+bytes
		for j, h := range all {
			if others := heldBeside(h.cfg, holdingsFile(h.cfg)); others != sum-held[j] || h.Fits() != (sum <= mostHeld(h.cfg)) {
				t.Fatalf("of %v, instance %d sees %d beside its own, and that it fits: %v", held, h.cfg.ID, others, h.Fits())
			}
		}
	}
}
