package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"

	"rookery/internal/harness/seeds"
)

// hostMake builds by the host's own times.
func (w *workshop) hostMake() {
	w.Log("make on the host")
	for _, r := range rules {
		files := w.read()
		target, made := files[r.target]
		if !made || slices.ContainsFunc(r.from, func(name string) bool { return files[name].mtime > target.mtime }) {
			w.tick()
			check(w, os.WriteFile(w.top+"/"+r.target, []byte(w.head+madeOf(files, r.from)), 0o600))
		}
	}
	w.tick()
}

// leaveNoTrace puts a copy with no extended attributes in the folder's place, and takes a new store.
func (w *workshop) leaveNoTrace() {
	w.Log("copy with the times alone")
	check(w, os.Rename(w.top, w.aside+"/was"))
	check(w, exec.Command("cp", "-r", "--preserve=timestamps", w.aside+"/was", w.top).Run())
	w.stores = []Store{must(Open(w.TempDir()))}
}

// These stories begin with a folder that the host has built, and all their jobs read everything.
func TestTheLastMakeIsACleanBuildOfWhatTheHostBegan(t *testing.T) {
	all := slices.Collect(seeds.Each(24))
	if _, only := seeds.Only(); !only {
		all = append(all, 79, 105, 162, 290, 354, 400, 433, 820, 2273, 4281, 4773) // these have ended stale
	}
	for _, seed := range all {
		for name, vary := range map[string]func(w *workshop){
			"":          func(*workshop) {},
			" piped":    func(w *workshop) { w.piped = true },
			" compiled": func(w *workshop) { w.head = "\x7fELF" },
		} {
			t.Run(fmt.Sprint(seed, name), func(t *testing.T) {
				t.Parallel()
				w := newWorkshop(t, seed%2)
				w.Rand = rand.New(rand.NewPCG(seed, 1))
				vary(w)
				w.playWithHost(seed)
			})
		}
	}
}

func (w *workshop) playWithHost(seed uint64) {
	w.watched, w.nosy, w.jobsEdit, w.outputsReturn, w.byClock = true, true, true, false, true
	if seed%6 < 4 {
		w.layouts = layouts[seed/6%3:][:1]
	}
	w.hostMake()
	for range 4 + w.IntN(12) {
		switch choice := w.IntN(10); {
		case choice == 0 && (len(w.running) == 0 || w.head != ""): // what else the host builds during a job passes for an edit
			w.hostMake()
		case choice == 1:
			w.Log("replace src/notes with an old time")
			w.put("src/notes", w.version(), w.longAgo())
		default:
			w.step()
		}
	}
	if w.finish(); seed%6 < 2 {
		w.leaveNoTrace()
	}
	w.lastMake()
}
