package fs

import (
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// An open file knows the name by which it was opened, and when. Its inode keeps a dated trail of what has happened to its
// names. Following the steps after that date gives the name that Linux would show, with no message for each open.
//
// The dates are comparable because a step's is later than all that its kernel has heard of, and a kernel's clock
// is never behind a message that it has had.

func init() { codec.Register(askTrail{}, trailEnd{}, Location{}) }

// A Location is a name in a directory.
type Location struct {
	Dir  Ref
	Name string
}

// A Sighting is where a file was found, by a walk that began at the date Since.
type Sighting struct {
	Location
	Since int64
}

// A trailName is a Location in the file's own volume.
type trailName struct {
	Dir  node.Name
	Name string
}

func (l Location) inVolume() trailName { return trailName{l.Dir.Inode, l.Name} }

// A trailStep is the rename of a name, or its removal if it has no To.
type trailStep struct {
	From, To trailName
	Date     int64
	// Sole says that the file has never had a second name, so the step stands for all earlier ones too.
	Sole bool
}

const (
	// stepsInInode is how many of its latest steps a file keeps itself.
	stepsInInode = 16
	// mostRemembered bounds each list of a kernel's nameHistory.
	mostRemembered = 4096
)

// nameHistory is what a kernel remembers beyond its inodes, the oldest first.
type nameHistory struct {
	// steps are the earlier ones of files that were open.
	steps []earlierStep
	// directories are those that have been removed. An open file may have had its last name in one.
	directories []formerDirectory
}

type earlierStep struct {
	file node.Name
	step trailStep
}

type formerDirectory struct {
	dir    node.Name
	parent Entry
}

var nameHistoryPart = node.NewPart(func(*node.Node) *nameHistory { return new(nameHistory) })

// remember adds to a list of the nameHistory, and drops the oldest from a full one.
func remember[T any](list []T, latest T) []T {
	return append(list[max(0, len(list)+1-mostRemembered):], latest)
}

// noteTrail follows a rename, and goes before a removal is counted. Ctime must be the date of either.
func (in *inode) noteTrail(n *node.Node, from, to Location) {
	if in.directory != nil {
		return
	}
	step := trailStep{From: from.inVolume(), To: to.inVolume(), Date: in.Ctime, Sole: in.Links == 1 && !in.lostName}
	if step.Sole {
		// Of two renames in a row, the inode may hear of the second first.
		overtaken := len(in.trail) > 0 && in.trail[0].From == step.To && in.trail[0].To != step.From
		if step.To != (trailName{}) && !overtaken {
			in.trail = []trailStep{step}
		}
		return
	}
	in.trail = append(in.trail, step)
	if len(in.trail) <= stepsInInode {
		return
	}
	if in.opens > 0 || len(in.users) > 0 || in.kept {
		if in.earlierSteps == (node.Name{}) {
			in.earlierSteps = n.NewName()
		}
		history := nameHistoryPart.Of(n)
		history.steps = remember(history.steps, earlierStep{in.earlierSteps, in.trail[0]})
	}
	in.trail = slices.Delete(in.trail, 0, 1)
}

// noteRemoved keeps the ".." that a directory had last.
func noteRemoved(n *node.Node, dir node.Name, parent Entry) {
	history := nameHistoryPart.Of(n)
	parent.Target = strings.Clone(parent.Target) // or it would keep the whole path of the call
	history.directories = remember(history.directories, formerDirectory{dir, parent})
}

// rememberedParent is for a directory that has ceased to exist. It returns the zero Entry if that was too long ago.
func rememberedParent(n *node.Node, dir node.Name) Entry {
	for _, removed := range slices.Backward(nameHistoryPart.Of(n).directories) {
		if removed.dir == dir {
			return removed.parent
		}
	}
	return Entry{}
}

// askTrail answers with the trailEnd of a name that a file had at the date Since.
type askTrail struct {
	File  node.Name
	From  trailName
	Since int64
	// Missing says that the name no longer leads to the file.
	Missing bool
}

// A trailEnd is where a name is now, or where it was last.
type trailEnd struct {
	trailName
	Removed bool
}

// Serve does not call a missing name removed while the whole trail says nothing of it: a rename or a removal is under way,
// of which the inode has yet to hear.
func (a askTrail) Serve(t *node.Task) (any, error) {
	in := part.Of(t.Node).inodes.Look(a.File)
	if in == nil {
		return trailEnd{a.From, a.Missing}, nil
	}
	var steps []trailStep
	if in.earlierSteps != (node.Name{}) {
		for _, earlier := range nameHistoryPart.Of(t.Node).steps {
			if earlier.file == in.earlierSteps {
				steps = append(steps, earlier.step)
			}
		}
	}
	at, moved := a.From, false
	for _, step := range append(steps, in.trail...) {
		switch {
		case step.Date <= a.Since, step.From != at && !step.Sole:
		case step.To == trailName{}:
			return trailEnd{at, true}, nil
		default:
			at, moved = step.To, true
		}
	}
	mayHaveForgotten := len(in.trail) == stepsInInode && in.trail[0].Date > a.Since
	return trailEnd{at, in.Links == 0 || a.Missing && !moved && mayHaveForgotten}, nil
}
