package fs

import (
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// When the host refuses bytes, as on a full disk, it is left with a cut file and the server rescues the whole one.
//
// Invariant: that cut version does not replace the chip's while a job that has a part in the refusal is there. So the job reads back
// what it wrote, or gets EIO if the chip lacks the rest of the file. A later version of the host's is taken as any other.

// noteCut follows a Result.
func (g *gateway) noteCut(name node.Name, file *hostFile, cut foldermsg.Version) {
	if file.cut == (foldermsg.Version{}) && cut != (foldermsg.Version{}) && !slices.Contains(g.cutFiles, name) {
		g.cutFiles = append(g.cutFiles, name)
	}
	file.cut = cut
}

func (g *gateway) isCut(file *hostFile) bool {
	return file.cut != foldermsg.Version{} && slices.ContainsFunc(file.refusedFor, g.isMounted)
}

// passesOver reports whether a version of the host's is the cut one. The chip's then stands for that, so that another job may empty the file.
func (g *gateway) passesOver(name node.Name, version foldermsg.Version) bool {
	if file := g.files.Look(name); !g.isCut(file) || file.cut != version || g.unanswered(file.lastChange) {
		return false
	}
	g.files.Get(name).seen.Version = version
	return true
}

// giveUpCut has the chip take the host's version after all.
func (file *hostFile) giveUpCut() {
	if file.cut != (foldermsg.Version{}) {
		file.cut, file.seen.Version = foldermsg.Version{}, foldermsg.Version{}
	}
}

// takeCutFiles follows the end of a mount.
func (g *gateway) takeCutFiles(n *node.Node, f *folder) {
	g.cutFiles = slices.DeleteFunc(g.cutFiles, func(name node.Name) bool {
		file := g.files.Get(name)
		if file == nil || file.released || file.cut == (foldermsg.Version{}) {
			return true
		} else if g.isCut(file) {
			return false
		}
		file.giveUpCut()
		file.overlooked = true
		g.afterChanges(n, f, name, file)
		return true
	})
}
