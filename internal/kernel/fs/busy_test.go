package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func (c *chip) executing(path string) action {
	var o OpenProgram
	return func(t *node.Task, _ *node.Ask) (any, error) { return o.Step(t, c.job, nil, abi.AT_FDCWD, path, 0) }
}

func (c *chip) install(on node.ID, path string) {
	c.must(on, c.path(path).writing(abi.O_TRUNC, "a program"))
	c.must(on, c.path(path).editing(SetMode{Mode: 0o755}))
	c.pass(2 * calmClass)
}

func TestRunningWhatWasBuiltTakesNoCensus(t *testing.T) {
	c := newChip(t, 8, nil, nil)
	c.must(1, c.path("p").creating())
	c.install(2, "p")
	c.stat(3, "p")
	c.costs(0, "an exec after a stat", 3, c.executing("p"))
	c.costs(0, "another", 3, c.executing("p"))
}

// A process has taken its program along to another kernel and ended there. The news of that is slow.
func TestAProgramThatHasEndedIsNotBusy(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	c.install(1, "p")
	right := c.must(2, c.executing("p")).(Program).Source.Right
	right.Export(c.Nodes[2]).Redeem(c.Nodes[3])
	right.Release(c.Nodes[2])
	if _, err := c.try(0, c.path("p").opening(abi.O_WRONLY)); err != abi.ETXTBSY {
		t.Fatalf("opening it while it runs: %v", err)
	}
	c.Held[nodetest.Link{From: 3, To: 2}] = true
	right.Release(c.Nodes[3])
	opening := c.Start(0, c.path("p").writing(abi.O_TRUNC, "new"))
	c.Settle()
	clear(c.Held)
	if c.Settle(); !opening.Done || opening.Err != nil {
		t.Errorf("opening it afterwards: done %t, %v", opening.Done, opening.Err)
	}
	c.checkReleased()
}

func TestAWriterOfTheBaseKeepsItFromRunning(t *testing.T) {
	c := newChip(t, 4, nil, []string{"p"})
	file := c.must(1, c.path("p").opening(abi.O_WRONLY)).(caps.Ticket)
	c.must(2, c.path("p").editing(SetMode{Mode: 0o755}))
	if _, err := c.try(3, c.executing("p")); err != abi.ETXTBSY {
		t.Errorf("running it: %v", err)
	}
	file.Drop(c.Nodes[1])
	c.Nodes[1].Drain()
	c.must(3, c.executing("p"))
	c.checkReleased()
}

func TestNothingIsRemovedFromTheImage(t *testing.T) {
	c := newChip(t, 1, []string{"usr/f"}, nil)
	for _, path := range []string{"/usr", "/usr/f", "/usr/absent"} {
		for _, isDir := range []bool{false, true} {
			if _, err := c.try(0, c.path(path).removing(isDir)); err != abi.EROFS {
				t.Errorf("removing %s: %v", path, err)
			}
		}
	}
}

func TestRewritingAScriptOfTheBaseAsksNoBystander(t *testing.T) {
	c := newChip(t, 8, nil, []string{"script"})
	c.install(1, "script")
	c.Observe = func(m nodetest.Message) {
		if m.To > 1 {
			t.Errorf("kernel %d was asked, and has never seen the file", m.To)
		}
	}
	c.must(1, c.path("script").writing(abi.O_TRUNC, "new"))
}
