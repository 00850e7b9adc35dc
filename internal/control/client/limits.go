package client

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A job's folder may hold things that Rookery itself trusts: a state folder, a store, what other clients are copying back,
// and the names that lead to a folder or a file on the command line. Whoever can change those can act as the user.
//
// Invariant: no job changes any of them, or makes a folder pass for a state folder or a store. What it has at such a name is put beside it.

// A fileID tells a file of any type from all others. Unlike a path, it is the same through every mount and spelling.
type fileID struct{ device, inode uint64 }

// idOf follows no link at the end of name. It returns zero if nothing is there.
func idOf(dir int, name string) fileID {
	var st unix.Stat_t
	if unix.Fstatat(dir, name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return fileID{}
	}
	return fileID{st.Dev, st.Ino}
}

// limits are shared by the installers of all of a job's folders.
type limits struct {
	closed map[fileID]bool   // directories that are not to be entered
	above  map[fileID]bool   // those that lead to them
	spared map[fileID]reason // what is not to be removed or replaced
	// lastModes has the modes that directories are to get in the end. Until then they may have others, which are not the host's doing.
	lastModes map[fileID]image.Mode
}

// A reason says why something of the host's stays where the job has changed or removed it. It follows the name in a note.
type reason string

const (
	changedOnHost reason = "changed on the host while the job ran"
	isOwn         reason = "is Rookery's own"
	isForged      reason = "would make its folder pass for one of Rookery's own"
	isInPlace     reason = "is also what the job left under another name or mount"
	isOnTheWay    reason = "is, or leads to, a folder or file on Rookery's command line"
)

// newLimits takes the absolute paths of directories to close, and the real paths of names to spare.
func newLimits(closed, ways []string) limits {
	l := limits{map[fileID]bool{}, map[fileID]bool{}, map[fileID]reason{}, map[fileID]image.Mode{}}
	for _, dir := range closed {
		l.closed[idOf(unix.AT_FDCWD, dir+"/.")] = true
		_, way, _ := hostfile.Resolve(dir)
		for _, name := range way {
			l.above[idOf(unix.AT_FDCWD, name)] = true
		}
	}
	for _, name := range ways {
		l.spared[idOf(unix.AT_FDCWD, name)] = isOnTheWay
	}
	delete(l.closed, fileID{})
	delete(l.spared, fileID{})
	return l
}

// isReserved reports whether a name is of the kind that clients give to their own files in a job's folder.
func isReserved(name string) bool {
	name = strings.ToLower(name) // as some file systems do
	return strings.HasPrefix(name, stagingPrefix) || strings.HasPrefix(name, oldPrefix)
}

