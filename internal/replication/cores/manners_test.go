package cores

import "testing"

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
