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

// trips makes a call, and counts the trips in a row that it waits for. The host answers only when the kernels are at rest.
func (c *liveChip) trips(on node.ID, a action) (answer any, toKernels, toHost int) {
	c.t.Helper()
	call, s := c.Start(on, a), c.servers[0]
	hops := 0
	for !call.Done {
		if hops += c.Settle().Hops; call.Done {
			break
		} else if len(s.inbox) == 0 {
			c.t.Fatal("a call never returned")
		}
		for toHost++; len(s.inbox) > 0; {
			s.step()
		}
		for ; len(s.outbox) > 0; s.outbox = s.outbox[1:] {
			c.fromServer(s.peer, s.outbox[0])
		}
	}
	if call.Err != nil {
		c.t.Fatal(call.Err)
	}
	return call.Answer, hops / 2, toHost
}

// compile makes an object and its list of headers, and lets all messages arrive.
func (c *liveChip) compile(on node.ID, object string) {
	c.write(on, object+".d", abi.O_TRUNC, "headers of "+object)
	c.write(on, object, abi.O_TRUNC, object)
	c.sync(Visible)
	for c.stepAny() {
	}
}

func TestADriverAtTheGatewayWaitsOnlyForTheHostsUnlink(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		for i := range 3 * pickupsAhead {
			object := fmt.Sprint("/a/sub/", i, ".o")
			c.compile(node.ID(i%2*2), object)
			c.renewTrust(testGateway)
			stat, looking, _ := c.trips(testGateway, step(c.path(object).Stat))
			text, reading, opening := c.trips(testGateway, c.path(object+".d").reading())
			_, removing, onHost := c.trips(testGateway, c.path(object+".d").removing(false))
			if size := stat.(abi.Stat).Size; size != int64(len(object)) || text != "headers of "+object || c.host.find(object[3:]+".d") != nil {
				t.Fatalf("%s has %d bytes and %q", object, size, text)
			}
			if got := [...]int{looking, reading, removing, opening, onHost}; i > 0 && got != [...]int{0, 0, 0, 0, 1} {
				t.Fatalf("for %s the stat, the read and the unlink took %v trips to kernels, and the last two %v to the host", object, got[:3], got[3:])
			}
		}
	})
}

func TestPickupsEndWhenNobodyUsesThem(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		asked := 0
		c.Observe = func(m nodetest.Message) {
			_, asks := m.Body().(askPickup)
			asked += count(asks)
		}
		c.compile(2, "/a/first.o")
		c.must(testGateway, step(c.path("/a/first.o").Stat))
		for range 5 {
			c.write(2, "/a/log.o", abi.O_APPEND, "+")
		}
		if c.rest(); asked != 1 {
			t.Errorf("a file that was written five times was asked for %d times", asked)
		}
		for i := range 2 * pickupsAhead {
			c.compile(2, fmt.Sprint("/a/", i, ".o"))
		}
		if asked != pickupsAhead {
			t.Errorf("one look has had %d files asked for", asked)
		}
		c.wantText(testGateway, "/a/log.o", "+++++")
	})
}

// The kernels beside the gateway, for a file that one has made and the other uses.
const makersKernel, usersKernel = 2, 0

// stepSlowly may deliver any message but one from the gateway to the maker.
func (c *liveChip) stepSlowly() {
	s, from, to := c.servers[0], c.anyKernel(), c.anyKernel()
	switch {
	case from != to && (from != testGateway || to != makersKernel):
		c.DeliverNext(nodetest.Link{From: from, To: to})
	case len(s.inbox) > 0:
		s.step()
	case len(s.outbox) > 0:
		c.fromServer(s.peer, s.outbox[0])
		s.outbox = s.outbox[1:]
	}
}

// awaitSlowly lets the maker hear from the gateway only when nothing else has happened for long.
func (c *liveChip) awaitSlowly(call *nodetest.Call) {
	for steps := 1; !call.Done; steps++ {
		if c.stepSlowly(); steps%200 == 0 && !c.DeliverNext(nodetest.Link{From: testGateway, To: makersKernel}) {
			c.pass(10 * node.Millisecond)
		} else if steps > 100_000 {
			c.t.Fatal("a call never returned")
		}
	}
}

func TestNobodyCountsALinkAfterItsUnlinkHasReturned(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, s *fakeServer) {
		for i := range 100 {
			object := fmt.Sprint("/a/", i, ".o")
			c.compile(makersKernel, object)
			s.users = [...]foldermsg.Users{foldermsg.NoUsers, foldermsg.UnknownUsers}[c.random.IntN(2)]
			name, on := object+".d", [...]node.ID{usersKernel, usersKernel, makersKernel}[c.random.IntN(3)]
			c.wantText(testGateway, name, "headers of "+object)
			if c.random.IntN(2) == 0 {
				c.must(on, step(c.path(name).Stat))
			}
			c.renewTrust(on)
			open := c.Start(on, c.path(name).opening(abi.O_RDONLY))
			for range c.random.IntN(30) {
				c.stepSlowly()
			}
			unlink := c.Start(testGateway, c.path(name).removing(false))
			c.awaitSlowly(unlink)
			if c.awaitSlowly(open); unlink.Err != nil || open.Err != nil && open.Err != abi.ENOENT {
				t.Fatalf("the unlink gave %v, and the open %v", unlink.Err, open.Err)
			} else if open.Err != nil {
				continue
			}
			file := open.Answer.(caps.Ticket)
			look := c.Start(on, using(file, new(caps.Stat)))
			if c.awaitSlowly(look); look.Err != nil || look.Answer.(abi.Stat).Nlink != 0 {
				t.Fatalf("%s has %+v on kernel %d: %v", name, look.Answer, on, look.Err)
			}
			if text := c.must(on, using(file, &caps.Read{Size: 100})); text != "headers of "+object {
				t.Fatalf("%s has %q", name, text)
			}
			file.Drop(c.Nodes[on])
		}
	})
}
