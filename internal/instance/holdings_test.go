package instance

import "testing"

func TestOnlyLivingInstancesHoldMemory(t *testing.T) {
	cfg := Config{Chip: Chip{State: t.TempDir()}, Memory: 1 << 30}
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
