package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
)

// workplace has a folder p, with a source and two targets, and two clients that each have a store of their own.
type workplace struct {
	t      *testing.T
	dir    string
	client func(store, command string, args ...string) *exec.Cmd
	stores [2]string
}

func (w workplace) sh(script string) {
	w.t.Helper()
	onHost(w.t, w.dir, "sleep 0.02; "+script+"; sleep 0.02") // a file system's clock has ticks
}

func (w workplace) by(client int, command string, args ...string) string {
	w.t.Helper()
	cmd := w.client(w.stores[client], command, args...)
	cmd.Dir = w.dir
	return strings.TrimSpace(run(w.t, cmd))
}

func (w workplace) job(client int, folders, script string) string {
	w.t.Helper()
	return w.by(client, "exec", append(strings.Fields(folders), "sh", "-ec", script)...)
}

// fails runs a job that leaves a process at work.
func (w workplace) fails(folders, script string) {
	w.t.Helper()
	cmd := w.client(w.stores[0], "exec", append(strings.Fields(folders), "sh", "-c", script)...)
	cmd.Dir = w.dir
	if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 125 {
		w.t.Fatalf("the job ended with %d: %s", cmd.ProcessState.ExitCode(), said)
	}
}

// held gives a job its folders. It runs when it is attached to.
func (w workplace) held(client int, folders, script string) (id string) {
	w.t.Helper()
	return w.by(client, "exec", append(strings.Fields(folders), "--detach", "sh", "-c", "read line; "+script)...)
}

// ran returns once a job has run its script. Its files stay on the chip until it is attached to.
func (w workplace) ran(client int, folders, script string) (id string) {
	w.t.Helper()
	id = w.by(client, "exec", append(strings.Fields(folders), "--detach", "sh", "-c", script+"; touch /tmp/ran")...)
	w.job(client, "", "until rm /tmp/ran 2>/dev/null; do sleep 0.02; done")
	return id
}

// withoutAttributes moves p to a file system that holds no extended attributes.
func (w workplace) withoutAttributes() {
	w.sh("mv p was; mkdir p")
	if err := unix.Mount("ramfs", w.dir+"/p", "ramfs", 0, "mode=700"); err != nil {
		w.t.Skip(err)
	}
	w.t.Cleanup(func() { _ = unix.Unmount(w.dir+"/p", unix.MNT_DETACH) })
	w.sh("cp was/* p")
}

// builds wants make to leave both targets with that text, and then to have nothing to do.
func (w workplace) builds(client int, folders, want string) {
	w.t.Helper()
	expect(w.t, "the targets", w.job(client, folders, "make -s; cat one two | xargs"), want+" "+want)
	w.job(client, folders, "make -q one two")
}

