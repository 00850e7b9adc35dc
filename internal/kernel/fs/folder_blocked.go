package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// No server, no progress: a call that needs a folder waits for as long as that is away. Its job's anchor is told, so that it can say so.

func init() { codec.Register(noteBlocked{}) }

// BlockedAfter is how long a server must have been away or silent before a job counts as blocked. One that was killed is back by then.
const BlockedAfter = 2 * node.Second

// awaitServer is for a call that has met errAbsent, and can start again. It returns ErrWait, unless there is no server and the task
// has been interrupted, or the volume is Offline.
func (g *gateway) awaitServer(t *node.Task, f *folder, v *Volume) error {
	switch {
	case f.reachable():
		t.Wake()
	case v.Offline:
		return abi.EHOSTDOWN
	case t.Interrupted():
		return abi.ERESTARTNOINTR
	case !slices.Contains(f.absence.midCall, v.Mount):
		f.absence.midCall = append(f.absence.midCall, v.Mount)
	}
	return g.awaitReturn(t, f, v.Mount)
}

// awaitReturn has a task woken when anything has changed. It returns ErrWait.
func (g *gateway) awaitReturn(t *node.Task, f *folder, mount uint32) error {
	if !f.reachable() {
		f.blockFrom(t, mount, f.leftAt)
	}
	return g.changed.Wait(t)
}

// blockFrom is for a task that waits for a server of which nothing has been heard since some time.
func (f *folder) blockFrom(t *node.Task, mount uint32, since int64) {
	anchor, isMounted := f.anchors[mount]
	switch {
	case !isMounted || slices.Contains(f.blocked, mount):
	case t.Node.Now() < since+BlockedAfter:
		_ = t.WakeAt(since + BlockedAfter)
	default:
		f.blocked = append(f.blocked, mount)
		note := noteBlocked{Mount: mount, Is: true}
		if !f.reachable() {
			note.Away = f.name
		}
		t.Node.Tell(anchor, note)
	}
}

// unblock is for a mount that ends, or with 0 for all.
func (f *folder) unblock(n *node.Node, which uint32) {
	f.blocked = slices.DeleteFunc(f.blocked, func(mount uint32) bool {
		if which == 0 || mount == which {
			n.Tell(f.anchors[mount], noteBlocked{Mount: mount})
			return true
		}
		return false
	})
}

// A gatewayMount names a mount across the chip.
type gatewayMount struct {
	gateway node.ID
	mount   uint32
}

func (m gatewayMount) compare(other gatewayMount) int {
	return cmp.Or(cmp.Compare(m.gateway, other.gateway), cmp.Compare(m.mount, other.mount))
}

// blockedMounts are those of the jobs that a kernel anchors.
type blockedMounts struct {
	is      map[gatewayMount]noteBlocked
	changed node.Queue
}

var blockedMountsPart = node.NewPart(func(*node.Node) *blockedMounts { return &blockedMounts{is: map[gatewayMount]noteBlocked{}} })

type noteBlocked struct {
	Mount uint32
	Is    bool
	// Away is the folder, if it is out of reach of all jobs.
	Away foldermsg.Folder
}

func (b noteBlocked) Deliver(n *node.Node, gateway node.ID) {
	all := blockedMountsPart.Of(n)
	if key := (gatewayMount{gateway, b.Mount}); b.Is {
		all.is[key] = b
	} else {
		delete(all.is, key)
	}
	all.changed.WakeAll()
}

// AwaitsFolder reports, at a job's anchor, whether it has come to wait for the server of one of its folders.
func AwaitsFolder(n *node.Node, volumes []Volume) bool {
	return slices.ContainsFunc(volumes, func(v Volume) bool { return blockedMountsPart.Of(n).is[gatewayMount{v.Anchor, v.Mount}].Is })
}

// AwaitsMount is AwaitsFolder for a job that is in MountFolder, and so has no volume yet.
func AwaitsMount(n *node.Node, name foldermsg.Folder) bool {
	all := blockedMountsPart.Of(n).is
	return slices.ContainsFunc(slices.SortedFunc(maps.Keys(all), gatewayMount.compare), func(m gatewayMount) bool { return all[m].Away == name })
}

// WatchAwaited is AwaitsFolder, and has t woken when that may have changed.
func WatchAwaited(t *node.Task, volumes []Volume) bool {
	_ = blockedMountsPart.Of(t.Node).changed.Wait(t)
	return AwaitsFolder(t.Node, volumes)
}
