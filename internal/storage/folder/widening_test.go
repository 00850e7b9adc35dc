package folder

import (
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// Each goroutine stands for the server of one of some overlapping folders.
func TestNoServerSeesOrLeavesAWidenedMode(t *testing.T) {
	name := t.TempDir() + "/file"
	if err := os.WriteFile(name, nil, 0o200); err != nil {
		t.Fatal(err)
	}
	f, err := systems{}.open(unix.AT_FDCWD, name)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	self() // before any thread has lost its rights
	withoutNamespaces(t)
	var servers sync.WaitGroup
	for range 4 {
		servers.Go(func() {
			runtime.LockOSThread() // so the thread ends with the goroutine
			var none [2]unix.CapUserData
			if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
				t.Error(err)
			}
			for i := 0; i < 2000 && !t.Failed(); i++ {
				open, err := reopenAsOwner(f, unix.O_RDONLY)
				open.Close()
				if st, _ := statAt(f.fd, ""); err != nil || st.perm() != 0o200 {
					t.Errorf("the open gave %v, and then the mode was %o", err, st.perm())
				}
			}
		})
	}
	servers.Wait()
}

func TestAWideningKeepsTheHostsChangeOfOtherBits(t *testing.T) {
	g := newGateway(t, "mkdir -m 555 d")
	d, err := systems{}.open(unix.AT_FDCWD, g.dir+"/d")
	g.check(err)
	defer d.close()
	g.check(widened(d, func(caller) error {
		g.host("chmod go-rx d")
		return nil
	}))
	expect(t, "the mode", g.host("stat -c %a d"), "500\n")
}

// The host's chmod gives just the widened mode, which no look at the file can tell from the server's own.
func TestAChmodThatMeetsAWideningIsToldOf(t *testing.T) {
	if !isBoundByModes(t) {
		return
	}
	withoutNamespaces(t)
	g := serving(t, "echo old >a; chmod 444 a")
	write := func() *foldermsg.Change {
		return &foldermsg.Change{Op: foldermsg.Write, File: g.target("a"), Data: []byte("new\n")}
	}
	g.succeed(write(), &foldermsg.Change{Op: foldermsg.SetAttributes, File: g.target("a"), Sets: foldermsg.SetsXattrs,
		Xattrs: image.MakeXattrs(map[string]string{"user.k": "v", "user.l": "w"})})
	f, err := systems{}.open(unix.AT_FDCWD, g.dir+"/a")
	g.check(err)
	defer f.close()
	g.check(widened(f, func(caller) error { return os.Chmod(g.dir+"/a", 0o644) }))
	if problem := g.change(write()).Problem; !strings.Contains(problem, "a chmod of the host's may have been undone") {
		t.Errorf("the problem is %q", problem)
	}
	g.succeed(write())
}

func TestAModeThatALostServerHadWidenedIsPutBack(t *testing.T) {
	if !isBoundByModes(t) {
		return
	}
	withoutNamespaces(t)
	for name, change := range map[string]foldermsg.Change{
		"an attribute": {Op: foldermsg.SetAttributes, Sets: foldermsg.SetsXattrs, Xattrs: image.MakeXattrs(map[string]string{"user.k": "v"})},
		"a write":      {Op: foldermsg.Write, Data: []byte("new\n")},
	} {
		for left, want := range map[string]string{"644": "444\n", "400": "400\n"} { // the second is the host's
			t.Run(name+" "+left, func(t *testing.T) {
				g, c := serving(t, "echo old >a; chmod 444 a"), change
				c.File = g.target("a")
				g.change(&c)
				g.keepRecords(2) // the mode and the intent
				g.host("chmod " + left + " a")
				expect(t, "the problem", g.serve().change(&c).Problem, "")
				expect(t, "the mode", g.host("stat -c %a a"), want)
			})
		}
	}
}

func TestADirectoryThatALostServerHadWidenedIsPutBack(t *testing.T) {
	if !isBoundByModes(t) {
		return
	}
	withoutNamespaces(t)
	for left, want := range map[string]string{"755": "555\n", "500": "500\n"} { // the second is the host's
		t.Run(left, func(t *testing.T) {
			g := servingReadOnly(t)
			c := filling(g, "filled/d")
			g.change(c)
			g.keepRecords(1) // the intent
			g.host("chmod " + left + " filled")
			g.serve().change(c)
			expect(t, "the mode", g.host("stat -c %a filled"), want)
		})
	}
}

func TestAChmodThatMeetsTheWideningOfADirectoryIsToldOf(t *testing.T) {
	if !isBoundByModes(t) {
		return
	}
	withoutNamespaces(t)
	g := servingReadOnly(t)
	d, err := systems{}.open(unix.AT_FDCWD, g.dir+"/filled")
	g.check(err)
	defer d.close()
	g.check(widened(d, func(caller) error { return os.Chmod(g.dir+"/filled", 0o755) }))
	if problem := g.change(filling(g, "filled/d")).Problem; !strings.Contains(problem, "a chmod of the host's may have been undone") {
		t.Errorf("the problem is %q", problem)
	}
	g.succeed(filling(g, "filled/e"))
}

func TestAFileThatAGuestWritesIsNeverWidened(t *testing.T) {
	if !isBoundByModes(t) {
		return
	}
	withoutNamespaces(t)
	g := serving(t, "echo 0 >old")
	made, old := g.creating("made", unix.S_IFREG), g.target("old")
	made.Awaited = true
	g.succeed(made)
	ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Open: []foldermsg.Target{old}})
	g.succeed(&foldermsg.Change{Op: foldermsg.Skip, Writing: foldermsg.BeginsWriting, Program: old.Handle})
	g.host("chmod 0 old")
	before := widenings.begun.Load()
	for _, file := range []foldermsg.Target{following(made), g.target("old")} {
		first := writing(foldermsg.Append, file, file.Seen.Version.Size, "1\n")
		g.succeed(first, writing(foldermsg.Write, following(first), 0, "2"))
	}
	expect(t, "the widenings", widenings.begun.Load(), before)
	expect(t, "the files", g.host("stat -c %a made old; chmod 400 made old; cat made old"), "0\n0\n2\n2\n1\n")
}
