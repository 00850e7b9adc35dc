package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// What a gateway gives up when a folder has no job, and when it is no more.

func init() { codec.Register((*pageDrop)(nil), dropPages{}) }

// dropWrittenPages gives back the memory of the files that jobs have written. The next job that reads one fetches it.
func (g *gateway) dropWrittenPages(n *node.Node, f *folder) {
	drop := new(pageDrop)
	for _, name := range f.written {
		if file := g.files.Get(name); file != nil {
			file.written = false
			if g.sharer(name, f) == nil && file.seen.Version != (foldermsg.Version{}) {
				drop.files = append(drop.files, dropPages{name, file.flushes})
			}
		}
	}
	if f.written, drop.volume = nil, f.volume(); drop.files != nil {
		g.post(n, drop)
	}
}

// A pageDrop is served from the inbox: see setUnfetched.
type pageDrop struct {
	volume Volume
	files  []dropPages

	round node.Round
}

func (r *pageDrop) Serve(t *node.Task) (any, error) {
	for _, e := range r.files {
		r.round.Ask(t, e.Inode.Home, &update{File: Ref{r.volume, e.Inode}, Edit: e})
	}
	r.files = nil
	return nil, r.round.Wait()
}

// sharer returns a folder other than f that has a file, or nil.
func (g *gateway) sharer(name node.Name, f *folder) *folder {
	for _, other := range g.folders {
		if other != f && g.isBeneath(name, other.top) {
			return other
		}
	}
	return nil
}

// dropPages is the Edit for one such file. It does nothing if that has been changed since the host had all of it.
type dropPages struct {
	Inode   node.Name
	Flushes uint64
}

func (e dropPages) apply(t *node.Task, in *inode) (any, error) {
	if in.isFlushed(t.Node, e.Inode, e.Flushes) && in.object != nil && !in.isOpen() {
		in.dropObject()
		in.setUnfetched(t.Node, e.Inode, in.Size > 0)
	}
	return nil, nil
}

// forgetFolder drops all that was cached only for a folder that is no more.
func (g *gateway) forgetFolder(n *node.Node, f *folder) {
	for _, key := range f.packed {
		if p := g.packed.Get(key); p != nil && slices.Contains(p.folders, f.number) {
			if p.folders = slices.DeleteFunc(p.folders, func(number uint32) bool { return number == f.number }); len(p.folders) == 0 {
				g.dropPacked(key)
			}
		}
	}
	for _, name := range f.directories {
		if dir := g.files.Get(name); dir != nil {
			dir.directory.checks = slices.DeleteFunc(dir.directory.checks, func(c listedFor) bool { return c.Folder == f.number })
			delete(dir.directory.wholeAt, f.number)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.writers)) {
		n.Post(id, &flushFolder{Folder: f.volume().folder(), Last: true})
	}
	g.dropTrees(n, f.top)
	g.dropOrphans(n)
	if len(g.folders) == 0 {
		g.cache = cacheQueue{}
	}
}

// dropOrphans forgets the orphans, but for those in which a job of any folder has something open. A tracer may be about to find those.
func (g *gateway) dropOrphans(n *node.Node) {
	if len(g.orphans) == 0 {
		return
	}
	used := map[node.Name]bool{}
	for _, f := range g.folders {
		if f.mounts == 0 {
			continue
		}
		for _, file := range slices.SortedFunc(maps.Keys(f.held), compareInodes) {
			g.eachAbove(file, func(name node.Name, _ *hostFile) { used[name] = true })
		}
	}
	var kept, unused []node.Name
	for _, name := range g.orphans {
		if used[name] {
			kept = append(kept, name)
		} else {
			unused = append(unused, name)
		}
	}
	g.orphans = kept
	g.dropTrees(n, unused...)
}

// dropTrees forgets those of some directories that are in no folder, with all that is beneath them.
func (g *gateway) dropTrees(n *node.Node, dirs ...node.Name) {
	for len(dirs) > 0 {
		name := dirs[len(dirs)-1]
		dirs = dirs[:len(dirs)-1]
		if !g.isDirectory(name) || len(g.files.Look(name).names) > 0 || g.sharer(name, nil) != nil {
			continue
		}
		sh := part.Of(n).shards.Get(name)
		for _, child := range sh.names() {
			if e := sh.entry(child); !g.putName(n, hostName{name, child}, Entry{}) {
				continue
			} else if e.isDir() {
				dirs = append(dirs, e.Inode)
			} else {
				g.releaseUnlessOpen(n, e.Inode)
			}
		}
		remove := &removeShard{Dir: sh.dir}
		remove.end(n)
		n.Post(n.ID, remove)
		g.release(n, name)
	}
}

// releaseUnlessOpen is for a file whose last name the chip has forgotten. It may have left another folder, where a job still has it open.
func (g *gateway) releaseUnlessOpen(n *node.Node, name node.Name) {
	for _, f := range g.folders {
		if file := g.files.Look(name); f.mounts > 0 && f.held[name] > 0 && !file.released {
			n.Post(name.Home, &update{File: Ref{f.volume(), name}, Edit: setLinks{Links: file.links, Nameless: true}})
			return
		}
	}
	g.release(n, name)
}
