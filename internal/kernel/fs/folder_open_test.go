package fs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// move leaves the file's version alone, since a fakeServer would take a new one for a write.
func (h *fakeHost) move(from, to string) {
	f := h.find(from)
	version := f.version
	h.put(to, f)
	h.put(from, nil)
	f.version = version
}

// The host moves the file between any two messages of the open, or just after it.
func TestAnOpenFailsOrKeepsItsFileWheneverTheHostMovesIt(t *testing.T) {
	eachSeed(t, 60, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "sub")
		c.host.write("f", "old")
		s := c.serve(".")
		s.letsGo = true
		c.mount(s, "/a", false)
		c.wantText(2, "/a/f", "old")
		c.rest()
		clear(s.files) // a real server keeps no descriptor of what it has only fetched
		flags, want := uint32(abi.O_WRONLY|abi.O_APPEND), "old+"
		if random.IntN(2) == 0 {
			flags, want = abi.O_WRONLY|abi.O_TRUNC, "+"
		}
		steps := random.IntN(12)
		move := func() {
			if c.host.find("f") != nil {
				c.host.move("f", "sub/g")
			}
		}
		c.fault = func() {
			if steps--; steps < 0 {
				move()
			}
		}
		file, err := c.try(2, c.path("/a/f").opening(flags))
		if move(); err == nil {
			c.must(2, using(file.(caps.Ticket), &caps.Write{Bytes: []byte("+")}))
			file.(caps.Ticket).Drop(c.Nodes[2])
			c.rest()
		} else if want = "old"; err != abi.ENOENT {
			t.Fatal(err)
		}
		c.wantProblem("")
		c.wantOnHost("sub/g", want)
		c.end()
	})
}

// The inner folder's server is idle when the host removes the file, and the outer one has never seen it.
func TestANameThatCameByAnotherFolderGoesWhenTheHostRemovesIt(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "sub")
		outer := c.serve(".")
		c.mount(outer, "/a", false)
		c.dump(2, "/a/sub")
		c.mount(c.serve("sub"), "/b", false)
		c.write(2, "/b/out", 0, "built")
		c.sync(Final)
		c.host.put("sub/out", nil)
		c.mount(outer, "/a", false)
		if names := c.dump(2, "/a/sub"); !slices.Equal(names, nil) {
			t.Errorf("a later job finds %q", names)
		}
		c.end()
	})
}

func TestAnOpenThatWaitsForAServerIsNotBlamedForItsLoss(t *testing.T) {
	eachSeed(t, 200, func(t *testing.T, random *rand.Rand) {
		c := newOverlappingChip(t, random)
		c.write(2, "/a/sub/f", 0, "text")
		c.must(2, step(c.path("/b/f").Stat))
		c.rest()
		c.must(2, func(t *node.Task, _ *node.Ask) (any, error) { return nil, awaitTrust(t, &c.mounts[1]) })
		inner := c.servers[1]
		open := c.Start(2, c.path("/b/f").opening(abi.O_RDONLY))
		c.Settle()
		if c.kill(inner); open.Done {
			t.Fatal("the open has not waited for the server")
		}
		c.must(0, c.path("/a/sub/f").renaming(c.path("/a/f"), 0))
		clear(inner.files)
		if c.attach(inner); !c.finishes(open) || open.Err != abi.ENOENT {
			t.Fatalf("the open gave %v", open.Err)
		}
		c.wantProblem("")
		c.end()
	})
}
