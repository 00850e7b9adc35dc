package fs

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A twinCall is one call, as the host's Linux takes it and as a chip does. Paths are relative to dir.
type twinCall struct {
	name   string
	onHost func(dir int) error
	onChip func(c *chip) action
}

func twinMkdir(p string) twinCall {
	return twinCall{"mkdir " + p, func(dir int) error { return unix.Mkdirat(dir, p, 0o777) },
		func(c *chip) action { return c.path(p).mkdir() }}
}

func twinSymlink(target, p string) twinCall {
	return twinCall{"symlink " + p, func(dir int) error { return unix.Symlinkat(target, dir, p) },
		func(c *chip) action { return c.path(p).symlink(target) }}
}

func twinRemove(p string, flags int) twinCall {
	return twinCall{fmt.Sprintf("unlinkat %s %#x", p, flags), func(dir int) error { return unix.Unlinkat(dir, p, flags) },
		func(c *chip) action { return c.path(p).removing(flags != 0) }}
}

// twinOpen takes flags that are the same on every host.
func twinOpen(p string, flags int, noFollow bool) twinCall {
	return twinCall{fmt.Sprintf("open %s %#o %t", p, flags, noFollow), func(dir int) error {
		fd, err := unix.Openat(dir, p, flags|unix.O_NOFOLLOW*count(noFollow), 0o666)
		if err == nil {
			unix.Close(fd)
		}
		return err
	}, func(c *chip) action {
		return c.path(p).once(uint32(flags|abi.O_NOFOLLOW*count(noFollow)), new(caps.Stat))
	}}
}

func twinLink(from, to string, flags int) twinCall {
	return twinCall{fmt.Sprintf("linkat %s %s %#x", from, to, flags), func(dir int) error { return unix.Linkat(dir, from, dir, to, flags) },
		func(c *chip) action {
			p := c.path(from)
			p.flags *= count(flags == 0)
			return p.linking(c.path(to))
		}}
}

func twinRename(from, to string, flags uint32) twinCall {
	return twinCall{fmt.Sprintf("renameat2 %s %s %d", from, to, flags), func(dir int) error { return unix.Renameat2(dir, from, dir, to, uint(flags)) },
		func(c *chip) action { return c.path(from).renaming(c.path(to), flags) }}
}

var scene = []twinCall{
	twinMkdir("d"), twinMkdir("d/e"), twinMkdir("empty"), twinOpen("f", abi.O_CREAT, false), twinOpen("d/e/f", abi.O_CREAT, false),
	twinLink("f", "d/same", 0), twinSymlink("d", "to-d"), twinSymlink("f", "to-f"), twinSymlink("none", "to-none"), twinSymlink("loop", "loop"),
}

func everyTwinCall() (calls []twinCall) {
	long := strings.Repeat("n", abi.NAME_MAX+1)
	paths := []string{"", ".", "d/.", "d/e/..", "f/.", "none/x", "f/x", "loop/x", "to-d/e", "d/e/none", long, long + "/x", long + "/"}
	for _, p := range strings.Fields("d d/e d/e/f d/same empty f none to-d to-f to-none loop") {
		paths = append(paths, p, p+"/")
	}
	for _, p := range paths {
		calls = append(calls, twinMkdir(p), twinSymlink("x", p), twinRemove(p, 0), twinRemove(p, unix.AT_REMOVEDIR))
		for _, flags := range []int{0, abi.O_WRONLY, abi.O_TRUNC, abi.O_CREAT, abi.O_CREAT | abi.O_EXCL} {
			calls = append(calls, twinOpen(p, flags, false), twinOpen(p, flags, true))
		}
		for _, to := range paths {
			calls = append(calls, twinLink(p, to, 0), twinLink(p, to, unix.AT_SYMLINK_FOLLOW),
				twinRename(p, to, 0), twinRename(p, to, abi.RENAME_NOREPLACE), twinRename(p, to, abi.RENAME_EXCHANGE))
		}
	}
	return calls
}

// twins are a directory of the host and a chip's /job, which hold the scene.
type twins struct {
	*chip
	dir *os.File
}

