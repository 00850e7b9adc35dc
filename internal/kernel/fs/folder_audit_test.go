package fs

import (
	"maps"
	"math"
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// What must hold of a gateway's records after each message.

func (c *liveChip) auditGateway() {
	n := c.Nodes[testGateway]
	g := gatewayPart.Of(n)
	isUnsynced := func(last changeRef) bool {
		return g.folder(last.folder) != nil && g.folder(last.folder).journal.synced < last.number
	}
	for name, was := range c.unsynced {
		at := was.names[0]
		if sh := part.Of(n).shards.Look(at.Dir); g.isReleased(name) && isUnsynced(was.lastChange) && sh != nil && sh.dormantAt(at.Name) != nil && sh.dormantAt(at.Name).stat.ID == was.seen.ID {
			c.t.Fatalf("%v has been evicted before its change %v was synced", name, was.lastChange)
		}
	}
	c.unsynced = map[node.Name]hostFile{}
	for name, file := range g.files.Unordered() {
		// A listing replaces the inode of a file that has got two, and that is no eviction.
		if known := g.inodes.Look(file.key()); (known == nil || known.name == name) && !file.released && len(file.names) > 0 && isUnsynced(file.lastChange) {
			c.unsynced[name] = hostFile{names: slices.Clone(file.names), seen: file.seen, lastChange: file.lastChange}
		}
		for _, at := range file.names {
			if sh := part.Of(n).shards.Look(at.Dir); file.released || sh == nil || len(sh.claimed) == 0 && sh.entry(at.Name).Inode != name {
				c.t.Fatalf("the record %+v of %v has a name that its directory lacks", file, name)
			}
		}
	}
	for _, n := range c.Nodes {
		if len(g.mounts) >= len(c.mounts) { // a file may be left open when its job has gone
			c.auditInodes(n)
		}
		c.auditDormantNames(n)
	}
}

// isOnHost reports whether a server knows the file, and it has a name there.
func (c *liveChip) isOnHost(name node.Name) bool {
	return slices.ContainsFunc(c.servers, func(s *fakeServer) bool { return s.files[handleFor(name)] != nil && s.files[handleFor(name)].links > 0 })
}

func (c *liveChip) auditInodes(n *node.Node) {
	for name, in := range part.Of(n).inodes.Unordered() {
		if in.live != nil && in.live.released && (in.isOpen() || writerPart.Of(n).dirty[name] != nil) && c.isOnHost(name) {
			c.t.Fatalf("%v has been released while it is open or has bytes to flush: %+v", name, in)
		}
	}
}

func (c *liveChip) auditDormantNames(n *node.Node) {
	s, all := part.Of(n), 0
	for _, sh := range s.shards.Unordered() {
		dormant := 0
		for sl := range sh.slots.added.all() {
			if dormant += count(sl.dormant != nil); sl.entry.isDormant() != (sl.dormant != nil) {
				c.t.Fatalf("%+v is half dormant", sl)
			}
		}
		if all += dormant; dormant != sh.dormant {
			c.t.Fatalf("a shard counts %d dormant names, and has %d", sh.dormant, dormant)
		}
	}
	if all != s.dormant {
		c.t.Fatalf("kernel %d counts %d dormant names, and has %d", n.ID, s.dormant, all)
	}
	for _, v := range s.views {
		for _, names := range append(slices.Collect(maps.Values(v.differences)), v.names) {
			for name, e := range names {
				if e.isDormant() {
					c.t.Fatalf("kernel %d has been granted the dormant name %s", n.ID, name)
				}
			}
		}
	}
}

// sweep begins what a dry pool would have the gateway do.
func (c *liveChip) sweep() {
	n := c.Nodes[testGateway]
	g := gatewayPart.Of(n)
	for _, f := range g.folders {
		f.askSync(n, f.journal.last)
	}
	g.joinSweep(n, math.MaxUint64)
	n.Drain()
}

// limitSmallDirectories gives the gateway a core for so few names, in a pool that has room for everything.
func (c *liveChip) limitSmallDirectories(names int) {
	core := &c.Nodes[testGateway].Config.Cores[testGateway]
	core.Memory, core.Share = uint64(8*names*inodeOverhead), 1<<30
	vm.Of(c.Nodes[testGateway]).Borrowed(core.Share)
}
