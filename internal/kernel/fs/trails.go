package fs

import (
	"cmp"
	"slices"
	"strings"

	"rookery/internal/abi"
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

// A Sighting is where a file was found, by a walk that began at Since, by Now.
type Sighting struct {
	Location
	Since int64
	Mount *MountName
}

// A trailName is a Location in the file's own volume.
type trailName struct {
	Dir  node.Name
	Name string
}

func (l Location) inVolume() trailName { return trailName{l.Dir.Inode, strings.Clone(l.Name)} }

// A trailStep is the rename of a name, or its removal if it has no To.
type trailStep struct {
	From, To trailName
	At       int64
	// Sole says that the file has never had a second name, so the step stands for all earlier ones too.
	Sole bool
}

const (
	// stepsInInode is how many steps a file keeps though nobody has it open, for the opens that are under way.
	stepsInInode = 16
	// stepOverhead is about what a step takes of the host's memory, beside its names.
	stepOverhead = 160
)

// A longTrail is the account of a trail that has outgrown stepsInInode while its file was open.
type longTrail struct {
	bytes     int   // counted in the kernel's nameHistory
	compacted int   // the length after the last compaction
	lostUntil int64 // the time of the last step that was dropped for want of memory
}

// nameHistory is what a kernel remembers beyond its inodes.
type nameHistory struct {
	trailBytes int // of all longTrails
	formerDirectories
}

var nameHistoryPart = node.NewPart(func(*node.Node) *nameHistory { return new(nameHistory) })

// noteTrail follows a rename, and goes before a removal is counted. ChangeTime must have been taken for either.
func (in *inode) noteTrail(n *node.Node, from, to Location) {
	if in.directory != nil {
		return
	}
	in.Moved = n.Now()
	step := trailStep{From: from.inVolume(), To: to.inVolume(), At: in.Moved, Sole: in.Links == 1 && !in.lostName}
	if step.Sole {
		// Of two renames in a row, the inode may hear of the second first.
		overtaken := len(in.trail) > 0 && in.trail[0].From == step.To && in.trail[0].To != step.From
		if step.To != (trailName{}) && !overtaken {
			in.trail = []trailStep{step}
		}
		return
	}
	in.trail = append(in.trail, step)
	switch {
	case len(in.trail) <= stepsInInode:
	case in.isOpen() || in.kept:
		in.keepTrail(n)
	default:
		in.cutTrail(n)
	}
}

// keepTrail accounts for a new step of a file that may be open. The inode cannot know by which names, so it drops only
// the steps that change no answer, until the kernel's trails have taken their share of its memory.
func (in *inode) keepTrail(n *node.Node) {
	long, history := allocate(&in.longTrail), nameHistoryPart.Of(n)
	grown := trailBytes(in.trail[len(in.trail)-1:])
	if len(in.trail) > 2*long.compacted {
		in.trail = compactTrail(in.trail)
		grown, long.compacted = trailBytes(in.trail)-long.bytes, len(in.trail)
	}
	long.bytes += grown
	history.trailBytes += grown
	if most := n.Config.Cores[n.ID].MostBuffered(); most > 0 && uint64(history.trailBytes) > most && len(in.trail) > stepsInInode {
		lost := in.trail[len(in.trail)-stepsInInode-1].At
		in.cutTrail(n)
		in.longTrail = &longTrail{lostUntil: lost}
	}
}

// cutTrail leaves only the latest steps.
func (in *inode) cutTrail(n *node.Node) {
	if in.longTrail != nil {
		nameHistoryPart.Of(n).trailBytes -= in.longTrail.bytes
		in.longTrail = nil
	}
	if len(in.trail) > stepsInInode {
		in.trail = slices.Clone(in.trail[len(in.trail)-stepsInInode:])
	}
}

func trailBytes(steps []trailStep) (bytes int) {
	for _, step := range steps {
		bytes += stepOverhead + len(step.From.Name) + len(step.To.Name)
	}
	return bytes
}

// compactTrail drops each step without which its name would come to the same end.
func compactTrail(steps []trailStep) (needed []trailStep) {
	ends := map[trailName]trailEnd{}
	endOf := func(name trailName) trailEnd { return cmp.Or(ends[name], trailEnd{trailName: name}) }
	for _, step := range slices.Backward(steps) {
		end := trailEnd{step.From, true}
		if step.To != (trailName{}) {
			end = endOf(step.To)
		}
		if step.Sole || end != endOf(step.From) {
			ends[step.From], needed = end, append(needed, step)
		}
	}
	slices.Reverse(needed)
	return needed
}

// askTrail answers with the trailEnd of a name that a file had at the time Since.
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
	if in.longTrail != nil && a.Since < in.longTrail.lostUntil {
		return nil, abi.ENOMEM
	}
	end, moved := a.follow(in.trail)
	mayHaveForgotten := len(in.trail) >= stepsInInode && in.trail[0].At > a.Since
	end.Removed = end.Removed || in.Links == 0 || a.Missing && !moved && mayHaveForgotten
	return end, nil
}

func (a askTrail) follow(steps []trailStep) (_ trailEnd, moved bool) {
	at := a.From
	for _, step := range steps {
		switch {
		case step.At <= a.Since, step.From != at && !step.Sole:
		case step.To == trailName{}:
			return trailEnd{at, true}, moved
		default:
			at, moved = step.To, true
		}
	}
	return trailEnd{at, false}, moved
}