func newTwins(t *testing.T) twins {
	dir, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	w := twins{newChip(t, 3, nil, nil), dir}
	for _, call := range scene {
		if err := call.onHost(int(dir.Fd())); err != nil {
			t.Fatal(err)
		}
		w.must(1, call.onChip(w.chip))
	}
	return w
}

// Where two errors apply, Linux has its order. The calls are made by a kernel that is home to nothing, and has no grants.
func TestRefusalsAreThoseOfLinux(t *testing.T) {
	w := newTwins(t)
	for _, call := range everyTwinCall() {
		part.Of(w.Nodes[2]).views = map[node.Name]*view{}
		var want error
		if errno, refused := call.onHost(int(w.dir.Fd())).(unix.Errno); refused {
			want = abi.Errno(errno)
		}
		_, got := w.try(2, call.onChip(w.chip))
		// Versions of Linux differ in whether a slash after a file's name comes before a rename within itself.
		excused := want == abi.ENOTDIR && strings.Contains(call.name, "/ ") && (got == abi.EINVAL || got == abi.ENOTEMPTY)
		if got != want && !excused {
			t.Errorf("%s: %v, but Linux says %v", strings.ReplaceAll(call.name, strings.Repeat("n", abi.NAME_MAX), "(long)"), got, want)
		}
		if got == nil || want == nil {
			w.dir.Close()
			w = newTwins(t)
		}
	}
	w.dir.Close()
}

// These cannot be staged on the host.
func TestATakenNameComesBeforeOtherRefusals(t *testing.T) {
	c := newChip(t, 3, []string{"lib"}, nil)
	c.must(0, c.path("taken").creating())
	c.must(0, c.path("/tmp/other").creating())
	c.must(0, c.path("most").creating())
	most := c.path("most")
	c.must(0, step(most.Stat))
	part.Of(c.Nodes[0]).inodes.Get(most.found.Inode).Links = maxLinks
	c.Nodes[0].Config.Cores[2].Memory = 0
	for i, test := range []struct {
		call   func(name string) action
		orElse error
	}{
		{func(name string) action { return c.path("/tmp/other").linking(c.path(name)) }, abi.EXDEV},
		{func(name string) action { return c.path("/lib").linking(c.path(name)) }, abi.EXDEV},
		{func(name string) action { return c.path("most").linking(c.path(name)) }, abi.EMLINK},
		{func(name string) action { return c.path(name).mkdir() }, abi.ENOSPC},
		{func(name string) action { return c.path(name).opening(abi.O_CREAT | abi.O_EXCL) }, abi.ENOSPC},
	} {
		for name, want := range map[string]error{"taken": abi.EEXIST, "free": test.orElse} {
			part.Of(c.Nodes[2]).views = map[node.Name]*view{}
			if _, got := c.try(2, test.call(name)); got != want {
				t.Errorf("call %d, with a name that is %s: %v, want %v", i, name, got, want)
			}
		}
	}
	part.Of(c.Nodes[2]).views = map[node.Name]*view{}
	c.must(2, c.path("taken").writing(0, "a kernel that is full can open what is there"))
	c.must(0, c.path("/tmp/other").removing(false))
	part.Of(c.Nodes[0]).inodes.Get(most.found.Inode).Links = 1
	c.checkReleased()
}

func TestAnUnnamedFileCanBeGivenOnlyItsFirstName(t *testing.T) {
	c := newChip(t, 2, nil, []string{"taken"})
	open := c.must(1, c.path(".").opening(abi.O_TMPFILE|abi.O_RDWR)).(caps.Ticket)
	file := c.must(1, using(open, identify{})).(opened).Node
	linking := func(name string) action {
		p := c.path("")
		p.found, p.stage = file, atEnd
		return p.linking(c.path(name))
	}
	if _, err := c.try(1, linking("taken")); err != abi.EEXIST {
		t.Errorf("a link to a name that is taken: %v", err)
	}
	c.must(1, linking("first"))
	c.must(0, c.path("first").removing(false))
	if _, err := c.try(1, linking("second")); err != abi.ENOENT {
		t.Errorf("a link after its last name has gone: %v", err)
	}
}
