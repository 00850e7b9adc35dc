package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// All names of a file of the host's lead to one inode, but a change of it means what it does by the name that the call came by.
//
// Only one that is Apart has an inode to itself, which stays with it when the host copies it up. So descriptors follow, as on Linux.
//
// Invariant: no change is made by a name that is OnReadOnly, nor by one that is Layered until the host has had the chance to part it from the others.

func init() { codec.Register((*askToPart)(nil)) }

// readyName goes before a change of what was found. ESTALE says that the name now stands for a file of its own.
func (p *Path) readyName(t *node.Task) error {
	switch traits := p.found.Traits; {
	case traits&foldermsg.OnReadOnly != 0:
		return abi.EROFS
	case traits&foldermsg.Layered == 0 || !p.byName() || p.crossed() || !p.mayChangeFound():
		return nil
	}
	return allocate(&p.progress().parting).Do(t, p.found.Volume.Anchor, &askToPart{File: p.found.Ref, At: hostName{p.dir.Inode, p.name}})
}

// askToPart is served at the gateway.
type askToPart struct {
	File Ref
	At   hostName

	probe hostProbe
}

func (r *askToPart) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	var byName foldermsg.Target
	if !r.probe.isAsking() {
		f, file := g.folder(r.File.Volume.Number), g.files.Look(r.File.Inode)
		at := g.spelling(t.Node, r.At)
		if f == nil || file == nil || !slices.Contains(file.names, at) {
			return nil, abi.ESTALE
		}
		var err error
		if byName, err = g.targetAt(f, at, r.File.Inode); err == errBusy {
			return nil, g.changed.Wait(t)
		} else if err != nil {
			return nil, abi.ESTALE
		}
	}
	_, err := r.probe.step(t, r.File, func(number uint64, file foldermsg.Target) any {
		file.Path, file.Dir = byName.Path, byName.Dir
		return foldermsg.Probe{Question: number, File: file, Parts: true}
	})
	if err == errAbsent {
		return r.Serve(t)
	} else if f := g.folder(r.File.Volume.Number); err == abi.ESTALE && f != nil {
		g.doubtPath(t.Node, f, g.spelling(t.Node, r.At))
	}
	return nil, err
}

// recogniseAt is recognise for the Stat of a name, which had some entry. A server may find out only later that names are Apart. They then part, unless a descriptor may have come by either.
func (g *gateway) recogniseAt(f *folder, had Entry, stat *foldermsg.Stat) node.Name {
	if stat.Traits&foldermsg.Layered == 0 {
		return g.recognise(f, stat)
	}
	file, apart := g.files.Look(had.Inode), stat.Traits&foldermsg.Apart != 0
	if file != nil && file.isRegular() && file.seen.ID == stat.ID && !(apart && len(file.names) > 1 && !file.held) {
		return had.Inode
	} else if apart {
		return node.Name{}
	}
	return g.recognise(f, stat)
}

// takeCopiedUp has an inode stand for the copy. The Listing that follows brings its version.
func (g *gateway) takeCopiedUp(n *node.Node, f *folder, m foldermsg.CopiedUp) {
	name := fileOf(m.File)
	file := g.files.Get(name)
	if file == nil || file.released || !file.isRegular() || !file.isTheHosts() || m.ByName && len(file.names) != 1 {
		return
	}
	// Another folder's server may have listed the copy first. One file of the host's must not have two inodes that write it.
	if other := g.inodes.Look(hostKey{f.name.Account, m.ID}); other != nil && len(file.names) == 0 && len(g.files.Look(other.name).names) > 0 {
		return
	}
	g.identify(name, file, m.ID)
	file.number = g.numberFor(f, m.ID, m.Device)
	n.Post(name.Home, &update{File: Ref{f.volume(), name}, Edit: takeMade{Number: file.number, Device: m.Device}})
	for _, at := range file.names {
		if g.isBeneath(at.Dir, f.top) {
			g.doubt(n, f, at)
		}
	}
}
