package folder

import (
	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A walk takes three calls for each name, and a job's one new file takes many walks. So a path that has been walked is given to Linux whole.
// No descriptor is kept: Linux resolves it anew each time.
//
// Invariant: that counts only if it leads through the very directories that the guard has let pass, and none has changed since it last saw them.

// A waypoint is a directory on a path, of which the first end bytes lead to it.
type waypoint struct {
	end   int
	id    foldermsg.FileID
	mount uint64
}

// mostWays bounds the paths that a guard remembers.
const mostWays = 1024

// walkFromTop opens the directory at a path, one name at a time.
func (s *server) walkFromTop(path string) (file, error) {
	var way []waypoint
	end := -1
	dir, err := s.walk(s.top, path, func(dir file, name string) (file, error) {
		next, err := s.enter(dir, name)
		end += 1 + len(name)
		way = append(way, waypoint{end, next.id, next.mount})
		return next, err
	})
	if len(s.guard.ways) == mostWays {
		clear(s.guard.ways)
	}
	if delete(s.guard.ways, path); err == nil && len(way) > 1 {
		s.guard.ways[path] = way
	}
	return dir, err
}

// retrace returns no file unless walkFromTop would give the same. That also serves where Linux has no openat2, or the path is too long for it.
func (s *server) retrace(path string) file {
	way := s.guard.ways[path]
	if way == nil {
		return file{}
	}
	fd, err := unix.Openat2(s.top.fd, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return file{}
	}
	dir, err := s.systems.adopt(fd)
	if err != nil {
		return file{}
	}
	for _, point := range way {
		st := dir.status
		if point.end < len(path) {
			st, _ = s.systems.stat(s.top.fd, path[:point.end]) // or else it is no directory
		}
		if !st.isDir() || st.id != point.id || st.mount != point.mount || !s.guard.isPlain(st) {
			dir.close()
			return file{}
		}
	}
	return dir
}