func TestNoEditIsLostToMake(t *testing.T) {
	t.Parallel()
	const p, apart = "--dir p", "--dir build --mount p:/src:ro"
	const backdate = "echo new >p/a.c; touch -d '1 hour ago' p/a.c"
	const outOfTree = "mkdir build; sed 's,a.c,/src/a.c,' p/Makefile >build/Makefile"
	const elf, compiled = "\x7fELF", `sed -i "s,cat .<,(printf '\\\\177ELF'; &)," p/Makefile`
	const outOfDate, putBack = "make -sC p; sleep 0.02; echo later >p/a.c", "echo old >p/one; touch -d yesterday p/one"
	const generator = "echo 'cat text >a.c' >p/generate; echo new >p/text"
	during := func(w workplace, folders, edit string) {
		id := w.held(0, folders, "make -s")
		w.sh(edit)
		w.by(0, "attach", id)
	}
	stories := map[string]func(w workplace){
		"e2 in a mount": func(w workplace) {
			w.sh(outOfTree)
			during(w, apart, "echo new >p/a.c")
			w.job(0, p, "true")
			w.builds(0, apart, "new")
		},
		"e2 in a subfolder": func(w workplace) {
			during(w, "--dir . --cwd p", "echo new >p/a.c")
			w.builds(0, p, "new")
		},
		"e2 with another folder mounted": func(w workplace) {
			w.sh(outOfTree + "; mkdir q; echo new >q/a.c")
			w.job(0, "--dir q", "true")
			w.builds(0, apart, "old")
			w.builds(0, "--dir build --mount q:/src:ro", "new")
		},
		"e2 with another folder mounted meanwhile": func(w workplace) {
			const other = "--dir build --mount q:/src:ro"
			w.sh(outOfTree + "; mkdir q; echo new >q/a.c")
			id := w.held(0, apart, "make -s")
			w.job(0, other, "true")
			w.by(0, "attach", id)
			w.builds(0, other, "new")
		},
		"e3 by a rename": func(w workplace) {
			w.job(0, p, "echo older >a.c")
			during(w, p, "echo new >p/a.tmp; sleep 0.05; mv p/a.tmp p/a.c")
			w.builds(0, p, "new")
		},
		"e3 in a directory": func(w workplace) {
			w.sh("mkdir p/d; touch p/d/new p/d/old; sed -i 's,a.c,d,; s,cat,ls,' p/Makefile")
			during(w, p, "rm p/d/old")
			w.builds(0, p, "new")
		},
		"e23 with the build collected last": func(w workplace) {
			id := w.held(0, p, "make -s")
			w.job(0, p, "echo new >a.c")
			w.by(0, "attach", id)
			w.builds(0, p, "new")
		},
		"e23 with the edit collected last": func(w workplace) {
			w.sh(outOfTree)
			id := w.by(0, "exec", "--detach", "--dir", "p", "sh", "-c", "echo new >a.c")
			w.builds(0, apart, "old")
			w.by(0, "attach", id)
			w.builds(0, apart, "new")
		},
		"a3 after a job's edit": func(w workplace) {
			w.job(0, p, "sed -i s/old/older/ a.c; make -s")
			w.sh(backdate)
			w.builds(0, p, "new")
		},
		"a3 after an absence": func(w workplace) {
			w.job(0, p, "make -s")
			w.sh("rm p/a.c")
			w.job(0, p, "true")
			w.sh(backdate)
			w.builds(0, p, "new")
		},
		"a3 by a job": func(w workplace) {
			w.job(0, p, "make -s")
			w.job(0, p, "echo new >a.c; touch -d '1 hour ago' a.c")
			w.builds(0, p, "new")
		},
		"m1": func(w workplace) {
			w.job(0, p, "make -s")
			w.sh(backdate)
			w.by(1, "attach", w.held(0, p, "make -s one"))
			w.builds(1, p, "new")
		},
		"m8": func(w workplace) {
			first, second := w.held(0, p, "make -s one"), w.held(1, p, "make -s two")
			w.sh("echo new >p/a.c")
			w.by(1, "attach", second)
			w.by(0, "attach", first)
			w.builds(0, p, "new")
		},
		"m2": func(w workplace) {
			w.job(0, p, "make -s")
			w.sh("mv p/a.c .; echo tried >p/a.c")
			w.job(1, p, "make -s one")
			w.sh("mv a.c p; cp -a p q")
			w.builds(0, "--dir q", "old")
		},
		"m6": func(w workplace) {
			w.sh("mkdir p/lib v2; mv p/a.c p/lib; echo new >v2/a.c; sed -i s,a.c,lib/a.c, p/Makefile")
			w.job(0, p, "make -s")
			w.sh("mv p/lib v1; mv v2 p/lib; touch p/lib/x; rm p/lib/x")
			w.builds(1, p, "new")
		},
		"a3 met by a job that has only the sources": func(w workplace) {
			w.sh(outOfTree)
			w.job(0, p, "echo older >a.c")
			w.builds(0, apart, "older")
			w.sh(backdate)
			w.job(0, p, "true")
			w.builds(0, apart, "new")
		},
		"a3 by a job that has only the sources": func(w workplace) {
			w.sh(outOfTree)
			w.builds(0, apart, "old")
			w.job(0, p, "echo new >a.c; touch -d '1 hour ago' a.c")
			w.builds(0, apart, "new")
			w.job(0, "--dir build --mount p:/src", "echo newer >/src/a.c; touch -d '1 hour ago' /src/a.c; make -sB")
			w.job(0, apart, "make -q one two")
		},
		"a3 in a folder that the host built": func(w workplace) {
			w.sh(compiled + "; make -sC p")
			w.sh("echo later >p/a.c")
			w.job(0, p, "echo older >a.c; make -s")
			w.sh(backdate)
			w.builds(0, p, elf+"new")
		},
		"a3 with a source that a job added late": func(w workplace) {
			w.sh(compiled)
			w.job(0, p, "make -s")
			w.job(0, p, "sed -i s/a.c/b.c/ Makefile; echo older >b.c; make -s")
			w.sh(strings.ReplaceAll(backdate, "a.c", "b.c"))
			w.builds(0, p, elf+"new")
		},
		"a3 leaves a job's edit newer than what the host built": func(w workplace) {
			w.sh("touch -d yesterday p/notes; make -sC p")
			w.job(0, p, "echo one >notes; echo new >a.c")
			w.sh("echo two >p/notes; touch -d '1 hour ago' p/notes")
			w.builds(0, p, "new")
		},
		"e23 with a product that was out of date before the first job": func(w workplace) {
			w.sh(compiled + "; make -sC p")
			w.sh("echo later >p/a.c")
			id := w.held(0, p, "make -s")
			w.job(0, p, "echo new >a.c")
			w.by(0, "attach", id)
			w.builds(0, p, elf+"new")
		},
		"e2 with another folder mounted through another store": func(w workplace) {
			w.sh(outOfTree + "; mkdir q; echo new >q/a.c")
			w.builds(0, apart, "old")
			w.builds(1, "--dir build --mount q:/src:ro", "new")
			w.builds(0, apart, "old")
		},
		"m6 with the top of a mount": func(w workplace) {
			w.sh(outOfTree + "; mkdir q; echo new >q/a.c")
			w.builds(0, apart, "old")
			w.sh("mv p was; mv q p")
			w.builds(1, apart, "new")
		},
		"e2 with a folder mounted over the sources": func(w workplace) {
			w.sh("mkdir p/lib q; mv p/a.c p/lib; echo new >q/a.c; touch -d yesterday q/a.c; sed -i s,a.c,lib/a.c, p/Makefile")
			w.builds(0, p, "old")
			w.builds(0, p+" --mount q:/job/lib:ro", "new")
			w.builds(0, p, "old")
		},
		"an object of the host's is put back": func(w workplace) {
			w.sh(compiled + "; make -sC p; cp -p p/one .")
			w.sh("echo new >p/a.c; make -sBC p")
			w.job(0, p, "touch log")
			w.sh("cp -p one p")
			w.builds(0, p, elf+"new")
		},
		"an object is put back after another store's job has edited its source": func(w workplace) {
			w.sh(compiled)
			w.job(0, p, "make -s")
			w.job(0, p, "echo new >a.c; make -s")
			w.sh(`printf '\177ELFold' >p/one; touch -d yesterday p/one`)
			w.builds(1, p, elf+"new")
		},
		"another store leaves a job's edit newer than what the host compiled": func(w workplace) {
			w.sh(compiled + "; make -sC p")
			w.job(0, p, "echo new >a.c")
			w.sh("echo two >p/notes; touch -d '1 hour ago' p/notes")
			w.builds(1, p, elf+"new")
		},
		"another store with no extended attributes": func(w workplace) {
			w.withoutAttributes()
			during(w, p, "echo new >p/a.c")
			w.builds(1, p, "new")
			w.builds(0, p, "new")
		},
		"a3 with a product that is not compiled": func(w workplace) {
			w.sh(outOfDate)
			w.job(0, p, "sed -i s/later/older/ a.c; make -s")
			w.sh(backdate)
			w.builds(0, p, "new")
		},
		"a3 with a product that is put back, whose source a job added late": func(w workplace) {
			w.job(0, p, "make -s")
			w.job(0, p, "echo new >b.c; sed -i s/a.c/b.c/ Makefile; make -s")
			w.sh(putBack)
			w.builds(0, p, "new")
		},
		"e23 with a product that is not compiled": func(w workplace) {
			w.sh(generator + "; " + outOfDate)
			id := w.held(0, p, "make -s")
			w.job(0, p, "sh generate")
			w.by(0, "attach", id)
			w.builds(0, p, "new")
		},
		"e23 with a build in another folder that gives the same bytes": func(w workplace) {
			const top = "--dir . --cwd p"
			w.builds(0, top, "old")
			id := w.ran(0, top, "echo new >a.c")
			w.job(0, p, "make -sB")
			w.by(0, "attach", id)
			w.builds(0, top, "new")
		},
		"n5 with a product that is not compiled": func(w workplace) {
			w.job(0, p, "make -s")
			w.job(0, p, "sed -i s/old/new/ a.c; make -s")
			w.sh(putBack)
			w.builds(1, p, "new")
		},
		"n7 with a product that is not compiled": func(w workplace) {
			w.withoutAttributes()
			w.sh(outOfDate)
			during(w, p, "echo new >p/a.c")
			w.builds(1, p, "new")
		},
		"n8 with a product that is not compiled": func(w workplace) {
			w.sh(generator + "; make -sC p")
			w.job(0, p, "sh generate")
			w.sh("echo two >p/notes; touch -d '1 hour ago' p/notes")
			w.builds(1, p, "new")
		},
		"another store does not take a stale product of the host's for an edit": func(w workplace) {
			w.sh(outOfDate)
			id := w.ran(1, p, "make -s")
			w.sh("echo new >p/a.c")
			w.job(0, p, "true")
			w.by(1, "attach", id)
			w.builds(0, p, "new")
		},
		"what was read on any kernel, or in a mount, counts": func(w workplace) {
			w.sh(outOfTree + "; echo host | tee build/one >build/two; touch -d yesterday build/one build/two")
			w.job(0, apart, "taskset -c 1 cat /src/a.c >one; taskset -c 2 cat /src/a.c >two")
			w.sh(backdate)
			w.builds(1, apart, "new")
		},
		"n63 what the host built stays older than an edit by a job that had only the sources": func(w workplace) {
			w.sh(outOfTree + "; echo old | tee build/one >build/two")
			w.job(0, p, "sed -i s/old/new/ a.c")
			w.builds(0, apart, "new")
		},
		"n64 a source that a job added stays newer than what the host compiled": func(w workplace) {
			w.sh(compiled + "; rm p/a.c")
			w.job(0, p, "echo 1 >log; sleep 0.02; echo old >a.c")
			w.sh("sleep 0.02; make -sC p")
			w.job(0, p, "cat log one >/dev/null; echo new >a.c")
			w.job(0, p, "echo 2 >log; touch -t 200101010000 log")
			w.builds(0, p, elf+"new")
		},
		"n64 with a product that is not compiled": func(w workplace) {
			w.sh("rm p/a.c")
			w.job(0, p, "echo 1 >log; sleep 0.02; echo old >a.c")
			w.sh("sleep 0.02; make -sC p")
			w.job(0, p, "echo new >a.c")
			w.job(0, p, "echo 2 >log; touch -t 200101010000 log")
			w.builds(0, p, "new")
		},
		"n64 the source of a file that stays does not sink": func(w workplace) {
			w.sh("echo 1 >p/log; touch -d '2 hours ago' p/log")
			w.job(0, p, "cat a.c >one; cat a.c >two")
			w.job(0, p, "cat one two >log")
			w.job(0, p, "echo new >a.c")
			w.sh("echo 2 >p/log; touch -d yesterday p/log")
			w.builds(0, p, "new")
		},
		"n65 a new input counts though it has left the bytes the same": func(w workplace) {
			w.sh("echo host | tee p/one >p/two; : >p/b.c; sleep 0.02; echo later >p/a.c")
			w.job(0, p, "cat a.c >one; cat a.c >two")
			w.sh("sed -i 's/: a.c/: b.c/' p/Makefile; echo later >p/b.c")
			w.job(0, p, "cat b.c >one; cat b.c >two")
			w.sh("echo new >p/b.c; touch -d yesterday p/b.c")
			w.builds(1, p, "new")
		},
		"n65 so does one that was read after the last write": func(w workplace) {
			w.sh("echo host | tee p/one >p/two; : >p/a.c; echo first >p/b.c")
			w.job(0, p, "(cat b.c; cat b.c >&3; sleep 0.2; taskset -c 2 cat a.c) >one 3>two")
			w.sh(backdate)
			w.builds(1, p, "new")
		},
		"n66 a file that an idle server has open is newer than what the host built": func(w workplace) {
			w.sh("make -sC p")
			w.job(0, p, "mkfifo /tmp/idle$$; exec >a.c 2>&1; echo new; cat /tmp/idle$$ &")
			w.builds(0, p, "new")
		},
		"nothing is built twice": func(w workplace) {
			const inside = "--dir p/build --mount p:/src:ro"
			w.sh(outOfTree + "; mv build p")
			w.builds(0, inside, "old")
			w.job(1, inside, "make -q one two")
			w.sh("echo new >p/a.c")
			w.builds(1, inside, "new")
			w.job(0, inside, "make -q one two")
			w.job(0, "--mount p:/src --cwd /src/build", "make -q one two")
		},
	}
	playStories(t, stories)
}

