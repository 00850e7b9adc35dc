package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestNoFreshFileLooksOld(t *testing.T) {
	t.Parallel()
	const p, putBack = "--dir p", "cp -p default config"
	// looksFresh wants a job to find nothing old that has been written today.
	looksFresh := func(w workplace, client int, folders string) {
		w.t.Helper()
		expect(w.t, "what looks old", w.job(client, folders, "find . -type f -mtime +2 | grep -e today -e one -e two || true"), "")
	}
	staysApart := func(w workplace) {
		w.t.Helper()
		expect(w.t, "the old files", w.job(0, p, "find logs config -type f -mtime +2 | sort | xargs"), "config logs/earlier")
		expect(w.t, "the results", w.job(0, p, "cp -u logs/earlier logs/today; cat logs/today"), "results")
	}
	stories := map[string]func(w workplace){
		"n195 a job puts back a file that has nothing to do with it": func(w workplace) {
			w.job(0, p, "echo results >logs/today")
			w.job(0, p, putBack)
			staysApart(w)
		},
		"n195 the host does": func(w workplace) {
			w.job(0, p, "echo ours >config")
			w.job(0, p, "echo results >logs/today")
			w.sh("cd p; " + putBack)
			staysApart(w)
		},
		"n195 it is made from that file": func(w workplace) {
			w.job(0, p, "cat config >logs/today")
			w.job(0, p, putBack)
			looksFresh(w, 0, p)
			cmd := w.client(w.stores[0], "exec", "--dir", w.dir+"/p", "test", "config", "-nt", "logs/today")
			if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "logs/today may be out of date") {
				w.t.Errorf("%v: %s", err, said)
			}
		},
		"n195 a source is installed with its time": func(w workplace) {
			w.job(0, p, "make -s")
			w.job(0, p, "cp -p default a.c")
			looksFresh(w, 0, p)
			w.builds(0, p, "new")
			expect(w.t, "the source", w.job(0, p, "find a.c -mtime +2"), "a.c")
		},
		"n195 a link is changed": func(w workplace) {
			w.sh("ln -s config p/link")
			w.job(0, p, "make -s")
			w.job(0, p, "ln -sfn default link")
			looksFresh(w, 0, p)
		},
		"n195 a copy is edited": func(w workplace) {
			w.job(0, p, "make -s")
			w.sh("cp -a p q; echo new >q/a.c")
			looksFresh(w, 1, "--dir q")
			w.builds(1, "--dir q", "new")
		},
		"what is made from it by way of another file is still out of date": func(w workplace) {
			w.sh(`printf 'two: one\n\tcat one >two\none: a.c\n\tcat a.c >one\n' >p/Makefile`)
			w.job(0, p, "cat a.c >one")
			w.job(0, p, "cat one >two")
			w.job(0, p, "cp -p default a.c")
			w.job(0, p, "test one -nt two || test a.c -nt two")
			w.builds(0, p, "new")
		},
		"a product that is given a mode, or moved, is still out of date": func(w workplace) {
			w.job(0, p, "make -s")
			w.job(0, p, "cp -p default a.c")
			w.job(0, p, "chmod +x one; mv two aside")
			w.job(0, p, "mv aside two")
			w.builds(0, p, "new")
		},
		"versions that are put back in turn do not get one time": func(w workplace) {
			w.job(0, p, "cat config >logs/today")
			last := ""
			for _, day := range []string{"1", "2", "3"} {
				w.job(0, p, "echo "+day+" >config; touch -d 2021-01-0"+day+" config")
				second := w.job(0, p, "stat -c %Y config")
				if second == last {
					w.t.Errorf("version %s has the time of the one before", day)
				}
				last = second
			}
		},
	}
	for name, story := range stories {
		stories[name] = func(w workplace) {
			w.sh("cd p; mkdir logs; echo mine >config; echo new >default; echo old >logs/earlier; touch -d '1 year ago' *; touch -d '1 week ago' logs/earlier")
			story(w)
		}
	}
	playStories(t, stories)
}

