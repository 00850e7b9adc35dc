package folder

import (
	"context"

	"rookery/internal/kernel/fs/foldermsg"
)

// A watchedFile is one that a guest watches. With no descriptor, a watch ends if its file moves to where no job has looked.
type watchedFile struct {
	fd int
	// nameless says that it is a regular file for which a Locate has found no path, so that no Listing tells of it. The chip has had version.
	nameless bool
	version  foldermsg.Version
}

// follow is the part of a Hold that is about those.
func (s *server) follow(m foldermsg.Hold) {
	h := &s.handles
	for _, handle := range m.Unwatched {
		h.unwatch(handle)
	}
	for _, target := range m.Watched {
		h.unwatch(target.Handle)
		f, _, err := s.findOpened(target)
		if err == nil && s.systems.of(f.status).local { // on NFS, a removed file that is open keeps its directory
			h.watch(target.Handle, f)
		}
		f.close()
	}
}

func (h *handles) watch(handle foldermsg.Handle, f file) {
	if h.watched == nil {
		h.watched = map[foldermsg.Handle]*watchedFile{}
	}
	if fd, kept := forWatches.duplicate(f.fd); kept {
		h.watched[handle] = &watchedFile{fd: fd}
	}
}

func (h *handles) unwatch(handle foldermsg.Handle) {
	if f := h.watched[handle]; f != nil {
		closeTaken(f.fd)
		delete(h.watched, handle)
	}
}

// reportWatched tells of the changes of those that are nameless, unless reportNameless does.
func (s *server) reportWatched(ctx context.Context) error {
	for handle, f := range s.handles.watched {
		if !f.nameless || s.handles.open[handle] != nil {
			continue
		}
		st, err := s.systems.stat(f.fd, "")
		if err != nil || st.version == f.version && st.links > 0 {
			continue
		}
		stat, err := s.describe(f.fd, "", st)
		if err != nil { // so it is looked at again
			continue
		}
		f.version, f.nameless = st.version, st.links > 0
		if err := s.send(ctx, foldermsg.Written{File: handle, Stat: stat, OnlyWatched: true}); err != nil {
			return err
		}
	}
	return nil
}
