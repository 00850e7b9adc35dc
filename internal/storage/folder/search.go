package folder

import (
	"io/fs"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// search returns the path of a file in the folder, or "". It is for one that the host has moved while no server held it.
// It may read every directory, the shallow ones first.
func (s *server) search(m foldermsg.Locate) string {
	if found, _ := s.searchIn(m.Near, m); found != "" || s.folder.Sparse && !m.IsDir {
		return found
	}
	for queue := []string{"."}; len(queue) > 0; queue = queue[1:] {
		found, below := s.searchIn(queue[0], m)
		if found != "" {
			return found
		}
		queue = append(queue, below...)
	}
	return ""
}

// regain keeps a descriptor of a file that an earlier server may have held, and that the host has moved since. It is for what has
// waited for this server, and so comes before the gateway has traced the file. A copy of the folder has no such file.
func (s *server) regain(t foldermsg.Target) {
	h, id := &s.handles, s.expected(t).ID
	if s.ledger.term <= 1 || s.top.id != s.folder.Top || t.Path == "" || id == (foldermsg.FileID{}) || h.sought[t.Handle] {
		return
	}
	if f, _, err := s.find(t); err != unix.ESTALE {
		f.close()
		return
	}
	if h.sought == nil {
		h.sought = map[foldermsg.Handle]bool{}
	}
	p, err := s.locate(s.search(foldermsg.Locate{ID: id, Near: path.Dir(t.Path)}))
	defer p.close()
	if h.sought[t.Handle] = err != nil; !s.isExpected(t, p.found) || s.guard.checkChange(p.dir, p.name, p.found) != nil {
		return
	}
	if f, err := s.open(p); err == nil {
		h.keep(t.Handle, f)
		f.close()
	}
}

// searchIn searches one directory, and returns the paths of those in it.
func (s *server) searchIn(at string, m foldermsg.Locate) (found string, below []string) {
	dir, err := s.openDir(at)
	if err != nil {
		return "", nil // a job could not reach what is beneath it either
	}
	defer dir.close()
	for _, e := range readEntries(dir) {
		if e.IsDir() {
			below = append(below, path.Join(at, e.Name()))
		}
		if e.IsDir() != m.IsDir {
			continue
		}
		if st, err := s.systems.stat(dir.fd, e.Name()); err == nil && s.chipID(st) == m.ID {
			return path.Join(at, e.Name()), nil
		}
	}
	return "", below
}

// readEntries returns those that can be read.
func readEntries(dir file) []fs.DirEntry {
	r, err := dir.reopen(unix.O_RDONLY | unix.O_DIRECTORY)
	if err != nil {
		return nil
	}
	defer r.Close()
	entries, _ := r.ReadDir(0)
	return entries
}
