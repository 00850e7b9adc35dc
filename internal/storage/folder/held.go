package folder

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// hold keeps descriptors of the files that guests have open. One that cannot be had is only found by its path.
func (s *server) hold(m foldermsg.Hold) {
	if m.Relocked {
		s.dropLocks(isInherited)
	}
	for _, handle := range m.Closed {
		s.handles.release(handle)
	}
	answer := foldermsg.Held{Question: m.Question}
	for _, target := range m.Open {
		f, _, err := s.findOpened(target)
		if err == nil {
			s.handles.hold(target.Handle, f, slices.Contains(m.Mapped, target.Handle))
			f.close()
		} else if s.handles.departures.isUnseen(s.expected(target).ID) {
			answer.Lost = append(answer.Lost, target.Handle)
		}
	}
	s.sendLater(answer)
}

func (h *handles) hold(handle foldermsg.Handle, f file, mapped bool) {
	h.release(handle)
	if len(h.open) >= 8*descriptorShare() {
		return
	}
	if h.open == nil {
		h.open, h.mapped = map[foldermsg.Handle]*heldFile{}, map[foldermsg.FileID]int{}
	}
	fd, err := duplicate(f.fd)
	if err != nil {
		return
	}
	h.open[handle] = &heldFile{fd: fd, id: f.id, regular: f.isRegular(), mapped: mapped}
	if mapped {
		h.mapped[f.id]++
	}
}

func (h *handles) release(handle foldermsg.Handle) {
	f := h.open[handle]
	if f == nil {
		return
	}
	unix.Close(f.fd)
	delete(h.open, handle)
	if !f.mapped {
		return
	}
	if h.mapped[f.id]--; h.mapped[f.id] == 0 {
		delete(h.mapped, f.id)
	}
}

// probe answers a Probe. Linux tells only a writer that a program is running.
func (s *server) probe(ctx context.Context, m foldermsg.Probe) error {
	answer := foldermsg.Probed{Question: m.Question}
	if f, _, err := s.find(m.File); err == nil {
		w, err := f.reopen(unix.O_WRONLY | unix.O_NONBLOCK)
		if err == nil {
			w.Close()
		} else if err == unix.ETXTBSY {
			answer.Errno = abi.ETXTBSY
		}
		f.close()
	}
	return s.send(ctx, answer)
}

// trace answers a Locate.
func (s *server) trace(ctx context.Context, m foldermsg.Locate) error {
	f, _, err := s.find(foldermsg.Target{Handle: m.File})
	if err != nil && m.Dir != (foldermsg.FileID{}) {
		return s.send(ctx, foldermsg.Located{Question: m.Question, Path: s.searchDir(m.Dir)})
	} else if err != nil {
		return s.send(ctx, foldermsg.Located{Question: m.Question, Errno: abi.ESTALE})
	}
	defer f.close()
	return s.send(ctx, foldermsg.Located{Question: m.Question, Path: s.presentPath(f), Version: s.versionOf(f.status)})
}

// presentPath is where Linux says that an open file is now, or "" if that is not in the folder.
func (s *server) presentPath(f file) string {
	top, errTop := os.Readlink(pathOf(s.top.fd))
	whole, errFile := os.Readlink(pathOf(f.fd))
	path, errRel := filepath.Rel(top, whole)
	if errTop != nil || errFile != nil || errRel != nil || !filepath.IsLocal(path) {
		return ""
	}
	p, err := s.locate(path)
	if err != nil {
		return ""
	}
	defer p.close()
	if p.found.id != f.id { // it has been removed
		return ""
	}
	return path
}
