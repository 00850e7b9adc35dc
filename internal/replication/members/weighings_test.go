package members

import (
	"slices"
	"testing"
	"time"
)

func TestWeightsThatKeepChangingStandForLonger(t *testing.T) {
	var w Weighings
	now := time.Now()
	if w.AreFresh(now) {
		t.Error("the first weights cannot change")
	}
	change := func() (minutes int) {
		for w.Note(now); w.AreFresh(now); minutes++ {
			now = now.Add(time.Minute)
		}
		return minutes
	}
	stands := []int{change(), change(), change(), change(), change(), change()}
	now = now.Add(time.Hour)
	if stands = append(stands, change()); !slices.Equal(stands, []int{1, 2, 4, 8, 16, 16, 1}) {
		t.Errorf("they have stood for %v minutes", stands)
	}
}
