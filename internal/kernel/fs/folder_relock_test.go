package fs

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
)

const lostItsLock = "lost its lock"

// Nothing is guessed of what the lock guarded, so it does not matter what the job has read, or the host has changed.
func TestALostLockIsAProblem(t *testing.T) {
	for name, story := range map[string]struct {
		kept, unlocks bool
		problem       string
	}{
		"lost":             {false, false, lostItsLock},
		"kept":             {true, false, ""},
		"given up by then": {false, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
				lock := c.must(2, c.path("/a/lock").opening(abi.O_CREAT|abi.O_RDONLY)).(caps.Ticket)
				c.must(2, using(lock, &Flock{Type: abi.F_WRLCK}))
				if s.keepsLocks = story.kept; story.unlocks {
					c.must(2, using(lock, &Flock{Type: abi.F_UNLCK}))
				}
				c.rest()
				c.kill(s)
				c.rest()
				c.attach(s)
				c.rest()
				c.wantProblem(story.problem)
				lock.Drop(c.Nodes[2])
			})
		})
	}
}

// twoFolders gives a job a lock in one folder, and a file "f" in another.
func twoFolders(t *testing.T, test func(t *testing.T, c *liveChip, locks, data *fakeServer, lock caps.Ticket)) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "locks", "data")
		c.host.write("data/f", "old")
		locks, data := c.serve("locks"), c.serve("data")
		JoinFolders(c.Nodes[0], []Volume{c.mount(locks, "/a", false), c.mount(data, "/b", false)})
		c.Nodes[0].Drain()
		c.rest()
		lock := c.must(2, c.path("/a/lock").opening(abi.O_CREAT|abi.O_RDWR)).(caps.Ticket)
		c.wantText(2, "/b/f", "old")
		c.host.write("data/f", "host")
		c.must(2, using(lock, &Flock{Type: abi.F_WRLCK}))
		test(t, c, locks, data, lock)
		lock.Drop(c.Nodes[2])
		c.end()
	})
}

func TestALockAndAnFsyncOrderTheJobsOtherFolder(t *testing.T) {
	for _, barrier := range []func() caps.Operation{func() caps.Operation { return &Flock{Type: abi.F_UNLCK} }, func() caps.Operation { return new(SyncFile) }} {
		twoFolders(t, func(t *testing.T, c *liveChip, _, _ *fakeServer, lock caps.Ticket) {
			c.wantText(2, "/b/f", "host")
			file := c.must(2, c.path("/b/f").opening(abi.O_WRONLY)).(caps.Ticket)
			c.must(2, using(file, &caps.Write{Bytes: []byte("job!")}))
			c.must(2, using(lock, barrier()))
			c.wantOnHost("data/f", "job!")
			file.Drop(c.Nodes[2])
		})
	}
}

// The unlock does not wait for the missing server, but the host does.
func TestALockStaysUntilTheJobsOtherFolderIsBack(t *testing.T) {
	twoFolders(t, func(t *testing.T, c *liveChip, locks, data *fakeServer, lock caps.Ticket) {
		file := c.must(2, c.path("/b/f").opening(abi.O_WRONLY)).(caps.Ticket)
		c.must(2, using(file, &caps.Write{Bytes: []byte("job!")}))
		c.kill(data)
		c.must(2, using(lock, &Flock{Type: abi.F_UNLCK}))
		if c.rest(); locks.flocks[c.host.find("locks/lock")] != abi.F_WRLCK {
			t.Error("the host has the lock, and not what was written under it")
		}
		c.attach(data)
		if c.rest(); locks.flocks[c.host.find("locks/lock")] != abi.F_UNLCK {
			t.Error("the server still has the lock")
		}
		c.wantOnHost("data/f", "job!")
		c.wantProblem("")
		file.Drop(c.Nodes[2])
	})
}

// Their machine has rebooted. The folder of the data has a new server before that of the lock is missed.
func TestALockInDoubtBarsTheJobsOtherFolder(t *testing.T) {
	twoFolders(t, func(t *testing.T, c *liveChip, locks, data *fakeServer, _ caps.Ticket) {
		c.rest()
		silent := locks.peer
		locks.peer = 0
		c.kill(data)
		c.attach(data)
		c.rest()
		reading := c.Start(2, c.path("/b/f").reading())
		if c.rest(); reading.Done {
			t.Error("the job goes on")
		}
		c.fromServer(silent, nil)
		if c.attach(locks); !c.finishes(reading) {
			t.Error("the folder stays out of reach")
		}
		c.wantProblem(lostItsLock)
	})
}

