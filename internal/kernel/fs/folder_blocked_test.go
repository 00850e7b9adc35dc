package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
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
