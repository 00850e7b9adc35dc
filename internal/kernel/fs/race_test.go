package fs

import (
	"path"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// Single races that once went wrong.

func TestANameThatWasSeenToMoveIsNotListed(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	c.must(1, c.path("/tmp/from").mkdir())
	c.must(2, c.path("/tmp/to").mkdir())
	c.must(1, c.path("/tmp/from/x").creating())
	from, to := c.directory("/tmp/from"), c.directory("/tmp/to")
	open := c.must(3, c.path("/tmp/from").opening(abi.O_RDONLY)).(caps.Ticket)

	c.Held[nodetest.Link{From: 2, To: 1}] = true
	c.Start(0, c.path("x").in(from).renaming(c.path("x").in(to), 0))
	c.Settle()
	c.must(3, step(c.path("x").in(to).Stat))
	listing := c.Start(3, using(open, &List{Size: 4096}))
	c.Settle()
	clear(c.Held)
	c.Settle()
	if records, _ := listing.Answer.([]byte); len(namesIn(records)) != 2 {
		t.Errorf("the directory that it left lists as %q", namesIn(records))
	}
}

// The rename holds a directory's only name and wants the directory's own, which rmdir holds. Both give way, and on a
// slow chip both wake in the same window.
func TestCallsThatGiveWayToEachOtherEnd(t *testing.T) {
	c := newChip(t, 3, nil, nil)
	parent := c.must(1, c.path("/tmp/p").mkdir()).(Ref)
	dir := c.must(2, c.path("/tmp/p/d").mkdir()).(Ref)
	c.must(2, c.path("/tmp/p/d/x").creating())
	c.try(1, c.path("d").in(parent).removing(true)) // which leaves no grant to recall
	renaming := c.Start(2, c.path("x").in(dir).renaming(c.path("d").in(parent), abi.RENAME_NOREPLACE))
	removing := c.Start(1, c.path("d").in(parent).removing(true))
	for range 100 {
		c.Settle()
		c.pass(5 * node.Millisecond)
	}
	if renaming.Err != abi.EEXIST || removing.Err != abi.ENOTEMPTY {
		t.Errorf("rename: %v; rmdir: %v", renaming.Err, removing.Err)
	}
}

// The home counts two subdirectories, and is spread. They are removed at another shard, whose -2 is heard first
// only if the home's own poll has to wait, as it does for a loan.
func TestASpreadDirectoryCountsItsLinks(t *testing.T) {
	c := newChip(t, 3, nil, nil)
	dir := c.must(0, c.path("/tmp/d").mkdir()).(Ref)
	var names [3][]string // by shard
	for _, name := range numbered("/tmp/d/%d", 30) {
		i := shardIndex(c.Nodes[0], path.Base(name))
		names[i] = append(names[i], name)
	}
	c.must(0, c.path(names[1][0]).mkdir())
	c.must(0, c.path(names[1][1]).mkdir())
	c.spread(dir)
	c.Settle()
	c.must(0, c.path(names[1][0]).removing(true))
	c.must(0, c.path(names[1][1]).removing(true))
	c.favour(dir)
	c.must(2, c.path(names[0][0]).creating())

	c.Held[nodetest.Link{From: 2, To: 0}] = true
	c.Start(0, step(c.path("/tmp/d").Stat))
	c.Settle()
	clear(c.Held)
	c.Settle()
	if links := c.stat(1, "/tmp/d").Nlink; links != 2 {
		t.Errorf("a directory with no subdirectory has %d links", links)
	}
}

func TestAJobEndsWhileAFileOfItsBaseIsFirstChanged(t *testing.T) {
	c := newChip(t, 2, nil, []string{"f"})
	c.stat(1, "f")
	c.Held[nodetest.Link{From: 1, To: 0}] = true
	changing, looking := c.Start(0, c.path("f").editing(SetMode{Mode: 0o600})), c.Start(0, step(c.path("f").Stat))
	ReleaseJob(c.Nodes[0], c.job)
	c.Nodes[0].Drain()
	clear(c.Held)
	if c.Settle(); !changing.Done || !looking.Done {
		t.Errorf("chmod has returned: %t; stat has: %t", changing.Done, looking.Done)
	}
	c.checkReleased()
}

func TestAJobEndsDuringAnExchange(t *testing.T) {
	c := newChip(t, 3, nil, nil)
	dir := c.must(1, c.path("d").mkdir()).(Ref)
	c.must(2, c.path("a").creating())
	c.must(2, c.path("d/b").creating())
	c.Held[nodetest.Link{From: 1, To: 0}] = true
	c.Start(0, c.path("a").renaming(c.path("b").in(dir), abi.RENAME_EXCHANGE))
	c.Settle()
	ReleaseJob(c.Nodes[0], c.job)
	c.Nodes[0].Drain()
	c.Settle()
	clear(c.Held)
	c.checkReleased()
}

// The link has found its file and counted the new name, and its request is on the way, when the last old name goes.
func TestAFileIsNeverLinkedAfterItsLastNameHasGone(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	from, to := c.must(1, c.path("/tmp/from").mkdir()).(Ref), c.must(2, c.path("/tmp/to").mkdir()).(Ref)
	c.must(1, c.path("x").in(from).creating())
	c.Held[nodetest.Link{From: 0, To: 2}], c.Held[nodetest.Link{From: 1, To: 2}] = true, true
	linking := c.Start(0, c.path("x").in(from).linking(c.path("y").in(to)))
	c.Settle()
	removing := c.Start(3, c.path("x").in(from).removing(false))
	c.Settle()
	removed := removing.Done
	_, missing := c.try(3, step(c.path("y").in(to).Stat))
	clear(c.Held)
	if c.Settle(); !linking.Done || !removing.Done {
		t.Fatalf("link has returned: %t; unlink has: %t", linking.Done, removing.Done)
	}
	if removed && missing != nil && linking.Err == nil {
		t.Error("the file had neither name, and then the link succeeded")
	}
}

// The only name has gone, and the news of that is on its way to the inode.
func TestAnOpenFileIsNeverLinkedAfterItsLastNameHasGone(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	dir := c.must(1, c.path("/tmp/d").mkdir()).(Ref)
	file := c.must(2, c.path("x").in(dir).opening(abi.O_CREAT|abi.O_RDWR)).(caps.Ticket)
	open := c.must(2, using(file, identify{})).(opened)
	c.Held[nodetest.Link{From: 3, To: 2}] = true
	c.Start(3, c.path("x").in(dir).removing(false))
	c.Settle()
	if _, err := c.try(0, step(c.path("x").in(dir).Stat)); err != abi.ENOENT {
		t.Fatalf("the old name: %v", err)
	}
	descriptor := &Path{stage: atEnd, found: open.Node, via: open.Cap, dir: open.Dir, name: open.Name}
	linking := c.Start(2, descriptor.linking(c.path("y").in(dir)))
	c.Settle()
	clear(c.Held)
	for range 100 {
		c.Settle()
		c.pass(5 * node.Millisecond)
	}
	if linking.Err != abi.ENOENT {
		t.Errorf("link has returned: %t, with %v", linking.Done, linking.Err)
	}
}

// The removed directory is at a kernel that has no shard of its parent, and its name is at a third. So nothing that the
// two removals send follows its pin.
func TestARemovedDirectoryHoldsItsParentBeforeThatCanBeRemoved(t *testing.T) {
	c := newChip(t, 2*maxShards, nil, nil)
	parent := c.must(0, c.path("/tmp/p").mkdir()).(Ref)
	name := "d"
	for shardIndex(c.Nodes[0], name) == 0 {
		name += "d"
	}
	c.spread(parent)
	c.Settle()
	dir := c.must(1, c.path(name).in(parent).mkdir()).(Ref)
	c.must(1, c.path(".").in(dir).opening(abi.O_RDONLY))
	c.must(0, c.path("/tmp/p").editing(SetMode{Mode: 0o710})) // which leaves no grant to hold it by

	c.Held[nodetest.Link{From: 1, To: 0}] = true
	removing := c.Start(2, c.path(name).in(parent).removing(true))
	c.Settle()
	removingParent := c.Start(2, c.path("/tmp/p").removing(true))
	c.Settle()
	clear(c.Held)
	for range 100 {
		c.Settle()
		c.pass(5 * node.Millisecond)
	}
	if !removing.Done || removing.Err != nil || !removingParent.Done {
		t.Fatalf("rmdir has returned: %t, with %v; that of the parent has: %t", removing.Done, removing.Err, removingParent.Done)
	}
	if removingParent.Err == abi.ENOTEMPTY {
		c.must(2, c.path("/tmp/p").removing(true))
	}
	if mode := c.must(1, step(c.path("..").in(dir).Stat)).(abi.Stat).Mode; mode != abi.S_IFDIR|0o710 {
		t.Errorf("the removed parent has the mode %o", mode)
	}
}
