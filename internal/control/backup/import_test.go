package backup

import (
	"slices"
	"strings"
	"testing"

	"rookery/internal/kernel/proc"
)

func TestOnlyAnAbridgedCommandPassesForTheWholeOne(t *testing.T) {
	whole := []string{"cc", "-o", strings.Repeat("long", 10), "", "last"}
	for room := 1; room < 80; room++ {
		if listed := proc.Abridge(whole, room); !slices.Equal(unabridged(listed, whole), whole) {
			t.Errorf("%q does not pass", listed)
		}
	}
	for _, listed := range [][]string{nil, {"c", "-o"}, {"cc", "-p"}, append(slices.Clone(whole), "more")} {
		if slices.Equal(unabridged(listed, whole), whole) {
			t.Errorf("%q passes", listed)
		}
	}
}
