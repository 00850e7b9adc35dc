package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/storage/image"
)

// In these stories one product stays on the chip, where no store sees it, and jobs that change no folder are noted too.
func TestTheLastMakeIsACleanBuildOfWhatStaysOnTheChip(t *testing.T) {
	for seed := range seeds.Each(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorkshop(t, 2)
			w.Rand, w.layouts, w.inTmp = rand.New(rand.NewPCG(seed, 2)), layouts[seed%3:][:1], new(item)
			w.watched, w.nosy, w.byClock = true, seed%4 == 1, true
			w.play()
			was := *w.inTmp
			if clean := madeOf(w.read(), tmpFrom); was.text != clean {
				t.Errorf("the product in /tmp is %s, and a clean build makes %s", was.text, clean)
			}
			again := w.begin("all")
			if w.run(again); len(again.changed) > 0 || *w.inTmp != was {
				t.Error("a second make has something to do")
			}
		})
	}
}

// A client is killed when some of a job's files are in place, or is still at work when the next job begins.
func TestAFileThatWasNotReplacedDoesNotPassForBuilt(t *testing.T) {
	for _, edits := range []bool{false, true} {
		for arrived := range 1 << 4 {
			t.Run(fmt.Sprintf("edits %v, arrived %04b", edits, arrived), func(t *testing.T) {
				t.Parallel()
				w := newWorkshop(t, 2)
				w.layouts, w.watched = layouts[:1], true
				w.hostMake()
				check(t, os.WriteFile(w.top+"/src/b.c", []byte(w.version()), 0o600))
				w.tick()
				j := w.begin("all")
				if edits {
					j.write("src/a.c", w.version())
				}
				w.run(j)
				for _, name := range j.changed {
					f := j.files[name]
					j.job.Visits[0].Outputs = append(j.job.Visits[0].Outputs, Output{
						Path: name, Type: image.Regular, Size: int64(len(f.text)), Host: f.mtime, Shown: f.mtime, Changed: f.mtime, Built: name != "src/a.c",
					})
				}
				check(t, w.stores[0].Expect(j.job))
				for i, name := range j.changed {
					if arrived&(1<<i) != 0 {
						w.put(name, j.files[name].text, j.files[name].mtime)
					}
				}
				time.Sleep(coarseTick)
				w.lastMake()
				again := w.begin("all")
				if w.run(again); len(again.changed) > 0 {
					t.Error("a second make has something to do")
				}
			})
		}
	}
}
