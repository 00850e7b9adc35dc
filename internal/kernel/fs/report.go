package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// How what a call has done becomes events, and gets to the watchers.

func init() {
	codec.Register((*askGone)(nil), noteLost{}, lastName{}, askSubject{}, Subject{}, (*watchedClose)(nil))
}

// A Subject is a file, and the name by which a call came to it. Either may be unknown.
type Subject struct {
	file Node
	at   place
	// open says that the name is the one by which it was opened, which may have changed since.
	open bool
	// made is the file that the call has made, if any.
	made node.Name
}

// Subject is where the path has led.
func (p *Path) Subject() Subject {
	return Subject{p.found, place{Dir: p.dir, Name: p.name}, p.via != caps.Cap{}, p.made}
}

// Created reports whether Open has made the file.
func (p *Path) Created() bool {
	return p.made == p.found.Inode && p.found.Volume.writable()
}

// SubjectOf returns what a capability opens. It may return ErrWait.
func SubjectOf(t *node.Task, ask *node.Ask, c caps.Cap) (Subject, error) {
	return caps.DoCap[Subject](t, ask, c, askSubject{})
}

// askSubject is the Operation whose answer is a Subject.
type askSubject struct{}

func (askSubject) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if h := handleOf(d); h != nil {
		return h.opened.subject(), nil
	}
	if fifo := fifoOf(d); fifo != nil {
		return fifo.handle.opened.subject(), nil
	}
	return Subject{}, nil
}

func (o *opened) subject() Subject {
	return Subject{file: o.Node, at: place{Dir: o.Dir, Name: o.Name}, open: true}
}

// IsRegular reports whether it is a regular file.
func (s Subject) IsRegular() bool { return s.file.Type == abi.S_IFREG }

// A Report collects what one call has done. Its zero value is ready.
type Report struct {
	deeds []deed
	// These are for the first of the deeds.
	name, links, gone, lost node.Ask
	searching               bool
	search                  node.Round

	events  []event
	telling node.Round
}

// A deed is told to those who watch the file itself, to those who watch its directory, or to both.
type deed struct {
	Subject
	mask, cookie        uint32
	toFile, toDirectory bool
}

// Used reports an event that the file and its directory both see.
func (r *Report) Used(s Subject, mask uint32) {
	r.deeds = append(r.deeds, deed{s, mask, 0, true, true})
}

// Transferred reports a read or a write. As on recent Linux, a directory is not told of those of its FIFOs and devices.
func (r *Report) Transferred(s Subject, mask uint32) {
	r.deeds = append(r.deeds, deed{s, mask, 0, true, s.IsRegular()})
}

func (r *Report) toFile(s Subject, mask uint32) {
	r.deeds = append(r.deeds, deed{Subject: s, mask: mask, toFile: true})
}

func (r *Report) toDirectory(s Subject, mask, cookie uint32) {
	r.deeds = append(r.deeds, deed{Subject: s, mask: mask, cookie: cookie, toDirectory: true})
}

// Made reports a new name.
func (r *Report) Made(s Subject, isDir bool) {
	s.file = Node{}
	if isDir {
		s.file.Type = abi.S_IFDIR
	}
	r.toDirectory(s, abi.IN_CREATE, 0)
}

// Linked reports a new name of an old file.
func (r *Report) Linked(old, name Subject) {
	r.toFile(old, abi.IN_ATTRIB)
	r.Made(name, false)
}

// Unlinked is Removed for a caller that does not know what the name stood for.
func (r *Report) Unlinked(s Subject) { r.toDirectory(Subject{at: s.at}, abi.IN_DELETE, 0) }

// Removed reports that a name has gone.
func (r *Report) Removed(s Subject) {
	if s.file.Type != abi.S_IFDIR {
		r.toFile(s, abi.IN_ATTRIB)
	}
	r.toFile(s, abi.IN_DELETE_SELF)
	r.toDirectory(s, abi.IN_DELETE, 0)
}

