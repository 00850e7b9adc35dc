package fs

import (
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// linking has a kernel read objects of the greatest size that is granted whole, and counts those that it waits for and those that it picks up.
func (c *liveChip) linking(on node.ID, order func([]string)) (objects, awaited, picked int) {
	names := numbered("/a/sub/%03d.o", 100)
	text := func(name string) string { return name + strings.Repeat(".", smallFile-len(name)) }
	for _, name := range names {
		c.write(makersKernel, name, abi.O_EXCL, text(name))
	}
	c.rest()
	c.Observe = func(m nodetest.Message) {
		_, waits := m.Body().(*fetchAttributes)
		_, picks := m.Body().(askPickup)
		awaited, picked = awaited+count(waits), picked+count(picks)
	}
	order(names)
	for _, name := range names {
		if c.must(on, c.path(name).reading()) != text(name) {
			c.t.Fatalf("%s has other bytes", name)
		}
		c.Settle()
	}
	c.Observe = nil
	c.write(makersKernel, names[len(names)-1], abi.O_TRUNC, "rebuilt")
	c.wantText(on, names[len(names)-1], "rebuilt")
	return len(names), awaited, picked
}

func TestALinkerAsksForItsObjectsSideBySide(t *testing.T) {
	for _, on := range []node.ID{usersKernel, testGateway} {
		oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
			if objects, awaited, picked := c.linking(on, slices.Sort); awaited > objects/6 || picked > objects+mostGleaned {
				t.Errorf("of %d objects kernel %d has waited for %d, and picked up %d", objects, on, awaited, picked)
			}
		})
	}
}

func TestAReaderInAnotherOrderPicksUpLittle(t *testing.T) {
	oneFolder(t, func(t *testing.T, c *liveChip, _ *fakeServer) {
		if objects, awaited, picked := c.linking(usersKernel, slices.Reverse); awaited > objects || picked > mostGleaned {
			t.Errorf("of %d objects it has waited for %d, and picked up %d", objects, awaited, picked)
		}
	})
}
