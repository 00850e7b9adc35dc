package folder

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func staked(c *foldermsg.Change, stake foldermsg.Stake) *foldermsg.Change {
	c.Stake = stake
	return c
}

func TestANameThatBothHaveWonIsAProblem(t *testing.T) {
	g := serving(t, "echo 1 >taken")
	g.list(".")
	empty, written, taken := g.creating("empty", unix.S_IFREG|0o644), g.creating("written", unix.S_IFREG|0o644), g.removing("taken")
	dir := g.creating("dir", unix.S_IFDIR|0o755)
	g.host(": >empty; echo host >written; rm taken; mkdir dir")
	for _, c := range []*foldermsg.Change{empty, written, taken, dir} {
		if problem := g.change(staked(c, foldermsg.Contested)).Problem; !strings.Contains(problem, c.File.Path) {
			t.Errorf("the problem with %s is %q", c.File.Path, problem)
		}
	}
	g.wantFiles("written.rookery-host:host")
}

func TestAnOpenForAppendsTakesTheHostsFile(t *testing.T) {
	g := serving(t, ":")
	g.list(".")
	open := staked(g.creating("log", unix.S_IFREG|0o644), foldermsg.Shared)
	g.host("echo host >log")
	g.succeed(open, writing(foldermsg.Append, following(open), 0, "job\n"))
	g.wantFiles("log:host log:job")
}

func TestAWriteToAFileThatWasTakenOverwritesNothingUnseen(t *testing.T) {
	g := serving(t, ":")
	g.list(".")
	open := staked(g.creating("f", unix.S_IFREG|0o644), foldermsg.Shared)
	g.host("echo host >f")
	g.succeed(open)
	if problem := g.change(writing(foldermsg.Write, following(open), 0, "ours\n")).Problem; !strings.Contains(problem, "f.rookery-host") {
		t.Errorf("the problem is %q", problem)
	}
	g.wantFiles("f:ours f.rookery-host:host")
}
