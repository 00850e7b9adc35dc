package folder

import (
	"strings"
	"testing"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
)

// The chip has not seen the host's edit. Of that and the job's call, the later gives the file its time.
func TestATimeIsSetUnlessTheHostsEditIsLater(t *testing.T) {
	for _, name := range []string{"earlier", "earlier, and the job appends", "later", "later, and the job appends"} {
		t.Run(name, func(t *testing.T) {
			g, later := serving(t, "echo old >a"), strings.HasPrefix(name, "later")
			c := touching(g.target("a"))
			c.Ctime = time.Now().UnixNano()
			awaitFileClock(c.Ctime)
			g.host("echo edited >a")
			if !later {
				c.Ctime = time.Now().UnixNano()
				awaitFileClock(c.Ctime)
			}
			if strings.HasSuffix(name, "appends") {
				first := writing(foldermsg.Append, c.File, 4, "job\n")
				g.succeed(first)
				c.File = following(first)
			}
			expect(t, "the file is named", strings.Contains(g.change(c).Note, "/a keeps its time"), later)
			expect(t, "it has the job's time", g.host("stat -c %Y a") == "9\n", !later)
		})
	}
}

func TestAReplayKeepsTheHostsLaterMode(t *testing.T) {
	g := serving(t, "echo old >a")
	c := g.made(&foldermsg.Change{Op: foldermsg.SetAttributes, File: g.target("a"), Sets: foldermsg.SetsMode, Mode: 0o666})
	awaitFileClock(time.Now().UnixNano() + 2*clockError)
	g.host("chmod 600 a")
	expect(t, "the problems", g.replay([]*foldermsg.Change{c}), "")
	expect(t, "the mode", g.host("stat -c %a a"), "600\n")
	expect(t, "the file is named", strings.Contains(g.notes, "/a keeps its mode"), true)
}

func TestAttributesForAFileThatMovedWithNoServerAreNamed(t *testing.T) {
	g := serving(t, "echo old >a; chmod 600 a")
	a := g.target("a")
	g.host("mv a a~; echo new >a; chmod 644 a")
	chmod := &foldermsg.Change{Op: foldermsg.SetAttributes, File: a, Sets: foldermsg.SetsMode, Mode: 0o700, Ctime: 1}
	problem := g.serve().change(chmod).Problem
	expect(t, "the file is named", strings.Contains(problem, "/a could not be set"), true)
	expect(t, "the modes", g.host("stat -c %a a a~"), "644\n600\n")
	expect(t, "the cut is a conflict", g.change(&foldermsg.Change{Op: foldermsg.Truncate, File: following(chmod)}).Problem != "", true)
	expect(t, "the editor's backup", g.host("cat a~"), "old\n")
}