// Renamed reports a rename, given what the two names stood for before it.
func (r *Report) Renamed(n *node.Node, from, to Subject, exchanged bool) {
	if from.file.Type != 0 && from.file.Ref == to.file.Ref {
		return
	}
	r.moved(n, from, to.at)
	if !exchanged {
		r.toFile(to, abi.IN_ATTRIB)
	}
	r.toFile(from, abi.IN_MOVE_SELF)
	if exchanged {
		r.moved(n, to, from.at)
		r.toFile(to, abi.IN_MOVE_SELF)
	} else {
		r.toFile(to, abi.IN_DELETE_SELF)
	}
}

func (r *Report) moved(n *node.Node, s Subject, to place) {
	cookie := max(uint32(n.NewName().Serial)*uint32(n.Kernels())+uint32(n.ID), 1)
	if s.at.Dir == to.Dir {
		r.toDirectory(s, renamedWithin, 0)
	}
	r.toDirectory(s, abi.IN_MOVED_FROM, cookie)
	s.at = to
	r.toDirectory(s, abi.IN_MOVED_TO, cookie)
}

// Step returns ErrWait until the watchers have been told. It never calls Fetch.
func (r *Report) Step(t *node.Task) error {
	for ; len(r.deeds) > 0; *r = (Report{deeds: r.deeds[1:], events: r.events}) {
		if err := r.interpret(t, &r.deeds[0]); err != nil {
			return err
		}
	}
	var tellings []*tellWatcher
	for _, e := range r.events {
		for _, i := range watchPart.Of(t.Node).interests[e.File.key()] {
			if i.mask&e.Mask == 0 {
				continue
			}
			at := slices.IndexFunc(tellings, func(tell *tellWatcher) bool { return tell.Watcher == i.watcher })
			if at < 0 {
				at, tellings = len(tellings), append(tellings, &tellWatcher{Watcher: i.watcher})
			}
			tellings[at].Events = append(tellings[at].Events, e)
		}
	}
	r.events = nil
	for _, tell := range tellings {
		r.telling.Ask(t, tell.Watcher.Home, tell)
	}
	return r.telling.Wait()
}

// interpret turns a deed into events.
func (r *Report) interpret(t *node.Task, d *deed) error {
	w, mask := watchPart.Of(t.Node), d.mask
	known := d.file.Type != 0 && d.file.Type != foreign
	if mask == abi.IN_DELETE_SELF {
		if r.lost.Begun() || d.IsRegular() && !d.open && d.at.Name != "" && w.volumes[d.file.Volume.key()] != 0 {
			if err := r.lost.Do(t, d.file.Inode.Home, noteLost{d.file.Ref, d.at}); err != nil {
				return err
			}
		}
		if !r.gone.Begun() && !(known && d.file.Volume.writable() && w.wants(d.file.Ref, mask)) {
			return nil
		}
		if gone, err := node.Do[bool](t, &r.gone, d.file.Inode.Home, &askGone{File: d.file.Ref}); !gone {
			return err
		}
	}
	if d.file.Type == abi.S_IFDIR && mask&(abi.IN_DELETE_SELF|abi.IN_MOVE_SELF) == 0 {
		mask |= abi.IN_ISDIR
	}
	unlinked := false
	if d.toFile && d.toDirectory && known && (r.name.Begun() || r.searching || w.volumes[d.file.Volume.key()]&mask != 0) {
		var err error
		if unlinked, err = r.findName(t, &d.Subject); err != nil {
			return err
		}
	}
	if d.toDirectory && d.at.Name != "" && d.file.Type != foreign {
		r.events = append(r.events, event{d.at.Dir, strings.TrimPrefix(d.at.Name, standIn), mask, d.cookie, unlinked})
	}
	if d.toFile && known {
		r.events = append(r.events, event{File: d.file.Ref, Mask: mask, Unlinked: unlinked})
	}
	return nil
}

