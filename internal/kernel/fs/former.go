package fs

import (
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// An open file does not hold the directory in which it had its last name, but /proc shows the path of that. So a kernel remembers
// the directories that it has removed. Before it forgets the older ones, it asks every kernel which of them an open file needs.
//
// Invariant: a directory that has been forgotten gives ENOMEM, and never a wrong path.

func init() { codec.Register((*forgetDirectories)(nil), listLastPlaces{}, []lastPlace{}) }

const (
	// mostRemembered bounds a kernel's lastPlaces, the old directories that it keeps for open files, and the recent ones that it keeps unasked.
	mostRemembered = 2048
	// It asks when it has manyFormer directories. At mostFormer it stops waiting for a silent kernel.
	manyFormer, mostFormer = 3 * mostRemembered, 8 * mostRemembered
)

type formerDirectories struct {
	directories []formerDirectory // the oldest first
	lastPlaces  []lastPlace
	// asking says that there is a forgetDirectories.
	asking, forgot bool
}

type formerDirectory struct {
	dir    node.Name
	parent Entry
}

// A lastPlace is a directory in which a file has lost a name while it was open. The file's home keeps it.
type lastPlace struct {
	File node.Name
	Dir  Ref
}

func noteLastPlace(n *node.Node, place lastPlace) {
	history := nameHistoryPart.Of(n)
	if history.lastPlaces = append(history.lastPlaces, place); len(history.lastPlaces) > 2*mostRemembered {
		history.pruneLastPlaces(n)
	}
}

func (f *formerDirectories) pruneLastPlaces(n *node.Node) {
	seen := map[lastPlace]bool{}
	f.lastPlaces = slices.DeleteFunc(f.lastPlaces, func(place lastPlace) bool {
		if in := part.Of(n).inodes.Look(place.File); in == nil || in.Links > 0 && !in.isOpen() || seen[place] || len(seen) == mostRemembered {
			return true
		}
		seen[place] = true
		return false
	})
}

// listLastPlaces answers with a []lastPlace.
type listLastPlaces struct{}

func (listLastPlaces) Serve(t *node.Task) (any, error) {
	history := nameHistoryPart.Of(t.Node)
	history.pruneLastPlaces(t.Node)
	return slices.Clone(history.lastPlaces), nil
}

// noteRemoved keeps the ".." that a directory had last.
func noteRemoved(n *node.Node, dir node.Name, parent Entry) {
	history := nameHistoryPart.Of(n)
	if len(history.directories) == mostFormer {
		history.directories, history.forgot = history.directories[1:], true
	}
	parent.Target = strings.Clone(parent.Target) // or it would keep the whole path of the call
	if history.directories = append(history.directories, formerDirectory{dir, parent}); len(history.directories) >= manyFormer && !history.asking {
		history.asking = true
		n.Spawn(&forgetDirectories{firstRecent: history.directories[len(history.directories)-mostRemembered].dir, needed: map[node.Name]bool{}})
	}
}

// rememberedParent is for a directory that has ceased to exist. It returns the zero Entry if that has been forgotten.
func rememberedParent(n *node.Node, dir node.Name) Entry {
	for _, removed := range slices.Backward(nameHistoryPart.Of(n).directories) {
		if removed.dir == dir {
			return removed.parent
		}
	}
	return Entry{}
}

// lingering returns the files and directories of a named volume that n remembers as removed, and whose inodes it still has.
func lingering(n *node.Node, v Volume) (files []node.Name) {
	history := nameHistoryPart.Of(n)
	for _, place := range history.lastPlaces {
		files = append(files, place.File)
	}
	for _, removed := range history.directories {
		files = append(files, removed.dir)
	}
	return slices.DeleteFunc(files, func(file node.Name) bool {
		in := part.Of(n).inodes.Look(file)
		return in == nil || in.volume != v.Number || in.Links > 0
	})
}

// forgetDirectories drops those before firstRecent that are neither a lastPlace nor above one.
type forgetDirectories struct {
	firstRecent node.Name
	needed      map[node.Name]bool
	// level has the directories whose parents it is asking for.
	level           []Ref
	places, parents node.Round
}

func (r *forgetDirectories) Serve(t *node.Task) (any, error) {
	if len(r.needed) == 0 {
		places, err := node.Gather[lastPlace](t, &r.places, listLastPlaces{})
		if err == node.ErrWait {
			return nil, err
		}
		for _, place := range places {
			r.need(t, place.Dir)
		}
	}
	for len(r.level) > 0 {
		if err := r.parents.Wait(); err != nil {
			return nil, err
		}
		level, answers := r.level, r.parents
		r.level, r.parents = nil, node.Round{}
		for i, dir := range level {
			if parent, err := answers.Answer(i); err == nil {
				r.need(t, Ref{dir.Volume, parent.(Entry).Inode})
			}
		}
	}
	history := nameHistoryPart.Of(t.Node)
	old := max(slices.IndexFunc(history.directories, func(d formerDirectory) bool { return d.dir == r.firstRecent }), 0)
	kept := slices.DeleteFunc(history.directories[:old], func(d formerDirectory) bool { return !r.needed[d.dir] })
	history.directories, history.asking, history.forgot = slices.Concat(kept, history.directories[old:]), false, true
	return nil, nil
}

func (r *forgetDirectories) need(t *node.Task, dir Ref) {
	if !r.needed[dir.Inode] && len(r.needed) < mostRemembered {
		r.needed[dir.Inode], r.level = true, append(r.level, dir)
		r.parents.Ask(t, dir.Inode.Home, askLastParent{dir})
	}
}
