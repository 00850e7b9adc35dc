package fs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// trustMakers has every thread that a shard knows count as steady.
func (c *chip) trustMakers() {
	for _, n := range c.Nodes {
		for i := range makersPart.Of(n) {
			makersPart.Of(n)[i].wariness = -leastStreak
		}
	}
}

func (p *Path) by(thread int) *Path {
	p.caller.TID = int32(thread)
	return p
}

// counting returns how many messages f has sent.
func (c *chip) counting(f func()) (messages int) {
	c.Observe = func(nodetest.Message) { messages++ }
	f()
	c.Settle()
	c.Observe = nil
	return messages
}

// countingInATop leaves out the messages that publish a top. It allows each of four kernels one publication in a tick, and
// no more messages of all kinds than those would take.
func (c *chip) countingInATop(f func()) (messages int) {
	began, publishing, all := c.now, int64(0), int64(0)
	c.Observe = func(m nodetest.Message) {
		all++
		if r, is := m.Body().(*publish); !is {
			messages++
		} else if publishing++; m.To == r.Dir.Inode.Home {
			messages-- // its answer
		}
	}
	f()
	c.Settle()
	if ticks := (c.now-began)/clockTick + 1; publishing > 4*2*ticks || all > 4*3*ticks {
		c.t.Errorf("%d ticks took %d messages, %d of them to publish", ticks, all, publishing)
	}
	c.Observe = nil
	return messages
}

// live has a thread make a file, rename it unless the names are equal, look at it and remove it.
func (c *chip) live(on node.ID, thread int, first, last string) {
	c.must(on, c.path(first).by(thread).creating())
	if first != last {
		c.must(on, c.path(first).by(thread).renaming(c.path(last), 0))
	}
	c.stat(on, last)
	c.must(on, c.path(last).by(thread).removing(false))
}

func sharedFolders(t *testing.T) *chip {
	c := newChip(t, 16, nil, nil)
	c.must(1, c.path("/tmp/d").mkdir())
	c.must(2, c.path("/tmp/e").mkdir())
	return c
}

func TestThreadsWithPrefixesOfTheirOwnSendNothing(t *testing.T) {
	for _, names := range [][2]string{
		{"/tmp/d/%d-%d.tmp", "/tmp/d/%d-%d.tmp"}, {"/tmp/d/job.%d.%d", "/tmp/d/job.%d.%d"}, {"/tmp/d/%d-%d-draft", "/tmp/d/%d-%d-done"},
		{"/tmp/d/%d-%d", "/tmp/e/%d-%d"}, {"/tmp/%d-%d.tmp", "/tmp/%d-%d"}, {"/tmp/d/f%d%.0s.lock", "/tmp/d/f%d%.0s.lock"},
	} {
		c := sharedFolders(t)
		rounds := func(first, end int) {
			for round := first; round < end; round++ {
				c.pass(node.Millisecond)
				for on, thread := range []int{1, 12, 123, 7} {
					var serial any = round
					if names[0] == "/tmp/d/f%d%.0s.lock" {
						serial = ""
					}
					c.live(node.ID(4+on), thread, fmt.Sprintf(names[0], thread, serial), fmt.Sprintf(names[1], thread, serial))
				}
			}
		}
		rounds(0, 1200)
		counting := c.counting
		if names[0] == "/tmp/%d-%d.tmp" {
			counting = c.countingInATop
		}
		if messages := counting(func() { rounds(2000, 3000) }); messages > 400 {
			t.Errorf("%s: 4,000 files took %d messages", names, messages)
		}
	}
}

func TestAThreadThatHasAShardToItselfMayUseAnyNames(t *testing.T) {
	c, random := sharedFolders(t), rand.New(rand.NewPCG(1, 2))
	files := func() {
		for range 100 {
			c.live(5, 1, fmt.Sprintf("/tmp/d/%x.s", random.Uint64()), fmt.Sprintf("/tmp/d/%x.s", random.Uint64()))
		}
	}
	if files(); c.counting(files) > 0 {
		t.Errorf("100 files took %d messages", c.counting(files))
	}
}

func TestAPrefixFollowsItsThread(t *testing.T) {
	c := sharedFolders(t)
	for stay := range 20 {
		messages := c.counting(func() {
			for range 10 {
				c.live(node.ID(3+stay%3), 9, "/tmp/d/9.new", "/tmp/d/9")
			}
		})
		if stay > 2 && messages != 4 {
			t.Fatalf("ten files after move %d took %d messages, want 4", stay, messages)
		}
	}
}

func TestRandomNamesOfManyThreadsPayNothingForPrefixes(t *testing.T) {
	c, random := sharedFolders(t), rand.New(rand.NewPCG(1, 2))
	const files = 2000
	messages := c.counting(func() {
		for range files {
			thread, name := random.IntN(10), fmt.Sprintf("/tmp/d/%x", random.Uint64())
			c.pass(node.Millisecond)
			c.live(node.ID(3+thread), thread, name+".new", name)
		}
	})
	if messages > 2*files*105/100 {
		t.Errorf("%d files took %d messages", files, messages)
	}
}

func TestNamesForOthersAreSeldomLentByPrefix(t *testing.T) {
	c, lent := sharedFolders(t), 0
	for _, name := range numbered("/tmp/d/out-%d", 200) {
		c.must(5, c.path(name).creating())
		lent += len(part.Of(c.Nodes[5]).prefixes)
		c.must(6, c.path(name).removing(false))
	}
	if lent == 0 || lent > 10 {
		t.Errorf("a prefix was lent with %d names of 200", lent)
	}
}

