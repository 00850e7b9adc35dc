package client

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"syscall"
)

// A seekableInput is a stdin that is a block device or a file of /proc. It is read ahead, since one of /proc/sys gives its text only to a
// first read, and what the job has not read is given back when that ends.
//
// Invariant: the offset goes back only over bytes that this client has read, and no other program.
type seekableInput struct {
	file *os.File

	mu sync.Mutex
	// sent is how far the job's input has come, from all its clients. The last of it is the file's from begin to end.
	sent, begin, end int64
	earlier          int64 // of sent
	over, conflict   bool
}

// canGiveBack reports whether r is for a seekableInput.
func canGiveBack(r io.Reader) bool {
	f, isFile := r.(*os.File)
	if !isFile {
		return false
	}
	info, err := f.Stat()
	if err != nil || info.Mode().Type() != fs.ModeDevice && !(info.Mode().IsRegular() && isOfProc(f)) {
		return false
	}
	name, _ := os.Readlink(descriptorPath(f))
	_, err = f.Seek(0, io.SeekCurrent)
	return err == nil && path.Base(name) != "kmsg" // which has an offset, and loses what is read all the same
}

func (s *seekableInput) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over {
		return 0, io.EOF
	}
	n, err := s.file.Read(b)
	if n > 0 {
		now := s.offset()
		if now != s.end+int64(n) {
			s.begin = now - int64(n)
		}
		s.sent, s.end = s.sent+int64(n), now
	}
	return n, err
}

func (s *seekableInput) offset() int64 {
	now, _ := s.file.Seek(0, io.SeekCurrent) // canGiveBack has tried that
	return now
}

// finish is told how far the job has read in all. s may be nil.
func (s *seekableInput) finish(position int64) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.over = true
	unread := s.sent - max(position, s.earlier)
	if unread <= 0 {
		return
	}
	if s.conflict = unread > s.end-s.begin || s.offset() != s.end; !s.conflict {
		now, err := s.file.Seek(-unread, io.SeekCurrent)
		s.conflict = (err != nil || now != s.end-unread) && !errors.Is(err, syscall.ESRCH) // nobody can read the rest of a process that has gone
	}
}

// failure is not nil if another program has skipped bytes that the job did not read. s may be nil.
func (s *seekableInput) failure() error {
	if s != nil && s.conflict {
		return errSharedInput
	}
	return nil
}
