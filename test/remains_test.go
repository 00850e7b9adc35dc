package test

import "testing"

func TestNothingPassesForMadeFromTheFileThatTheHostKeeps(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	const half = "sleep 0.02; (echo half; exec sleep 100) >a.c 2>&1 & until grep -q half a.c; do :; done; "
	playStories(t, map[string]func(w workplace){
		"n152 a product that no recipe wrote": func(w workplace) {
			w.sh("make -sC p; rm p/two")
			w.fails(p, half+"cat a.c >one; cat a.c >two")
			w.builds(0, p, "old")
			w.sh("grep -qx half p/one.rookery; grep -qx half p/two.rookery")
		},
		"n152 a product that the job had read first": func(w workplace) {
			w.sh("make -sC p")
			w.fails(p, "grep -r . . >/dev/null; "+half+"make -s")
			w.builds(0, p, "old")
		},
		"n152 a source that a recipe wrote without reading it": func(w workplace) {
			w.sh(`cd p; echo old >b.c; printf 'three: b.c\n\tcat b.c >three\nset:\n\techo new >b.c\n' >>Makefile; make -s three`)
			w.fails(p, half+"make -s set")
			w.job(0, p, "make -s three; cmp b.c three")
		},
		"n152 what is compiled, moved or made from other files keeps its name": func(w workplace) {
			w.sh(`make -sC p; echo text >p/notes; printf 'one: a.c\n\tprintf "\\177ELF" | cat - a.c >one\n' >p/compile.mk`)
			w.fails(p, half+"cat notes >copy; mv notes moved; make -sf compile.mk")
			w.sh("cmp p/copy p/moved; grep -q half p/one")
			w.builds(0, p, "old")
		},
	})
}
