package cores

import (
	"testing"

	"rookery/internal/machine"
)

func TestABoundLoopGoesWithItsTurn(t *testing.T) {
	for _, c := range []struct {
		home, turn int
		since      int64
		want       Range
	}{
		{1, 2, 0, Only(2)}, {1, 7, turnMemory - 1, Only(7)}, {1, 7, turnMemory, Range{1, 4}},
		{4, Any, 0, Range{1, 4}}, {5, Any, 0, Range{5, 8}}, {Any, 2, 0, Range{}},
	} {
		m := Manners{home: c.home}
		if got := m.coresBeside(c.turn, c.since); got != c.want {
			t.Errorf("%+v: the loop is on cores %v", c, got)
		}
	}
}

func TestNeighboursAreDealtApart(t *testing.T) {
	seen := map[Range]bool{}
	for kernel := range 8 {
		m := Manners{Cores: 32, Place: func() (int, int) { return kernel, 256 }}
		full := Situation{Paced: true, Load: Load{Busy: 1}}
		seen[m.Decide(full).Cores] = true
	}
	if len(seen) != 8 {
		t.Errorf("the first eight kernels have the cores %v", seen)
	}
}

func TestThreadsThatAreBehindOnAPunctualHostWithholdNoTurns(t *testing.T) {
	for lateness, want := range map[int64]bool{crowdedLateness / 10: false, crowdedLateness: true} {
		var m Manners
		m.Decide(Situation{Load: Load{Lateness: lateness}})
		if got := m.Claim(machine.Hints{Behind: true}).Behind; got != want {
			t.Errorf("with timers %d ns late, the claim says behind: %t", lateness, got)
		}
	}
}