// In these no product is compiled, so only what the jobs have read can tell it from a source.
func TestNoEditIsTakenForAProduct(t *testing.T) {
	t.Parallel()
	const p, backdate = "--dir p", "echo new >p/a.c; touch -d '1 hour ago' p/a.c"
	const outOfDate, putBack = "make -sC p; sleep 0.02; echo later >p/a.c", "echo old >p/one; touch -d yesterday p/one"
	stories := map[string]func(w workplace){
		"a3 with a product that is made from a hundred files": func(w workplace) {
			w.sh("mkdir p/d; (cd p/d; seq 100 | xargs touch); sed -i 's,cat .<,& d/*,' p/Makefile; " + outOfDate)
			w.job(0, p, "sed -i s/later/older/ a.c; make -s")
			w.sh(backdate)
			w.builds(0, p, "new")
		},
		"the host builds while a job edits": func(w workplace) {
			const apart = "--dir build --mount p:/src"
			w.sh("mkdir build; sed 's,a.c,/src/a.c,' p/Makefile >build/Makefile")
			w.job(0, apart, "make -s")
			id := w.ran(0, apart, "echo new >/src/a.c")
			w.sh("echo host | tee build/one >build/two")
			w.by(0, "attach", id)
			w.builds(1, apart, "new")
		},
		"n167 the host compiles while a recipe edits": func(w workplace) {
			id := w.held(0, p, "test -f a.c; sed -i s/old/new/ a.c; true")
			w.sh(`printf '\177ELF' | tee p/one >p/two`)
			w.by(0, "attach", id)
			w.builds(0, p, "new")
		},
		"a product that a job first made by an exit status": func(w workplace) {
			w.job(0, p, "grep -q old a.c && echo old >one && echo old >two")
			w.sh(backdate)
			w.builds(1, p, "new")
		},
		"n137 a source that sinks along stays newer than what the host compiled": func(w workplace) {
			w.sh(`cd p; echo 0 >log; sleep 0.02; printf '\177ELF' | tee one >two; sleep 0.02; echo 1 >list; sleep 0.02; echo new >a.c`)
			w.job(0, p, "echo 1 >log; cat log >>list")
			w.sh("echo 2 >p/log; touch -d yesterday p/log")
			w.builds(0, p, "new")
		},
		"n139 a recipe's edit stays newer than what the host compiled in another folder": func(w workplace) {
			const apart = "--dir build --mount p:/src"
			w.sh(`mkdir build; sed 's,a.c,/src/a.c,' p/Makefile >build/Makefile; printf '\177ELF' | tee build/one >build/two`)
			w.job(0, apart, "seq 40 | xargs touch; cat [1-9]*; test -f one; sed -i s/old/new/ /src/a.c; true")
			w.sh("echo two >p/notes; touch -d yesterday p/notes")
			w.builds(1, apart, "new")
		},
		"n8 with a job that leaves a server": func(w workplace) {
			w.sh("make -sC p")
			w.job(0, p, "sed -i s/old/new/ a.c; mkfifo /tmp/idle$$; cat /tmp/idle$$ &")
			w.sh("echo two >p/notes; touch -d '1 hour ago' p/notes")
			w.builds(1, p, "new")
		},
	}
	const pipeline = "a pipeline"
	// The job that edits has read the products too, and a hundred files more.
	for how, edit := range map[string]string{
		"the shell": "echo new >a.c", "a child on another kernel": "taskset -c 2 cat text >a.c", pipeline: "echo a.c | xargs sed -i 1cnew",
	} {
		edit = "grep -r . . >/dev/null; " + edit
		for name, story := range map[string]func(w workplace){
			"a3": func(w workplace) {
				w.sh(outOfDate)
				w.job(0, p, edit+"; make -s")
				w.sh(strings.Replace(backdate, "new", "newer", 1))
				w.builds(0, p, "newer")
			},
			"e23": func(w workplace) {
				w.sh(outOfDate)
				id := w.held(0, p, "make -s")
				w.job(0, p, edit)
				w.by(0, "attach", id)
				w.builds(0, p, "new")
			},
			"n5": func(w workplace) {
				w.job(0, p, "make -s")
				w.job(0, p, edit+"; make -s")
				w.sh(putBack)
				w.builds(1, p, "new")
			},
			"n8": func(w workplace) {
				w.sh("make -sC p")
				w.job(0, p, edit)
				w.sh("echo two >p/notes; touch -d yesterday p/notes")
				w.builds(1, p, "new")
			},
			"n64": func(w workplace) {
				w.sh("rm p/a.c")
				w.job(0, p, "echo 1 >log; sleep 0.02; echo old >a.c")
				w.sh("sleep 0.02; make -sC p")
				w.job(0, p, edit)
				w.job(0, p, "echo 2 >log; touch -t 200101010000 log")
				w.builds(0, p, "new")
			},
		} {
			if how == pipeline && name == "n64" { // to the store a.c is a product of the log: test/open/e2-stale-product
				continue
			}
			stories[name+" after a search and an edit by "+how] = func(w workplace) {
				if w.sh("echo new >p/text"); how != pipeline || name == "n8" {
					w.sh("cd p; seq 100 | xargs touch")
				}
				story(w)
			}
		}
	}
	// However the bytes of a.c get into a product, that must not pass for an edit which is made from nothing.
	for how, build := range map[string]string{
		"a pipe":                   "cat a.c | cat >$f",
		"a variable":               "x=$(cat a.c); echo $x >$f",
		"a temporary file":         "cp a.c /tmp/x$$; cp /tmp/x$$ $f",
		"a file that has gone":     "cp a.c x; cp x $f; rm x",
		"a file that was given":    "cp a.c Makefile; cp Makefile $f; cp was Makefile",
		"the shell's own read":     "read x <a.c; /bin/echo $x >$f",
		"a descriptor that's open": "exec 3>$f; echo x >/dev/null; taskset -c 1 cat a.c >&3; exec 3>&-",
		"an exit status in make":   "make -sf by-status $f",
	} {
		stories["a product that is made by way of "+how] = func(w workplace) {
			w.sh(`cd p; cp Makefile was; printf 'one two: a.c\n\tgrep -q old a.c && echo old >$@\n' >by-status; echo host | tee one >two; touch -d yesterday one two`)
			w.job(0, p, "for f in one two; do ("+build+"); done")
			w.sh(backdate)
			w.builds(1, p, "new")
		}
	}
	playStories(t, stories)
}

