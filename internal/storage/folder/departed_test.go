package folder

import (
	"os"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

func TestAHoldThatComesAfterTheHostsRemoval(t *testing.T) {
	for name, c := range map[string]struct {
		// A program opens the file before or after the watch begins. The later one closes it before the Hold.
		early, late bool
		script      string
		held, lost  bool
	}{
		"it is still open":          {early: true, script: "rm a", held: true},
		"it has been closed since":  {late: true, script: "rm a", held: true},
		"it was written first":      {script: "echo 2 >>a; rm a", lost: true},
		"an editor has replaced it": {script: "echo 2 >b; mv b a; echo 3 >>a"},
		"an editor has made it new": {script: "mv a a~; echo 2 >a; rm a~"},
	} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo 1 >a")
			open := func(wanted bool) (f *os.File) {
				if wanted {
					var err error
					f, err = os.Open(g.dir + "/a")
					g.check(err)
				}
				return f
			}
			defer open(c.early).Close()
			g.list(".")
			target, late := g.target("a"), open(c.late)
			g.news()
			g.host(c.script)
			late.Close()
			target.Path = ""
			lost := len(ask[foldermsg.Held](g, foldermsg.Hold{Question: 1, Open: []foldermsg.Target{target}}).Lost) > 0
			found := ask[foldermsg.Located](g, foldermsg.Locate{Question: 1, File: target.Handle})
			if c.lost && found.Version.Size == 4 { // the server has looked between the write and the removal
				c.held, c.lost = true, false
			}
			expect(t, "lost", lost, c.lost)
			if c.held {
				expect(t, "the error", found.Errno, 0)
			}
		})
	}
}
