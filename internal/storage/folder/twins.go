package folder

import (
	"fmt"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// FUSE and NFS may show several file systems as one device, each with its own inode numbers, and give no times of birth.
// Two files are then twins: they have one id, and nothing that lasts tells them apart.
//
// Invariant: the chip, which would take them for links, is told of only one.

// noteLastName is for a name that the chip is told of.
func (s *server) noteLastName(d *directory, name string, id foldermsg.FileID) {
	if !d.covered && id.Birth == 0 {
		s.lastNames[id] = event{d.id, name}
	}
}

// checkNoTwin fails with EIO, and fails the folder's jobs, if what is at a place has a twin that the chip has been told of.
func (s *server) checkNoTwin(p place, dirPath string) error {
	if p.found.id.Birth != 0 || s.systems.of(p.found).local {
		return nil
	}
	at, id := s.nameOf(p), s.chipID(p.found)
	last := s.lastNames[id]
	if d := s.dirs[last.dir]; d != nil && last != at && s.isTwinAt(p, path.Join(d.path, last.name)) {
		why := fmt.Sprintf("%s and %s are two files with one inode number, so the job cannot use the second's directory: give it each file system by a mount of its own",
			s.hostPath(path.Join(d.path, last.name)), s.hostPath(path.Join(dirPath, p.name)))
		for _, share := range s.pool.sharesOf(s) {
			share.report(Report{Failure: why})
		}
		return unix.EIO
	}
	s.lastNames[id] = at
	return nil
}

// isTwinAt looks at the place again afterwards, so that a file which the host is moving or writing is not its own twin.
func (s *server) isTwinAt(p place, otherPath string) bool {
	other, _ := s.locate(otherPath) // what cannot be found has no id
	defer other.close()
	first, second := other.found, p.found
	areLinks := !second.isDir() && second.links > 1 && first.mode == second.mode && first.links == second.links && first.version.Mtime == second.version.Mtime
	if first.id != second.id || first.mount != second.mount || areLinks || s.areAlike(other, p) {
		return false
	} else if other.dir.id == p.dir.id && strings.EqualFold(other.name, p.name) { // the host has changed the case of its name
		return false
	}
	again, err := s.systems.stat(p.dir.fd, p.name)
	return err == nil && again.id == second.id && (second.isDir() || again.looksLike(second))
}

// areAlike reports whether nothing tells two files apart. A count of links does not: FUSE may show 1 for a name that is not the only one.
// Files that were written in one tick have the same times, so small ones are read too.
func (s *server) areAlike(a, b place) bool {
	if a.found.isDir() || !a.found.looksLike(b.found) {
		return false
	} else if !a.found.isRegular() || a.found.size() > rereadMaxSize {
		return true
	}
	same, err := s.haveSameBytes(a, b)
	return same || err != nil
}

func (st status) looksLike(other status) bool {
	return st.mode == other.mode && st.version == other.version
}