// What is out of date for make is so for cp -u, whose calls are those of a cp that is meant.
func TestAFileThatLosesToAnOlderOneIsKept(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	replace := func(w workplace, script string) (kept string) {
		w.sh("cd p; echo results >config; echo default >default; echo old >last-week; touch -d '1 year ago' default; touch -d '1 week ago' last-week")
		w.job(0, p, "cat config >today; make -s")
		w.job(0, p, "cp -p default config; cp -p default a.c")
		said := must(w.client(w.stores[0], "exec", "--dir", w.dir+"/p", "sh", "-ec", script).CombinedOutput())(w.t)
		if _, rest, is := strings.Cut(string(said), " is kept as "); is {
			name, _, _ := strings.Cut(rest, "\n")
			return string(must(os.ReadFile(name))(w.t))
		}
		return ""
	}
	stories := map[string]func(w workplace){
		"a product of what has changed is not": func(w workplace) { expect(w.t, "what is kept", replace(w, "make -s"), "") },
		"a script's copy of what has changed is kept in silence": func(w workplace) {
			expect(w.t, "what is said to be kept", replace(w, "cp -u config today"), "")
			expect(w.t, "what is kept", onHost(w.t, w.stores[0], "find . -path '*/displaced/*' -name today -exec cat {} +"), "results\n")
		},
	}
	for _, script := range []string{"cp -u last-week today", "mv -u last-week today", "test today -nt last-week || cp last-week today; true"} {
		stories["n195 "+script] = func(w workplace) { expect(w.t, "what is kept", replace(w, script), "results\n") }
	}
	playStories(t, stories)
}

// Each file that the recipe empties has the bytes of every empty one.
func TestManyFilesWithTheSameBytesDoNotHoldUpACopyBack(t *testing.T) {
	t.Parallel()
	playStories(t, map[string]func(w workplace){"n266": func(w workplace) {
		w.sh(`cd p; printf 'clear: a.c\n\tfor log in logs/*; do : >$$log; done\n' >Makefile; mkdir logs empty; cd empty; seq 10000 | xargs touch`)
		w.job(0, "--dir p", "cat a.c >out; for i in $(seq 1000); do echo warning >logs/$i; done")
		w.sh("cd p; echo new >a.c; touch -d '1 year ago' a.c")
		job := w.client(w.stores[1], "exec", "--dir", w.dir+"/p", "make", "-s")
		must(job.CombinedOutput())(w.t)
		if used := job.ProcessState.UserTime() + job.ProcessState.SystemTime(); used > 15*time.Second {
			w.t.Errorf("the client has computed for %v", used)
		}
	}})
}

// rsync copies no file that has the size and the second of the one which it would replace.
func TestOldFilesThatLookNewKeepTheirVersionsApart(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	const versions = "cd p; for day in 1 2 3; do mkdir $day; echo $day >$day/version; touch -d 2021-01-0$day $day/version; done; echo old >default; touch -d 2020-01-01 default"
	areApart := func(w workplace) {
		w.t.Helper()
		expect(w.t, "the seconds", w.job(0, p, "stat -c %Y */version | uniq | wc -l; test 3/version -nt 2/version; touch /tmp/now; find . -newer /tmp/now"), "3")
	}
	playStories(t, map[string]func(w workplace){
		"n218 beside an output that is out of date": func(w workplace) {
			w.sh(versions)
			w.job(0, p, "echo new >a.c; make -s")
			w.job(0, p, "cp -p default a.c")
			areApart(w)
			w.builds(0, p, "old")
		},
		"n218 under other names": func(w workplace) {
			w.sh("cd p; for day in 1 2 3; do echo $day >v$day; touch -d 2021-01-0$day v$day; done; echo older >default; touch -d 2020-01-01 default Makefile")
			w.job(0, p, "cat a.c >result")
			w.job(0, p, "cp -p default a.c")
			expect(w.t, "the seconds", w.job(0, p, "stat -c %Y v? | uniq | wc -l; touch /tmp/now; find . -newer /tmp/now"), "3")
		},
		"n218 beside a link that a job has missed": func(w workplace) {
			w.sh(versions + "; ln -s a.c link")
			id := w.held(0, p, "cat link")
			w.sh("ln -sfn default p/link")
			w.by(0, "attach", id)
			areApart(w)
		},
	})
}

