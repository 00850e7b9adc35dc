package fs

import (
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func (c *liveChip) startExclusive(name string) *nodetest.Call {
	return c.Start(2, c.path(name).closing(abi.O_WRONLY|abi.O_CREAT|abi.O_EXCL, &caps.Write{Bytes: []byte("job")}))
}

func TestANameIsNotWonWhileAServerIsExpected(t *testing.T) {
	for _, sent := range []bool{false, true} {
		oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
			c.wantText(2, "/a/f", "old")
			c.rest()
			call := c.startExclusive("/a/lock")
			for sent && c.DeliverAny(c.random) {
			}
			c.kill(s)
			c.host.write("lock", "host")
			if c.finishes(call) {
				t.Errorf("with no server, the call gave %v", call.Err)
			}
			if c.attach(s); !c.finishes(call) || call.Err != abi.EEXIST {
				t.Errorf("the call gave %v", call.Err)
			}
			c.wantProblem("")
			c.wantOnHost("lock", "host")
		})
	}
}

func TestAnFsyncWaitsForAServerThatIsExpected(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		file := c.must(2, c.path("/a/f").opening(abi.O_RDWR)).(caps.Ticket)
		c.must(2, using(file, &caps.Write{Bytes: []byte("job")}))
		c.kill(s)
		call := c.Start(2, using(file, new(SyncFile)))
		if c.finishes(call) {
			t.Errorf("with no server, the call gave %v", call.Err)
		}
		if c.attach(s); !c.finishes(call) || call.Err != nil {
			t.Errorf("the call is done: %v, with %v", call.Done, call.Err)
		}
		c.wantOnHost("f", "job")
		file.Drop(c.Nodes[2])
	})
}

func TestAWaitForAServerCanBeInterrupted(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.wantText(2, "/a/f", "old")
		c.kill(s)
		call := c.startExclusive("/a/new")
		c.rest()
		if call.Task.Interrupt(); !c.finishes(call) || call.Err != abi.ERESTARTNOINTR {
			t.Errorf("the call is done: %v, with %v", call.Done, call.Err)
		}
		c.attach(s)
		if c.wantProblem(""); c.host.find("new") != nil {
			t.Error("the host has the file")
		}
	})
}

// renewTrust costs a kernel a heartbeat, and fetches nothing else.
func (c *liveChip) renewTrust(on node.ID) {
	c.must(on, func(t *node.Task, _ *node.Ask) (any, error) { return nil, awaitTrust(t, &c.mounts[0]) })
}

// A folderUse is a call, and a check of its answer.
type folderUse struct {
	call  action
	right func(answer any) bool
}

// uses has one of each kind, for when the host has written "newer" to f, and has made g.
func (c *liveChip) uses(file, dir caps.Ticket) map[string]folderUse {
	anything := func(any) bool { return true }
	isNewer := func(answer any) bool { return answer.(abi.Stat).Size == int64(len("newer")) }
	return map[string]folderUse{
		"stat":     {step(c.path("/a/f").Stat), isNewer},
		"fstat":    {using(file, new(caps.Stat)), isNewer},
		"open":     {c.path("/a/f").reading(), func(answer any) bool { return answer == "newer" }},
		"read":     {using(file, &caps.Read{Size: 10}), func(answer any) bool { return answer == "newer" }},
		"getdents": {using(dir, &List{Size: 1 << 16}), func(answer any) bool { return slices.Contains(namesIn(answer.([]byte)), "g") }},
		"a miss":   {step(c.path("/a/g").Stat), anything},
		"write":    {using(file, &caps.Write{Bytes: []byte("n")}), anything},
		"fchmod":   {using(file, &EditOpen{Edit: SetMode{Mode: 0o600}}), anything},
		"mkdir":    {c.path("/a/d").mkdir(), anything},
		"rename":   {c.path("/a/g").renaming(c.path("/a/h"), 0), anything},
	}
}

func TestEveryCallWaitsForAServerAndIsThenRight(t *testing.T) {
	for how, lose := range map[string]func(*liveChip, *fakeServer) (bringBack func()){
		"killed": func(c *liveChip, s *fakeServer) func() {
			c.kill(s)
			for c.stepAny() {
			}
			return func() { c.attach(s) }
		},
		"paused": func(c *liveChip, s *fakeServer) func() {
			c.paused = true
			c.pass(trustSpan)
			return func() { c.paused = false }
		},
	} {
		for _, name := range []string{"stat", "fstat", "open", "read", "getdents", "a miss", "write", "fchmod", "mkdir", "rename"} {
			t.Run(how+", "+name, func(t *testing.T) {
				oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
					on := node.ID(c.random.IntN(len(c.Nodes)))
					c.dump(on, "/a")
					file, dir := c.must(on, c.path("/a/f").opening(abi.O_RDWR)).(caps.Ticket), c.must(on, c.path("/a").opening(abi.O_RDONLY)).(caps.Ticket)
					bringBack := lose(c, s)
					c.host.write("f", "newer")
					c.host.write("g", "")
					use := c.uses(file, dir)[name]
					call := c.Start(on, use.call)
					if c.finishes(call) {
						t.Fatalf("with no server it gave %v, %v", call.Answer, call.Err)
					} else if !AwaitsFolder(c.Nodes[0], c.mounts) {
						t.Error("the job does not count as blocked")
					}
					if bringBack(); !c.finishes(call) || call.Err != nil || !use.right(call.Answer) {
						t.Errorf("it is done: %v, with %v, %v", call.Done, call.Answer, call.Err)
					}
					if c.wantProblem(""); AwaitsFolder(c.Nodes[0], c.mounts) {
						t.Error("the job still counts as blocked")
					}
					file.Drop(c.Nodes[on])
					dir.Drop(c.Nodes[on])
				})
			})
		}
	}
}

