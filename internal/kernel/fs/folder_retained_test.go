package fs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// readAndClose returns a file's text.
func (c *liveChip) readAndClose(on node.ID, name string) any {
	c.t.Helper()
	return c.must(on, c.path(name).closing(abi.O_RDONLY, &caps.Read{Size: 100}))
}

// retain has a file retained for a kernel, and leaves the server with no other descriptor of it.
func (c *liveChip) retain(s *fakeServer, on node.ID, name string) {
	c.t.Helper()
	c.readAndClose(on, name)
	c.readAndClose(on, name)
	c.rest()
	clear(s.files)
	if s.letsGo = true; len(s.retained) == 0 {
		c.t.Fatal("nothing is retained")
	}
}

func TestAnOpenOfACachedFileSendsNothing(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.retain(s, 2, "/a/f")
		c.readAndClose(2, "/a/f") // which renews the trust
		for c.stepAny() {
		}
		if call := c.Start(2, c.path("/a/f").closing(abi.O_RDONLY, &caps.Read{Size: 100})); !call.Done || call.Answer != "old" || c.stepAny() {
			t.Errorf("it has sent something, and is done: %v, with %v", call.Done, call.Answer)
		}
	})
}

// Whatever takes the name, the descriptor must show what the host writes in the file afterwards.
func TestAnOpenThatSentNothingKeepsItsFile(t *testing.T) {
	for how, takeName := range map[string]func(*liveChip){
		"the host moves it out":               func(c *liveChip) { c.host.move("top/d/f", "f") },
		"the host moves its directory out":    func(c *liveChip) { c.host.move("top/d", "d") },
		"the host replaces it":                func(c *liveChip) { c.host.move("top/d/g", "top/d/f") },
		"a guest removes it":                  func(c *liveChip) { c.must(0, c.path("/a/d/f").removing(false)) },
		"a guest replaces it":                 func(c *liveChip) { c.must(0, c.path("/a/d/g").renaming(c.path("/a/d/f"), 0)) },
		"it makes way for others, then moves": func(c *liveChip) { c.crowdOut(); c.host.move("top/d/f", "f") },
	} {
		t.Run(how, func(t *testing.T) {
			eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
				c := newLiveChip(t, random, "top", "top/d", "top/many")
				c.host.write("top/d/f", "old")
				c.host.write("top/d/g", "other")
				for i := range 2 * mostFakeRetained {
					c.host.write(fmt.Sprint("top/many/", i), "one of many")
				}
				s, on, f := c.serve("top"), node.ID(1+random.IntN(2)), c.host.find("top/d/f")
				c.mount(s, "/a", false)
				c.retain(s, on, "/a/d/f")
				holds := s.holds
				file := c.must(on, c.path("/a/d/f").opening(abi.O_RDONLY)).(caps.Ticket)
				if s.holds != holds {
					t.Fatal("the open has asked the host")
				}
				takeName(c)
				c.host.touch(f)
				f.data, f.mtime = []byte("newer"), c.host.clock
				c.check()
				c.tellOfNameless(s, f)
				c.check()
				if got := c.must(on, using(file, &caps.Read{Size: 100})); got != "newer" {
					t.Errorf("the descriptor has %q", got)
				}
				file.Drop(c.Nodes[on])
				if c.rest(); s.has(f) {
					t.Error("the server still has the file")
				}
				c.end()
			})
		})
	}
}

func (c *liveChip) crowdOut() {
	for i := range 4 * mostFakeRetained {
		c.readAndClose(0, fmt.Sprint("/a/many/", i/2))
	}
}

// tellOfNameless does what a real server does for a file that it holds.
func (c *liveChip) tellOfNameless(s *fakeServer, f *fakeFile) {
	for handle, held := range s.files {
		if held == f {
			s.outbox = append(s.outbox, foldermsg.Written{File: handle, Stat: f.stat(), Users: foldermsg.SomeUsers})
		}
	}
}

func (s *fakeServer) has(f *fakeFile) bool {
	return slices.Contains(slices.AppendSeq(slices.Collect(maps.Values(s.files)), maps.Values(s.retained)), f)
}

func TestAFileThatHasJustBeenClosedIsOpenedWithNoWordToTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		s.letsGo = true
		c.write(2, "/a/f", abi.O_APPEND, "+")
		c.sync(Visible)
		holds := s.holds
		file := c.must(0, c.path("/a/f").opening(abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		if s.holds != holds {
			t.Error("the open has asked the host")
		}
		c.host.move("f", "sub/g")
		c.rest()
		c.must(0, using(file, &caps.Write{Bytes: []byte("-")}))
		file.Drop(c.Nodes[0])
		c.rest()
		c.wantProblem("")
		c.wantOnHost("sub/g", "old+-")
		if c.rest(); s.has(c.host.find("sub/g")) {
			t.Error("the server still has the file")
		}
	})
}
