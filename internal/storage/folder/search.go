package folder

import (
	"io/fs"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// searchDir returns the path of a directory in the folder, or "". It is for one that the host has moved before the server could
// be told to hold it. It may read every directory, the shallow ones first, but looks at no other file.
func (s *server) searchDir(id foldermsg.FileID) string {
	for queue := []string{"."}; len(queue) > 0; queue = queue[1:] {
		dir, err := s.openDir(queue[0])
		if err != nil {
			continue // a job could not reach what is beneath it either
		}
		if s.chipID(dir.status) == id {
			dir.close()
			return queue[0]
		}
		for _, e := range readEntries(dir) {
			if e.IsDir() {
				queue = append(queue, path.Join(queue[0], e.Name()))
			}
		}
		dir.close()
	}
	return ""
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
