package folder

import (
	"encoding/gob"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// A job's folder may hold things that Rookery itself trusts: a state folder, a store, a key, and the names that lead to a
// folder or a file on the command line. Whoever can change those can act as the user.
//
// Invariant: no job reads or changes a state folder, a store or a key, replaces a name that leads to one or to something on
// its command line, or makes a folder pass for a state folder or a store.

// OwnFolders recognises Rookery's own folders, of any chip, by what is in them. Its arguments are paths.
type OwnFolders interface {
	// IsOwn reports whether a directory is a state folder or a store.
	IsOwn(dir string) bool
	// ForgedByName reports whether a directory would pass for one if it had anything at a name.
	ForgedByName(dir, name string) bool
	// IsTrustedName reports whether the bytes of a file with this name can make its directory pass for one.
	IsTrustedName(name string) bool
	// ForgedByFile reports whether the file at a path would do so under that name.
	ForgedByFile(name, file string) bool
	// IsKey reports whether there is a key at a path.
	IsKey(path string) bool
}

// A dirID has the time of birth too, since limits outlast those of other chips, and a job's own may then get the same inode.
type dirID struct {
	Inode inode
	Birth int64
}

func (st status) dirID() dirID { return dirID{st.inode(), max(st.id.Birth, 0)} }

// A Name is an entry of a directory. It stays the same when the directory is moved, or the file is replaced.
type Name struct {
	Dir  dirID
	Name string
}

// Limits are what one command keeps from its job, besides the OwnFolders.
type Limits struct {
	// Hidden names are not listed, and cannot be made.
	Hidden []Name
	// Fixed names cannot be written, removed or replaced.
	Fixed []Name
	// Private directories lead to something of Rookery's own. A job cannot let other users write them, nor shut their owner out.
	Private []dirID
	// FarKeys are hidden once a server meets their file systems: see far_keys.go.
	FarKeys []FarKey
}

// Add adds others.
func (l *Limits) Add(more Limits) {
	*l = Limits{slices.Concat(l.Hidden, more.Hidden), slices.Concat(l.Fixed, more.Fixed), slices.Concat(l.Private, more.Private), slices.Concat(l.FarKeys, more.FarKeys)}
}

// Packed is the form in which they go by way of the chip.
func (l Limits) Packed() string {
	var packed strings.Builder
	_ = gob.NewEncoder(&packed).Encode(l) // it cannot fail
	return packed.String()
}

func (s *server) takeGuard(m foldermsg.Guard) error {
	s.jobsLimits = make([]Limits, len(m.Limits))
	for i, packed := range m.Limits {
		if err := gob.NewDecoder(strings.NewReader(packed)).Decode(&s.jobsLimits[i]); err != nil {
			return fmt.Errorf("reading the limits of a job: %w", err)
		}
	}
	s.renewGuard()
	return nil
}

// Hide hides what a path leads to, and protects the way to it.
func (l *Limits) Hide(path string) {
	real, way, err := hostfile.Resolve(path)
	if err == nil {
		l.Hidden = appendName(l.Hidden, real)
	}
	for _, step := range way {
		l.Fixed = appendName(l.Fixed, step)
		st, err := systems{}.stat(unix.AT_FDCWD, step)
		if err == nil && st.isDir() && !slices.Contains(l.Private, st.dirID()) {
			l.Private = append(l.Private, st.dirID())
		}
	}
}

// Fix keeps a job from changing where a path leads, or the file that is there.
func (l *Limits) Fix(path string) {
	_, way, _ := hostfile.Resolve(path) // the way is known as far as it goes
	for _, step := range way {
		l.Fixed = appendName(l.Fixed, step)
	}
}

// appendName leaves out a real path at which this user can see nothing.
func appendName(names []Name, real string) []Name {
	dir, last := split(real)
	parent, err := systems{}.stat(unix.AT_FDCWD, dir+"/.")
	if err != nil {
		return names
	}
	_, err = statAt(unix.AT_FDCWD, real)
	if name := (Name{parent.dirID(), last}); err == nil && !slices.Contains(names, name) {
		return append(names, name)
	}
	return names
}

// A guard enforces the Limits of all the jobs that a server has.
type guard struct {
	own           OwnFolders
	hidden, fixed map[dirID][]string
	private       map[dirID]bool
	// plain has the versions in which directories were found not to be Rookery's own. Every step of every path asks that.
	plain map[foldermsg.FileID]foldermsg.Version
	// ways are as in ways.go.
	ways map[string][]waypoint
	// farKeys has the paths that are yet to be looked at, by device.
	farKeys map[uint64][]string
}

func newGuard(own OwnFolders) *guard {
	return &guard{own, map[dirID][]string{}, map[dirID][]string{}, map[dirID]bool{}, map[foldermsg.FileID]foldermsg.Version{}, map[string][]waypoint{}, map[uint64][]string{}}
}

func (g *guard) add(l Limits) {
	addNames := func(to map[dirID][]string, names []Name) {
		for _, n := range names {
			if !slices.Contains(to[n.Dir], n.Name) {
				to[n.Dir] = append(to[n.Dir], n.Name)
			}
		}
	}
	clear(g.ways)
	addNames(g.hidden, l.Hidden)
	addNames(g.fixed, l.Fixed)
	for _, dir := range l.Private {
		g.private[dir] = true
	}
	for _, key := range l.FarKeys {
		if !slices.Contains(g.farKeys[key.Device], key.Path) {
			g.farKeys[key.Device] = append(g.farKeys[key.Device], key.Path)
		}
	}
}

// isAmong reports whether a name in a directory is one of some others, or another spelling of one. st describes what is there.
func isAmong(names []string, d file, name string, st status) bool {
	return slices.ContainsFunc(names, func(other string) bool {
		if other == name {
			return true
		}
		theirs, err := statAt(d.fd, other)
		return err == nil && theirs.inode() == st.inode()
	})
}

// hides reports whether what is at a name is kept from every job.
func (g *guard) hides(d file, name string, st status) bool {
	if g.meet(st); isAmong(g.hidden[d.dirID()], d, name, st) {
		return true
	} else if !st.isDir() || g.isPlain(st) {
		return false
	} else if g.own.IsOwn(hostfile.At(d.fd, name)) {
		return true
	}
	g.plain[st.id] = st.version
	return false
}

func (g *guard) isPlain(dir status) bool {
	version, known := g.plain[dir.id]
	return known && version == dir.version
}

// noteChange is for a directory that a job has changed, which cannot have made it one of Rookery's own.
func (g *guard) noteChange(before, after status) {
	if g.plain[before.id] == before.version {
		g.plain[before.id] = after.version
	}
}

// A refusal is an error that Rookery gives where Linux would give none, so the user is told why. It follows the file's name.
type refusal string

const (
	errOwn     refusal = "is Rookery's own"
	errDevice  refusal = "is a device of the host's"
	errFixed   refusal = "is, or leads to, one of Rookery's own folders or something on its command line"
	errForged  refusal = "would make its folder pass for one of Rookery's own"
	errExposed refusal = "leads to one of Rookery's own folders, and must stay private"
)

func (r refusal) Error() string { return string(r) }
func (r refusal) Unwrap() error { return unix.EPERM }

// checkChange fails if what is at a name must not be written, removed, moved or replaced.
func (g *guard) checkChange(d file, name string, st status) error {
	switch {
	case g.hides(d, name, st):
		return errOwn
	case isAmong(g.fixed[d.dirID()], d, name, st):
		return errFixed
	}
	return nil
}

// checkNew fails if nothing may be put at a name.
func (g *guard) checkNew(d file, name string) error {
	switch {
	case slices.Contains(g.hidden[d.dirID()], name):
		return errOwn
	case g.own.ForgedByName(hostfile.At(d.fd, "."), name):
		return errForged
	}
	return nil
}

// checkMode fails if a directory must not have a mode.
func (g *guard) checkMode(st status, mode uint32) error {
	if g.meet(st); g.private[st.dirID()] && foldermsg.Exposes(st.mode, mode) {
		return errExposed
	}
	return nil
}
