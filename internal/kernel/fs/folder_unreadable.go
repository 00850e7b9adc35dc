package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// What a job can do with a directory or a file of a live folder that its user may not read, and so the chip cannot fetch.
//
// Invariant: no name of such a directory is granted, and each call asks the host about the names that it uses.

// stepFor is step for a call that needs only one name of the directory.
func (w *listWait) stepFor(t *node.Task, at place) error {
	if at.Dir.Volume.Kind != Live {
		return nil
	}
	g := gatewayPart.Of(t.Node)
	if f := g.folder(at.Dir.Volume.Number); f != nil && f.name.Sparse {
		return w.stepSparse(t, f, at)
	}
	if file := g.files.Look(at.Dir.Inode); file == nil || !file.directory.unreadable {
		err := w.step(t, at.Dir, false)
		if err != abi.EACCES {
			return err
		}
	}
	f, file := g.folder(at.Dir.Volume.Number), g.files.Get(at.Dir.Inode)
	if f == nil || file == nil || !g.isBeneath(at.Dir.Inode, f.top) {
		return w.step(t, at.Dir, false)
	}
	d, name := file.directory, at.hostName()
	if err := w.refusalByName(name.Dir); err != nil {
		return err
	}
	d.unreadable = true
	f.users.Add(t.From)
	_, inDoubt := d.doubts[at.Name]
	switch asked := slices.Contains(w.asked, name); {
	case d.frozen:
		return g.changed.Wait(t)
	case asked && !inDoubt:
		return nil
	case !f.reachable():
		return g.awaitServer(t, f)
	case !asked:
		w.asked = append(w.asked, name)
		g.doubt(t.Node, f, name)
	}
	w.lister = g.list(t.Node, f, name.Dir, false)
	return g.changed.Wait(t)
}

// refusalByName returns, once, the error with which the host has answered the List by name that was waited for.
func (w *listWait) refusalByName(dir node.Name) error {
	if l := w.lister; l != nil && l.done && l.dir == dir {
		if w.lister = nil; l.err != errAbsent && l.err != errBusy && l.byName {
			return l.err
		}
	}
	return nil
}

// patchesUnread reports whether an edit changes a file in place whose bytes the chip cannot have. It then only goes to the host, by itself.
func (in *inode) patchesUnread(e Edit) bool {
	if !in.Unfetched || in.Denied&abi.R_OK == 0 || in.object != nil {
		return false
	}
	switch e := e.(type) {
	case *write:
		return !e.Append
	case Resize:
		return e.Size > 0
	case *Allocate, PunchHole:
		return true
	}
	return false
}

// patchUnread applies such an edit to the attributes.
func (in *inode) patchUnread(n *node.Node, e Edit) (any, error) {
	switch e := e.(type) {
	case *write:
		return e.writeUnfetched(n, in)
	case *Allocate:
		if e.KeepSize || e.End <= in.Size {
			in.written(n, e.By)
			return nil, nil
		}
		return in.patchUnread(n, Resize{Size: e.End, GrowOnly: true, Limit: e.Limit, By: e.By})
	case PunchHole:
		in.written(n, e.By)
	case Resize:
		switch {
		case e.Size > max(in.Size, e.Limit.Bytes()):
			return nil, caps.ErrOverLimit
		case e.Size > MaxSize:
			return nil, abi.EFBIG
		case !e.GrowOnly || e.Size > in.Size:
			in.Size = e.Size
			in.written(n, e.By)
		}
	}
	return nil, nil
}

// patchOf is the dirt of such an edit, given what it would be for any other file.
func (in *inode) patchOf(e Edit, d dirt) dirt {
	patch := &foldermsg.Change{Op: foldermsg.Truncate, Size: in.Size}
	switch e.(type) {
	case *write:
		patch = &foldermsg.Change{Op: foldermsg.Write, Offset: d.tailAt, Data: slices.Clone(d.tail)}
	case PunchHole:
		if len(d.extents) == 0 {
			return d
		}
		patch = &foldermsg.Change{Op: foldermsg.Punch, Offset: d.extents[0].start, Size: d.extents[0].end - d.extents[0].start}
	default:
		if !d.cuts && !d.grows {
			return d
		}
	}
	return dirt{patch: patch, sets: d.sets}
}