func TestTheHostsOwnTimesHideNoEdit(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	during := func(w workplace, edit string) {
		id := w.held(0, p, "make -s")
		w.sh(edit)
		w.by(0, "attach", id)
	}
	editsWhileTheHostBuilds := func(w workplace, edit string) {
		id := w.held(0, p, edit)
		w.sh("echo later >p/notes; sleep 0.02; echo host | tee p/one >p/two")
		w.by(0, "attach", id)
		w.sh("make -sC p; grep -qx new p/one")
	}
	playStories(t, map[string]func(w workplace){
		"n7 a copy with no attributes, of a folder that was edited during a job": func(w workplace) {
			during(w, "echo new >p/a.c")
			w.sh("cp -r --preserve=timestamps p q")
			w.builds(1, "--dir q", "new")
		},
		"n7 the host's own make builds an edit that a job has missed": func(w workplace) {
			during(w, "echo new >p/a.c")
			w.sh("make -sC p; grep -qx new p/one")
			w.builds(0, p, "new")
		},
		"n7 an edit that the job has not read leaves its times alone": func(w workplace) {
			w.sh("touch p/log")
			during(w, "echo more >p/log")
			w.sh("test p/one -nt p/log")
		},
		"n151 an edit by a pipeline stays newer than what the host built meanwhile": func(w workplace) {
			w.sh("make -sC p")
			editsWhileTheHostBuilds(w, "grep -r . . >/dev/null; echo a.c | xargs sed -i 1cnew")
		},
		"n151 and so does one by a recipe": func(w workplace) {
			w.sh(`printf 'format:\n\tsed -i 1cnew a.c\n' >p/format.mk`)
			editsWhileTheHostBuilds(w, "make -sf format.mk")
		},
		"n7 what a shell has made from an edit alone is dated before that": func(w workplace) {
			w.sh("make -sC p")
			id := w.held(0, p, "sed s/old/older/ a.c >one")
			w.sh("echo new >p/a.c")
			w.by(0, "attach", id)
			w.sh("make -sC p; grep -qx new p/one")
		},
	})
}

