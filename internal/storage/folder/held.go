package folder

import (
	"context"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// hold keeps descriptors of the files that guests have open, or are opening.
func (s *server) hold(ctx context.Context, m foldermsg.Hold) error {
	if err := s.adoptCopies(ctx, m.Open); err != nil {
		return err
	}
	if m.Relocked {
		if err := s.endInherited(ctx); err != nil {
			return err
		}
	}
	atOnce := false
	for _, handle := range m.Closed {
		held := s.handles.open[handle]
		if held != nil && !held.regular {
			s.keepFoothold(held.fd, ".")
		}
		atOnce = atOnce || held != nil && s.mustCloseAtOnce(held)
		if held != nil && s.unlinked[held.id] != (foldermsg.Version{}) {
			if st, err := s.systems.stat(held.fd, ""); err == nil && st.links == 0 {
				s.forgetCopy(held.id)
			}
		}
		s.handles.release(handle)
	}
	s.follow(m)
	answer := foldermsg.Held{Question: m.Question, MayLinger: mayRetainAny()}
	var looks []look
	for _, target := range m.Open {
		f, name, err := s.findOpened(target)
		s.noteCopiedUp(target.Handle)
		var openAgain bool
		if d := s.dirs[name.dir]; d != nil && f.isRegular() && !s.isTold(name, f.status) { // a store through a mapping causes no event, nor does chattr
			looks = append(looks, look{d, scope{names: []string{name.name}}})
			openAgain = f.immutable && d.told[name.name].id == s.chipID(f.status) && s.handles.open[target.Handle] == nil
		}
		if err == nil && s.mayPart(f.status) && s.isOpening(target) {
			if others := s.mistakenFor(target); others != nil {
				looks, openAgain = append(looks, others...), true
			}
		}
		if err == nil {
			// On NFS a removed file that is open keeps its directory, and any open file keeps its mount.
			answer.MayLinger = answer.MayLinger && f.mount == s.top.mount && s.systems.of(f.status).local
			err = s.handles.hold(target.Handle, f, slices.Contains(m.Mapped, target.Handle))
			f.close()
		}
		if err == nil && s.mayPart(f.status) {
			s.handles.mayPart[target.Handle] = true
		}
		if err == nil && s.isTold(name, f.status) {
			s.handles.open[target.Handle].known = f.version
		}
		if err == nil && openAgain { // the chip has checked the open already, by what it knew
			err = unix.ESTALE
		}
		if _, diverted := s.ledger.diverted[target.Handle]; err != nil && !diverted { // the chip's version of that is not in the folder
			answer.Unheld = append(answer.Unheld, foldermsg.Unheld{File: target.Handle, Errno: errnoOf(err)})
		}
	}
	if err := s.tellKeeper(ctx); err != nil {
		return err
	} else if atOnce {
		s.settleKeeper()
	}
	if looks != nil {
		if err := s.report(ctx, looks); err != nil {
			return err
		}
	}
	for _, handle := range m.Dropped {
		s.handles.dropRetained(handle)
	}
	if m.Retain.Files != nil {
		answer.Retained, answer.Full = s.retain(m.Retain)
	}
	s.sendLater(answer)
	return nil
}

// isOpening reports whether the Hold of a file is for an open that has yet to return, and so can start again.
func (s *server) isOpening(t foldermsg.Target) bool {
	return !t.Held && s.handles.open[t.Handle] == nil && s.handles.retained[t.Handle] == nil
}

// flaggedFiles returns a look at each held file that has become immutable, or has ceased to be. Guests may open those again with no Hold.
func (s *server) flaggedFiles() (looks []look) {
	for _, held := range s.handles.open {
		if !held.regular {
			continue
		}
		st, err := s.systems.stat(held.fd, "")
		if err != nil || st.immutable == held.immutable {
			continue
		}
		held.immutable = st.immutable
		if _, at := s.presentPath(file{fd: held.fd, status: st}); s.dirs[at.dir] != nil {
			looks = append(looks, look{s.dirs[at.dir], scope{names: []string{at.name}}})
		}
	}
	return looks
}

// checkRoom fails as Linux does when its table of open files is full.
func (h *handles) checkRoom() error {
	for descriptorsTaken.Load() >= forOpens.forJobs(len(h.open)).room() {
		if !h.spareWriter() {
			return unix.ENFILE
		}
	}
	return nil
}

func (h *handles) hold(handle foldermsg.Handle, f file, mapped bool) error {
	var writer *keptWriter
	if old := h.open[handle]; old != nil && old.id == f.id {
		writer, old.writer = old.writer, nil
	}
	h.release(handle)
	if h.open == nil {
		h.open, h.mapped, h.mayPart = map[foldermsg.Handle]*heldFile{}, map[foldermsg.FileID]int{}, map[foldermsg.Handle]bool{}
	}
	purpose := forOpens.forJobs(len(h.open))
	if h.retained[handle] != nil { // its open has returned
		purpose = forFew
	}
	fd, kept := purpose.duplicate(f.fd)
	for !kept && h.spareWriter() {
		fd, kept = purpose.duplicate(f.fd)
	}
	if !kept {
		writer.close()
		return unix.ENFILE
	}
	h.open[handle] = &heldFile{fd: fd, id: f.id, found: f.status, regular: f.isRegular(), mapped: mapped, immutable: f.immutable, writer: writer}
	h.countMapped(h.open[handle], 1)
	h.noteChanged(handle)
	return nil
}

func (h *handles) release(handle foldermsg.Handle) {
	f := h.open[handle]
	if f == nil {
		return
	}
	closeTaken(f.fd)
	f.writer.close()
	delete(h.open, handle)
	delete(h.mayPart, handle)
	h.countMapped(f, -1)
	h.noteChanged(handle)
}

func (h *handles) noteChanged(handle foldermsg.Handle) {
	if h.changed != nil {
		h.changed[handle] = true
	}
}

func (h *handles) countMapped(f *heldFile, more int) {
	if !f.mapped {
		return
	}
	if h.mapped[f.id] += more; h.mapped[f.id] == 0 {
		delete(h.mapped, f.id)
	}
}

// probe answers a Probe. Linux tells only a writer that a program is running.
func (s *server) probe(ctx context.Context, m foldermsg.Probe) error {
	answer := foldermsg.Probed{Question: m.Question}
	var copied event
	if f, name, err := s.find(m.File); err == nil {
		w, err := f.reopen(unix.O_WRONLY | unix.O_NONBLOCK)
		if err == nil {
			w.Close()
		} else if err == unix.ETXTBSY {
			answer.Errno = abi.ETXTBSY
		}
		if s.noteOwnCopyUp(f) {
			copied = name
		}
		f.close()
	}
	return s.answerProbe(ctx, answer, copied)
}

// trace answers a Locate.
func (s *server) trace(ctx context.Context, m foldermsg.Locate) error {
	answer := foldermsg.Located{Question: m.Question}
	f, _, err := s.find(foldermsg.Target{Handle: m.File})
	watched := s.handles.watched[m.File]
	if watched != nil && err != nil {
		f, err = s.systems.duplicate(watched.fd)
	}
	if err == nil {
		if answer.Path, _ = s.presentPath(f); watched != nil {
			watched.nameless, watched.version = answer.Path == "" && f.isRegular(), f.version
		}
		answer.Stat, err = s.describe(f.fd, "", f.status)
		f.close()
	}
	answer.Errno = errnoOf(err)
	return s.send(ctx, answer)
}

// presentPath is where Linux says that an open file is now, or "" if that is not in the folder.
func (s *server) presentPath(f file) (string, event) {
	for whole := shownPath(f); ; {
		path, at := s.confirmPath(f, whole)
		before := whole
		if path != "" {
			return path, at
		} else if whole = shownPath(f); whole == before { // or else it has moved meanwhile
			return "", event{}
		}
	}
}

func (s *server) confirmPath(f file, whole string) (string, event) {
	top := shownPath(s.top)
	path, err := filepath.Rel(top, whole)
	if top == "" || err != nil || !filepath.IsLocal(path) {
		return "", event{}
	}
	p, err := s.locate(path)
	if err != nil {
		return "", event{}
	}
	defer p.close()
	if p.found.id != f.id { // it has been removed
		return "", event{}
	}
	return path, s.nameOf(p)
}
