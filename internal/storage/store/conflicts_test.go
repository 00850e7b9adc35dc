package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"rookery/internal/harness/seeds"
)

// In these stories a job is nearly always under way, names come and go often, and conflicts leave files behind.
func TestTheLastMakeIsACleanBuildAfterConflicts(t *testing.T) {
	all := slices.Collect(seeds.Each(24))
	if _, only := seeds.Only(); !only {
		all = append(all, 778) // this has ended stale
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorkshop(t, 3)
			w.Rand, w.watched, w.nosy, w.keepsBoth = rand.New(rand.NewPCG(seed, 4)), true, seed%2 == 0, true
			w.jobsEdit = seed%5 == 0
			if seed%4 < 3 {
				w.layouts = layouts[seed%4:][:1]
			}
			w.running = append(w.running, w.begin("all"))
			for range 3 + w.IntN(8) {
				if w.IntN(4) > 0 {
					w.step()
					continue
				}
				name := fmt.Sprint("src/lib/", w.IntN(2))
				if w.Log("add or remove", name); os.Remove(w.top+"/"+name) != nil {
					w.put(name, "", 0)
				}
				w.tick()
			}
			w.finish()
			w.lastMake()
		})
	}
}