// findName brings a subject's name up to date. A file that has none keeps its last, as on Linux.
func (r *Report) findName(t *node.Task, subject *Subject) (unlinked bool, _ error) {
	s, w, file := part.Of(t.Node), watchPart.Of(t.Node), subject.file
	switch _, mounted := s.mountPoint(t.Node, nil, file.Ref); {
	case file.Type == abi.S_IFDIR && (mounted || !file.Volume.writable()):
		subject.at = place{}
		return false, nil
	case !r.name.Begun() && !r.searching && file.Volume.checkIndex(t.Node) != nil: // a close cannot fail, so the old name must do
		return false, nil
	case file.Type == abi.S_IFDIR:
		up, err := s.lookupWritable(t, &r.name, file.Ref, "..", wantName)
		if err == node.ErrWait {
			return false, err
		}
		subject.at = place{Dir: Ref{file.Volume, up.Inode}, Name: up.Target}
		return false, nil
	case strings.HasPrefix(subject.at.Name, standIn):
		return true, nil
	case !subject.open || !file.Volume.writable() || subject.at.Name == "" || subject.at.Dir.Volume != file.Volume:
		return false, nil
	}
	if !r.searching {
		if at, moved := w.renamed[file.Ref]; moved && !r.name.Begun() {
			subject.at = at
		}
		e, err := s.lookupWritable(t, &r.name, subject.at.Dir, subject.at.Name, wantName)
		if err == node.ErrWait {
			return false, err
		} else if e.Inode == file.Inode {
			return false, nil
		}
		r.searching = true
	}
	if r.search.Len() == 0 {
		if a, err := s.attributesOf(t, &r.links, file); err == node.ErrWait {
			return false, err
		} else if a.Links == 0 {
			at, err := node.Do[place](t, &r.lost, file.Inode.Home, lastName{file.Ref, subject.at})
			if err == nil {
				subject.at = at
			}
			return true, err
		}
	}
	if err := r.search.AskAll(t, t.Node.Everyone(), &findName{File: file.Ref}); err != nil {
		return false, err
	}
	for i := range r.search.Len() {
		if at, err := r.search.Answer(i); err == nil {
			subject.at = at.(place)
			if len(w.renamed) >= attributesLimit {
				clear(w.renamed)
			}
			w.renamed[file.Ref] = subject.at
			return false, nil
		}
	}
	return true, nil
}

// noteLost tells a file's home of a name that it has lost.
type noteLost struct {
	File Ref
	At   place
}

func (r noteLost) Serve(t *node.Task) (any, error) {
	const mostKept = 8
	if w := watchPart.Of(t.Node); part.Of(t.Node).inodes.Look(r.File.Inode) != nil {
		if len(w.lost) >= attributesLimit {
			clear(w.lost)
		}
		names := w.lost[r.File]
		w.lost[r.File] = append(names[max(0, len(names)+1-mostKept):], r.At)
	}
	return nil, nil
}

// lastName answers with the place that a file with no name was last at. That is the one that is Known, unless it was renamed from there.
type lastName struct {
	File  Ref
	Known place
}

func (r lastName) Serve(t *node.Task) (any, error) {
	names := watchPart.Of(t.Node).lost[r.File]
	if len(names) == 0 || slices.ContainsFunc(names, func(at place) bool { return at.Dir == r.Known.Dir && at.Name == r.Known.Name }) {
		return r.Known, nil
	}
	return names[len(names)-1], nil
}

// askGone answers whether a file has lost its last name and is open nowhere.
type askGone struct {
	File Ref

	everyone, users node.Round
}

func (r *askGone) Serve(t *node.Task) (any, error) {
	const recallTime = node.Millisecond
	in := part.Of(t.Node).inodes.Look(r.File.Inode)
	// The close may have been another kernel's, whose word that it is a user no more is still on its way. That comes before its answer.
	if r.users.Len() == 0 && in != nil && in.Links == 0 && in.opens == 0 {
		for _, user := range in.users {
			r.users.Ask(t, user, ping{})
		}
	}
	if err := r.users.Wait(); err != nil {
		return nil, err
	}
	switch {
	case r.everyone.Len() > 0 || in != nil && in.kept && in.Links == 0 && in.directory != nil:
		return r.openNowhere(t)
	case in == nil:
		return !r.File.inBase() && !r.File.isTop(), nil
	case in.Links > 0 || in.opens > 0 || len(in.users) > 0:
		return false, nil
	case in.kept, in.live != nil && len(in.line.Holders()) == 0: // names that are out of date may keep that for good
		return true, nil
	case in.live != nil && !in.line.Busy():
		t.Node.Spawn(&update{File: r.File, Edit: onlyRecall{}})
	}
	return nil, t.WakeAt(t.Node.Now() + recallTime) // its grants are being recalled, which shows who has it open
}