func TestAnUnfinishedFileHidesNothingFromMake(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	playStories(t, map[string]func(w workplace){
		"n66 a half-written source does not hide beneath what the host built": func(w workplace) {
			w.sh("make -sC p")
			w.fails(p, "(echo half; exec sleep 100) >a.c 2>&1 &")
			w.builds(0, p, "old")
			w.sh("grep -qx old p/a.c; grep -qx half p/a.c.rookery")
		},
		"n66 nor does a half-made product pass for finished": func(w workplace) {
			w.sh("make -sC p; sleep 0.02; echo new >p/a.c")
			w.fails(p, "(echo half; exec sleep 100) >one 2>&1 &")
			w.builds(0, p, "new")
		},
		"n152 nor one that is made from a half-written source": func(w workplace) {
			w.sh("make -sC p")
			w.fails(p, "sleep 0.02; (echo half; exec sleep 100) >a.c 2>&1 & until grep -q half a.c; do :; done; make -s")
			w.builds(0, p, "old")
		},
		"n66 nor one that an idle server has written since its job ended": func(w workplace) {
			const server = "mkfifo /tmp/go /tmp/done /tmp/never; exec >one 2>&1; (read x </tmp/go; echo half; echo >/tmp/done; read x </tmp/never) &"
			id := w.by(0, "exec", "--dir", "p", "--detach", "sh", "-c", server)
			ended := regexp.MustCompile(`(?m)^` + id + ` +finished`)
			if !eventually(func() bool { return ended.MatchString(w.by(0, "jobs")) }) {
				w.t.Fatal("the job does not end")
			}
			w.job(0, "", "echo >/tmp/go; read x </tmp/done; rm /tmp/go /tmp/done")
			w.by(0, "attach", id)
			expect(w.t, "the file", onHost(w.t, w.dir, "cat p/one; date -ur p/one +%Y"), "half\n1970\n")
			w.builds(0, p, "old")
		},
	})
}