// isClosed reports whether what is at a name is Rookery's own, of this chip or of any other.
func (l limits) isClosed(dir int, name string) bool {
	var st unix.Stat_t
	if isReserved(name) {
		return true
	} else if unix.Fstatat(dir, name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil || st.Mode&unix.S_IFMT != unix.S_IFDIR {
		return false
	}
	return l.closed[fileID{st.Dev, st.Ino}] || chip.IsState(hostfile.At(dir, name)) || store.IsStore(hostfile.At(dir, name))
}

// forges reports whether something new at a name would have a later command trust its directory. staged is its path, unless it is a directory.
func forges(dir int, name, staged string) bool {
	return store.MakesStore(hostfile.At(dir, "."), name) || staged != "" && chip.MakesState(name, staged)
}

// exposes reports whether a new mode for an open directory would let other users replace a closed one below it, or shut this user out.
func (l limits) exposes(dir int, was, mode image.Mode) bool {
	return l.above[idOf(dir, ".")] && (mode&^was&0o022 != 0 || was&^mode&(unix.S_ISVTX|0o100) != 0)
}

// isSpared reports whether what is at a name must stay there.
func (l limits) isSpared(dir int, name string) bool {
	return isReserved(name) || l.spared[idOf(dir, name)] != ""
}

// noteInPlace spares what is at a name, which stands for something of the job's. Two mounts of one folder, or two spellings of
// a name, would otherwise let the removal of the old name take away the new.
func (l limits) noteInPlace(dir int, name string) {
	if id := idOf(dir, name); id != (fileID{}) && l.spared[id] == "" {
		l.spared[id] = isInPlace
	}
}

// whyKept is for a name at which the job could not have its way.
func (l limits) whyKept(dir int, name string) reason {
	if l.isClosed(dir, name) {
		return isOwn
	} else if why, spared := l.spared[idOf(dir, name)]; spared {
		return why
	}
	return changedOnHost
}

// ownFolders lists the chip's state, and those parts of its store and of that store's other chips that it can find.
func ownFolders(c *chip.Chip) []string {
	others := slices.DeleteFunc(c.Store.Users(), func(dir string) bool { return !chip.IsState(dir) })
	return slices.Concat([]string{c.State}, c.Store.Parts(), others)
}

// checkNotOwn fails for a real path that is, or is inside, a state folder or a part of a store.
func checkNotOwn(c *chip.Chip, real string) error {
	closed := newLimits(ownFolders(c), nil).closed
	for dir, below := real, ""; ; dir, below = filepath.Dir(dir), filepath.Base(dir) {
		if closed[idOf(unix.AT_FDCWD, dir)] || chip.IsState(dir) || store.IsStore(dir) && (below == "" || store.IsPart(below)) {
			return fmt.Errorf("a job cannot be given %s to write, since %s is Rookery's own: use a folder outside it", real, dir)
		}
		if dir == "/" {
			return nil
		}
	}
}

// resolve returns the real path of one that the user gave, and has the names on the way to it spared.
func (s *session) resolve(path string) (string, error) {
	real, way, err := hostfile.Resolve(path)
	if err != nil {
		return "", err
	}
	s.ways = append(append(s.ways, way...), real)
	return real, nil
}

func (s *session) limits() limits {
	return newLimits(ownFolders(s.chip), slices.Concat(s.ways, s.start.Ways))
}

// spareOwnWays keeps the job from redirecting the paths that this command uses besides those of its folders. One is its own program.
func (s *session) spareOwnWays() {
	paths := slices.Concat(ownFolders(s.chip), s.job.Outputs, []string{"/proc/self/exe"})
	if program, err := exec.LookPath(os.Args[0]); err == nil {
		paths = append(paths, program)
	}
	if _, err := s.chip.Store.Named(s.chip.ImageName); err != nil && s.chip.ImageName != "" && s.chip.IsTemporary() {
		paths = append(paths, s.chip.ImageName) // it is a folder, and the next run takes it in again
	}
	for _, path := range paths {
		_, _ = s.resolve(path) // one that leads nowhere has nothing to spare
	}
}

// waysInFolders returns those of the ways that the job could change.
func (s *session) waysInFolders() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(s.ways))), func(name string) bool {
		return !slices.ContainsFunc(s.folders, func(f *folder) bool { return f.dir != "" && hostfile.Within(name, f.dir) })
	})
}

// CreateOutput opens a file for the command's own output about a job, such as a report, and adds it to Outputs. It is to be
// called before the job is run, and the file is to be written only through what it returns. An earlier job may have left a
// link in the job's folders, so one there is followed only if it leads to where the job could write anyway.
func (job *Job) CreateOutput(c *chip.Chip, path string) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	var folders []string
	for _, m := range append(slices.Clip(job.Mounts), Mount{Host: job.Dir}) {
		if real, _, err := hostfile.Resolve(m.Host); err == nil && m.Host != "" && !m.ReadOnly {
			folders = append(folders, real)
		}
	}
	inFolder := func(name string) bool {
		return slices.ContainsFunc(folders, func(dir string) bool { return name != dir && hostfile.Within(name, dir) })
	}
	job.Outputs = append(job.Outputs, path)
	real, way, err := hostfile.Resolve(path)
	exposed := slices.DeleteFunc(way, func(name string) bool { return !inFolder(name) })
	link := slices.IndexFunc(exposed, func(name string) bool {
		_, err := os.Readlink(name)
		return err == nil
	})
	switch {
	case link >= 0 && (err != nil || !inFolder(real) || checkNotOwn(c, real) != nil):
		return nil, fmt.Errorf("%s is a link that leads out of what the job may write, and a job may have made it: remove it, or give the path that you mean", exposed[link])
	case len(exposed) > 0 && err == nil:
		return hostfile.OpenReal(real, flags)
	}
	return os.OpenFile(path, flags, 0o666)
}
