package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A directory of the host's may take no notice of case. The chip has each of its names as the host lists it.
//
// Invariant: only the gateway says that a name is absent from such a directory, and it first looks for any other spelling.

// foldsCase reports, at the gateway, whether a directory is such.
func foldsCase(n *node.Node, dir *Ref) bool {
	if dir.Volume.Kind != Live {
		return false
	}
	return gatewayPart.Of(n).folds(dir.Inode)
}

func (g *gateway) folds(dir node.Name) bool {
	file := g.files.Look(dir)
	return file != nil && file.directory != nil && file.directory.folds
}

// otherSpellings returns the names that the host may take another for, unless it has that itself.
func (g *gateway) otherSpellings(n *node.Node, at hostName) (names []string) {
	if !g.folds(at.Dir) {
		return nil
	}
	sh := part.Of(n).shards.Look(at.Dir)
	if sh == nil || sh.entry(at.Name).exists() {
		return nil
	}
	n.Charge(16 * sh.slots.byName.Len())
	for sl := range sh.slots.added.all() {
		if sl.entry.exists() && strings.EqualFold(sl.name, at.Name) {
			names = append(names, sl.name)
		}
	}
	return names
}

// spelling is for a name that has been found to stand for a file.
func (g *gateway) spelling(n *node.Node, at hostName) hostName {
	if names := g.otherSpellings(n, at); len(names) > 0 {
		at.Name = names[0]
	}
	return at
}

// differInASCII is for two spellings. Beyond ASCII, file systems disagree on which letters are one.
func differInASCII(a, b string) bool {
	const caseBit = 'a' - 'A'
	return slices.EqualFunc([]byte(a), []byte(b), func(x, y byte) bool { return x == y || x < 0x80 && x^y == caseBit })
}

// A spellingProbe asks the host whether it takes two names for one.
type spellingProbe struct {
	dir   node.Name
	names [2]string
	probe hostProbe
}

// respell is for a place whose directory's names may be used.
func (w *listWait) respell(t *node.Task, p *place) error {
	if !foldsCase(t.Node, &p.Dir) {
		return nil
	}
	for _, listed := range gatewayPart.Of(t.Node).otherSpellings(t.Node, p.hostName()) {
		if err := w.checkSpelling(t, p, listed); err == nil {
			p.Name, p.Dropped = listed, false // the asker has dropped only the name that it gave
			return nil
		} else if err != abi.ENOENT {
			return err
		}
	}
	return nil
}

// checkSpelling fails with ENOENT if the host tells a place's name from another.
func (w *listWait) checkSpelling(t *node.Task, p *place, listed string) error {
	if differInASCII(listed, p.Name) {
		return nil
	}
	names := [2]string{listed, p.Name}
	i := slices.IndexFunc(w.spellings, func(s spellingProbe) bool { return s.dir == p.Dir.Inode && s.names == names })
	if i < 0 {
		i, w.spellings = len(w.spellings), append(w.spellings, spellingProbe{dir: p.Dir.Inode, names: names})
	}
	_, err := w.spellings[i].probe.step(t, p.Dir, func(number uint64, dir foldermsg.Target) any {
		return foldermsg.Probe{Question: number, File: dir, Spellings: names}
	})
	if err == errAbsent {
		return w.checkSpelling(t, p, listed)
	}
	return err
}
