package folder

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/kernel/fs/foldermsg"
)

const tracedVariable = "FOLDER_TEST_TRACED"

func isTraced() bool { return os.Getenv(tracedVariable) != "" }

// markTrace ends a stretch of the trace.
func markTrace(name string) { _ = unix.Access("/mark/"+name, 0) }

// leastCalls runs the test again under strace, and returns the fewest calls of any stretch that each mark has ended. So no poll counts.
func leastCalls(t *testing.T, options ...string) map[string]int {
	t.Parallel()
	need.Programs(t, "strace")
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("strace does not work here: ", err)
	} else if facts := new(unix.Statfs_t); unix.Statfs(t.TempDir(), facts) != nil || !keepsModes(facts) || facts.Type == unix.OVERLAYFS_SUPER_MAGIC {
		t.Skip("this file system takes other calls")
	}
	trace := t.TempDir() + "/trace"
	cmd := exec.Command("strace", slices.Concat([]string{"-f", "-b", "execve", "-o", trace}, options, []string{os.Args[0], "-test.run=^" + t.Name() + "$"})...)
	cmd.Env = append(os.Environ(), tracedVariable+"=1")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	text, err := os.ReadFile(trace)
	if err != nil {
		t.Fatal(err)
	}
	least, calls := map[string]int{}, 0
	for line := range strings.Lines(string(text)) {
		if _, rest, isMark := strings.Cut(line, `"/mark/`); isMark {
			name, _, _ := strings.Cut(rest, `"`)
			if had, met := least[name]; !met || calls < had {
				least[name] = calls
			}
			calls = 0
		} else if !strings.Contains(line, " resumed>") && !strings.Contains(line, "--- SIG") {
			calls++
		}
	}
	return least
}

// wantCalls adds up the stretches whose marks begin alike. They are short, so that each is free of timers' work at some time.
func wantCalls(t *testing.T, least map[string]int, what string, most int) {
	t.Helper()
	sum := 0
	for mark, calls := range least {
		if strings.HasPrefix(mark, what) {
			sum += calls
		}
	}
	if t.Logf("%s: %d calls", what, sum); sum == 0 || sum > most {
		t.Errorf("%s may take %d calls: %v", what, most, least)
	}
}

// The messages are those of tar, and then of rm, four directories down.
func TestANameTakesFewCalls(t *testing.T) {
	if !isTraced() {
		least := leastCalls(t, "-e", "trace=%file,close,fcntl,flock,fstatfs,ppoll,pread64,pwrite64")
		wantCalls(t, least, "a new file", 115)
		wantCalls(t, least, "a removal", 40)
		return
	}
	g := serving(t, "mkdir -p a/b/c/d")
	g.list(".")
	dir := g.list("a/b/c/d").Dir
	for n := range 40 {
		c := &foldermsg.Change{Op: foldermsg.Create, Mode: unix.S_IFREG | 0o644, Mtime: 5e9, Awaited: true, Stake: foldermsg.Contested}
		c.File = foldermsg.Target{Path: fmt.Sprint("a/b/c/d/", n), Dir: dir, Handle: foldermsg.Handle(1 + n)}
		markTrace("rest")
		file := g.after(c)
		markTrace("a new file: create")
		ask[foldermsg.Held](g, foldermsg.Hold{Open: []foldermsg.Target{file}})
		markTrace("a new file: hold")
		file = g.after(writing(foldermsg.Write, file, 0, "bytes"))
		markTrace("a new file: write")
		file = g.after(touching(file))
		markTrace("a new file: touch")
		ask[foldermsg.Held](g, foldermsg.Hold{Closed: []foldermsg.Handle{file.Handle}})
		markTrace("a new file: close")
		g.succeed(&foldermsg.Change{Op: foldermsg.Remove, File: file, Mode: unix.S_IFREG, Awaited: true, Stake: foldermsg.Contested})
		markTrace("a removal: remove")
		ask[foldermsg.Held](g, foldermsg.Hold{})
		markTrace("a removal: look")
	}
}

func TestAPathThatWasWalkedFollowsTheHost(t *testing.T) {
	for name, c := range map[string]struct {
		script string
		errno  unix.Errno
	}{
		"a directory moves out":         {"mv a/b ../out", unix.ESTALE},
		"a link takes its place":        {"mv a/b ../out; ln -s ../../out a/b", unix.ESTALE},
		"a link within takes its place": {"mv a/b a/was; ln -s was a/b", unix.ESTALE},
		"it becomes Rookery's own":      {": >a/b/.own", unix.ESTALE},
		"the last becomes that":         {": >a/b/c/.own", unix.ESTALE},
		"the last moves into such":      {"mv a/b a/was; mkdir a/b; : >a/b/.own; mv a/was/c a/b", unix.ESTALE},
		"the last moves into another":   {"mv a/b a/was; mkdir a/b; mv a/was/c a/b", 0},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "mkdir -p a/b/c; touch -d 2000-01-01 a/b")
			first := g.creating("a/b/c/first", unix.S_IFREG|0o644)
			g.succeed(first)
			second := g.creating("a/b/c/second", unix.S_IFREG|0o644)
			g.host("touch -d 2000-01-01 a/b/c")
			g.list("a/b/c")
			g.host(c.script)
			g.refuse(second, c.errno)
			expect(t, "it was made", g.host("find .. -name second") != "", c.errno == 0)
		})
	}
}

func TestWithoutFanotifyACheckLeavesFilesWithNoWriterAlone(t *testing.T) {
	if !isTraced() {
		least := leastCalls(t, "-e", "trace=%file,fanotify_init", "-e", "inject=fanotify_init:error=EPERM")
		wantCalls(t, least, "a check", recentFiles*3/2) // those are looked at once in any case
		return
	}
	g := serving(t, fmt.Sprintf("for n in a $(seq %d); do printf ... >$n; done", recentFiles))
	g.list(".")
	g.fetched("a")
	for n := range recentFiles {
		g.fetched(fmt.Sprint(1 + n))
	}
	rest := func(checks int) {
		for range checks {
			markTrace("rest")
			g.news()
			markTrace("a check")
		}
	}
	rest(2 * looksPerLease)
	mapped := g.mapUncounted("a")
	rest(4 * looksPerLease)
	mapped[0] = 'h'
	expect(t, "the news", g.news(), "a")
}
