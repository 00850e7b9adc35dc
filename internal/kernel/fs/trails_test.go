package fs

import (
	"math/rand/v2"
	"testing"
)

func TestACompactedTrailGivesTheSameEnds(t *testing.T) {
	t.Parallel()
	names := []trailName{{Name: "a"}, {Name: "b"}, {Name: "c"}, {}}
	random := rand.New(rand.NewPCG(1, 2))
	var whole, compact []trailStep
	for date := range int64(300) {
		step := trailStep{From: names[random.IntN(3)], To: names[random.IntN(4)], At: date + 1}
		whole, compact = append(whole, step), compactTrail(append(compact, step))
		for since := range date + 1 {
			for _, name := range names[:3] {
				ask := askTrail{From: name, Since: since}
				want, _ := ask.follow(whole)
				if got, _ := ask.follow(compact); got != want {
					t.Fatalf("after %d steps, %+v ends at %+v, not %+v", len(whole), ask, got, want)
				}
			}
		}
	}
}

func TestANameThatComesAndGoesTakesOneStep(t *testing.T) {
	t.Parallel()
	var trail []trailStep
	for date := range int64(100) {
		trail = append(trail, trailStep{From: trailName{Name: "lock"}, At: date})
	}
	if got := compactTrail(trail); len(got) != 1 || got[0].At != 99 {
		t.Errorf("the trail is %+v", got)
	}
}
