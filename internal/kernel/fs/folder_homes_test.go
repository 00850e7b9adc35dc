package fs

import (
	"fmt"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// onEachHome runs a test once a guest has written "1" to /a/made, on the gateway and on another kernel.
func onEachHome(t *testing.T, test func(t *testing.T, c *liveChip, s *fakeServer)) {
	for _, home := range []node.ID{testGateway, 2} {
		t.Run(fmt.Sprint("home ", home), func(t *testing.T) {
			oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
				c.write(home, "/a/made", 0, "1")
				c.sync(Durable)
				test(t, c, s)
			})
		})
	}
}

// openMade returns that file, and what closes it.
func (c *liveChip) openMade(flags uint32) (caps.Ticket, func()) {
	file := c.must(0, c.path("/a/made").opening(flags)).(caps.Ticket)
	return file, func() { file.Drop(c.Nodes[0]) }
}

func (c *liveChip) wantInOpen(file caps.Ticket, want string) {
	c.t.Helper()
	if got, err := c.try(0, using(file, &caps.Read{At: caps.Position{Explicit: true}, Size: 10})); err != nil || got != want {
		c.t.Errorf("the open file has %q, %v; want %q", got, err, want)
	}
}

func (c *liveChip) replaceServer(s *fakeServer) {
	c.kill(s)
	c.attach(s)
}

// The next server has the descriptor.
func TestARemovedFilesBytesAreStillFetchedAfterALostServer(t *testing.T) {
	onEachHome(t, func(_ *testing.T, c *liveChip, s *fakeServer) {
		file, closeFile := c.openMade(abi.O_RDONLY)
		defer closeFile()
		c.host.write("made", "12")
		c.check()
		c.must(0, c.path("/a/made").removing(false))
		c.replaceServer(s)
		c.wantInOpen(file, "12")
	})
}

// An idle folder drops the pages of what its jobs have written, and an open for writing fetches nothing.
func TestAnEarlierJobsFileTakesWritesAfterItsRemoval(t *testing.T) {
	onEachHome(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		s.users = foldermsg.NoUsers
		UnmountFolder(c.Nodes[0], c.mounts[0])
		c.mounts = nil
		c.Nodes[0].Drain()
		c.rest()
		c.mount(s, "/b", false)
		file := c.must(0, c.path("/b/made").opening(abi.O_WRONLY)).(caps.Ticket)
		defer file.Drop(c.Nodes[0])
		c.must(0, c.path("/b/made").removing(false))
		if _, err := c.try(0, using(file, &caps.Write{Bytes: []byte("x")})); err != nil {
			t.Error("the write gave", err)
		}
		c.wantProblem("")
	})
}

func TestARemovedFileOutlastsAChangeThatTheServerCouldNotMake(t *testing.T) {
	for name, c := range map[string]struct {
		edit Edit
		want string
	}{"only the host has its bytes": {SetMode{Mode: 0o600}, "12"}, "the guest has emptied it": {Resize{}, ""}} {
		edit, want := c.edit, c.want
		t.Run(name, func(t *testing.T) {
			onEachHome(t, func(_ *testing.T, c *liveChip, s *fakeServer) {
				file, closeFile := c.openMade(abi.O_RDWR)
				defer closeFile()
				c.host.write("made", "12")
				c.check()
				onHost, kept := c.host.find("made"), s.files
				c.must(0, c.path("/a/made").removing(false))
				s.files = map[foldermsg.Handle]*fakeFile{}
				c.must(0, using(file, &EditOpen{Edit: edit}))
				c.sync(Visible)
				s.files = kept
				c.tellWritten(s, onHost)
				c.wantInOpen(file, want)
			})
		})
	}
}

// tellWritten has a server tell of a file that it holds.
func (c *liveChip) tellWritten(s *fakeServer, f *fakeFile) {
	for handle, held := range s.files {
		if held == f {
			c.fromServer(s.peer, foldermsg.Written{File: handle, Stat: f.stat()})
		}
	}
	c.rest()
}

