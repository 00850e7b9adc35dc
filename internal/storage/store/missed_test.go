package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/harness/seeds"
)

// Here the jobs that keep a product on the chip have any of the layouts, and the last may be another store's.
func TestTheLastMakeIsACleanBuildOnTheChipThroughAnyStore(t *testing.T) {
	all := slices.Collect(seeds.Each(24))
	if _, only := seeds.Only(); !only {
		all = append(all, 71, 141, 227, 279, 316) // these have ended stale
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorkshop(t, 2+seed%2)
			w.Rand, w.inTmp, w.lasting = rand.New(rand.NewPCG(seed, 3)), new(item), true
			w.watched, w.nosy, w.byClock = true, seed%4 == 1, true
			w.play()
			was := *w.inTmp
			if clean := madeOf(w.read(), tmpFrom); was.text != clean {
				t.Errorf("the product in /tmp is %s, and a clean build makes %s", was.text, clean)
			}
		})
	}
}
