package fs

import (
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// keep appends to a file until a kernel keeps it, and returns what it has appended.
func (c *liveChip) keep(on node.ID, name string) string {
	c.t.Helper()
	for range leastReopens + 1 {
		c.write(on, name, abi.O_APPEND, "+")
	}
	if len(openFilesPart.Of(c.Nodes[on]).kept) == 0 {
		c.t.Fatal("nothing is kept")
	}
	return strings.Repeat("+", leastReopens+1)
}

func TestAKeptFileIsOpenedInOneRoundTripAndStaysTheSameFile(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		s.letsGo = true
		const on = 2
		written := c.keep(on, "/a/f")
		c.write(on, "/a/f", abi.O_APPEND, "+")
		for c.stepAny() {
		}
		call := c.Start(on, c.path("/a/f").opening(abi.O_WRONLY|abi.O_APPEND))
		messages := 0
		for c.stepAny() {
			messages++
		}
		if !call.Done || call.Err != nil || messages > 2 {
			t.Fatalf("after %d messages the open is done: %v, with %v", messages, call.Done, call.Err)
		}
		c.host.move("f", "sub/g")
		c.rest()
		file := call.Answer.(caps.Ticket)
		c.must(on, using(file, &caps.Write{Bytes: []byte("-")}))
		file.Drop(c.Nodes[on])
		c.rest()
		c.wantProblem("")
		c.wantOnHost("sub/g", "old"+written+"+-")
		if c.rest(); s.has(c.host.find("sub/g")) {
			t.Error("the server still has the file")
		}
	})
}

func TestAFileIsNotKeptWhenThatWouldShow(t *testing.T) {
	for when, do := range map[string]func(*liveChip){
		"a guest removes it": func(c *liveChip) { c.must(0, c.path("/a/f").removing(false)) },
		"a guest replaces it": func(c *liveChip) {
			c.write(0, "/a/new", 0, "new")
			c.must(0, c.path("/a/new").renaming(c.path("/a/f"), 0))
		},
		"its job ends": func(c *liveChip) { c.sync(Final) },
	} {
		t.Run(when, func(t *testing.T) {
			oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
				const on = 2
				c.keep(on, "/a/f")
				if do(c); len(openFilesPart.Of(c.Nodes[on]).kept) > 0 {
					t.Error("it is still kept")
				}
			})
		})
	}
}

func TestAKeptFileDoesNotCountAsInUse(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		s.letsGo = true
		const on = 2
		c.write(on, "/a/lock", abi.O_CREAT, "")
		if c.keep(on, "/a/lock"); UsesOwnFiles(c.Nodes[on]) {
			t.Error("a closed file is in use")
		}
		file := c.must(on, c.path("/a/lock").opening(abi.O_WRONLY)).(caps.Ticket)
		if !UsesOwnFiles(c.Nodes[on]) {
			t.Error("an open file is not")
		}
		file.Drop(c.Nodes[on])
	})
}