// Python believes what it has cached of a source if the size and the second are the same.
func TestVersionsOfASourceAreShownInOtherSeconds(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	const cached = `key=$(stat -c %Y:%s a.c); [ "$key" = "$(cat key)" ] || { cp a.c cache; echo $key >key; }; cat cache`
	version := func(day int) string { return fmt.Sprintf("echo %d >p/a.c; touch -d 2021-01-0%[1]d p/a.c", day) }
	playStories(t, map[string]func(w workplace){
		"n192 between jobs": func(w workplace) {
			w.sh("touch p/key")
			for day := 1; day <= 5; day++ {
				w.sh(version(day))
				expect(w.t, "the version", w.job(0, p, cached), fmt.Sprint(day))
			}
		},
		"n220 through two stores": func(w workplace) {
			w.sh("touch p/key")
			for day := 1; day <= 9; day++ {
				w.sh(version(day))
				expect(w.t, "the version", w.job(day%2, p, cached), fmt.Sprint(day))
			}
		},
		"n192 while jobs run": func(w workplace) {
			w.sh("touch p/key; " + version(1))
			for day := 1; day <= 5; day++ {
				id := w.held(0, p, cached)
				w.sh(version(day + 1))
				expect(w.t, "the version", w.by(0, "attach", id), fmt.Sprint(day))
			}
		},
	})
}

func TestASearchDoesNotHideAnEditFromADirectory(t *testing.T) {
	t.Parallel()
	const p = "--dir p"
	overlap := func(w workplace, script string) {
		w.sh(`cd p; echo >list; printf 'out: a.c\n\tmkdir -p out; cat $< >out/a; touch out\nlist: out\n\tls >list\n' >Makefile`)
		id := w.held(0, p, script)
		w.job(0, p, "make -s")
		w.by(0, "attach", id)
	}
	playStories(t, map[string]func(w workplace){
		"n184 a job that overlaps has searched, and edits": func(w workplace) {
			overlap(w, "grep -r . . >/dev/null; echo new >a.c")
			expect(w.t, "the target", w.job(0, p, "make -s; cat out/a"), "new")
			w.job(0, p, "make -q")
		},
		"what it has made from the names is still out of date": func(w workplace) {
			overlap(w, "ls >list")
			w.job(0, p, "make -s list; grep -qx out list")
		},
	})
}

func TestAClockThatWasBehindPutsNothingInDoubt(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	job := func(script string) string {
		return string(must(on(t, chip, "exec", "--dir", dir, "sh", "-ec", script).CombinedOutput())(t))
	}
	onHost(t, dir, "echo one >source; echo two >default; touch -d '1 year ago' source default")
	job("cat source >product")
	skew(t, chip, -10*time.Minute)
	job("true")
	job("echo >log")
	skew(t, chip, 0)
	expect(t, "what is said, and looks old", job("find product -mmin +5"), "")
	job("cp -p default source")
	for range 2 {
		if said := job("test source -nt product"); !strings.Contains(said, "product may be out of date") {
			t.Errorf("of one that has sunk since, a job is told %q", said)
		}
	}
}

func TestVersionsAreShownInOtherSecondsWhileTheGuestsClockHasALead(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	skew(t, chip, 10*time.Minute)
	if !eventually(func() bool { least, _ := guestLead(t, chip, 0); return least > 9*time.Minute }) {
		t.Fatal("the guests' clock does not follow")
	}
	skew(t, chip, 0)
	last := ""
	for day := 1; day <= 7; day++ {
		onHost(t, dir, fmt.Sprintf("echo %d >conf; touch -d 2021-01-0%[1]d conf", day))
		second := run(t, on(t, chip, "exec", "--dir", dir, "sh", "-c", "cat conf >cache; stat -c %Y conf"))
		if second == last {
			t.Errorf("version %d has the second of the one before", day)
		}
		last = second
	}
}
