package folder

import (
	"context"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Contents is where a chip finds the bytes of files.
type Contents interface {
	// PutOpen is as in store.ForFolders.
	PutOpen(fill func(put func(*os.File) (image.Entry, error)) error) error
	// PutBytes is as in store.ForFolders.
	PutBytes([]byte) (image.Hash, error)
	// Has reports whether what was put is still there.
	Has(image.Hash) bool
	// Room and OpenCopy are as in store.Store.
	Room() uint64
	OpenCopy(image.Hash) (*os.File, error)
	// Secure returns when files that have been put are as safe as the chip's logs.
	Secure(context.Context, []image.Entry) error
	// PutSecure is PutOpen and Secure for one file, and may be faster.
	PutSecure(context.Context, *os.File) (image.Entry, error)

	// ForServer returns the Contents for one server. What that puts or finds there is held: it stays though the chip does not name it.
	ForServer() Contents
	// IsHolding reports whether anything is held. CutHold returns the way to let go of that, for when the chip has been told of it.
	IsHolding() bool
	CutHold() (release func())
}

// copiers is how many files are read at once.
const copiers = 8

// A fileCopy records the bytes that a file had when it was fetched, or that the chip has written there.
//
// Invariant: a doubt ends only when the file's bytes have been compared with the chip's, or fetched again. No change of the chip's ends it.
type fileCopy struct {
	version foldermsg.Version // as statx gave it before the reading
	content image.Hash        // zero if the file has changed since, or has the chip's own bytes
	storedCopy
	// doubtful says that the file may change and keep its version: it has a writer, it was changed within the last tick of the
	// clock, or its file system does not date every change.
	doubtful bool
	// shared says that the chip has written it while a program on the host had it open for writing.
	shared bool
	// silentChanges counts the times that it has changed and kept its version, and outdated says that it has not been fetched since.
	silentChanges int64
	outdated      bool
	// unseen is for a file that the chip has changed without having all its bytes.
	unseen unseenEdit
}

// An unseenEdit is the ctime of the host's last change of a file, which the chip's own changes have moved since, and the version that those have left.
type unseenEdit struct {
	at   int64
	left foldermsg.Version
}

// editedAt bounds when the host last changed a file.
func (s *server) editedAt(st status) int64 {
	if e := s.copies[st.id].unseen; e.left == st.version {
		return e.at
	}
	return st.version.Ctime
}

func (s *server) noteUnseen(now status, editedAt int64) {
	c := s.copies[now.id]
	c.unseen = unseenEdit{editedAt, now.version}
	s.copies[now.id] = c
}

// mayDiffer reports whether the chip may have other bytes than the host's, whatever the versions say.
func (c fileCopy) mayDiffer() bool { return c.doubtful || c.outdated }

// outdatedSilently is the record of a file that the chip must fetch again, though its version is the same.
func (c fileCopy) outdatedSilently() fileCopy {
	return fileCopy{version: c.version, silentChanges: c.silentChanges + 1, outdated: true}
}

// noteWritten follows a change of a file's bytes. known says that the chip is taken to have them all.
func (a *attempt) noteWritten(before, now status, known bool) {
	on := a.systems.of(now)
	undated := on.local && !on.keepsTimes // so a later mapping can change it with no sign
	// Only the very time of the chip's write tells that from the host's next. A disk may round it, or refuse it.
	undated = undated || now.version.Mtime != a.clock.toHost(a.Mtime)
	old := a.copies[now.id]
	doubtful := a.shared || isCoarse(now.version) || undated && a.view != nil || old.version == before.version && old.mayDiffer()
	if known {
		a.copies[now.id] = fileCopy{version: now.version, doubtful: doubtful, shared: a.shared}
		a.result.Doubtful = doubtful
	} else {
		a.copies[now.id] = fileCopy{unseen: unseenEdit{a.editedAt(before), now.version}}
	}
}

// versionOf is the version that the chip is told. It differs from the host's after a change that has left that alone.
func (s *server) versionOf(st status) foldermsg.Version {
	if c := s.copies[st.id]; c.version == st.version {
		st.version.Ctime -= c.silentChanges % (silentVersions - 1)
	}
	return st.version
}

func (s *server) silenceOf(st status) foldermsg.Silence {
	switch c := s.copies[st.id]; {
	case c.version != st.version || c.silentChanges == 0:
		return 0
	case c.outdated:
		return foldermsg.OtherBytes
	}
	return foldermsg.MadeUp
}

// unlistedVersion is one that versionOf never gives. A chip that has it from a Result takes the file anew from the Listing that follows.
func unlistedVersion(st status) foldermsg.Version {
	st.version.Ctime -= silentVersions - 1
	return st.version
}

// silentVersions is in nanoseconds, and less than it takes to write a file and set its time back.
const silentVersions = 1000

// isToldAs reports whether some server's versionOf may have made one version of the host's into another. Each server counts silent
// changes by itself, so where folders overlap the chip can have either count.
func isToldAs(hosts, told foldermsg.Version) bool {
	return sameWrites(hosts, told) && told.Ctime <= hosts.Ctime && told.Ctime > hosts.Ctime-silentVersions
}

func (s *server) stateOf(st status) foldermsg.State {
	return foldermsg.State{ID: s.chipID(st), Version: s.versionOf(st)}
}

// keepCopy follows a change of the chip's that has moved a file's times, and none of its bytes.
func (s *server) keepCopy(before, now status) {
	if c, fetched := s.copies[now.id]; fetched && c.version == before.version && now.size() == before.size() {
		c.version, c.doubtful = now.version, c.mayDiffer() || isCoarse(now.version)
		s.copies[now.id] = c
	}
}

// isCoarse reports whether a disk seems to keep only whole seconds, or hundredths as exFAT does.
func isCoarse(v foldermsg.Version) bool { return v.Ctime%int64(10*time.Millisecond) == 0 }

// hasRested reports whether the disk's clock has ticked since a version, so that the next change gives another.
func hasRested(v foldermsg.Version) bool {
	tick := 50 * time.Millisecond
	if v.Ctime%1e9 == 0 {
		tick += 2 * time.Second
	}
	return v.Ctime < time.Now().Add(-tick).UnixNano()
}

// judge is asked before an open file is read, since otherwise a writer could finish in between. It tells whether the copy will be
// doubtful, and whether that is because a program on this machine may have the file open for writing.
func judge(r *os.File, st status, on system) (doubtful, written bool) {
	written = on.local && !hostfile.ChangesWillShow(int(r.Fd()))
	if written && on.keepsTimes && (st.size() > rereadMaxSize || st.uid != self().uid) {
		// Such a file is too costly to read again and again, or Linux will not tell of its writers. Once its pages are clean,
		// the next store through a mapping moves its times.
		doubtful = !hostfile.WriteBack(int(r.Fd()))
		written = st.uid == self().uid || self().privileged
	} else {
		doubtful = written || !on.keepsTimes
	}
	return doubtful || !hasRested(st.version), written
}

// reread finds out whether a file whose copy is doubtful has changed and kept its version.
func (s *server) reread(p place) error {
	c := s.copies[p.found.id]
	if !c.doubtful || c.version != p.found.version {
		return nil
	}
	f, err := s.open(p)
	if err == unix.ESTALE { // it has just been replaced, which the next look finds
		return nil
	} else if err != nil {
		return err
	}
	defer f.close()
	return s.rereadOpen(f, c)
}

// hasSilentChange is reread for a file that has no name. It reports whether the chip is to fetch that again.
func (s *server) hasSilentChange(f file) bool {
	c := s.copies[f.id]
	return c.doubtful && c.version == f.version && f.size() <= rereadMaxSize && s.rereadOpen(f, c) == nil && s.copies[f.id].outdated
}

func (s *server) rereadOpen(f file, c fileCopy) error {
	r, err := f.reopen(unix.O_RDONLY)
	if err == unix.EACCES { // the doubt stays until it can be read
		return nil
	} else if err != nil {
		return err
	}
	defer r.Close()
	c.doubtful, _ = judge(r, f.status, s.systems.of(f.status))
	var same bool
	if v := s.views[s.chipID(f.status)]; c.content != (image.Hash{}) {
		var content image.Hash
		content, _, err = store.Sum(r)
		same = content == c.content
	} else if v != nil && v.size == f.size() { // the chip has written it
		same, err = v.matches(s.config.Contents, r, 0, v.size)
	}
	if err != nil {
		return err
	}
	if !same {
		c = c.outdatedSilently()
	}
	s.copies[f.id] = c
	return nil
}

// adoptCopies comes before a Hold. The chip may have a file's bytes from an earlier server, or from that of another folder, whose
// doubts this one does not know. So it doubts them itself.
func (s *server) adoptCopies(ctx context.Context, open []foldermsg.Target) error {
	var looks []look
	for _, t := range open {
		if t.Follows || t.Content == (image.Hash{}) && !t.Written || s.copies[t.Seen.ID].isChips(t) {
			continue
		}
		f, name, err := s.find(t)
		if err != nil {
			continue
		}
		if f.isRegular() && isToldAs(f.version, t.Seen.Version) && !s.copies[f.id].isChips(t) && s.adoptCopy(t, f, name) && s.dirs[name.dir] != nil {
			s.noteUse(name)
			looks = append(looks, look{s.dirs[name.dir], scope{names: []string{name.name}, rereadUpTo: anySize}})
		}
		f.close()
	}
	if looks == nil {
		return nil
	}
	return s.report(ctx, looks)
}

// isChips reports whether a record is of the bytes that the chip has, by a Target of a Hold.
func (c fileCopy) isChips(t foldermsg.Target) bool {
	if t.Content != (image.Hash{}) {
		return isToldAs(c.version, t.Seen.Version) && c.content == t.Content
	}
	return isToldAs(c.version, t.Seen.Version) && !t.Elsewhere
}

// adoptCopy reports whether the file is to be compared with the chip's bytes.
func (s *server) adoptCopy(t foldermsg.Target, f file, name event) bool {
	written := hasOtherWriter(f)
	if written && s.dirs[name.dir] != nil {
		s.watcher.noteWriter(name)
	} else if !written && t.Content == (image.Hash{}) && !isCoarse(f.version) && s.copies[f.id].version != f.version {
		return false
	}
	c := fileCopy{version: f.version, content: t.Content, storedCopy: storedCopy{pack: t.Pack}, doubtful: true}
	if old := s.copies[f.id]; old.version == f.version {
		c.silentChanges = old.silentChanges
		if old.content != (image.Hash{}) { // the chip may yet take those bytes, so neither will do to compare with
			c.content, c.storedCopy = image.Hash{}, storedCopy{}
		}
		delete(s.views, s.chipID(f.status))
	} else if t.Elsewhere {
		delete(s.views, s.chipID(f.status))
	}
	s.copies[f.id] = c
	return true
}

// anyDoubt has a doubtful file of any size read again. Unlike anySize, it has no lost copy restored.
const anyDoubt = anySize - 1

// rereadAfterEvent is the size up to which a file is read again after an event, which may be the end of a mapping.
// The server's own writes cause events too, and must not each cost a large file's size.
func (s *server) rereadAfterEvent(d *directory, name string) int64 {
	if s.copies[d.told[name].id].content != (image.Hash{}) {
		return anyDoubt
	}
	return rereadMaxSize
}

// putOffIfLarge follows an event that may be of a write which has left the times alone, if the look at that reads only up to some size.
// It also follows a file to each new name, since what was put off under the old one no longer finds it.
func (s *server) putOffIfLarge(d *directory, name string, readUpTo int64) {
	if c := s.copies[d.told[name].id]; c.doubtful && isCoarse(c.version) && c.version.Size > readUpTo {
		if d.putOff == nil {
			d.putOff = map[string]bool{}
		}
		d.putOff[name] = true
	}
}

// putOffRereads returns a look at each such file whose version is due.
func (s *server) putOffRereads(isDue func(foldermsg.Version) bool) (looks []look) {
	for _, d := range s.inUse {
		for name := range d.putOff {
			if isDue(s.copies[d.told[name].id].version) {
				delete(d.putOff, name)
				looks = append(looks, look{d, scope{names: []string{name}, rereadUpTo: anyDoubt}})
			}
		}
	}
	return looks
}

// largeDoubts returns a look at the doubtful files that a program has open, and that are too large to be read at every poll.
func (s *server) largeDoubts() (looks []look) {
	for e := range s.watcher.openFiles(allFiles) {
		d := s.inUse[e.dir]
		if d == nil {
			continue
		}
		if c := s.copies[d.told[e.name].id]; c.doubtful && c.version.Size > rereadMaxSize && (c.shared || c.content != (image.Hash{})) {
			looks = append(looks, look{d, scope{names: []string{e.name}, rereadUpTo: anyDoubt}})
		}
	}
	return looks
}

// restoreCopy gives the Contents a file's bytes again if they have lost them, since the chip goes on naming them.
// A pack cannot be made again, so the chip is given a new version in its place.
func (s *server) restoreCopy(p place) {
	c := s.copies[p.found.id]
	if c.version != p.found.version || s.hasCopy(c) {
		return
	} else if c.pack.Name != (image.Hash{}) {
		s.copies[p.found.id] = c.outdatedSilently()
		return
	}
	r := s.beginAt(p.dir, p.name, p.found.id)
	defer r.close()
	_ = s.copyIn([]*reading{r}) // or else the chip looks for another copy
}

// A reading is a file on its way into the Contents.
type reading struct {
	file
	entry image.Entry
	storedCopy
	unpacked          []byte // see orReadForPack
	gaps              []byte // see findGaps
	name              event  // or zero
	doubtful, written bool   // see judge
	isOpen            bool   // in a guest
	reused            bool   // from an earlier reading
	secured           bool   // already, under the present hold
	err               error
}

// begin returns a reading that is complete already if the file's last copy is sure to be good.
func (s *server) begin(f file) *reading {
	r := &reading{file: f}
	if c := s.copies[f.id]; c.version == f.version && !c.doubtful && c.content != (image.Hash{}) && c.isWhole() && s.hasCopy(c) {
		r.entry, r.storedCopy, r.reused = image.Entry{Content: c.content, Size: f.size()}, c.storedCopy, true
	}
	return r
}

// copyIn fails only if the Contents can take nothing. The failure of one file goes in its reading.
func (s *server) copyIn(readings []*reading) error {
	var due []*reading
	packable := 0
	for _, r := range readings {
		if r.err == nil && !r.reused {
			due, packable = append(due, r), packable+countOf(r.isPackable())
		}
	}
	if len(due) == 0 {
		return nil
	}
	defer s.putPacks(due)
	return s.config.Contents.PutOpen(func(put func(*os.File) (image.Entry, error)) error {
		return parallel.Each(len(due), copiers, func(i int) error {
			r, put := due[i], put
			if packable > 1 && r.isPackable() {
				put = r.orReadForPack(put)
			}
			r.err = r.copy(s.life, put, s.systems.of(r.status))
			return nil
		})
	})
}

func (r *reading) copy(ctx context.Context, put func(*os.File) (image.Entry, error), on system) error {
	if store.CheckHoles(r.size(), r.blocks) != nil {
		return unix.EFBIG
	}
	open, err := r.reopen(unix.O_RDONLY)
	if err == unix.EACCES && r.isOpen {
		open, err = r.openAsOwner()
	}
	if err != nil {
		return err
	}
	defer open.Close()
	defer context.AfterFunc(ctx, func() { open.Close() })() // or else a huge file would hold up the end of the command
	r.doubtful, r.written = judge(open, r.status, on)
	r.entry, err = put(open)
	return blameCopy(open, r.size(), err)
}

// openAsOwner is for a file whose mode has changed since a guest opened it. That moves its ctime.
func (r *reading) openAsOwner() (*os.File, error) {
	open, err := reopenAsOwner(r.file, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	if now, err := statAt(r.fd, ""); err == nil {
		r.version = now.version
	}
	return open, nil
}

// secure makes the copies safe, and only then remembers them.
func (s *server) secure(ctx context.Context, readings []*reading) error {
	var entries []image.Entry
	for _, r := range readings {
		// The chip may have given up one that was secured under an earlier hold.
		if e := r.entryFor(r.entry.Content, r.entry.Size); r.err == nil && r.entry.Size > 0 && !r.secured && !(r.reused && s.secured[e.Content]) {
			entries = append(entries, e)
		}
	}
	if entries = slices.Compact(entries); len(entries) > 0 {
		if err := s.config.Contents.Secure(ctx, entries); err != nil {
			return err
		}
		if s.config.Contents.IsHolding() {
			for _, e := range entries {
				s.secured[e.Content] = true
			}
		}
	}
	s.noteCopies(readings)
	return nil
}

func (s *server) noteCopies(readings []*reading) {
	for _, r := range readings {
		if r.err != nil {
			continue
		}
		c := fileCopy{version: r.version, content: r.entry.Content, storedCopy: r.storedCopy, doubtful: r.doubtful}
		if old := s.copies[r.id]; old.version == c.version {
			c.silentChanges = old.silentChanges
			if old.content != c.content && (old.content != (image.Hash{}) || old.doubtful) {
				c.silentChanges++
			}
		}
		s.copies[r.id] = c
		s.watchCopy(r, r.name)
	}
}

// watchCopy has a file looked at again, by a name, if it can change with no event.
func (s *server) watchCopy(r *reading, name event) {
	on := s.systems.of(r.status)
	if r.written && name != (event{}) {
		s.watcher.noteWriter(name)
	} else if !on.local || on.layered { // Linux does not tell of all their mappings
		s.noteUse(name)
	}
	if on.layered {
		s.noteLayered(name)
	}
}

// releaseLater lets go of what is held, once the chip has heard all that has been sent.
func (s *server) releaseLater(ctx context.Context) error {
	if s.largeFetches > 0 {
		return nil
	}
	clear(s.programs)
	clear(s.secured)
	s.forgetPacks()
	err := s.askDate(ctx, nil)
	s.dateQuestions[len(s.dateQuestions)-1].release = s.config.Contents.CutHold()
	return err
}

// endHolds is for the end of a session.
func (s *server) endHolds() {
	for _, q := range s.dateQuestions {
		if q.release != nil {
			q.release()
		}
	}
	clear(s.secured)
	s.config.Contents.CutHold()()
}

// forgetCopy is for a file that has no name and is not held. Another may get its id.
func (s *server) forgetCopy(id foldermsg.FileID) {
	delete(s.copies, id)
	delete(s.views, id)
}

// forgetOldCopies drops those of files that have gone, once they may be half of all. It is for a folder that no process uses.
func (s *server) forgetOldCopies() {
	const slack = 1024
	if len(s.copies) < 2*s.copiesKept+slack {
		return
	}
	underAnyAlias := func(id foldermsg.FileID) foldermsg.FileID { // see chipID
		id.Birth = int64(uint32(id.Birth))
		return id
	}
	named := map[foldermsg.FileID]bool{}
	for _, d := range s.dirs {
		for _, told := range d.told {
			named[underAnyAlias(told.id)] = true
		}
	}
	maps.DeleteFunc(s.copies, func(id foldermsg.FileID, _ fileCopy) bool { return !named[underAnyAlias(id)] })
	maps.DeleteFunc(s.xattrs, func(id foldermsg.FileID, _ image.Xattrs) bool { return !named[underAnyAlias(id)] })
	s.copiesKept = len(s.copies)
}
