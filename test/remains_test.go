package test

import (
	"regexp"
	"testing"
)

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
		"n212 a job whose results are set aside is no success": func(w workplace) {
			const server = "mkfifo /tmp/call /tmp/answer /tmp/idle; (echo half; read x </tmp/call; echo more; echo >/tmp/answer; read x </tmp/idle) >a.c 2>&1 & "
			id := w.by(0, "exec", "--dir", "p", "--detach", "sh", "-c", server+"until grep -q half a.c; do :; done; cat a.c >one")
			ended := regexp.MustCompile(`(?m)^` + id + ` +finished`)
			if !eventually(func() bool { return ended.MatchString(w.by(0, "jobs")) }) {
				w.t.Fatal("the job does not end")
			}
			w.job(0, "", "echo >/tmp/call; read x </tmp/answer")
			attach := w.client(w.stores[0], "attach", id)
			if said, _ := attach.CombinedOutput(); attach.ProcessState.ExitCode() != 125 {
				w.t.Errorf("the job ended with %d: %s", attach.ProcessState.ExitCode(), said)
			}
			w.sh("grep -qx half p/one.rookery")
			w.builds(0, p, "old")
		},
		"n152 what is compiled, moved or made from other files keeps its name": func(w workplace) {
			w.sh(`make -sC p; echo text >p/notes; printf 'one: a.c\n\tprintf "\\177ELF" | cat - a.c >one\n' >p/compile.mk`)
			w.fails(p, half+"cat notes >copy; mv notes moved; make -sf compile.mk")
			w.sh("cmp p/copy p/moved; grep -q half p/one")
			w.builds(0, p, "old")
		},
	})
}

func TestMakeSeesAnEditBeneathAProductOnTheChip(t *testing.T) {
	t.Parallel()
	const p, both = "--dir p", "--dir p --mount in:/in"
	inTmp := func(name string) string {
		return "mkdir -p /tmp/" + name + "; make -sC /tmp/" + name + " -f $PWD/Makefile VPATH=$PWD"
	}
	builds := func(w workplace, client int, folders, name string) {
		w.t.Helper()
		expect(w.t, "the target", w.job(client, folders, inTmp(name)+"; cat /tmp/"+name+"/one"), "new")
		w.job(client, folders, inTmp(name)+" -q one two")
	}
	stories := map[string]func(w workplace){
		"n103 a job that overlaps makes the source from another folder": func(w workplace) {
			w.sh("mkdir in; echo new >in/text")
			id := w.held(0, both, inTmp("overlap"))
			w.job(0, both, "cat /in/text >a.c")
			w.by(0, "attach", id)
			builds(w, 0, both, "overlap")
		},
		"n103 a job that edits is collected last, and the next is another store's": func(w workplace) {
			id := w.ran(0, p, "echo new >a.c")
			w.job(0, p, inTmp("late"))
			w.by(0, "attach", id)
			builds(w, 1, p, "late")
		},
		"n103 the job that has missed the edit is never collected": func(w workplace) {
			id := w.by(0, "exec", "--dir", "p", "--detach", "sh", "-c", "until rm /tmp/edited 2>/dev/null; do sleep 0.02; done; "+inTmp("absent")+"; touch /tmp/built")
			w.sh("echo new >p/a.c")
			w.job(0, "", "touch /tmp/edited; until rm /tmp/built 2>/dev/null; do sleep 0.02; done")
			builds(w, 0, p, "absent")
			w.by(0, "attach", id)
		},
		"n113 a link is pointed elsewhere": func(w workplace) {
			w.sh("cd p; mv a.c v1; echo new >v2; ln -s v1 a.c")
			id := w.held(0, p, inTmp("link"))
			w.sh("ln -sfn v2 p/a.c")
			w.by(0, "attach", id)
			builds(w, 0, p, "link")
		},
		"a stale product that was raised along, and then given a mode, is still built": func(w workplace) {
			w.sh("mkdir in; echo new >in/text; touch p/notes")
			id := w.held(0, both, "cat notes >/tmp/mode")
			w.job(0, both, "cat /in/text >notes; sleep 0.02; echo old >one; echo old >two; sleep 0.02; cat /in/text >a.c")
			w.by(0, "attach", id)
			w.job(0, both, "chmod +x one two")
			w.job(0, both, "make -s; cmp a.c one")
		},
	}
	for name, next := range map[string]struct {
		client  int
		folders string
	}{"store": {1, "--mount p:/src:ro --cwd /src"}, "folder": {0, "--dir . --cwd p"}} {
		stories["n103 the next job has another "+name] = func(w workplace) {
			id := w.held(0, p, inTmp(name))
			w.sh("echo new >p/a.c")
			w.by(0, "attach", id)
			builds(w, next.client, next.folders, name)
		}
	}
	playStories(t, stories)
}

