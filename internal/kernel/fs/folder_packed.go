package fs

import (
	"slices"
	"strings"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A directory that has only been fetched ahead stays packed, as it was listed, until a job uses it. The chip may forget such a listing
// at any time, and then asks for all the names.

type packedListing struct {
	entries []foldermsg.Entry // sorted by name
	// folders are those whose servers count on the chip to remember it.
	folders []uint32
}

func (*packedListing) Settled() bool { return true }

func compareEntry(e foldermsg.Entry, name string) int { return strings.Compare(e.Name, name) }

// packListing takes in a listing of a directory that no job has used.
func (g *gateway) packListing(f *folder, key hostKey, l *foldermsg.Listing) {
	p := g.packed.Get(key)
	switch {
	case p == nil && !l.Whole:
		return
	case p == nil:
		p = new(packedListing)
		g.packed.Set(key, p)
	}
	if g.packedNames -= len(p.entries); l.Whole {
		p.entries = make([]foldermsg.Entry, 0, len(l.Entries))
	}
	if !slices.Contains(p.folders, f.number) {
		p.folders, f.packed = append(p.folders, f.number), append(f.packed, key)
	}
	for _, name := range l.Gone {
		if i, found := slices.BinarySearchFunc(p.entries, name, compareEntry); found {
			p.entries = slices.Delete(p.entries, i, i+1)
		}
	}
	for _, e := range l.Entries {
		if i, found := slices.BinarySearchFunc(p.entries, e.Name, compareEntry); found {
			p.entries[i] = e
		} else {
			p.entries = slices.Insert(p.entries, i, e)
		}
	}
	g.packedNames += len(p.entries)
}

func (g *gateway) dropPacked(key hostKey) {
	if p := g.packed.Look(key); p != nil {
		g.packedNames -= len(p.entries)
		g.packed.Delete(key)
	}
}

// unpack puts a directory's packed names in its shard, if it has any. They are dormant. Nothing of such a directory is granted.
func (g *gateway) unpack(n *node.Node, f *folder, name node.Name) {
	dir := g.files.Look(name)
	p := g.packed.Look(dir.key())
	if p == nil || dir.directory.listed {
		return
	}
	g.dropPacked(dir.key())
	d, sh := g.files.Get(name).directory, part.Of(n).shards.Look(name)
	d.listed, d.forgotten = true, false
	g.clock++
	for _, number := range p.folders {
		d.news.note(number, g.clock)
	}
	n.Charge(64 * len(p.entries))
	for _, e := range p.entries {
		if isEntryName(e.Name) && !sh.entry(e.Name).exists() {
			g.putDormant(n, hostName{name, e.Name}, &dormantFile{stat: e.Stat, news: d.news})
		}
	}
	g.noteListed(f, name, 0)
}
