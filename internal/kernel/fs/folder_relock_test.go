package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
)

func TestWhatWasReadUnderALostLockAndHasChangedIsAProblem(t *testing.T) {
	for name, story := range map[string]struct {
		readsUnderLock, unlocks bool
		problem                 string
	}{
		"read under it":    {true, false, "had read it under a lock"},
		"read long before": {false, false, ""},
		"given up by then": {true, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
				lock := c.must(2, c.path("/a/lock").opening(abi.O_CREAT|abi.O_RDONLY)).(caps.Ticket)
				c.wantText(2, "/a/f", "old")
				c.rest()
				c.must(2, using(lock, &Flock{Type: abi.F_WRLCK}))
				if story.readsUnderLock {
					c.wantText(2, "/a/f", "old")
				}
				if story.unlocks {
					c.must(2, using(lock, &Flock{Type: abi.F_UNLCK}))
				}
				c.rest()
				c.kill(s)
				c.rest()
				c.host.write("f", "host")
				c.attach(s)
				c.rest()
				c.wantProblem(story.problem)
				lock.Drop(c.Nodes[2])
			})
		})
	}
}

// One that stands by replaces the server at each point of the call in turn. The host has moved an open directory, so the call waits for a tracer.
func TestALockIsOnTheHostWheneverItsServerWasReplaced(t *testing.T) {
	for at := range 20 {
		oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
			lock := c.must(2, c.path("/a/f").opening(abi.O_RDONLY)).(caps.Ticket)
			dir := c.must(2, c.path("/a/sub").opening(abi.O_RDONLY)).(caps.Ticket)
			c.rest()
			c.host.put("far", c.host.newFile(abi.S_IFDIR|0o755))
			c.host.put("far/sub", c.host.find("sub"))
			c.host.put("sub", nil)
			steps := 0
			c.fault = func() {
				if steps++; steps == at+1 {
					old := s.peer
					c.attach(s)
					s.inbox, s.outbox = nil, nil
					c.fromServer(old, nil)
				}
			}
			c.must(2, using(lock, &Flock{Type: abi.F_WRLCK, Wait: true}))
			c.fault = nil
			c.rest()
			if s.flocks[c.host.find("f")] != abi.F_WRLCK {
				t.Errorf("after a new server at step %d, the host does not have the lock", at)
			}
			dir.Drop(c.Nodes[2])
			lock.Drop(c.Nodes[2])
		})
	}
}

// The server gives up a lock as it was asked to, and dies before it can say so. The host then has its turn.
func TestALockThatWasBeingGivenUpIsNotLost(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		file := c.must(2, c.path("/a/f").opening(abi.O_RDONLY)).(caps.Ticket)
		c.must(2, using(file, &Flock{Type: abi.F_WRLCK}))
		c.wantText(2, "/a/f", "old")
		c.rest()
		unlock := c.Start(2, using(file, &Flock{Type: abi.F_UNLCK}))
		for s.flocks[c.host.find("f")] != abi.F_UNLCK {
			if !c.stepAny() {
				t.Fatal("the server keeps the lock")
			}
		}
		c.kill(s)
		c.rest()
		c.host.write("f", "host")
		c.attach(s)
		c.rest()
		if c.wantProblem(""); !unlock.Done {
			t.Error("the unlock has not returned")
		}
		file.Drop(c.Nodes[2])
	})
}

// The server dies at each point of a job's last write and its unlock or close. The host then has its turn.
func TestALockIsLostOnlyIfTheHostLacksWhatWasWrittenUnderIt(t *testing.T) {
	for _, closes := range []bool{false, true} {
		for at := range 24 {
			oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
				file := c.must(2, c.path("/a/f").opening(abi.O_RDWR)).(caps.Ticket)
				c.must(2, using(file, &Flock{Type: abi.F_WRLCK}))
				c.wantText(2, "/a/f", "old")
				c.rest()
				c.must(2, using(file, &caps.Write{Bytes: []byte("job")}))
				if closes {
					file.Drop(c.Nodes[2])
					c.Nodes[2].Drain()
				} else {
					c.Start(2, using(file, &Flock{Type: abi.F_UNLCK}))
					defer file.Drop(c.Nodes[2])
				}
				for range at {
					c.stepAny()
				}
				written, givenUp := string(c.host.find("f").data) == "job", s.flocks[c.host.find("f")] == abi.F_UNLCK
				c.kill(s)
				c.rest()
				c.host.write("f", "host")
				c.attach(s)
				c.rest()
				if givenUp {
					c.wantProblem("")
				} else if !written {
					c.wantProblem("conflict")
				}
			})
		}
	}
}

// The next server has to write another file, so the host has had the lock too early, though no write meets one of its own.
func TestALockIsLostIfALaterServerMakesItsChanges(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		lock := c.must(2, c.path("/a/log").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket)
		c.must(2, using(lock, &Flock{Type: abi.F_WRLCK}))
		c.wantText(2, "/a/f", "old")
		c.rest()
		c.must(2, using(lock, &caps.Write{Bytes: []byte("job")}))
		c.Start(2, using(lock, &Flock{Type: abi.F_UNLCK}))
		for c.DeliverAny(c.random) {
		}
		c.kill(s)
		c.rest()
		c.host.write("f", "host")
		c.attach(s)
		c.rest()
		c.wantProblem("had read it under a lock")
		lock.Drop(c.Nodes[2])
	})
}

// The second server dies before the chip has heard from it. The third has the lock from the first, or only from the second.
func TestALockIsKeptOnlyIfItHasHadNoBreak(t *testing.T) {
	for since, problem := range map[uint64]string{1: "", 2: "had a lock on it"} {
		oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
			file := c.must(2, c.path("/a/f").opening(abi.O_RDONLY)).(caps.Ticket)
			c.must(2, using(file, &Flock{Type: abi.F_WRLCK}))
			c.rest()
			for range 2 {
				c.kill(s)
				c.attach(s)
			}
			for handle, f := range s.files {
				if f == c.host.find("f") {
					s.outbox = append(s.outbox, foldermsg.Kept{Files: []foldermsg.KeptFile{{File: handle, Since: since}}})
				}
			}
			c.host.write("f", "host")
			c.rest()
			c.wantProblem(problem)
			file.Drop(c.Nodes[2])
		})
	}
}
