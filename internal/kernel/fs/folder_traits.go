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
