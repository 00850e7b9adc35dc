package fs

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// A path can be thousands of times as long as the name that a guest has paid for, and no limit counts Findings.
//
// Invariant: Findings hold names, and a path is built only when its Change is taken.

// A finding is a Change whose Path is only its last name, and which has no Link yet.
type finding struct {
	Change
	// at is what the base has at its path. If that is nothing it is the root, and above is its directory.
	at    image.Node
	above *finding
	below []*finding
	first *finding // of the same file, if this is a later one
}

func (f *finding) path(tree *image.Tree) string {
	var names []string
	for ; f.at == image.Root && f.above != nil; f = f.above {
		names = append(names, f.Path)
	}
	if f.at != image.Root {
		names = append(names, tree.Path(f.at))
	} else if len(names) == 0 {
		return "."
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// Findings are what a Survey found in one volume. The zero value has none.
type Findings struct {
	volume Volume
	left   []*finding
}

func newFindings(tree *image.Tree, v Volume, top *finding) Findings {
	var all []*finding
	for next := []*finding{top}; len(next) > 0; {
		f := next[len(next)-1]
		slices.Reverse(f.below)
		all, next, f.below = append(all, f), append(next[:len(next)-1], f.below...), nil
	}
	all = withOtherNames(tree, all)
	first := map[Ref]*finding{}
	for _, f := range all {
		if f.Mode != 0 && f.Mode.Type() != image.Dir {
			if f.first = first[f.File]; f.first == nil {
				first[f.File] = f
			}
		}
	}
	return Findings{v, all}
}

// withOtherNames adds the names that files of the base still have there, if they are listed under another. A client
// can keep two names one file only if it is told of both.
func withOtherNames(tree *image.Tree, all []*finding) []*finding {
	// stays says of a node of the base whether it and all above it are neither removed nor replaced by what is no directory.
	stays, done := map[image.Node]bool{}, map[image.Node]bool{}
	for _, f := range all {
		stays[f.at] = f.at == image.Root || f.Mode.Type() == image.Dir && tree.Mode(f.at).Type() == image.Dir
	}
	var isThere func(at image.Node) bool
	isThere = func(at image.Node) bool {
		if _, known := stays[at]; !known {
			stays[at] = isThere(tree.Parent(at))
		}
		return stays[at]
	}
	for _, f := range all {
		file := f.File.node()
		if !f.File.inBase() || f.Mode.Type() == image.Dir || done[file] {
			continue
		}
		done[file] = true
		for name := range tree.AllNames(file) {
			if isThere(name) {
				all = append(all, &finding{Change: f.Change, at: name})
			}
		}
	}
	return all
}

// Take returns the next change, or nil after the last.
func (l *Findings) Take(n *node.Node) *Change {
	if len(l.left) == 0 {
		return nil
	}
	f, tree := l.left[0], part.Of(n).tree(n, l.volume)
	l.left = l.left[1:]
	c := f.Change
	if c.Path = f.path(tree); f.first != nil {
		c.Link = f.first.path(tree)
	}
	return &c
}

// Outdated returns those of the files that a later survey has not found the same. A new name shows in its directory.
func (l Findings) Outdated(later Findings) Findings {
	now := map[Ref][3]int64{}
	for _, f := range later.left {
		now[f.File] = versionOf(f)
	}
	l.left = slices.DeleteFunc(slices.Clone(l.left), func(f *finding) bool { return f.Mode == 0 || now[f.File] == versionOf(f) })
	return l
}

func versionOf(f *finding) [3]int64 { return [...]int64{f.Size, f.Mtime, f.Ctime} }

// Sum is the same for two surveys of a volume only if nothing has changed between them.
func (l Findings) Sum() uint64 {
	sum := fnv.New64a()
	for _, f := range l.left {
		fmt.Fprintln(sum, f.Path, versionOf(f))
	}
	return sum.Sum64()
}
