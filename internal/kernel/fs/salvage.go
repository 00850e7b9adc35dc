package fs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// Remains reads a job's volume straight from the kernels of a chip that has stopped, with no message and no grant.
// Those that are lost are nil, but a job's anchor is not. The others may be behind each other.
type Remains []*node.Node

// List returns what is in a directory, and whether all its shards were there, and its folder's index if it needs that.
func (r Remains) List(dir Node) (names []string, files []Node, whole bool) {
	anchor, entries := r[dir.Volume.Anchor], map[string]Entry{}
	if dir.Volume.Kind == Shared {
		anchor = r.any()
	}
	if anchor == nil {
		return nil, nil, false
	} else if sh := part.Of(anchor).shards.Look(dir.Inode); sh != nil && sh.dormant > 0 {
		for _, name := range sh.names() {
			if wakeIn(anchor, dir.Ref, name) != nil {
				return nil, nil, false
			}
		}
	}
	if whole = !r.lacksIndex(dir); whole && dir.inBase() {
		tree := part.Of(anchor).tree(anchor, dir.Volume)
		for child := range children(tree, dir.node()) {
			entries[tree.Name(child)] = baseEntry(dir.Volume, tree, child)
		}
	}
	first := r.shard(dir.Inode.Home, dir.Ref)
	for _, home := range shardHomes(anchor, dir.Ref, first != nil && first.spread || dir.isTop() || r[dir.Inode.Home] == nil) {
		sh := r.shard(home, dir.Ref)
		if sh == nil {
			whole = whole && (first == nil && dir.inBase() || dir.isTop() && r[home] != nil) // which have no shard until it is wanted
			continue
		}
		for sl := range sh.differences {
			entries[sl.name] = sl.entry
		}
		whole = r.addLentNames(sh, home, entries) && whole
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if e := entries[name]; e.exists() && name != ".." {
			names, files = append(names, name), append(files, dir.Volume.node(e))
		}
	}
	return names, files, whole
}

// addLentNames lays what the borrowers know over a shard's entries, and reports whether all of them were there.
func (r Remains) addLentNames(sh *shard, home node.ID, entries map[string]Entry) (whole bool) {
	return r.eachBorrowed(sh, home, func(b *borrowed) {
		if b.Prefix != nil {
			maps.Copy(entries, b.Prefix.Now)
		} else if b.Name != "" {
			entries[b.Name] = b.Entry
		}
	})
}

// eachBorrowed visits the loans of a shard at their borrowers, and reports whether all of those were there.
func (r Remains) eachBorrowed(sh *shard, home node.ID, visit func(*borrowed)) (whole bool) {
	whole = true
	var borrowers node.Set
	for _, l := range sh.loans {
		borrowers.Add(l.borrower)
	}
	for _, id := range borrowers {
		if r[id] == nil {
			whole = false
			continue
		}
		s, from := part.Of(r[id]), lender{sh.dir.Inode, home}
		if b := s.borrowed[from]; b != nil {
			visit(b)
		}
		for _, b := range s.prefixes[from] {
			visit(b)
		}
	}
	return whole
}

// any returns a kernel that is not lost, if there is one.
func (r Remains) any() *node.Node { return cmp.Or(r...) }

// Tops returns the directories that all jobs share, by their paths.
func (r Remains) Tops() map[string]Node {
	n := r.any()
	if n == nil {
		return nil
	}
	return map[string]Node{"/tmp": top(n, tmp), "/var/tmp": top(n, varTmp), "/dev/shm": top(n, devShm), "/root": top(n, rootHome)}
}

// A LeftVolume is a named volume of a chip that has stopped. It has no Top if no job has ever had it.
type LeftVolume struct {
	Name  string
	Quota int64
	Top   *Node
}

// Volumes lists the named ones in order, unless the registrar is lost.
func (r Remains) Volumes() (all []LeftVolume, known bool) {
	if r.any() == nil || r[Registrar(r.any())] == nil {
		return nil, false
	}
	s := volumePart.Of(r[Registrar(r.any())])
	for _, name := range slices.Sorted(maps.Keys(s.numbers)) {
		named := s.volumes[s.numbers[name]]
		left := LeftVolume{Name: name, Quota: named.quota}
		if named.volume.Top != 0 {
			left.Top = new(directory(named.volume.root()))
		}
		all = append(all, left)
	}
	return all, true
}

