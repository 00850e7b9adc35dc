package test

import (
	"os"
	"testing"
)

// Each story moves times to have something built again, and that must leave nothing else stale.
func TestWhatIsMovedForMakeHidesNoEdit(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	const recipes = `printf 'format:\n\tsed -i s/old/new/ b.c a.c\nset:\n\techo new >a.c\n' >>p/Makefile; echo old >p/b.c`
	// relinkDuring has a link lead elsewhere out of the folder, so that all which the job has built is in doubt.
	relinkDuring := func(w workplace, script string) {
		w.sh("ln -s /etc/one p/link")
		id := w.held(0, p, script)
		w.sh("ln -sfn /etc/other p/link")
		w.by(0, "attach", id)
	}
	playStories(t, map[string]func(w workplace){
		"n168 the host points a link to its stale product": func(w workplace) {
			w.sh("ln -s Makefile p/link; make -sC p; sleep 0.02; echo new >p/a.c")
			w.job(0, p, "echo >log")
			w.sh("ln -sfn one p/link")
			w.builds(0, p, "new")
		},
		"n168 a job does": func(w workplace) {
			w.sh("ln -s Makefile p/link; make -sC p; sleep 0.02; echo new >p/a.c")
			w.job(0, p, "echo >log")
			w.job(0, p, "ln -sfn one link")
			w.builds(0, p, "new")
		},
		"n168 the host does during a job": func(w workplace) {
			w.sh("ln -s Makefile p/link; make -sC p; sleep 0.02; echo new >p/a.c")
			id := w.held(0, p, "echo >log")
			w.sh("ln -sfn one p/link")
			w.by(0, "attach", id)
			w.builds(0, p, "new")
		},
		"n169 one of a recipe's edits meets a conflict": func(w workplace) {
			w.sh(recipes)
			w.builds(0, p, "old")
			open := must(os.OpenFile(w.dir+"/p/b.c", os.O_WRONLY, 0))(w.t)
			w.job(0, p, "make -s format")
			open.Close()
			w.builds(0, p, "new")
		},
		"n169 a recipe edits what the host has built from": func(w workplace) {
			w.sh(recipes + "; make -sC p")
			relinkDuring(w, "make -s format")
			w.builds(0, p, "new")
		},
		"n169 a recipe writes a source without reading it": func(w workplace) {
			w.sh(recipes)
			w.builds(0, p, "old")
			relinkDuring(w, "make -s set")
			w.builds(0, p, "new")
		},
		"n170 some file is dated 1970": func(w workplace) {
			w.sh("touch -d @0 p/README")
			relinkDuring(w, "make -s")
			w.sh("echo new >p/a.c")
			w.builds(0, p, "new")
		},
		"n170 and the next job is another store's": func(w workplace) {
			w.sh("touch -d @0 p/README")
			w.builds(0, p, "old")
			w.sh("echo new >p/a.c; touch -d yesterday p/a.c")
			w.builds(1, p, "new")
		},
		"n170 the source is": func(w workplace) {
			w.job(0, p, "echo older >a.c; make -s")
			w.sh("echo new >p/a.c; touch -d @0 p/a.c")
			w.builds(0, p, "new")
		},
	})
}