func TestMakeSeesAnEditWhereverItsTargetIs(t *testing.T) {
	t.Parallel()
	const p, edit = "--dir p", "echo new >p/a.c"
	// This is what ninja does for a restat rule.
	const ninja = `echo '[ $(date -r a.c +%s%N) -le $(cat .ninja_log || echo 0) ] || { cat a.c >one; date +%s%N >.ninja_log; cat one; }' >p/ninja`
	const program = `printf 'one two: a.c $(wildcard *.h)\n\t(printf "\\177ELF"; cat $(lastword $^) /dev/null) | cat >$@\n' >p/Makefile`
	// Each of these happens when a job has been given its folders, and before that has begun to build.
	meanwhile := map[string]func(w workplace, script string){
		"the host":    func(w workplace, script string) { w.sh("cd p; " + script) },
		"another job": func(w workplace, script string) { w.job(0, p, script) },
	}
	stories := map[string]func(w workplace){
		"n103 with a job that edits and is collected last": func(w workplace) {
			const build = "mkdir -p /tmp/last; cd /tmp/last; make -sf /job/Makefile VPATH=/job; cat one"
			id := w.ran(0, p, "echo new >a.c")
			expect(w.t, "the target", w.job(0, p, build), "old")
			w.by(0, "attach", id)
			expect(w.t, "the target", w.job(0, p, build), "new")
		},
		"n103 a product is not lifted past a source that the job was not given": func(w workplace) {
			const apart = "--dir build --mount p:/src:ro"
			w.sh("mkdir build; sed 's,a.c,/src/a.c,' p/Makefile >build/Makefile")
			w.builds(0, apart, "old")
			reader, builder := w.held(0, "--dir build", "cat one two"), w.held(0, apart, "make -sB; echo more | tee -a one two")
			w.sh(edit)
			w.by(0, "attach", builder)
			w.by(0, "attach", reader)
			w.builds(0, apart, "new")
		},
		"n165 a copy with no attributes, of a job's edit that was dated back": func(w workplace) {
			w.sh("touch p/notes")
			editor := w.held(0, p, "cat notes a.c | sed s/old/new/ | tail -1 >/tmp/edited; cat /tmp/edited >a.c")
			w.sh("echo more >p/notes")
			builder := w.held(0, p, "make -s")
			w.by(0, "attach", editor)
			w.by(0, "attach", builder)
			w.sh("cp -r --preserve=timestamps p q")
			w.builds(1, "--dir q", "new")
		},
		"n112": func(w workplace) {
			w.sh("mkdir p/sub; mv p/a.c p/Makefile p/sub")
			id := w.held(0, p, "make -sC sub")
			w.sh("echo new >p/sub/a.c")
			w.by(0, "attach", id)
			w.sh("mv p/sub p/lib")
			w.builds(0, p+" --cwd lib", "new")
		},
		"n112 with an edit that has an old time": func(w workplace) {
			w.sh("mkdir p/sub; mv p/a.c p/Makefile p/sub")
			w.job(0, p, "make -sC sub")
			w.sh("echo new >p/sub/a.c; touch -d '1 hour ago' p/sub/a.c")
			w.job(0, p, "true")
			w.sh("cp -a p/sub p/copy; mv p/sub p/lib")
			w.builds(0, p+" --cwd lib", "new")
			w.builds(0, p+" --cwd copy", "new")
		},
		"n113 between two jobs": func(w workplace) {
			w.sh("cd p; mv a.c v1; echo new >v2; ln -s v1 a.c")
			w.builds(0, p, "old")
			w.sh("ln -sfn v2 p/a.c")
			w.builds(0, p, "new")
			w.job(0, p, "ln -sfn /job/v1 a.c")
			w.builds(0, p, "old")
		},
		"n119 a conflict leaves an old product": func(w workplace) {
			w.sh("make -sC p; sleep 0.02; " + edit)
			open := must(os.OpenFile(w.dir+"/p/one", os.O_WRONLY, 0))(w.t)
			w.job(0, p, "make -s")
			open.Close()
			w.builds(0, p, "new")
		},
		"n119 a conflict leaves an old source": func(w workplace) {
			open := must(os.OpenFile(w.dir+"/p/a.c", os.O_WRONLY, 0))(w.t)
			w.job(0, p, "echo new >a.c; make -s")
			open.Close()
			w.builds(0, p, "old")
		},
		"n124 with another store": func(w workplace) {
			w.sh(ninja)
			id := w.held(0, p, "sh ninja")
			w.sh(edit)
			w.by(0, "attach", id)
			expect(w.t, "the target", w.job(1, p, "sh ninja"), "new")
			expect(w.t, "a second ninja", w.job(1, p, "sh ninja"), "")
		},
	}
	for who, does := range meanwhile {
		during := func(w workplace, folders, build, script string) {
			id := w.held(0, folders, build)
			does(w, script)
			w.by(0, "attach", id)
		}
		for how, folders := range map[string]string{"": "--mount p:/src", "read-only ": "--mount p:/src:ro"} {
			stories["n103 "+who+" edits a "+how+"folder"] = func(w workplace) {
				dir := "'/tmp/" + how + who + "'"
				build := "mkdir -p " + dir + "; cd " + dir + "; make -sf /src/Makefile VPATH=/src"
				during(w, folders, build, "echo new >a.c")
				expect(w.t, "the target", w.job(0, folders, build+"; cat one"), "new")
				w.job(0, folders, build+" -q one two")
			}
		}
		stories["n111 "+who+" edits"] = func(w workplace) {
			w.sh(`printf 'out: a.c\n\tmkdir -p out; cat a.c >out/x; sleep 0.02; touch out\n' >p/Makefile`)
			during(w, p, "make -s", "echo new >a.c")
			expect(w.t, "the target", w.job(0, p, "make -s; cat out/x"), "new")
			w.job(0, p, "make -q")
		}
		for to, story := range map[string][2]string{
			"a file":      {"mv a.c v1; echo new >v2; ln -s v1 a.c", "ln -sfn v2 a.c"},
			"a directory": {"mkdir v1 v2; mv a.c v1; echo new >v2/a.c; ln -s v1 d; sed -i s,a.c,d/a.c, Makefile", "ln -sfn v2 d"},
			"a product":   {"mv a.c v1; echo new >v3; ln -s v1 a.c; printf 'v2: v3\\n\\tcat v3 >v2\\n' >>Makefile", "ln -sfn v2 a.c"},
		} {
			stories["n113 "+who+" points a link to "+to] = func(w workplace) {
				w.sh("cd p; " + story[0])
				w.job(0, p, "make -s v2")
				during(w, p, "make -s", story[1])
				w.builds(0, p, "new")
			}
		}
		stories["n124 "+who+" edits"] = func(w workplace) {
			w.sh(ninja)
			during(w, p, "sh ninja", "sed -i s/old/new/ a.c")
			expect(w.t, "the target", w.job(0, p, "sh ninja"), "new")
			expect(w.t, "a second ninja", w.job(0, p, "sh ninja"), "")
		}
	}
	// The header is younger than the programs. Beyond some thousand names, what they are made from is not known.
	for _, names := range []string{"70", "4200"} {
		stories["n118 with jobs that read "+names+" names"] = func(w workplace) {
			const search = "grep -r none inc; "
			w.sh(program + "; mkdir p/inc; cd p/inc; seq " + names + " | xargs touch")
			w.job(0, p, "make -s one two")
			w.job(0, p, "echo old >v.h; make -s one two")
			id := w.held(0, p, search+"make -sB one two")
			w.job(0, p, "grep -rl old v.h inc | xargs sed -i s/old/new/")
			w.by(0, "attach", id)
			expect(w.t, "the target", w.job(0, p, "make -s one two; cat one"), "\x7fELFnew")
			w.job(0, p, "make -q one two")
		}
	}
	playStories(t, stories)
}