// openNowhere is for a directory of the base.
func (r *askGone) openNowhere(t *node.Task) (bool, error) {
	if err := r.everyone.AskAll(t, t.Node.Everyone(), askOpenOfBase{r.File.Inode}); err != nil {
		return false, err
	}
	for i := range r.everyone.Len() {
		if open, _ := r.everyone.Answer(i); open.(bool) {
			return false, nil
		}
	}
	return true, nil
}

type watchedClose struct {
	drop node.Ask
	// mapped is set if mappings may keep the file open, so that a search decides whether the close is told now.
	mapped  *tellIfClosed
	search  node.Ask
	report  Report
	parents node.Ask
}

// closeWatched is Close while something is watched. holder is sent drop, unless that is nil.
func (h *handle) closeWatched(t *node.Task, c *caps.Call, mask uint32, holder node.ID, drop *dropHold) error {
	if c.State == nil {
		closing := new(watchedClose)
		if c.Flags&abi.O_PATH == 0 {
			closing.report.Used(h.opened.subject(), mask)
		}
		closing.report.toFile(h.opened.subject(), abi.IN_DELETE_SELF)
		c.State = closing
	}
	closing := c.State.(*watchedClose)
	if drop != nil && closing.drop.Do(t, holder, *drop) == node.ErrWait {
		return node.ErrWait
	}
	if m := closing.mapped; m != nil && closing.search.Do(t, m.Origin.Open.Home, m) == node.ErrWait {
		return node.ErrWait
	}
	if !closing.parents.Begun() {
		o := &h.opened
		if err := closing.report.Step(t); err != nil || o.Type != abi.S_IFDIR || !o.Volume.writable() || !o.inBase() {
			return err
		}
	}
	return closing.parents.Do(t, h.opened.Volume.Anchor, &releaseParents{Volume: h.opened.Volume})
}

func (f *regular) closeWatched(t *node.Task, c *caps.Call) error {
	holder := t.Node.ID
	if f.moved {
		holder = f.holder
	}
	if c.State == nil && f.name != nil {
		closing := new(watchedClose)
		if o := f.origin(t.Node); o.closeIsWanted(t.Node) {
			closing.mapped = &tellIfClosed{Origin: o}
		}
		closing.report.toFile(f.opened.subject(), abi.IN_DELETE_SELF)
		c.State, f.name = closing, nil // the search must not find this
	}
	return f.handle.closeWatched(t, c, closeEvent(f.access == writing), holder, &dropHold{File: f.opened.Ref, Access: f.access})
}

func closeEvent(writes bool) uint32 {
	if writes {
		return abi.IN_CLOSE_WRITE
	}
	return abi.IN_CLOSE_NOWRITE
}

func (l *listing) Close(t *node.Task, c *caps.Call) error {
	l.bill.Refund(t.Node)
	return l.closeHeld(t, c, abi.IN_CLOSE_NOWRITE)
}

func (p *pathOnly) Close(t *node.Task, c *caps.Call) error { return p.closeHeld(t, c, 0) }

// closeHeld is Close for a file that has held its inode, and has never left this kernel.
func (h *handle) closeHeld(t *node.Task, c *caps.Call, mask uint32) error {
	h.leaveMount(t.Node)
	drop := dropHold{File: h.opened.Ref}
	if !t.Node.Watching && c.State == nil {
		drop.apply(t.Node)
		return nil
	}
	return h.closeWatched(t, c, mask, t.Node.ID, &drop)
}
