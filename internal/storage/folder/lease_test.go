package folder

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func assumed(c *foldermsg.Change, how foldermsg.Assumption) *foldermsg.Change {
	c.Assumed, c.Date = how, 6e9
	return c
}

func TestANameThatBothHaveWonIsAProblem(t *testing.T) {
	g := serving(t, "echo 1 >taken")
	g.list(".")
	empty, written, taken := g.creating("empty", unix.S_IFREG|0o644), g.creating("written", unix.S_IFREG|0o644), g.removing("taken")
	dir := g.creating("dir", unix.S_IFDIR|0o755)
	g.host(": >empty; echo host >written; rm taken; mkdir dir")
	for _, c := range []*foldermsg.Change{empty, written, taken, dir} {
		if problem := g.change(assumed(c, foldermsg.Contested)).Problem; !strings.Contains(problem, c.File.Path) {
			t.Errorf("the problem with %s is %q", c.File.Path, problem)
		}
	}
	g.wantFiles("written.rookery-host:host")
}

func TestAnAssumedOpenTakesTheHostsFile(t *testing.T) {
	g := serving(t, ":")
	g.list(".")
	open := assumed(g.creating("log", unix.S_IFREG|0o644), foldermsg.Shared)
	g.host("echo host >log")
	g.succeed(open, writing(foldermsg.Append, following(open), 0, "job\n"))
	g.wantFiles("log:host log:job")
}

func TestAnAssumedRemovalSparesOnlyALaterWrite(t *testing.T) {
	g := serving(t, "echo 1 >linked; echo 1 >written")
	g.list(".")
	linked, written := assumed(g.removing("linked"), foldermsg.Contested), assumed(g.removing("written"), foldermsg.Contested)
	g.host("sleep 0.02; ln linked copy; echo later >written")
	g.succeed(linked)
	expect(t, "a problem", g.change(written).Problem != "", true)
	g.wantFiles("copy:1 written.rookery-host:later")
}

func TestAnAssumedChangeDatesItsDirectory(t *testing.T) {
	g := serving(t, "touch -d @1 .")
	g.list(".")
	g.succeed(assumed(g.creating("a", unix.S_IFREG|0o644), foldermsg.Shared))
	expect(t, "the time", g.host("stat -c %Y ."), "6\n")
}

func TestADirectoryThatHidesSomethingIsNotLeased(t *testing.T) {
	g := serving(t, "mkdir -p d/state; : >d/state/.own")
	expect(t, "the lease", g.list("d").Leased, false)
}
