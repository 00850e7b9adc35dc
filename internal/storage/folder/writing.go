package folder

import (
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A programWriter keeps the host from running a program that a guest has open for writing. Nothing is written through it.
type programWriter struct {
	open *os.File
	rivalry
}

// beginWriting does without if the file is not held, or cannot be opened so. A write that then finds it running is refused.
// On a file server's mount it would hold up the writes, and keep no other machine from running the program.
func (s *server) beginWriting(handle foldermsg.Handle) {
	held := s.handles.open[handle]
	if held == nil || !held.regular || held.writer != nil {
		return
	}
	st, err := s.systems.stat(held.fd, "")
	if err != nil || st.links == 0 || !s.systems.of(st).local || !forOpens.take(1) {
		return
	}
	f := file{held.fd, st}
	w := &programWriter{rivalry: rivalry{shared: s.mayBeShared(handle, f), found: st.version}}
	if w.open, err = f.reopenOverriding(unix.O_WRONLY | unix.O_NONBLOCK); err != nil {
		giveBack(1)
		return
	}
	held.writer = w
}

func (s *server) endWriting(handle foldermsg.Handle) {
	held := s.handles.open[handle]
	if held == nil || held.writer == nil {
		return
	}
	if l := s.locks[handle]; l != nil {
		l.shared = l.shared || held.writer.shared
	}
	held.writer.close()
	held.writer = nil
}

// close does nothing to nil.
func (w *programWriter) close() {
	if w != nil {
		w.open.Close()
		giveBack(1)
	}
}
