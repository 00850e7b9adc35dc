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
		return g.awaitServer(t, f, &at.Dir.Volume)
	case !asked:
		w.asked = append(w.asked, name)
		g.doubt(t.Node, f, name)
	}
	w.lister = g.list(t.Node, f, name.Dir, false)
	return g.changed.Wait(t)
}

// shut is for a directory that a guest has made unsearchable. The host is to refuse its names.
func (g *gateway) shut(n *node.Node, dir node.Name) {
	if g.isDirectory(dir) {
		d := g.files.Get(dir).directory
		for _, c := range d.checks {
			d.distrust(c.Folder)
		}
		postRecalls(n, dir)
	}
}

func (m *listingMerge) giveBareNames(f *folder) {
	if m.question != nil && m.listing.HasBareNames() {
		if l := f.listers[m.question.subject]; l != nil && l.question == m.question {
			l.bare = m.listing
		}
	}
}

// barePage lists a directory that may be read and not searched. Its names stand for no inodes, so they are given its own.
func (l *lister) barePage(n *node.Node, after uint64) (p page) {
	g, own := gatewayPart.Of(n), Entry{Inode: l.dir, Type: abi.S_IFDIR}
	if after < dotPosition {
		p.add(dotPosition, ".", own)
	}
	if sh := part.Of(n).shards.Look(l.dir); after < parentPosition && sh != nil {
		p.add(parentPosition, "..", sh.entry(".."))
	}
	g.addNumbers(p.Names)
	for position := max(after+1, firstChild); position-firstChild < uint64(len(l.bare.Entries)); position++ {
		e := &l.bare.Entries[position-firstChild]
		if !isEntryName(e.Name) {
			continue
		} else if !p.add(position, e.Name, Entry{Inode: l.dir, Type: e.Stat.Mode & abi.S_IFMT}) {
			break
		}
		p.Names[len(p.Names)-1].Number = e.Stat.ID.Inode
	}
	n.Charge(64 * len(p.Names))
	return p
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
