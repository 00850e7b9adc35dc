package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// An archiver or a linker opens a directory's objects one after another, and each is homed where its compiler ran. So a kernel that has
// had to ask for some in a row also picks up the next names of their class (folder_pickup.go), side by side.
//
// Each open earns two pickups, but after the first batch only one that has not had to ask. So a reader that goes in another order loses little.

// The largest batch, together with the file that is being opened, fits in what a kernel keeps.
const leastGleaned, mostGleaned = 4, contentLimit/smallFile - 1

// A gleaning is the last run of a kernel's opens of such files.
type gleaning struct {
	dir, last node.Name
	class     uint8
	credit    int
	begun     bool // it has had a batch
}

// glean precedes each step of an open for reading.
func (s *state) glean(n *node.Node, dir Ref, name string, file Node) {
	run := &s.gleaning
	if !isThirdKernels(n, file) || run.last == file.Inode {
		return
	} else if class := classOf(name); run.dir != dir.Inode || run.class != class {
		*run = gleaning{dir: dir.Inode, last: file.Inode, class: class}
		return
	}
	lacks := s.lacksContent(file.Inode)
	if run.last = file.Inode; !lacks || !run.begun {
		run.credit = min(run.credit+2, mostGleaned)
	}
	if !lacks || run.credit < leastGleaned || s.pickups > 0 || !n.Switches.On(tuning.Gleaning) {
		return
	}
	if run.begun && s.contentBytes > contentLimit/2 { // now, and not amid the batch
		s.forgetContents()
	}
	entries, room := s.knownClass(n, dir.Inode, run.class), min(run.credit, mostGleaned-s.contentBytes/smallFile)
	names := slices.Sorted(maps.Keys(entries))
	at, _ := slices.BinarySearch(names, name)
	for _, next := range slices.Concat(names[at:], names[:at]) {
		if other := dir.Volume.node(entries[next]); room > 0 && other.Inode != file.Inode && isThirdKernels(n, other) && s.lacksContent(other.Inode) {
			room, run.begun = room-1, true
			n.Switches.Count(tuning.Gleaning)
			s.startPickup(n, askPickup{other.Ref, wantContent})
		}
	}
	run.credit = 0
}

// isThirdKernels reports whether a file is a regular one of a live folder, and is homed neither here nor at the gateway.
func isThirdKernels(n *node.Node, file Node) bool {
	return file.Type == abi.S_IFREG && isMadeAfar(&file.Volume, file.Inode) && file.Inode.Home != n.ID
}

// lacksContent reports whether a grant could bring more of a file than this kernel has.
func (s *state) lacksContent(file node.Name) bool {
	a, granted := s.attributes[file]
	return !granted || a.isSmall() && s.contents[file] == nil
}

// knownClass returns the names of a class in a live folder's directory, if this kernel has them and they are not too many.
func (s *state) knownClass(n *node.Node, dir node.Name, class uint8) map[string]Entry {
	if sh := s.shards.Look(dir); sh != nil && sh.classes[class] != nil && sh.classes[class].size <= largestHostClass && sh.slots.byName.Len() <= largestScan {
		return sh.differencesIn(n, class)
	} else if v := s.views[dir]; v != nil {
		return v.differences[class]
	}
	return nil
}
