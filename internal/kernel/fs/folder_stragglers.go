package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A process that outlives its job, as a compile server does, goes on with that job's mount, and may work for later jobs.
//
// Invariant: a Problem of such a process reaches some job. It goes to all that have its folder, or one that overlaps that, and have yet
// to get their last report. If there is none, it waits for the next.

func init() { codec.Register(keepMount{}) }

// KeepFolders has some folders count as open, for processes that have outlived their job, or ends that.
func KeepFolders(n *node.Node, volumes []Volume, keep bool) {
	for _, v := range volumes {
		n.Tell(v.Anchor, keepMount{v, keep})
	}
}

type keepMount struct {
	Volume Volume
	Keep   bool
}

func (k keepMount) Deliver(n *node.Node, from node.ID) {
	f, mount := gatewayPart.Of(n).folder(k.Volume.Number), k.Volume.Mount
	if f == nil {
		return
	}
	tell := tellHeld{Folder: f.number}
	if top := []node.Name{k.Volume.root().Inode}; k.Keep {
		tell.Opened = top
		f.stragglers[mount]++
	} else if tell.Closed = top; f.stragglers[mount] > 1 || f.journal.answered < f.journal.last && !f.reachable() {
		f.stragglers[mount]-- // the next server may yet refuse what they have written
	} else {
		delete(f.stragglers, mount)
	}
	if tell.Deliver(n, from); !k.Keep {
		gatewayPart.Of(n).reviewBars(n)
	}
}

// hasStragglers reports whether some job has left processes that may use the folder.
func (f *folder) hasStragglers() bool { return len(f.stragglers) > 0 && f.held[f.top] > 0 }

// overlapping has a folder itself too.
func (g *gateway) overlapping(f *folder) []*folder {
	return slices.DeleteFunc(slices.Clone(g.folders), func(other *folder) bool {
		return other != f && !g.isBeneath(other.top, f.top) && !g.isBeneath(f.top, other.top)
	})
}

// heirsOf returns the folder of a mount that only stragglers have, or else nil, and the mounts that are to hear of its Problems.
func (g *gateway) heirsOf(mount uint32) (_ *folder, heirs []uint32) {
	for _, f := range g.folders {
		if _, is := f.stragglers[mount]; !is || g.isMounted(mount) && !f.settled[mount] {
			continue
		}
		for _, other := range g.overlapping(f) {
			heirs = append(heirs, slices.DeleteFunc(slices.Sorted(maps.Keys(other.anchors)), func(m uint32) bool { return other.settled[m] })...)
		}
		return f, heirs
	}
	return nil, nil
}

// pardonStraggler goes before a change is sent. A refusal of the host's holds for a job until that ends. So for a straggler it holds
// until the jobs that it may have worked for have, or until it empties the file.
func (g *gateway) pardonStraggler(f *folder, c *change) {
	file := g.files.Look(c.files[0])
	mayBeRescue := f.resending > 0 || c.message.Number <= f.resent // which begins by emptying the file too
	if file == nil || !slices.Contains(file.refusedFor, c.mount) || c.message.File.Follows || mayBeRescue {
		return
	}
	others := slices.DeleteFunc(slices.Clone(file.refusedFor), func(mount uint32) bool { return mount == c.mount })
	if left, _ := g.heirsOf(c.mount); left != nil && (c.empties() || len(others) > 0 && !slices.ContainsFunc(others, g.isMounted)) {
		g.files.Get(c.files[0]).refusedFor = others
	}
}

// unheardProblems have come while their folder had no job.
type unheardProblems struct {
	folder foldermsg.Folder
	lines  []string
}

// mostUnheard is of how many folders they are kept.
const mostUnheard = 256

// passOn does nothing unless a Problem is a straggler's.
func (g *gateway) passOn(mount uint32, problem string) {
	f, heirs := g.heirsOf(mount)
	if f == nil {
		return
	}
	problem = "for a process that an earlier job has left running: " + problem
	for _, heir := range heirs {
		addLine(&g.mounts[heir].Problems, problem)
	}
	if len(heirs) > 0 {
		return
	}
	i := slices.IndexFunc(g.unheard, func(u unheardProblems) bool { return u.folder == f.name })
	if i < 0 {
		g.unheard = append(g.unheard[max(0, len(g.unheard)+1-mostUnheard):], unheardProblems{folder: f.name})
		i = len(g.unheard) - 1
	}
	addLine(&g.unheard[i].lines, problem)
}

// tellUnheard is for a mount that is about to get its last report.
func (g *gateway) tellUnheard(f *folder, report *FolderReport) {
	g.unheard = slices.DeleteFunc(g.unheard, func(u unheardProblems) bool {
		if !slices.ContainsFunc(g.overlapping(f), func(other *folder) bool { return other.name == u.folder }) {
			return false
		}
		for _, line := range u.lines {
			addLine(&report.Problems, line)
		}
		return true
	})
}

// syncStragglers goes before a job's last report. They may have worked for it in a folder that it does not write, or does not have.
func (g *gateway) syncStragglers(t *node.Task, f *folder, round *node.Round) error {
	if round.Len() == 0 && slices.ContainsFunc(g.folders, (*folder).hasStragglers) {
		for _, other := range g.overlapping(f) {
			if other.hasStragglers() {
				round.Ask(t, t.Node.ID, &syncFolder{Volume: other.volume(), Depth: Durable})
			}
		}
	}
	return round.Wait()
}
