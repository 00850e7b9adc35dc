package folder

import (
	"io"
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A keptWriter keeps the host from running a program that a guest has open for writing. A server that isBound has one for every
// such file, and uses it once the file's mode forbids another open. Otherwise nothing is written through it.
type keptWriter struct {
	open *os.File
	rivalry
}

// isBound is as in foldermsg.Serve.
func (s *server) isBound() bool {
	return !self().privileged && s.systems.of(s.top.status).local && !canOverrideIn(s.top.status)
}

// beginWriting does without if the file is not held, or cannot be opened so. A write that then finds it running is refused.
// On a file server's mount it would hold up the writes, and keep no other machine from running the program.
func (s *server) beginWriting(handle foldermsg.Handle) {
	held := s.handles.open[handle]
	if held == nil || !held.regular || held.writer != nil {
		return
	}
	st, err := s.systems.stat(held.fd, "")
	if err != nil || st.links == 0 || !s.systems.of(st).local {
		return
	}
	f, access := file{fd: held.fd, status: st}, unix.O_WRONLY
	if st.uid == self().uid && st.mode&unix.S_IRUSR != 0 {
		access = unix.O_RDWR
	}
	r := rivalry{shared: s.mayBeShared(handle, f), found: st.version}
	if open, err := f.reopenOverriding(access | unix.O_NONBLOCK); err == nil {
		s.noteOwnCopyUp(f)
		held.keepWriter(open, r)
	}
}

// keepWriter takes an open file over. Either may be nil.
func (held *heldFile) keepWriter(open *os.File, r rivalry) {
	if open != nil && held != nil && held.writer == nil && forOpens.take(1) {
		held.writer = &keptWriter{open, r}
	} else {
		open.Close()
	}
}

func (s *server) endWriting(handle foldermsg.Handle) {
	held := s.handles.open[handle]
	if held == nil || held.writer == nil {
		return
	}
	if l := s.locks[handle]; l != nil {
		l.shared = l.shared || held.writer.shared
	}
	if st, err := statAt(held.fd, ""); err == nil && accessOf(s.dirty.files[st.inode()]) != unix.O_RDONLY { // which would count as a writer
		s.dirty.syncFiles(st.inode())
	}
	held.writer.close()
	held.writer = nil
}

// close does nothing to nil.
func (w *keptWriter) close() {
	if w != nil {
		w.open.Close()
		giveBack(1)
	}
}

// spareWriter closes one that is only a precaution, so that a job can open as many files as with any other server. It reports whether there was one.
func (h *handles) spareWriter() bool {
	for _, held := range h.open {
		if held.writer == nil {
			continue
		}
		if st, err := statAt(held.fd, ""); err == nil && st.mode&(wideBits|0o111) == wideBits {
			held.writer.close()
			held.writer = nil
			return true
		}
	}
	return false
}

// writerOf is for a file's writer field.
func (h *handles) writerOf(handle foldermsg.Handle, f file) *os.File {
	if held := h.open[handle]; held != nil && held.writer != nil && held.id == f.id {
		return held.writer.open
	}
	return nil
}

// accessOf is O_RDONLY for nil.
func accessOf(open *os.File) int {
	flags, _ := unix.FcntlInt(open.Fd(), unix.F_GETFL, 0)
	return max(flags, 0) & unix.O_ACCMODE
}

// borrowWriter stands in for reopen, and fails with EACCES if it cannot. What it returns has its offset and flags only until the next call.
func (f file) borrowWriter(flags int) (*os.File, error) {
	if has := accessOf(f.writer); f.writer == nil || has != unix.O_RDWR && has != flags&unix.O_ACCMODE {
		return nil, unix.EACCES
	}
	if _, err := unix.FcntlInt(f.writer.Fd(), unix.F_SETFL, flags&unix.O_APPEND); err != nil {
		return nil, err
	} else if _, err := f.writer.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	fd, err := duplicate(int(f.writer.Fd()))
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "the file"), nil
}