// The folder of the lock never comes back. The job has the other as /b, and another job has it as /tmp.
func TestALockInDoubtBarsNoMoreThanItMust(t *testing.T) {
	for _, readOnly := range []bool{false, true} {
		eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
			c := newLiveChip(t, random, "locks", "data")
			c.host.write("data/f", "old")
			locks, data := c.serve("locks"), c.serve("data")
			JoinFolders(c.Nodes[0], []Volume{c.mount(locks, "/a", false), c.mount(data, "/b", readOnly)})
			c.mount(data, "/tmp", false)
			lock := c.must(2, c.path("/a/lock").opening(abi.O_CREAT|abi.O_RDWR)).(caps.Ticket)
			c.must(2, using(lock, &Flock{Type: abi.F_WRLCK}))
			c.rest()
			c.kill(locks)
			c.rest()
			others := c.Start(2, c.path("/tmp/f").reading())
			if c.finishes(others) != readOnly {
				t.Fatalf("the other job's read has ended: %v", others.Done)
			}
			own := c.Start(2, c.path("/b/f").reading())
			if c.finishes(own) {
				t.Fatal("the job goes on")
			}
			lock.Drop(c.Nodes[2])
			if c.Nodes[2].Drain(); !c.finishes(others) || !c.finishes(own) {
				t.Fatal("the folder stays out of reach, though nobody has the lock")
			}
			c.attach(locks)
			c.end()
		})
	}
}

func TestAKeeperIsWantedOnlyForAHolderOrItsChanges(t *testing.T) {
	for _, writes := range []string{"", "/a/lock", "/b/f"} {
		twoFolders(t, func(t *testing.T, c *liveChip, locks, data *fakeServer, lock caps.Ticket) {
			file := c.must(2, c.path(cmp.Or(writes, "/b/f")).opening(abi.O_WRONLY)).(caps.Ticket)
			c.rest()
			g := gatewayPart.Of(c.Nodes[testGateway])
			j := &g.find(locks.folder).journal
			isWanted := func() bool { return g.wantsKept(foldermsg.AskIfKept{Journal: j.name, Ledgers: j.ledgers}).Wanted }
			if writes != "" {
				c.must(2, using(file, &caps.Write{Bytes: []byte("job!")}))
			}
			c.kill(locks)
			c.kill(data)
			if c.rest(); !isWanted() {
				t.Error("the keeper ends while the job has its lock")
			}
			c.must(2, using(lock, &Flock{Type: abi.F_UNLCK}))
			if c.rest(); isWanted() != (writes != "") {
				t.Errorf("after an unlock and a write of %q, the keeper is wanted: %v", writes, isWanted())
			}
			c.attach(locks)
			c.attach(data)
			file.Drop(c.Nodes[2])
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
			s.keepsLocks = true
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
					c.wantProblem(lostItsLock)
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
		c.wantProblem(lostItsLock)
		lock.Drop(c.Nodes[2])
	})
}

// The second server dies before the chip has heard from it. The third has the lock from the first, or only from the second.
func TestALockIsKeptOnlyIfItHasHadNoBreak(t *testing.T) {
	for since, problem := range map[uint64]string{1: "", 2: lostItsLock} {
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

// The host has taken the first name, and the server is replaced at each point of the second link in turn.
func TestAnUnnamedFileIsLockedOnceTheHostHasItsName(t *testing.T) {
	for at := range 30 {
		oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
			file := c.must(2, c.path("/a").opening(abi.O_TMPFILE|abi.O_RDWR)).(caps.Ticket)
			c.must(2, using(file, &Flock{Type: abi.F_WRLCK}))
			open := c.must(2, using(file, identify{})).(opened)
			c.fault = func() {
				if len(s.flocks) > 0 && c.host.find("taken") == nil {
					c.host.write("taken", "host's")
				}
			}
			if err := c.linkOpened(open, "/a/taken"); err != abi.EEXIST {
				t.Fatalf("the first link gave %v", err)
			}
			c.rest()
			for _, kind := range s.flocks {
				if kind != abi.F_UNLCK {
					t.Fatal("the server keeps the lock of a draft that has gone")
				}
			}
			steps := 0
			s.keepsLocks, c.fault = true, func() {
				if f := c.host.find("free"); f != nil && s.flocks[f] != abi.F_WRLCK {
					t.Fatal("the host has the name, and can take the lock")
				} else if steps++; steps == 2*at+1 {
					c.kill(s)
					c.attach(s)
				}
			}
			err := c.linkOpened(open, "/a/free")
			if c.fault = nil; err != nil {
				t.Fatalf("the second link gave %v", err)
			}
			file.Drop(c.Nodes[2])
		})
	}
}

// linkOpened is linkat of a descriptor of kernel 2's.
func (c *liveChip) linkOpened(open opened, to string) error {
	descriptor := c.path("")
	descriptor.stage, descriptor.found, descriptor.via, descriptor.dir, descriptor.name = atEnd, open.Node, open.Cap, open.Dir, open.Name
	_, err := c.try(2, descriptor.linking(c.path(to)))
	return err
}