func TestAFileIsDeliveredToAnotherDirectoryInOneRoundTrip(t *testing.T) {
	c := sharedFolders(t)
	for thread, name := range numbered("/%d", 10) {
		if messages := c.counting(func() { c.live(5, thread, "/tmp/d"+name, "/tmp/e"+name) }); thread > 2 && messages != 5 {
			t.Fatalf("file %d took %d messages, want two round trips and the return of a loan", thread, messages)
		}
	}
}

// borrowAll has kernel 5 borrow the empty prefix of /tmp/d, which is left empty.
func (c *chip) borrowAll() {
	for _, name := range []string{"/tmp/d/a", "/tmp/d/b", "/tmp/d/c", "/tmp/d/d", "/tmp/d/e"} {
		c.live(5, 1, name, name)
	}
	c.costs(0, "making a name under the prefix", 5, c.path("/tmp/d/x").creating())
	c.costs(0, "removing it", 5, c.path("/tmp/d/x").removing(false))
}

func TestAPrefixHoldsFewNamesAndLosesNone(t *testing.T) {
	c := sharedFolders(t)
	c.borrowAll()
	names := numbered("%d", 5*mostInPrefix)
	for _, name := range names {
		c.must(5, c.path("/tmp/d/"+name).by(1).creating())
		for _, b := range part.Of(c.Nodes[5]).prefixes[lender{c.directory("/tmp/d").Inode, 1}] {
			if len(b.Prefix.Was) > mostInPrefix || len(b.Prefix.Now) > mostInPrefix {
				t.Fatalf("a loan has %d names, and %d changes", len(b.Prefix.Was), len(b.Prefix.Now))
			}
		}
	}
	listed := c.list(6, "/tmp/d")
	slices.Sort(listed)
	if slices.Sort(names); !slices.Equal(listed, names) {
		t.Errorf("%d names of %d are listed", len(listed), len(names))
	}
}

func TestAFileUnderAPrefixHasItsDirectorysGroup(t *testing.T) {
	c := sharedFolders(t)
	c.borrowAll()
	dir := c.directory("/tmp/d")
	part.Of(c.Nodes[1]).inodes.Get(dir.Inode).GID = 77
	c.must(6, func(t *node.Task, ask *node.Ask) (any, error) {
		return edit[any](t, ask, dir, SetMode{Mode: abi.S_ISGID | 0o777})
	})
	for _, name := range numbered("/tmp/d/%d", 20) {
		c.must(5, c.path(name).by(1).creating())
		if group := c.stat(5, name).GID; group != 77 {
			t.Fatalf("%s has group %d", name, group)
		}
	}
	c.costs(0, "the last create", 5, c.path("/tmp/d/1x").by(1).creating())
}

func TestAnIdlePrefixDoesNotKeepItsClassesFromBeingGranted(t *testing.T) {
	c := sharedFolders(t)
	for range 5 {
		c.live(5, 1, "/tmp/d/own.h", "/tmp/d/own.h")
	}
	for range 2 {
		c.pass(2 * calmDirectory)
		_, _ = c.try(6, step(c.path("/tmp/d/stdio.h").Stat)) // it is not there
		c.Settle()
	}
	c.costs(0, "a probe", 6, step(c.path("/tmp/d/stdlib.h").Stat))
}

func TestAPrefixCoversOnlyItsShardsShare(t *testing.T) {
	c := sharedFolders(t)
	dir := c.directory("/tmp/d")
	c.spread(dir)
	c.Settle()
	for _, name := range numbered("/tmp/d/%d", 1000) {
		c.live(5, 1, name, name)
	}
	for _, name := range numbered("/tmp/d/9%d", 20) {
		delete(part.Of(c.Nodes[5]).views, dir.Inode) // and with it that the directory is spread
		c.must(5, c.path(name).by(1).creating())
		if _, err := c.try(6, c.path(name).by(2).creating()); err != abi.EEXIST {
			t.Fatalf("making %s again: %v", name, err)
		}
		for range 5 * maxShards {
			c.live(5, 1, name+"x", name+"x")
		}
		c.trustMakers()
	}
}

func TestAGrantedNameStaysAsItIsUnderAPrefix(t *testing.T) {
	c := sharedFolders(t)
	c.must(6, c.path("/tmp/d/seen").by(2).creating())
	for range oftenAsked {
		c.stat(6, "/tmp/d/seen")
	}
	c.borrowAll()
	c.costs(0, "looking at what was granted", 6, step(c.path("/tmp/d/seen").Stat))
	c.must(5, c.path("/tmp/d/seen").renaming(c.path("/tmp/d/gone"), 0))
	if _, err := c.try(6, step(c.path("/tmp/d/seen").Stat)); err != abi.ENOENT {
		t.Errorf("looking at it after the rename: %v", err)
	}
}

func TestAStemThatIsUnderAPrefixIsNotLentAgain(t *testing.T) {
	c := sharedFolders(t)
	c.borrowAll()
	c.favour(c.directory("/tmp/d"))
	c.must(6, c.path("/tmp/d/x.o").by(2).creating())
	c.must(5, c.path("/tmp/d/x").by(1).creating())
	c.stat(6, "/tmp/d/x")
}
