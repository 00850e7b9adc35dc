package replica

import "testing"

func TestNoRateMakesAWindowEndless(t *testing.T) {
	if length := new(windows).nextLength(&progress{rate: 1000}, false); length > 1<<32 {
		t.Errorf("an heir would have to run %d ticks blind", length)
	}
}
