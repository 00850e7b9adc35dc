package fs

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

// Two calls rely on a directory's mode and then wait for room. When that comes, the second finds the name taken.
func TestACreateThatHasWaitedForRoomLetsGoOfItsDirectory(t *testing.T) {
	for _, create := range []func(*Path) action{(*Path).mkdir, func(p *Path) action { return p.writing(0, "") }} {
		c := newChip(t, 2, nil, nil)
		c.must(1, c.path("/tmp/d").mkdir())
		c.must(1, c.path("/tmp/d").editing(SetMode{Mode: 0o777}))
		vm.Of(c.Nodes[1]).NoteDisk(machine.DiskIsShort)
		first, second := c.Start(1, create(c.path("/tmp/d/x").as(ann))), c.Start(1, create(c.path("/tmp/d/x").as(ann)))
		if c.Settle(); first.Done || second.Done {
			t.Fatal("a create has not waited for the disk")
		}
		vm.Of(c.Nodes[1]).NoteDisk(machine.DiskHasRoom)
		c.pass(node.Second)
		if c.Settle(); !first.Done || !second.Done {
			t.Fatal("a create still waits")
		}
		c.must(0, c.path("/tmp/d").editing(SetMode{Mode: 0o755}))
	}
}
