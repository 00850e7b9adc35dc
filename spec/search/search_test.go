package search

import (
	"slices"
	"strings"
	"testing"
)

// Three counters, each of which goes up to 19. They lie far apart, so that a block needs long distances.
type counters [3][203]uint8

func counting(bad [3]uint8) *Model[counters] {
	return &Model[counters]{
		Next: func(x *Stepper[counters]) {
			for i := range uint8(3) {
				if x.From[i][202] < 19 {
					x.Try(Step{Format: "%s %d", Word: "raise", A: i}, func(c *counters) { c[i][202]++ })
				}
			}
		},
		Settle: func(c *counters) string {
			if [3]uint8{c[0][202], c[1][202], c[2][202]} == bad {
				return "bad"
			}
			return ""
		},
	}
}

func TestEveryStateIsCountedOnce(t *testing.T) {
	m := counting([3]uint8{20})
	if r := m.Check(); !r.Holds() || r.States != 20*20*20 {
		t.Errorf("%v, want 20³ states", r)
	}
	m.Key = func(c *counters) Fingerprint { return Symmetric(c[:], new(uint8)) }
	if r := m.Check(); !r.Holds() || r.States != 22*21*20/6 {
		t.Errorf("with symmetry: %v, want as many states as there are multisets", r)
	}
}

func TestCounterexampleIsShortestAndRepeats(t *testing.T) {
	for _, bad := range [][3]uint8{{1, 0, 0}, {10, 19, 7}, {19, 19, 19}} {
		r := counting(bad).Check()
		var got [3]uint8
		for _, step := range r.Trace {
			got[step.A]++
		}
		if r.Fault != "bad" || got != bad || !strings.Contains(r.String(), "\n    raise 0") {
			t.Errorf("%v, want a way to %v", r, bad)
		}
		if !slices.Equal(r.Trace, counting(bad).Check().Trace) {
			t.Errorf("two searches for %v found different ways", bad)
		}
	}
}

func TestStateMustBePlainBytes(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a state with a pointer was accepted")
		}
	}()
	(&Model[struct{ p *int }]{Next: func(*Stepper[struct{ p *int }]) {}}).Check()
}
