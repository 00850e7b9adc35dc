package folder

import (
	"cmp"
	"io/fs"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// search returns the path of a file in the folder, or "". It is for one that the host has moved while no server held it.
// It may read every directory, the nearest first. Of a sparse folder, which is a whole machine, it reads only so many.
func (s *server) search(m foldermsg.Locate) string {
	const mostInSparse = 4096
	queue := []string{cmp.Or(m.Near, ".")}
	queued := map[string]bool{queue[0]: true}
	for i := 0; i < len(queue) && !(s.folder.Sparse && i == mostInSparse); i++ {
		found, below := s.searchIn(queue[i], m)
		if found != "" || s.folder.Sparse && !m.IsDir {
			return found
		}
		for _, next := range append(below, path.Dir(queue[i])) {
			if !queued[next] {
				queue, queued[next] = append(queue, next), true
			}
		}
	}
	return ""
}

// regain keeps a descriptor of a file that an earlier server may have held, and that the host has moved since. It is for what has
// waited for this server, and so comes before the gateway has traced the file. A copy of the folder has no such file.
func (s *server) regain(t foldermsg.Target) (regained bool) {
	h, id := &s.handles, s.expected(t).ID
	if s.ledger.term <= 1 || s.top.id != s.folder.Top || t.Path == "" || id == (foldermsg.FileID{}) || h.sought[t.Handle] {
		return false
	}
	if f, _, err := s.find(t); err != unix.ESTALE {
		f.close()
		return false
	}
	if h.sought == nil {
		h.sought = map[foldermsg.Handle]bool{}
	}
	found := s.search(foldermsg.Locate{ID: id, Near: path.Dir(t.Path)})
	if found == "" && !s.folder.Sparse {
		found = s.search(foldermsg.Locate{ID: id, Near: path.Dir(t.Path), IsDir: true})
	}
	p, err := s.locate(found)
	defer p.close()
	if h.sought[t.Handle] = err != nil; !s.isExpected(t, p.found) || s.guard.checkChange(p.dir, p.name, p.found) != nil {
		return false
	}
	f, err := s.open(p)
	if err == nil {
		h.keep(t.Handle, f)
		f.close()
	}
	return err == nil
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
