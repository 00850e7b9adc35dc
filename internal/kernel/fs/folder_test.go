package fs

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// oneFolder runs a test with the host's directory at /a. That has the file f.
func oneFolder(t *testing.T, test func(t *testing.T, c *liveChip, s *fakeServer)) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "sub")
		c.host.write("f", "old")
		s := c.serve(".")
		c.mount(s, "/a", false)
		test(t, c, s)
		c.end()
	})
}

func (c *liveChip) wantText(on node.ID, name, want string) {
	c.t.Helper()
	if got := c.must(on, c.path(name).reading()); got != want {
		c.t.Errorf("%s has %q on kernel %d, want %q", name, got, on, want)
	}
}

func (c *liveChip) wantOnHost(name, want string) {
	c.t.Helper()
	if f := c.host.find(name); f == nil || string(f.data) != want {
		c.t.Errorf("the host's %s is %+v, want %q", name, f, want)
	}
}

func (c *liveChip) wantProblem(part string) {
	c.t.Helper()
	if problems := strings.Join(c.sync(Final).Problems, "\n"); !strings.Contains(problems, part) || (problems == "") != (part == "") {
		c.t.Errorf("the problems are %q, want %q", problems, part)
	}
}

func TestAJobPaysOnlyForWhatItUses(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		want := func(what string, lists, fetches int) {
			if t.Helper(); s.lists != lists || s.fetches != fetches {
				t.Errorf("after %s there have been %d Lists and %d Fetches, want %d and %d", what, s.lists, s.fetches, lists, fetches)
			}
		}
		want("the mount", 0, 0)
		c.write(2, "/a/f", abi.O_APPEND, "er")
		want("an append", 1, 0)
		c.wantText(0, "/a/f", "older")
		c.wantText(2, "/a/f", "older")
		want("two reads", 1, 1)
		c.rest()
		c.renewTrust(2)
		c.costs(0, "a look at a file that has been read", 2, step(c.path("/a/f").Stat))
		c.wantText(2, "/a/f", "older")
		want("a second read", 1, 1)
		c.rest()
		c.renewTrust(2)
		c.costs(0, "a name that is not there", 2, c.path("/a/missing.h").reading())
		c.mount(s, "/b", true)
		c.wantText(2, "/b/f", "older")
		want("a second job's read", 2, 1)
	})
}

func TestWritesToAnOpenFileReachTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		file := c.must(2, c.path("/a/log").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket)
		for c.stepAny() { // the news of the open
		}
		c.costs(0, "a write", 2, using(file, &caps.Write{Bytes: []byte("1")}))
		c.sync(Visible)
		c.wantOnHost("log", "1")
		c.sync(Visible) // after which kernel 2 is no longer among the writers
		c.must(2, using(file, &caps.Write{Bytes: []byte("2")}))
		c.sync(Visible)
		c.wantOnHost("log", "12")

		c.host.put("sub/rotated", c.host.find("log"))
		c.host.put("log", nil)
		c.check()
		c.must(2, using(file, &caps.Write{Bytes: []byte("3")}))
		c.rest()
		c.wantOnHost("sub/rotated", "123")
		file.Drop(c.Nodes[2])
	})
}

func TestLargeAndSparseFilesReachTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		const size = 3 * foldermsg.MostData
		file, want := c.must(2, c.path("/a/big").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket), make([]byte, 2*size)
		for at := 0; at < size; at += caps.MaxTransfer {
			piece := bytes.Repeat([]byte{byte(1 + at/caps.MaxTransfer)}, caps.MaxTransfer)
			c.must(2, using(file, &caps.Write{Bytes: piece}))
			copy(want[at:], piece)
		}
		c.must(2, using(file, &EditOpen{Edit: PunchHole{Start: 5000, End: 500_000}}))
		c.must(2, using(file, &EditOpen{Edit: Resize{Size: 2 * size}}))
		clear(want[5000:500_000])
		if c.sync(Durable); !bytes.Equal(c.host.find("big").data, want) {
			t.Error("the host has other bytes")
		}
		file.Drop(c.Nodes[2])
	})
}