func TestWhatTheHostHasBuiltIsLeftInOrder(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	formatWhile := func(w workplace, reads, build string) {
		w.sh(`echo one >p/notes; printf 'format:\n\tsed -i 1cnew a.c\n' >p/format.mk; ` + build)
		id := w.held(0, p, "cat "+reads+" >/dev/null; make -sf format.mk")
		w.sh("echo later >p/notes; sleep 0.02; " + build + "; echo more | tee -a p/one >>p/two")
		w.by(0, "attach", id)
		w.sh("make -sC p; grep -qx new p/one")
	}
	playStories(t, map[string]func(w workplace){
		"n151 a recipe edits while the host edits and builds texts": func(w workplace) { formatWhile(w, "notes", "make -sC p") },
		"n151 or compiles what the job has read": func(w workplace) {
			formatWhile(w, "notes one two", `printf '\177ELF' | tee p/one >p/two`)
		},
		"e2 a file with an old time does not keep a product from being dated before a directory": func(w workplace) {
			w.sh(`cd p; mkdir d; printf 'list: d\n\tls d >list\n' >Makefile; make -s; sleep 0.02; touch d/old`)
			id := w.held(0, p, "cat list; make -s")
			w.sh("rm p/d/old; touch -d yesterday notes; mv notes p")
			w.by(0, "attach", id)
			w.sh("make -sC p; test ! -s p/list")
		},
		"n4 a product is put back after a job that changed nothing": func(w workplace) {
			w.sh("make -sC p; cp p/one p/two .; touch -d yesterday one two; sleep 0.02; echo new >p/a.c; sleep 0.02; make -sC p")
			w.job(0, p, "make -s")
			w.sh("cp -p one two p")
			w.builds(0, p, "new")
		},
		"n4 a source is, beneath products on the host and on the chip": func(w workplace) {
			const onChip = "mkdir -p /tmp/back; make -sC /tmp/back -f /job/Makefile VPATH=/job; cat /tmp/back/one"
			w.sh("make -sC p")
			w.job(0, p, "make -s; cat a.c >/dev/null")
			w.sh("echo new >p/a.c; touch -d yesterday p/a.c")
			w.builds(0, p, "new")
			w.sh("mkdir q; cp p/Makefile q; sleep 0.02; echo old >q/a.c")
			w.job(0, "--dir q", onChip)
			w.sh("echo new >q/a.c; touch -d yesterday q/a.c")
			expect(w.t, "the target", w.job(0, "--dir q", onChip), "new")
		},
	})
}

func TestMakeSeesAnEditBeneathADirectory(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	during := func(w workplace, script string) {
		id := w.held(0, p, "make -s")
		w.sh(script)
		w.by(0, "attach", id)
	}
	builds := func(w workplace, client int) {
		w.t.Helper()
		expect(w.t, "the target", w.job(client, p, "make -s; cat out/a"), "new")
		w.job(client, p, "make -q")
	}
	stories := map[string]func(w workplace){
		"n184 a job that overlaps edits after the build": func(w workplace) {
			id := w.held(0, p, "echo new >in/a")
			w.job(0, p, "make -s")
			w.by(0, "attach", id)
			builds(w, 0)
		},
		"n184 a link is changed": func(w workplace) {
			during(w, "ln -sfn v2 p/in")
			builds(w, 0)
		},
		"n184 the next job is another store's": func(w workplace) {
			during(w, "echo new >p/in/a")
			builds(w, 1)
		},
		"n184 the next make is the host's, and the directory was there": func(w workplace) {
			w.sh("make -sC p; sleep 0.02; echo older >p/in/a")
			during(w, "echo new >p/in/a")
			w.sh("make -sC p; grep -qx new p/out/a")
		},
		"a directory that has new names is not dated before what is made from them": func(w workplace) {
			w.sh(`cd p; mkdir out; printf 'list: out\n\tls out >list\n' >>Makefile; sleep 0.02; touch in/a`)
			id := w.held(0, p, "make -s list -o out; make -s")
			w.sh("echo new >p/in/a")
			w.by(0, "attach", id)
			w.sh("make -sC p list -o in/a; grep -qx a p/list")
		},
	}
	for name, story := range stories {
		stories[name] = func(w workplace) {
			w.sh(`cd p; mkdir v1 v2; echo old >v1/a; echo new >v2/a; ln -s v1 in; printf 'out: in/a\n\tmkdir -p out; cat $< >out/a; touch out\n' >Makefile`)
			story(w)
		}
	}
	playStories(t, stories)
}

func TestAnOldTimeLeavesOtherResultsYoung(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	stories := map[string]func(w workplace){}
	for who, does := range map[string]func(w workplace, script string){
		"the host": func(w workplace, script string) { w.sh("cd p; " + script) },
		"a job":    func(w workplace, script string) { w.job(0, p, script) },
	} {
		stories["n195 "+who+" copies an old file with its time"] = func(w workplace) {
			w.sh("echo new >p/default; touch -d '1 year ago' p/default")
			w.job(0, p, "echo older >a.c; make -s")
			w.job(0, p, "echo results >today")
			does(w, "cp -p default a.c")
			expect(w.t, "what is old", w.job(0, p, "find today -mtime +30"), "")
			w.builds(0, p, "new")
		}
	}
	playStories(t, stories)
}
