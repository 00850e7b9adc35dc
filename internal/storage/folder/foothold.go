package folder

import (
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// Linux looks at no directory above the one at which a program's path begins. The chip's paths begin at the top, so one that may not
// be searched can be in their way. The server then goes from a foothold: a directory of which it has a descriptor.
//
// A job's own walk does not get past such a directory, since each name in it is asked of the host.

// openFromFoothold is for a path that has failed with EACCES.
func (s *server) openFromFoothold(path string) (file, error) {
	above := shownPath(s.top)
	wanted := filepath.Join(above, path)
	footholds := slices.AppendSeq(slices.Collect(maps.Values(s.handles.footholds.newer)), maps.Values(s.handles.footholds.older))
	for _, held := range s.handles.open {
		if !held.regular {
			footholds = append(footholds, held.fd)
		}
	}
	for _, retained := range s.handles.retained {
		if retained.kind == unix.S_IFDIR {
			footholds = append(footholds, retained.fd)
		}
	}
	for _, fd := range footholds {
		at := shownPath(file{fd: fd})
		below, _ := filepath.Rel(above, at) // or else it is not local
		way, err := filepath.Rel(at, wanted)
		if err != nil || !filepath.IsLocal(below) || !filepath.IsLocal(path) {
			continue
		}
		st, err := s.systems.stat(fd, "")
		if err != nil {
			continue
		}
		dir, err := s.walk(file{fd: fd, status: st}, way, s.enterOrLeave)
		if err == unix.ESTALE || err == nil && shownPath(dir) == wanted { // the host may have moved it meanwhile
			return dir, err
		}
		dir.close()
	}
	return file{}, unix.EACCES
}

func (s *server) enterOrLeave(dir file, name string) (file, error) {
	if name == ".." {
		return s.systems.open(dir.fd, name)
	}
	return s.enter(dir, name)
}

// keepFoothold keeps a directory for a moment, since the server hears late of a job's new working directory.
func (s *server) keepFoothold(dir int, name string) {
	if self().privileged {
		return
	}
	if f, err := s.systems.open(dir, name); err == nil {
		if f.isDir() && s.systems.of(f.status).local {
			s.handles.footholds.keep(f.id, f)
		}
		f.close()
	}
}

// keepFootholdsIn goes before a job shuts a directory.
func (s *server) keepFootholdsIn(dir file) {
	if d := s.dirs[s.chipID(dir.status)]; d != nil {
		for name := range d.subdirs {
			s.keepFoothold(dir.fd, name)
		}
	}
}