func TestAReadOnlyMountSharesTheCacheAndChangesNothing(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.mount(s, "/b", true)
		c.write(0, "/a/f", abi.O_TRUNC, "new")
		c.wantText(2, "/b/f", "new")
		for what, call := range map[string]action{
			"write": c.path("/b/f").writing(0, "x"), "create": c.path("/b/g").creating(), "chmod": c.path("/b/f").editing(SetMode{}),
			"unlink": c.path("/b/f").removing(false), "rename": c.path("/b/f").renaming(c.path("/b/g"), 0), "link": c.path("/b/f").linking(c.path("/b/g")),
		} {
			if _, err := c.try(2, call); err != abi.EROFS {
				t.Errorf("%s gave %v", what, err)
			}
		}
	})
}

func TestALockExcludesTheHostAndOrdersTheFile(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		file, onHost := c.must(2, c.path("/a/f").opening(abi.O_RDWR)).(caps.Ticket), c.host.find("f")
		onHost.flockedByHost = true
		if _, err := c.try(2, using(file, &Flock{Type: abi.F_WRLCK})); err != abi.EAGAIN {
			t.Errorf("a lock that the host has gave %v", err)
		}
		waiting := c.Start(2, using(file, &Flock{Type: abi.F_WRLCK, Wait: true}))
		if c.finishes(waiting) {
			t.Fatal("the wait ended while the host had the lock")
		}
		c.host.write("f", "host")
		if onHost.flockedByHost = false; !c.finishes(waiting) || s.flocks[onHost] != abi.F_WRLCK {
			t.Fatal("the lock was not taken")
		}
		c.wantText(2, "/a/f", "host")
		c.must(2, using(file, &caps.Write{Bytes: []byte("guest")}))
		if c.must(2, using(file, &Flock{Type: abi.F_UNLCK})); s.flocks[onHost] != abi.F_UNLCK {
			t.Error("the server has kept the lock")
		}
		c.wantOnHost("f", "guest")
		c.wantProblem("")
		file.Drop(c.Nodes[2])
	})
}

func TestASilentServerIsDismissed(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.attach(s) // and the first attachment neither ends nor answers
		c.write(2, "/a/g", 0, "text")
		c.wantProblem("")
		c.wantOnHost("g", "text")
	})
}

func TestEveryRemovalWaitsForTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		names := numbered("sub/%d", 100)
		for _, name := range names {
			c.host.write(name, "")
		}
		for _, name := range names {
			var want error
			if c.random.IntN(20) == 0 {
				c.host.put(name, nil)
				want = abi.ENOENT
			}
			if _, err := c.try(testGateway, c.path("/a/"+name).removing(false)); err != want || c.host.find(name) != nil {
				t.Fatalf("removing %s gave %v, want %v", name, err, want)
			}
		}
	})
}

func TestTheHostsFilesDoNotFillTheGateway(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		gateway := c.Nodes[testGateway]
		gateway.Config.Cores[testGateway].Memory = 2 << 20
		for _, name := range numbered("%d", 2*capacity(gateway)) {
			c.host.write(name, "")
		}
		c.must(testGateway, c.path("/a/new").mkdir())
	})
}

func TestALogThatBothSidesAppendToIsNotFetched(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		file := c.must(2, c.path("/a/log").opening(abi.O_CREAT|abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		for range 3 {
			c.must(2, using(file, &caps.Write{Bytes: []byte("g")}))
			c.sync(Visible)
			c.host.write("log", string(c.host.find("log").data)+"h")
			c.check()
		}
		if c.wantProblem(""); s.fetches != 0 {
			t.Errorf("it was fetched %d times", s.fetches)
		}
		c.wantText(0, "/a/log", "ghghgh")
		file.Drop(c.Nodes[2])
	})
}

// Otherwise an edit that the host makes on seeing the output, or on getting the lock, would be older than the job's product.
func TestTheHostHearsOfAChangeOnlyOnceItsTimeHasCome(t *testing.T) {
	for name, tell := range map[string]func(*liveChip, caps.Ticket) action{
		"output": func(c *liveChip, _ caps.Ticket) action { return syncing(c.mounts, Visible) },
		"unlock": func(_ *liveChip, lock caps.Ticket) action { return using(lock, &Flock{Type: abi.F_UNLCK}) },
	} {
		t.Run(name, func(t *testing.T) {
			oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
				lock := c.must(2, c.path("/a/f").opening(abi.O_RDONLY)).(caps.Ticket)
				c.must(2, using(lock, &Flock{Type: abi.F_WRLCK}))
				for c.Nodes[2].Date() < c.now+30*node.Millisecond {
					c.Nodes[2].Ticks += 1 << 20
				}
				c.write(2, "/a/product", 0, "text")
				if c.must(2, tell(c, lock)); c.host.find("product").mtime > c.now {
					t.Errorf("the product is dated %d ns ahead", c.host.find("product").mtime-c.now)
				}
				lock.Drop(c.Nodes[2])
			})
		})
	}
}

