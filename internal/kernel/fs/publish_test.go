package fs

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// statWithout looks at /tmp while a kernel is blocked.
func (c *chip) statWithout(blocked node.ID) abi.Stat {
	for _, n := range c.Nodes {
		c.Held[nodetest.Link{From: n.ID, To: blocked}], c.Held[nodetest.Link{From: blocked, To: n.ID}] = true, true
	}
	call := c.Start(0, step(c.path("/tmp").Stat))
	for range 20 {
		c.pass(node.Second / 2)
		for _, n := range c.Nodes {
			n.Drain()
		}
		c.Settle()
	}
	if !call.Done || call.Err != nil {
		c.t.Fatalf("a stat without kernel %d has returned: %t, with %v", blocked, call.Done, call.Err)
	}
	clear(c.Held)
	c.Settle()
	return call.Answer.(abi.Stat)
}

func TestATopIsTrueWithoutAShard(t *testing.T) {
	t.Parallel()
	eachSeed(t, 200, func(t *testing.T, random *rand.Rand) {
		c := newChip(t, 4, nil, nil)
		c.must(0, c.path("/tmp/d").mkdir())
		some := func() *Path {
			return c.path(fmt.Sprint([]string{"/tmp/f", "/tmp/f", "/tmp/d/f"}[random.IntN(3)], random.IntN(12)))
		}
		for range 10 {
			on := node.ID(random.IntN(4))
			for range random.IntN(60) {
				c.pass(random.Int64N(clockTick / 2))
				call := c.Start(on, []action{ // many fail, and those must leave no trace
					some().creating(), some().writing(abi.O_EXCL, ""), some().removing(false), some().removing(false), some().mkdir(), some().removing(true),
					some().linking(some()), some().renaming(some(), 0), some().renaming(some(), abi.RENAME_EXCHANGE),
				}[random.IntN(9)])
				for c.Settle(); !call.Done; c.Settle() { // a rename may back off
					c.pass(node.Millisecond)
					c.Nodes[on].Drain()
				}
			}
			blocked, lag := node.ID(1+random.IntN(3)), int64(clockTick)
			if random.IntN(2) == 0 {
				c.pass(clockTick)
				c.Nodes[on].Drain()
				c.Settle()
				lag = 0
			}
			got, want := c.statWithout(blocked), c.stat(0, "/tmp")
			if got.Nlink != want.Nlink || got.Mtime > want.Mtime || got.Mtime < want.Mtime-lag || got.Ctime != got.Mtime {
				t.Fatalf("without kernel %d /tmp is %+v, and with it %+v", blocked, got, want)
			}
			if want.Mtime > c.now-node.LongPatience {
				t.Fatal("a stat has touched /tmp")
			}
			c.snapshot(0, "/tmp") // which counts its links
		}
	})
}

// Whoever has seen the time of an announced change must find the name.
func TestAListingWaitsForAnAnnouncedName(t *testing.T) {
	t.Parallel()
	c := newChip(t, 16, nil, nil)
	top, before := c.directory("/tmp"), c.stat(0, "/tmp")
	home, shard := top.Inode.Home, part.Of(c.Nodes[0]).route(c.Nodes[0], top, "x")
	other := (shard + 1) % 16
	if home == shard || home == other {
		t.Fatal("the name must be far from the home")
	}
	c.Held[nodetest.Link{From: home, To: shard}] = true
	making := c.Start(other, c.path("/tmp/x").creating())
	c.Settle()
	announced := c.stat(home, "/tmp")
	if making.Done || announced.Mtime == before.Mtime {
		t.Fatalf("the call has returned: %t. The time has gone from %d to %d", making.Done, before.Mtime, announced.Mtime)
	}
	listing := c.Start(other, func(t *node.Task, ask *node.Ask) (any, error) {
		return node.Do[page](t, ask, shard, &listShard{Dir: top, After: parentPosition, Spread: true})
	})
	c.Settle()
	clear(c.Held)
	c.Settle()
	if p, _ := listing.Answer.(page); len(p.Names) != 1 || !making.Done {
		t.Errorf("the listing has %v", p.Names)
	}
	if after := c.stat(home, "/tmp"); after.Mtime != announced.Mtime {
		t.Errorf("one change has given the times %d and %d", announced.Mtime, after.Mtime)
	}
}
