package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// An open file knows only the name by which it was opened, and its inode what has become of its names. /proc shows
// the first if that still leads to the file, and otherwise asks the inode. A name that the inode still believes in
// gets no "(deleted)": a rename or a removal is under way, of which it has yet to hear.

func init() { codec.Register(askTrail{}, trail{}, Location{}) }

// A Location is a name in a directory.
type Location struct {
	Dir  Ref
	Name string
}

// A trail says that the name which was From is now To, or was that last. One with no From is for every name that has no
// trail of its own, and is all that a file with a single link needs.
type trail struct {
	From, To Location
	Removed  bool
}

// mostTrails bounds those of one file.
const mostTrails = 16

// noteTrail follows a rename, and goes before a removal is counted.
func (in *inode) noteTrail(step trail) {
	if in.directory != nil {
		return
	}
	if in.Links == 1 && !in.lostName {
		if !step.Removed {
			in.trails = []trail{{To: step.To}}
		}
		return
	}
	in.trails = slices.DeleteFunc(in.trails, func(old trail) bool { return old.From == step.From })
	for i := range in.trails {
		if old := &in.trails[i]; old.To == step.From && !old.Removed {
			old.To, old.Removed = step.To, step.Removed
		}
	}
	if in.trails = append(in.trails, step); len(in.trails) > mostTrails {
		in.forgetTrail()
	}
}

// forgetTrail drops the oldest of a name that was only removed, since askTrail guesses just that, or else of one that was
// renamed first. Failing that it drops the oldest of all, and the next stands for those that are forgotten.
func (in *inode) forgetTrail() {
	i := slices.IndexFunc(in.trails, func(old trail) bool { return old.Removed && old.To == old.From })
	if i < 0 {
		i = slices.IndexFunc(in.trails, func(old trail) bool { return old.Removed })
	}
	if i >= 0 {
		in.trails = slices.Delete(in.trails, i, i+1)
		return
	}
	in.trails = slices.Delete(in.trails, 0, 1)
	in.trails[0].From = Location{}
}

// askTrail answers with the trail of a name that no longer leads to its file.
type askTrail struct {
	File node.Name
	From Location
}

func (a askTrail) Serve(t *node.Task) (any, error) {
	in := part.Of(t.Node).inodes.Look(a.File)
	if in == nil {
		return trail{To: a.From, Removed: true}, nil
	}
	answer := trail{To: a.From, Removed: len(in.trails) == mostTrails}
	for _, known := range in.trails { // the one with no From is the first
		if known.From == a.From || known.From == (Location{}) {
			answer = known
		}
	}
	answer.Removed = answer.Removed || in.Links == 0
	return answer, nil
}

// A locator brings the Dir and the Name of an open file up to date. Its zero value is ready.
type locator struct {
	lookup, trail node.Ask
	done, lost    bool
}

// mayMove reports whether it was opened by a name that can change.
func (o *opened) mayMove() bool {
	return o.Type != abi.S_IFDIR && o.Name != "" && !strings.HasPrefix(o.Name, standIn) && o.Volume.writable() && o.Dir.Volume == o.Volume
}

// step may return ErrWait. After nil, lost says that the name has been removed.
func (l *locator) step(t *node.Task, o *opened) error {
	if l.done || !o.mayMove() {
		return nil
	}
	if !l.trail.Begun() {
		if !l.lookup.Begun() && o.Volume.checkIndex(t.Node) != nil {
			return abi.EIO
		}
		e, err := part.Of(t.Node).lookupWritable(t, &l.lookup, o.Dir, o.Name, wantName)
		if err == node.ErrWait {
			return err
		} else if l.done = err == nil && e.exists() && e.Inode == o.Inode; l.done {
			return nil
		}
	}
	found, err := node.Do[trail](t, &l.trail, o.Inode.Home, askTrail{o.Inode, Location{o.Dir, o.Name}})
	if err == nil {
		o.Dir, o.Name, l.done, l.lost = found.To.Dir, found.To.Name, true, found.Removed
	}
	return err
}

// presentPath is path, as /proc shows it now.
func (o *opened) presentPath(t *node.Task, l *locator, namer *Namer) (string, error) {
	if err := l.step(t, o); err != nil {
		return "", err
	}
	namer.removed = namer.removed || l.lost
	return o.path(t, namer)
}

// mapped is the File of a vm.Source.
func (o opened) mapped() any {
	if !o.mayMove() {
		return nil
	}
	return o
}

// A MappedName finds the present path of a mapped file. Set it to its zero value for another.
type MappedName struct {
	open    opened
	locator locator
	namer   Namer
}

// Step returns no error but ErrWait.
func (m *MappedName) Step(t *node.Task, source *vm.Source, mounts *Mounts) (string, error) {
	open, mayMove := source.File.(opened)
	if !mayMove {
		return source.Path, nil
	}
	if m.open.Type == 0 {
		open.Path = source.Path
		m.open, m.namer.Mounts = open, mounts
	}
	path, err := m.open.presentPath(t, &m.locator, &m.namer)
	if err != nil && err != node.ErrWait {
		return source.Path, nil
	}
	return path, err
}