func TestAFolderThatIsNotUsedHasNoHeartbeat(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.wantText(2, "/a/f", "old")
		c.rest()
		for range 10 {
			if c.pass(trustSpan); c.stepAny() {
				t.Fatal("something was sent")
			}
		}
	})
}

func TestASlowServerOnlyCostsTime(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		c.fault = func() {
			if len(s.outbox) > 0 && c.random.IntN(2) == 0 {
				c.pass(2 * trustSpan)
			}
		}
		c.write(2, "/a/f", abi.O_APPEND, "er")
		c.wantText(0, "/a/f", "older")
		c.wantProblem("")
	})
}

// The lost server may have made the name, so the call can neither return nor start again.
func TestOnlyAFatalSignalEndsTheWaitForANameInDoubt(t *testing.T) {
	for _, killed := range []bool{false, true} {
		oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
			c.wantText(2, "/a/f", "old")
			call := c.startExclusive("/a/lock")
			for c.DeliverAny(c.random) {
			}
			c.kill(s)
			c.host.write("lock", "host")
			if call.Task.Interrupt(); c.finishes(call) {
				t.Fatalf("with no server, the call gave %v", call.Err)
			}
			if killed {
				if call.Task.Kill(); !c.finishes(call) {
					t.Fatal("the call cannot be killed")
				}
				c.attach(s)
				c.sync(Final)
			} else if c.attach(s); !c.finishes(call) || call.Err != abi.EEXIST {
				t.Errorf("the call gave %v", call.Err)
			}
		})
	}
}

func TestChangesWaitForThoseOfAnotherFolder(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, outer *fakeServer) {
		c.mount(c.serve("sub"), "/b", false)
		c.write(0, "/a/sub/log", 0, "first ")
		c.sync(Durable)
		file := c.must(0, c.path("/a/sub/log").opening(abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		c.must(0, using(file, &caps.Write{Bytes: []byte("second ")}))
		c.kill(outer)
		file.Drop(c.Nodes[0])
		c.rest()
		call := c.Start(2, c.path("/b/log").closing(abi.O_WRONLY|abi.O_APPEND, &caps.Write{Bytes: []byte("third")}))
		c.finishes(call)
		final := c.Start(0, syncing(c.mounts[1:], Final))
		if c.rest(); c.finishes(final) {
			t.Fatalf("the job ended with %v", final.Answer)
		}
		if c.attach(outer); !c.finishes(call) || !c.finishes(final) {
			t.Fatal("the waits did not end")
		}
		c.wantProblem("")
		c.wantOnHost("sub/log", "first second third")
	})
}

func TestAnOfflineViewHasWhatJobsHaveWritten(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		made, log := c.must(2, c.path("/a/made").opening(abi.O_CREAT|abi.O_WRONLY)).(caps.Ticket), c.must(2, c.path("/a/f").opening(abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		for _, file := range []caps.Ticket{made, log} {
			c.must(2, using(file, &caps.Write{Bytes: []byte("job")}))
		}
		c.kill(s)
		c.sync(Durable)
		live := c.job
		c.job = WithOffline(live, c.mounts)
		c.wantText(0, "/a/made", "job")
		if got := c.must(0, c.path("/a/f").closing(abi.O_RDONLY|abi.O_APPEND, &caps.Read{Size: 10})); got != "job" {
			t.Errorf("what was appended is %q", got)
		}
		for name, want := range map[string]error{"/a/f": abi.EHOSTDOWN, "/a/sub/x": abi.EHOSTDOWN, "/a/none": abi.ENOENT} {
			if _, err := c.try(0, c.path(name).reading()); err != want {
				t.Errorf("%s gave %v", name, err)
			}
		}
		if _, err := c.try(0, c.path("/a/new").creating()); err != abi.EROFS {
			t.Errorf("a change gave %v", err)
		}
		c.job = live
		c.attach(s)
		c.wantProblem("")
		c.wantOnHost("f", "oldjob")
		made.Drop(c.Nodes[2])
		log.Drop(c.Nodes[2])
	})
}

// The process has changed nothing while the folder had a server and no job.
func TestAProcessThatOutlivesItsJobWaitsToo(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		file := c.must(2, c.path("/a/f").opening(abi.O_WRONLY|abi.O_APPEND)).(caps.Ticket)
		UnmountFolder(c.Nodes[0], c.mounts[0])
		c.mounts = nil
		c.rest()
		c.must(2, using(file, &caps.Write{Bytes: []byte(" confirmed")}))
		c.kill(s)
		c.rest()
		call := c.Start(2, using(file, &caps.Write{Bytes: []byte(" later")}))
		if c.finishes(call) {
			t.Errorf("with no server, the call gave %v", call.Err)
		}
		if c.attach(s); !c.finishes(call) || call.Err != nil {
			t.Errorf("the call is done: %v, with %v", call.Done, call.Err)
		}
		c.rest()
		c.wantOnHost("f", "old confirmed later")
		file.Drop(c.Nodes[2])
	})
}