// playStories gives each story a new workplace, all on one chip.
// A conflict leaves the job's file beside the folder's. All that has changed meanwhile is raised above it, and must keep its order.
func TestDirectoriesAreRaisedInOrderWithFiles(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	const listing = `cd p; mkdir d; touch d/new; printf 'all: one two\none two: d a.c\n\tls d >$@\n' >Makefile`
	playStories(t, map[string]func(w workplace){
		"n230 another store builds, and a name goes": func(w workplace) {
			w.sh(listing + "; touch d/old")
			id := w.held(0, p, "make -s one")
			w.sh("echo later >p/a.c; touch p/d/other")
			w.job(1, p, "make -s")
			w.sh("rm p/d/o*")
			w.by(0, "attach", id)
			w.builds(0, p, "new")
		},
		"n230 the host builds, and the names are as before": func(w workplace) {
			w.sh(listing)
			id := w.held(0, p, "make -s one")
			w.sh("cd p; echo later >a.c; touch d/old; make -s")
			w.sh("rm p/d/old")
			w.by(0, "attach", id)
			w.builds(0, p, "new")
		},
		"one that is a target stays older than a later edit": func(w workplace) {
			w.sh(`cd p; mkdir out; touch -d yesterday out; printf 'out: a.c\n\tcat $< >out/a; touch out\n' >Makefile`)
			id := w.held(0, p, "echo job >log")
			w.sh("cd p; make -s")
			w.sh("cd p; echo new >a.c; echo host >log")
			w.by(0, "attach", id)
			expect(w.t, "the target", w.job(0, p, "make -s; cat out/a"), "new")
		},
	})
}

