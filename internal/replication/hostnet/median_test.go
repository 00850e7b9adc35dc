package hostnet

import (
	"testing"
	"time"
)

func TestNoOneHostMovesTheDateForward(t *testing.T) {
	const fast = int64(10 * time.Minute)
	c := &clocks{ahead: map[int]int64{}}
	expect := func(when string, want Offset) {
		t.Helper()
		if c.date != want {
			t.Errorf("%s, the date is %+v, and should be %+v", when, c.date, want)
		}
	}
	c.heard(0, fast, 0, 0)
	c.lost(1)
	expect("on a fast host that has heard no other", Offset{})
	c.heard(1, 0, 0, 0)
	expect("with one other", Offset{0, true})
	c.heard(2, -fast, 0, 0)
	expect("with a slow one too", Offset{0, true})
	c.heard(1, fast, 0, fast)
	expect("after an answer that was long on its way", Offset{0, true})
	c.lost(1)
	c.lost(2)
	c.heard(0, fast, 0, 0)
	expect("alone again", Offset{0, true})

	c = &clocks{ahead: map[int]int64{0: fast}, selfSufficient: true}
	c.lost(1)
	expect("on a host that needs no other", Offset{fast, true})
}