// Strays is for remains that lack the registrar, and with it the names and the top directories of all volumes. It returns, for each
// volume, the directories of its top that other kernels have, by their names.
func (r Remains) Strays() (volumes []map[string]Node) {
	byNumber := map[uint32]map[string]Node{}
	for _, n := range r {
		if n == nil {
			continue
		}
		shards := maps.Collect(part.Of(n).shards.Unordered())
		inOrder := func(a, b node.Name) int { return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Serial, b.Serial)) }
		for _, dir := range slices.SortedFunc(maps.Keys(shards), inOrder) {
			sh := shards[dir]
			v, up := sh.dir.Volume, sh.entry("..")
			if isTmpfs := v.Device != 0; !v.isNamed() || isTmpfs || dir.Home != n.ID || !up.exists() || up.Inode != v.root().Inode {
				continue
			}
			if byNumber[v.Number] == nil {
				byNumber[v.Number] = map[string]Node{}
			}
			name := up.Target
			if _, taken := byNumber[v.Number][name]; taken { // kernels may be behind each other
				name = fmt.Sprintf("%.50s.%d-%d", name, dir.Home, dir.Serial)
			}
			byNumber[v.Number][name] = directory(sh.dir)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		volumes = append(volumes, byNumber[number])
	}
	return volumes
}

// TopOf returns the top directory of the named volume that a file is in.
func TopOf(f Node) Node { return directory(f.Volume.root()) }

func (r Remains) lacksIndex(f Node) bool {
	return f.inBase() && f.Volume.Base != (image.Hash{}) && !r[f.Volume.Anchor].Disk.CanGive(f.Volume.Base)
}

func (r Remains) shard(home node.ID, dir Ref) *shard {
	if r[home] == nil {
		return nil
	}
	return part.Of(r[home]).shards.Look(dir.Inode)
}

// Appended returns what jobs have appended to a file that is Unfetched, as far as its host has not confirmed that.
func (r Remains) Appended(f Node) (data []byte) {
	if n := r[f.Volume.Anchor]; n != nil {
		data = gatewayPart.Of(n).unansweredAppends(f.Inode)
	}
	if d := writerPart.Of(r[f.Inode.Home]).dirty[f.Inode]; d != nil {
		data = append(data, d.next.tail...)
	}
	return data
}

// Xattrs is for a file whose Attributes are known.
func (r Remains) Xattrs(f Node) []Xattr {
	n := r[f.Inode.Home]
	switch in := part.Of(n).inodes.Look(f.Inode); {
	case in == nil:
		return part.Of(n).treeXattrs(n, f.Ref)
	case in.xattrs == nil:
		return nil
	default:
		return in.xattrs.list
	}
}

// withLatestTimes adds what a stat would collect from other kernels: the stores to a file, and the changes of a directory's names.
func (r Remains) withLatestTimes(f Ref, in *inode) Attributes {
	a := in.Attributes
	if a.Storing {
		a.noteStores(r[f.Inode.Home], vm.SalvageStoreTime(r, a.Object))
	}
	if in.directory == nil {
		return a
	}
	latest := in.directory.stamped
	note := func(changed node.Stamp, onHost int64) {
		if changed.At > latest {
			latest, a.Mtime = changed.At, cmp.Or(onHost, changed.Date)
		}
	}
	for _, home := range in.directory.changing {
		if sh := r.shard(home, f); sh != nil {
			note(sh.changed, sh.changedOnHost)
			r.eachBorrowed(sh, home, func(b *borrowed) { note(b.Changed, 0) })
		}
	}
	return a
}

// Attributes returns a file's, unless its home is lost or has never heard of it.
func (r Remains) Attributes(f Node) (Attributes, bool) {
	n := r[f.Inode.Home]
	if n != nil {
		if in := part.Of(n).inodes.Look(f.Inode); in != nil {
			return r.withLatestTimes(f.Ref, in), true
		}
	}
	if f.isTop() {
		return Attributes{Mode: abi.S_IFDIR | tops[f.node()].mode}, true
	}
	if n != nil && f.inBase() && (f.Type != abi.S_IFDIR || !r.lacksIndex(f)) { // what the job has put in a directory can be had without them
		return treeAttributes(part.Of(n).tree(n, f.Volume), f.Ref), true
	}
	return Attributes{}, false
}