func playStories(t *testing.T, stories map[string]func(w workplace)) {
	if err := unix.Setxattr(t.TempDir(), "user.test", nil, 0); err != nil {
		t.Skip(err)
	}
	debian(t)
	root, address := t.TempDir(), freeAddress(t)
	chip, key := &rig.Chip{Binary: rookery(t), State: root + "/state"}, root+"/chip.toml.key"
	must(0, os.WriteFile(root+"/chip.toml", []byte("[[cores]]\ntype = 'a'\ncount = 3\n"+hostEntry(0, address)), 0o600))(t)
	host := begin(t, on(t, chip, "host", "--chip", root+"/chip.toml", "--name", "h0", "--image", imageName, "--durability", "crash"))
	host.awaitSaid("ready")
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			w := workplace{t: t, dir: t.TempDir(), stores: [2]string{t.TempDir(), t.TempDir()}}
			w.client = func(store, command string, args ...string) *exec.Cmd {
				return rookery(t).With("ROOKERY_HOME", store).Command(within(t, 1), append([]string{command, "--connect", address, "--key", key}, args...)...)
			}
			w.sh(`mkdir p; echo old >p/a.c; printf 'all: one two\none two: a.c\n\tcat $< >$@\n' >p/Makefile`)
			story(w)
		})
	}
	run(t, on(t, chip, "down"))
	host.ends(0)
}
