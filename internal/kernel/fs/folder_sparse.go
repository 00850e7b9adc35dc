package fs

import (
	"maps"
	"math"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The names of a sparse folder (package foldermsg) are asked for one by one, so a job costs what it uses, however large the
// directories on its way are.
//
// Invariant: a job uses such a name only while the server reports its changes. If it stands for something that can change
// with no event in a watched directory, the server has also looked at it since the job was started.

// everyMount is the bound of a name that no job need ask about again.
const everyMount = math.MaxUint32

// A vouchedEntry is good for the mounts up to a number.
type vouchedEntry struct {
	entry Entry
	upTo  uint32
}

// vouchedUpTo returns the last mount that may use a name with no word from the host, or 0.
func (g *gateway) vouchedUpTo(n *node.Node, dir *Ref, name string) uint32 {
	file := g.files.Look(dir.Inode)
	if file == nil || len(file.names) == 0 && dir.Inode.Serial != dir.Volume.Top {
		return 0
	}
	d := file.directory
	upTo := d.vouched[name]
	if _, inDoubt := d.doubts[name]; upTo == 0 || inDoubt || d.frozen {
		return 0
	}
	e := part.Of(n).shards.Look(dir.Inode).entry(name)
	if !e.exists() || e.Type == abi.S_IFLNK || g.isDirectory(e.Inode) && g.files.Look(e.Inode).directory.vouched != nil {
		return everyMount
	}
	return upTo
}

// isUsable is isCurrent for one name.
func isUsable(n *node.Node, dir *Ref, name string) bool {
	return isCurrent(n, dir) || gatewayPart.Of(n).vouchedUpTo(n, dir, name) >= max(dir.Volume.Mount, 1)
}

// stepSparse is stepFor in a sparse folder.
func (w *listWait) stepSparse(t *node.Task, f *folder, at place) error {
	n, g := t.Node, gatewayPart.Of(t.Node)
	if err := w.awaitPresent(t, &at.Dir); err != nil {
		return err
	}
	file := g.files.Look(at.Dir.Inode)
	if file == nil || !g.isBeneath(at.Dir.Inode, f.top) || file.seen.ID == (foldermsg.FileID{}) {
		return w.step(t, at.Dir, false)
	}
	f.users.Add(t.From)
	if file.directory.frozen {
		return g.changed.Wait(t)
	}
	if g.unpack(n, f, at.Dir.Inode); isUsable(n, &at.Dir, at.Name) {
		return nil
	}
	if err := w.refusalByName(at.Dir.Inode); err != nil {
		return err
	} else if !f.reachable() {
		return g.awaitServer(t, f, &at.Dir.Volume)
	}
	d := g.files.Get(at.Dir.Inode).directory
	if d.vouched[at.Name] != 0 {
		f.favour(at.hostName())
	}
	d.want(at.Name)
	w.lister = g.list(n, f, at.Dir.Inode, false)
	return g.changed.Wait(t)
}

// askEarly asks for the first name of a path that has never been asked for. A new job's Check and that List then share a round trip.
func (g *gateway) askEarly(n *node.Node, f *folder, path string) {
	if !f.name.Sparse || !f.reachable() {
		return
	}
	dir := f.top
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		if !g.isDirectory(dir) || len(name) > abi.NAME_MAX {
			return
		}
		switch d := g.files.Look(dir).directory; {
		case d.vouched == nil || d.frozen || g.packed.Look(g.files.Look(dir).key()) != nil:
			return
		case d.vouched[name] == 0:
			g.files.Get(dir).directory.want(name)
			g.list(n, f, dir, false)
			return
		}
		dir = part.Of(n).shards.Look(dir).entry(name).Inode
	}
}

func (d *hostDirectory) want(name string) {
	if i, found := slices.BinarySearch(d.wanted, name); !found {
		d.wanted = slices.Insert(d.wanted, i, name)
	}
}

// namesToAsk are those of a List by name.
func (d *hostDirectory) namesToAsk() []string {
	names := append(slices.Sorted(maps.Keys(d.doubts)), d.wanted...)
	slices.Sort(names)
	return slices.Compact(names)
}

// vouch follows the answer to a List by name.
func (d *hostDirectory) vouch(names []string, upTo uint32) {
	if d.vouched == nil {
		d.vouched = map[string]uint32{}
	}
	for _, name := range names {
		d.vouched[name] = upTo
	}
	d.wanted = slices.DeleteFunc(d.wanted, func(name string) bool { return d.vouched[name] == upTo })
}

// mostFavourites is room for a loader, its libraries and a few programs.
const mostFavourites = 16

// favour notes a name that a second job has had to ask about. Later jobs ask with their Check, and so save a round trip.
func (f *folder) favour(at hostName) {
	if !slices.Contains(f.favourites, at) {
		f.favourites = append(slices.Clone(f.favourites[max(0, len(f.favourites)+1-mostFavourites):]), at)
	}
}

// favouriteNames are for a Check.
func (g *gateway) favouriteNames(f *folder) (names []foldermsg.Name) {
	for _, at := range f.favourites {
		if dir := g.files.Look(at.Dir); dir != nil && dir.directory.vouched[at.Name] != 0 {
			names = append(names, foldermsg.Name{Dir: dir.seen.ID, Name: at.Name})
		}
	}
	return names
}

// vouchChecked follows the answer to a Check.
func (g *gateway) vouchChecked(f *folder, q *question) {
	if q == nil || f.absence.catchingUp > 0 { // a new server knows none of the names yet
		return
	}
	for _, at := range q.message.(foldermsg.Check).Names {
		if known := g.inodes.Look(hostKey{f.name.Account, at.Dir}); known != nil && g.isDirectory(known.name) {
			if d := g.files.Get(known.name).directory; d.vouched[at.Name] != 0 {
				d.vouched[at.Name] = max(d.vouched[at.Name], q.lastMount)
			}
		}
	}
}

// directoriesToRelist leaves out those of which the chip has kept nothing.
func (g *gateway) directoriesToRelist(n *node.Node, f *folder) []node.Name {
	return slices.DeleteFunc(slices.Clone(f.directories), func(name node.Name) bool {
		return !f.name.Sparse && g.isDirectory(name) && g.files.Look(name).directory.forgotten && part.Of(n).shards.Look(name).present == 0
	})
}

// relister asks a new server about all that the chip knows of a directory.
func (g *gateway) relister(f *folder, name node.Name) *lister {
	l := &lister{folder: f, dir: name, all: true}
	if !f.name.Sparse || !g.isDirectory(name) {
		return l
	}
	d := g.files.Get(name).directory
	if l.all = d.listed; !l.all {
		for _, name := range slices.Sorted(maps.Keys(d.vouched)) {
			d.want(name)
		}
	}
	return l
}
