package cores

import (
	"testing"
	"time"
)

func TestReplaysRushOnlyWhileTheyAreFew(t *testing.T) {
	keepers := [2]*Claimant{{send: heard}, {send: heard}}
	a := NewArbiter(2*rushPart, 64)
	for _, step := range []struct {
		replays [2]int
		want    [2]Word
	}{
		{[2]int{1, 1}, [2]Word{MayRush, MayRush}},
		{[2]int{1, 2}, [2]Word{MayGo, MayGo}},
		{[2]int{0, 2}, [2]Word{MayGo, MayRush}},
		{[2]int{0, 0}, [2]Word{MayGo, MayGo}},
	} {
		for i, replays := range step.replays {
			a.Update(time.Now(), keepers[i], Claim{Replays: replays})
		}
		if got := [2]Word{keepers[0].told, keepers[1].told}; got != step.want {
			t.Errorf("with %v replays, the keepers are told %q, and not %q", step.replays, got, step.want)
		}
	}
}
