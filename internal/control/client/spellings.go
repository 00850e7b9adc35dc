package client

import (
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// spellings tells when two of the job's paths are one to a host that ignores case, as after `mv readme README`. Inode numbers
// cannot always tell that: sshfs gives each spelling its own. It is asked only once all the job's files have their names.
type spellings struct {
	dirs   *directories
	left   map[string][]string        // the paths at which the job has left something, by their lower case
	listed map[string]map[string]bool // the names that the host lists, by the job's directories
}

func newSpellings(in *installer) *spellings {
	s := &spellings{dirs: in.dirs, left: map[string][]string{}, listed: map[string]map[string]bool{}}
	for _, c := range in.changes {
		if lower := strings.ToLower(c.Path); c.Mode != 0 {
			s.left[lower] = append(s.left[lower], c.Path)
		}
	}
	return s
}

// standsForAnother reports whether a path that the host has is also one that the job has left. Then the host finds both, and does not list both.
func (s *spellings) standsForAnother(old string) bool {
	for _, other := range s.left[strings.ToLower(old)] {
		if other == old {
			continue
		}
		dir, oldName, otherName := whereTheyPart(old, other)
		open, err := hostfile.OpenBeneath(s.dirs.top, s.dirs.hostPath(dir), openDirFlags)
		if err != nil {
			continue
		}
		if s.listed[dir] == nil {
			s.listed[dir] = namesIn(open)
		}
		found := unix.Fstatat(int(open.Fd()), otherName, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil
		if open.Close(); found && !(s.listed[dir][oldName] && s.listed[dir][otherName]) {
			return true
		}
	}
	return false
}

// whereTheyPart returns the first names in which two different paths of one depth differ, and the directory of those.
func whereTheyPart(a, b string) (dir, inA, inB string) {
	for parentOf(a) != parentOf(b) {
		a, b = parentOf(a), parentOf(b)
	}
	return parentOf(a), path.Base(a), path.Base(b)
}

func namesIn(dir *os.File) map[string]bool {
	list, _ := dir.Readdirnames(0) // for want of a name, a file is only kept
	names := map[string]bool{}
	for _, name := range list {
		names[name] = true
	}
	return names
}
