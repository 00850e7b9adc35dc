package instance

import (
	"slices"
	"testing"
)

type fakeEngine struct{ replaying, standsBy bool }

func (e *fakeEngine) Replaying() bool { return e.replaying }
func (e *fakeEngine) StandsBy() bool  { return e.standsBy }

func TestReplaysTakeTurns(t *testing.T) {
	const places, start = 2, 100 * longestAdmitted
	engines := []*fakeEngine{{true, true}, {true, false}, {true, false}, {true, false}, {false, true}, {true, true}}
	var runners []*runner
	for range engines {
		runners = append(runners, new(runner))
	}
	expect := func(at, wantNext int64, want ...int) {
		t.Helper()
		next := admit(runners, func(r *runner) candidate { return engines[slices.Index(runners, r)] }, places, at)
		var got []int
		for i, r := range runners {
			if r.began != 0 {
				got = append(got, i)
			}
		}
		if !slices.Equal(got, want) || next != wantNext {
			t.Errorf("engines %v have begun, and the next may at %d; want %v and %d", got, next, want, wantNext)
		}
	}
	expect(start, start+longestAdmitted, 1, 2, 4)
	engines[1].replaying = false
	expect(start+1, start+longestAdmitted, 1, 2, 3, 4)
	expect(start+longestAdmitted, start+1+longestAdmitted, 0, 1, 2, 3, 4) // engine 2 is stuck
}