func TestANewCtimeFetchesNothingThatTheChipLacked(t *testing.T) {
	onEachHome(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		_, closeFile := c.openMade(abi.O_WRONLY)
		defer closeFile()
		c.host.write("made", "12")
		c.check()
		onHost := c.host.find("made")
		onHost.links++ // outside the folder
		c.host.put("made", nil)
		c.check()
		c.rest()
		before := s.fetches
		c.host.touch(onHost)
		if c.tellWritten(s, onHost); s.fetches != before {
			t.Errorf("it was fetched %d times", s.fetches-before)
		}
	})
}

// lagging has a test make /a/sub/made on kernel 2, which then has nothing to do with its name or its folder.
func lagging(t *testing.T, test func(c *liveChip, s *fakeServer)) {
	oneFolder(t, func(_ *testing.T, c *liveChip, s *fakeServer) {
		s.users = foldermsg.NoUsers
		c.write(2, "/a/made", 0, "1")
		c.must(0, c.path("/a/made").renaming(c.path("/a/sub/made"), 0))
		c.sync(Durable)
		c.sync(Durable)
		test(c, s)
	})
}

// outrun delivers all that it can, but nothing from kernel 2 to the gateway.
func (c *liveChip) outrun() {
	c.Held[nodetest.Link{From: 2, To: testGateway}] = true
	for range 20 {
		c.Settle()
		for _, s := range c.servers {
			for len(s.inbox) > 0 {
				s.step()
			}
			for ; len(s.outbox) > 0; s.outbox = s.outbox[1:] {
				c.fromServer(s.peer, s.outbox[0])
			}
		}
	}
	clear(c.Held)
}

// wantWritable waits for a removal, and closes the file.
func (c *liveChip) wantWritable(removal *nodetest.Call, file caps.Ticket) {
	c.t.Helper()
	if !c.finishes(removal) || removal.Err != nil {
		c.t.Fatal("the removal has not succeeded: ", removal.Err)
	}
	c.must(0, using(file, &caps.Write{Bytes: []byte("x")}))
	c.wantProblem("")
	file.Drop(c.Nodes[0])
}

func TestARemovalOvertakesNoRefresh(t *testing.T) {
	lagging(t, func(c *liveChip, s *fakeServer) {
		file := c.must(0, c.path("/a/sub/made").opening(abi.O_WRONLY)).(caps.Ticket)
		c.host.touch(c.host.find("sub/made"))
		s.notify()
		c.outrun()
		removal := c.Start(0, c.path("/a/sub/made").removing(false))
		c.outrun()
		c.wantWritable(removal, file)
	})
}

func TestARemovalOvertakesNoDropOfPages(t *testing.T) {
	lagging(t, func(c *liveChip, s *fakeServer) {
		UnmountFolder(c.Nodes[0], c.mounts[0]) // but its processes go on
		open := c.Start(0, c.path("/a/sub/made").opening(abi.O_WRONLY))
		if c.outrun(); !open.Done {
			c.finishes(open)
		}
		removal := c.Start(0, c.path("/a/sub/made").removing(false))
		c.outrun()
		c.mounts = nil
		c.mount(s, "/b", false)
		c.wantWritable(removal, open.Answer.(caps.Ticket))
	})
}

// The removal waits for a change of the outer folder, which has no server.
func TestAKilledRemovalOvertakesNoRefresh(t *testing.T) {
	lagging(t, func(c *liveChip, outer *fakeServer) {
		inner := c.serve("sub")
		inner.users = foldermsg.NoUsers
		c.mount(inner, "/b", false)
		file := c.must(0, c.path("/b/made").opening(abi.O_WRONLY)).(caps.Ticket)
		c.paused = true
		c.must(0, c.path("/a/sub").editing(SetMode{Mode: 0o750}))
		c.kill(outer)
		c.paused = false
		c.rest()
		c.must(0, step(c.path("/b/made").Stat)) // which renews its trust
		c.host.touch(c.host.find("sub/made"))
		inner.notify()
		c.outrun()
		removal := c.Start(0, c.path("/b/made").removing(false))
		c.outrun()
		removal.Task.Kill()
		c.outrun()
		c.attach(outer)
		c.wantWritable(removal, file)
	})
}