func TestWhatIsOpenOutlastsItsNameOnTheHost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		h := c.host
		h.put("d", h.newFile(abi.S_IFDIR|0o755))
		h.write("d/x", "x")
		h.write("log", "1")
		open := func(name string, flags uint32) caps.Ticket {
			return c.must(2, c.path(name).opening(flags)).(caps.Ticket)
		}
		log, dir, read := open("/a/log", abi.O_WRONLY|abi.O_APPEND), open("/a/d", abi.O_RDONLY), open("/a/f", abi.O_RDONLY)
		cwd := c.must(2, step(c.path("/a/d").Directory)).(Ref)
		c.rest()

		for _, name := range []string{"log", "d"} { // into a directory that has not been listed
			h.put("sub/"+name, h.find(name))
			h.put(name, nil)
		}
		h.write("f", "longer")
		h.put("f", nil)
		c.check()

		c.must(2, using(log, &caps.Write{Bytes: []byte("2")}))
		if got := []any{c.must(2, c.path("x").in(cwd).reading()), c.must(2, using(read, &caps.Read{Size: 10}))}; got[0] != "x" || got[1] != "longer" {
			t.Errorf("the guest read %q", got)
		}
		c.wantProblem("")
		c.wantOnHost("sub/log", "12")
		for _, file := range []caps.Ticket{log, dir, read} {
			file.Drop(c.Nodes[2])
		}
	})
}

func TestAFileThatWasNeverFetchedTakesWritesAfterItsRemoval(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		file := c.must(2, c.path("/a/f").opening(abi.O_WRONLY)).(caps.Ticket)
		if c.random.IntN(2) == 0 {
			c.rest() // so that the server holds it
		}
		c.must(0, c.path("/a/f").removing(false))
		c.must(2, using(file, &caps.Write{Bytes: []byte("x")}))
		c.wantProblem("")
		file.Drop(c.Nodes[2])
	})
}

// The host has changed the file and a guest has removed it, all before the server was told that it is open.
func TestAReaderOfALostFileIsNeverGivenZeros(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		file := c.must(2, c.path("/a/f").opening(abi.O_RDWR)).(caps.Ticket)
		c.host.write("f", "newer")
		c.check()
		c.must(0, c.path("/a/f").removing(false))
		if got, err := c.try(2, using(file, &caps.Read{Size: 10})); err != nil || got != "newer" {
			t.Errorf("the read gave %q, %v", got, err)
		}
		file.Drop(c.Nodes[2])
	})
}

// A directory that the host has moved has no name on the chip until the server has said where it is.
func TestAMovedDirectoryOutlastsTheEndOfAnotherFolder(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "ours", "ours/d", "ours/d/inner", "ours/old", "theirs")
		c.host.write("ours/d/inner/x", "x")
		ours, theirs := c.serve("ours"), c.serve("theirs")
		c.mount(ours, "/a", false)
		c.mount(theirs, "/b", false)
		open := c.must(2, c.path("/a/d/inner").opening(abi.O_RDONLY)).(caps.Ticket)
		cwd := c.must(2, step(c.path("/a/d/inner").Directory)).(Ref)
		UnmountFolder(c.Nodes[0], c.mounts[1])
		c.mounts = c.mounts[:1]
		c.rest()

		c.host.put("ours/old/d", c.host.find("ours/d"))
		c.host.put("ours/d", nil)
		g := gatewayPart.Of(c.Nodes[testGateway])
		c.fault = func() {
			if theirs.peer != 0 && g.find(ours.folder).tracing > 0 {
				c.kill(theirs)
			}
		}
		c.check()
		if g.find(theirs.folder) != nil {
			t.Fatal("the other folder has not ended")
		}
		c.servers = c.servers[:1]

		got, err := c.try(2, c.path("x").in(cwd).reading())
		if got != "x" || err != nil {
			t.Errorf("the guest read %q, %v", got, err)
		}
		open.Drop(c.Nodes[2])
		c.end()
	})
}
