package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// The host may move a directory to a place that no job has listed. Only a descriptor tells that from a removal, and the gateway may
// not have heard yet that a guest is in it. So a directory that has left its folder is traced when a guest next turns out to use it.

// lostError is what the names of such a directory give. If it left while no server held it, nobody knows whether it has any.
func (g *gateway) lostError(dir node.Name) error {
	if file := g.files.Look(dir); file != nil && !file.removed && file.directory != nil && file.directory.untraceable {
		return abi.ESTALE
	}
	return abi.ENOENT
}

// traceIfLost starts a tracer for a file that the host has taken away, alone or with a directory above it. For a directory it does
// nothing if one has looked since.
func (g *gateway) traceIfLost(n *node.Node, f *folder, name node.Name) {
	if g.hasLeft(name) && !g.files.Look(name).removed && f.reachable() {
		g.trace(n, f, name)
	}
	if !g.isDirectory(name) || !f.reachable() {
		return
	}
	var lostAt uint64
	g.eachAbove(name, func(_ node.Name, above *hostFile) { lostAt = max(lostAt, above.directory.lostAt) })
	if lostAt > g.files.Look(name).directory.tracedAt && !g.isBeneath(name, f.top) {
		g.trace(n, f, name)
	}
}

// isOrphan reports, at the gateway, whether a directory has no name.
func isOrphan(n *node.Node, dir Ref) bool {
	file := gatewayPart.Of(n).files.Look(dir.Inode)
	return file != nil && len(file.names) == 0 && dir.Inode.Serial != dir.Volume.Top
}

// leadsOut reports, at the gateway, whether a directory has been moved out of its folder, so that its ".." is not the job's.
func leadsOut(n *node.Node, dir Ref) bool {
	g := gatewayPart.Of(n)
	f, file := g.folder(dir.Volume.Number), g.files.Look(dir.Inode)
	return f != nil && file != nil && file.directory.departed && !g.isBeneath(dir.Inode, f.top)
}

// isBeingTraced goes before a directory's ".." is used, which is out of date if the host has moved it.
func isBeingTraced(n *node.Node, dir Ref) bool {
	if dir.Volume.Kind != Live {
		return false
	}
	g := gatewayPart.Of(n)
	f := g.folder(dir.Volume.Number)
	if f == nil || g.isBeneath(dir.Inode, f.top) {
		return false
	}
	g.traceIfLost(n, f, dir.Inode)
	return f.tracing > 0
}

func (g *gateway) trace(n *node.Node, f *folder, name node.Name) *tracer {
	if g.isDirectory(name) && f.reachable() {
		g.files.Get(name).directory.tracedAt = g.clock
	}
	f.tracing++
	r := &tracer{folder: f, file: name}
	n.Spawn(r)
	return r
}
