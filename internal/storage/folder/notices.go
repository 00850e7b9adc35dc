package folder

import (
	"cmp"
	"context"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// A look is a part of a directory that may have changed.
type look struct {
	dir *directory
	scope
}

// mostRounds bounds how often a report looks again at what has changed while it was looking.
const mostRounds = 8

// fewHeld is how many held files are worth a look before each report. More are left to the next poll or Check.
const fewHeld = 64

// report sends the differences that some looks find, to be taken in together. A look shows the present, so whatever the host has
// changed before it must go with it.
func (s *server) report(ctx context.Context, looks []look) error {
	listings := s.lookAt(looks)
	if len(listings) > 0 && len(s.handles.open) <= fewHeld {
		listings = append(listings, s.lookAt(s.flaggedFiles())...)
	}
	for round := 1; len(listings) > 0 && len(looks) > 0 && round < mostRounds; round++ {
		looks = s.eventLooks()
		listings = append(listings, s.lookAt(looks)...)
	}
	s.noteFirstNames(listings)
	s.addMappedContents(ctx, listings)
	s.addStories(listings)
	for i := range len(listings) - 1 {
		listings[i].WithNext = true
	}
	if len(listings) > 0 {
		if err := s.noteRestlessBefore(ctx, listings, true); err != nil {
			return err
		}
	}
	return cmp.Or(s.sendListings(ctx, listings), s.noteRest(ctx))
}

// addStories uses up those of the events that have been taken.
func (s *server) addStories(listings []foldermsg.Listing) {
	written := map[foldermsg.FileID]foldermsg.Story{}
	for _, l := range listings {
		for _, e := range l.Entries {
			if story := s.stories[event{l.Dir, e.Name}]; story&foldermsg.WrittenThere != 0 {
				written[e.Stat.ID] |= story & closings
			}
		}
	}
	for i := range listings {
		l := &listings[i]
		add := func(name string, story foldermsg.Story) {
			if story != 0 {
				if l.Stories == nil {
					l.Stories = map[string]foldermsg.Story{}
				}
				l.Stories[name] = story
			}
		}
		for _, e := range l.Entries {
			add(e.Name, s.storyOf(event{l.Dir, e.Name}, &e.Stat, written[e.Stat.ID]))
		}
		for _, name := range l.Gone {
			add(name, s.stories[event{l.Dir, name}])
		}
	}
	clear(s.stories)
}

// storyOf completes that of an Entry, and has any close that it lacks reported later. byAnyName has the file's closings.
func (s *server) storyOf(at event, st *foldermsg.Stat, byAnyName foldermsg.Story) foldermsg.Story {
	story, unclosed := s.stories[at]|byAnyName, s.watcher.unclosed
	cameOpen := story&(foldermsg.MovedIn|closings) == foldermsg.MovedIn && (unclosed[st.ID] || s.hasUntoldWriter(at))
	if story&foldermsg.Closed == 0 && (cameOpen || s.watcher.isOpen(at)) { // a store has no event, and a long write has its own at the end
		story |= foldermsg.Unclosed
	}
	if story&closings == foldermsg.Closed {
		delete(unclosed, st.ID)
	} else if story&foldermsg.Unclosed != 0 && st.Mode&unix.S_IFMT == unix.S_IFREG {
		if len(unclosed) == mostEvents { // most have no writer, as after a link
			clear(unclosed)
		}
		unclosed[st.ID] = true
	}
	return story
}

// hasUntoldWriter reports whether a file's close is yet to be taken from the events. Linux queues that before the writer ceases to count.
func (s *server) hasUntoldWriter(at event) bool {
	d := s.dirs[at.dir]
	if d == nil {
		return false
	}
	f, _, err := s.findByPath(path.Join(d.path, at.name))
	defer f.close()
	return err == nil && f.isRegular() && (hasOtherWriter(f) || s.watcher.hasPendingClose(at))
}

// inheritUnclosed gives a story to each listed file that only another server has told the chip is unclosed. The directory is
// watched by now, so a writer that is found here has its close reported.
func (s *server) inheritUnclosed(dir file, l foldermsg.Listing, ids []foldermsg.FileID) {
	inherited := map[foldermsg.FileID]bool{}
	for _, id := range ids {
		inherited[id] = !s.watcher.unclosed[id]
	}
	for _, e := range l.Entries {
		if !inherited[e.Stat.ID] {
			continue
		}
		story := foldermsg.Closed
		f, err := s.systems.open(dir.fd, e.Name)
		if err == nil && f.isRegular() && hasOtherWriter(f) {
			story = foldermsg.Unclosed
		}
		f.close()
		s.stories[event{l.Dir, e.Name}] |= story
	}
}

// noteFirstNames finds the files in use to which the host has given a second name. No event tells of that at the first.
func (s *server) noteFirstNames(listings []foldermsg.Listing) {
	linked := map[foldermsg.FileID]bool{}
	for _, l := range listings {
		for _, e := range l.Entries {
			if summaryOf(e.Stat).isLinked() {
				linked[e.Stat.ID] = true
			}
		}
	}
	if len(linked) == 0 {
		return
	}
	for _, d := range s.inUse {
		for name, told := range d.told {
			if told.links == 1 && linked[told.id] {
				d.linked[name], s.linking[d] = true, true
			}
		}
	}
}

// lookAt returns the differences that some looks find, in their order. The caller must send them.
//
// Invariant: a look that fails is reported too, so that the chip lists the directory again before any job uses it.
func (s *server) lookAt(looks []look) (listings []foldermsg.Listing) {
	// A directory that has been moved is found again only by the look at its new parent, which may come later. Hence two passes.
	for pass := 0; pass < 2; pass++ {
		var missed []look
		for _, l := range looks {
			listing, changed, err := s.differences(l)
			if err == unix.ESTALE && pass > 0 {
				listings = append(listings, s.lastLosses(l)...)
			}
			switch {
			case err == unix.ESTALE && pass == 0:
				missed = append(missed, l)
			case err != nil && s.folder.Sparse:
				listings = append(listings, s.giveUp(l.dir))
			case err != nil:
				if !l.dir.disowned {
					listings = append(listings, foldermsg.Listing{Dir: l.dir.id, Errno: errnoOf(err)})
				}
				l.dir.lost, l.dir.disowned = true, true
			case changed:
				listings = append(listings, listing)
			}
		}
		looks = missed
	}
	return listings
}

// lastLosses is for a directory that has gone. Only their events tell which names it had lost before. The Listing has no Stat.
func (s *server) lastLosses(l look) []foldermsg.Listing {
	var gone []string
	for _, name := range l.names {
		story := s.stories[event{l.dir.id, name}]
		if _, told := l.dir.told[name]; told && story != 0 && story&^losses == 0 {
			gone = append(gone, name)
			l.dir.forget(name)
		}
	}
	if gone == nil {
		return nil
	}
	slices.Sort(gone)
	return []foldermsg.Listing{{Dir: l.dir.id, Gone: gone}}
}

func (s *server) differences(l look) (_ foldermsg.Listing, changed bool, _ error) {
	dir, err := s.openKnown(l.dir.path, l.dir.id)
	if err != nil {
		return foldermsg.Listing{}, false, err
	}
	defer dir.close()
	if l.names == nil || l.dir.lost { // its watch may have gone with an earlier directory that had the same id
		s.track(dir, l.dir.path)
	}
	if !l.dir.whole && s.folder.Sparse {
		l.names, l.dir.lost = l.dir.knownAmong(l.names), false
	} else if !l.dir.whole { // the user may have no right to read it
		l.names = slices.AppendSeq(l.names, maps.Keys(l.dir.told))
		if len(l.names) == 0 {
			return foldermsg.Listing{}, false, nil
		}
	} else if l.dir.lost {
		l.names = nil
	}
	before, folded := l.dir.own, l.dir.casing == foldedCase
	l.ifChanged = true
	listing, err := s.compare(l.dir, dir, l.scope)
	return listing, listing.Whole || len(listing.Entries)+len(listing.Gone) > 0 || l.dir.own != before || listing.Folds != folded, err
}

// reportEvents reports all that inotify has told of until now.
func (s *server) reportEvents(ctx context.Context) error { return s.report(ctx, s.eventLooks()) }

// eventLooks takes the events until now, and returns where to look for them.
func (s *server) eventLooks() []look {
	s.noteMounts()
	events, unwatched, overflowed := s.watcher.take(s.stories)
	for _, e := range unwatched { // on overlayfs another file may have its id
		if d := s.dirs[e.dir]; d != nil && d.told[e.name].isSingle() {
			d.unwatched[e.name] = true
		}
	}
	var looks []look
	if len(events) > 0 { // a change with no event may have come before them
		const few = 32
		looks = slices.DeleteFunc(s.silentFiles(few, 0), func(l look) bool { return slices.Contains(events, event{l.dir.id, l.names[0]}) })
	}
	silent := len(looks)
	for _, e := range events {
		d, last := s.dirs[e.dir], len(looks)-1
		if d != nil && s.stories[e]&foldermsg.Closed != 0 && s.watcher.unclosed[d.told[e.name].id] {
			s.doubt(d, e.name)
		}
		if d != nil {
			s.putOffIfLarge(d, e.name, s.rereadAfterEvent(d, e.name))
		}
		switch {
		case d == nil:
		case e.name == "":
			looks = append(looks, look{dir: d})
		case last >= silent && looks[last].dir == d && looks[last].names != nil && looks[last].rereadUpTo == s.rereadAfterEvent(d, e.name):
			looks[last].names = append(looks[last].names, e.name)
		default:
			looks = append(looks, look{d, scope{names: []string{e.name}, rereadUpTo: s.rereadAfterEvent(d, e.name)}})
		}
	}
	if overflowed { // the others are listed again before any job uses them
		for _, d := range s.dirs {
			d.lost = true
			s.watcher.suspectWriters(d)
		}
		for _, d := range s.inUse {
			looks = append(looks, look{dir: d})
		}
	}
	return looks
}

// Of the files that were last fetched or written, so many are looked at again with no event. The very last are also read again
// if they are small, and could have changed and kept their times.
const (
	recentFiles   = 128
	rereadFiles   = 16
	rereadMaxSize = 1 << 20
)

// noteUse adds a name to the recent ones.
func (s *server) noteUse(name event) {
	if name == (event{}) || slices.Contains(s.recent[max(0, len(s.recent)-rereadFiles):], name) {
		return
	}
	s.recent = append(s.recent[max(0, len(s.recent)+1-recentFiles):], name)
}

// silentFiles returns a look at each file in use that can change with no event: it has other names, or a program may have
// mapped it. If there are more than most, it returns none.
func (s *server) silentFiles(most int, rereadUpTo int64) (looks []look) {
	add := func(d *directory, name string) {
		looks = append(looks, look{d, scope{names: []string{name}, rereadUpTo: rereadUpTo}})
	}
	for e, hasWriter := range s.watcher.openFiles(most) {
		// The server itself keeps files open until it has synced them.
		d := s.inUse[e.dir]
		if d == nil {
			continue
		}
		if c := s.copies[d.told[e.name].id]; hasWriter || c.doubtful || c.shared || c.content != (image.Hash{}) || c == (fileCopy{}) {
			add(d, e.name)
		}
	}
	rereadUpTo = 0 // a write through another name moves the times
	for d := range s.linking {
		if s.inUse[d.id] != d || len(d.linked) == 0 {
			delete(s.linking, d)
			continue
		} else if len(looks)+len(d.linked) > most {
			return nil
		}
		for name := range d.linked {
			add(d, name)
		}
	}
	if len(looks) > most {
		return nil
	}
	return looks
}

// mappable returns a look at the cached files in use of whose mappings Linux does not tell, as on overlayfs.
// But a store through it moves the file's times (see judge).
func (s *server) mappable() (looks []look) {
	s.sweptAt = time.Now()
	leases := sweepFiles
	for d, names := range s.layered {
		if s.dirs[d.id] != d {
			delete(s.layered, d)
			continue
		}
		if s.inUse[d.id] == nil {
			continue
		}
		maps.DeleteFunc(names, func(name string, _ bool) bool { return s.copies[d.told[name].id] == fileCopy{} })
		if len(names) > 0 {
			looks = append(looks, look{d, scope{names: slices.Collect(maps.Keys(names))}})
		}
		leases -= s.dropUnmapped(d, names, leases)
	}
	return looks
}

func (s *server) noteLayered(name event) {
	if d := s.dirs[name.dir]; d != nil {
		if s.layered[d] == nil {
			s.layered[d] = map[string]bool{}
		}
		s.layered[d][name.name] = true
	}
}

// reportUnwatched looks at what can change with no event, after some other looks.
func (s *server) reportUnwatched(ctx context.Context, looks ...look) error {
	looks = slices.Concat(looks, s.askWriters(), s.putOffRereads(hasRested))
	for _, d := range s.reliedOn() {
		if !d.covered || d.lost {
			looks = append(looks, look{dir: d})
		} else if s.inUse[d.id] == nil {
			continue
		} else if names := s.unwatchedSubdirs(d); names != nil {
			looks = append(looks, look{d, scope{names: names}})
		}
	}
	type group struct {
		dir        *directory
		rereadUpTo int64
	}
	names := map[group][]string{}
	for _, l := range s.silentFiles(math.MaxInt/2, rereadMaxSize) {
		g := group{l.dir, l.rereadUpTo}
		names[g] = append(names[g], l.names...)
	}
	for i, e := range s.recent {
		g := group{dir: s.dirs[e.dir]}
		if i >= len(s.recent)-rereadFiles {
			g.rereadUpTo = rereadMaxSize
		}
		if g.dir != nil {
			names[g] = append(names[g], e.name)
		}
	}
	for _, e := range s.given {
		if g := (group{dir: s.inUse[e.dir]}); g.dir != nil {
			names[g] = append(names[g], e.name)
		}
	}
	for g, names := range names {
		looks = append(looks, look{g.dir, scope{names: names, rereadUpTo: g.rereadUpTo}})
	}
	if err := s.report(ctx, append(looks, s.flaggedFiles()...)); err != nil {
		return err
	}
	if err := s.ageReported(ctx); err != nil {
		return err
	}
	return s.reportNameless(ctx)
}

func (s *server) unwatchedSubdirs(d *directory) (names []string) {
	for name := range d.subdirs {
		if s.reliedOn()[d.told[name].id] == nil {
			names = append(names, name)
		}
	}
	return names
}

// unsureFiles returns the looks that are too costly for each poll, and that a Check or a Lock cannot do without.
func (s *server) unsureFiles() []look {
	return slices.Concat(s.mappable(), s.putOffRereads(func(foldermsg.Version) bool { return true }), s.unwatchedFiles(allFiles))
}

// check answers a Check.
func (s *server) check(ctx context.Context, m foldermsg.Check) error {
	if !m.Brief {
		if err := s.reportUnwatched(ctx, append(s.looksAt(m.Names), s.unsureFiles()...)...); err != nil {
			return err
		}
	}
	answer, err := s.describeTop()
	answer.Question, answer.Errno = m.Question, errnoOf(err)
	return s.send(ctx, answer)
}

func (s *server) describeTop() (answer foldermsg.Checked, _ error) {
	st, err := s.systems.stat(s.top.fd, "")
	if err != nil {
		return answer, err
	} else if st.links == 0 {
		return answer, unix.ENOENT
	}
	answer.Top, err = s.describe(s.top.fd, "", st)
	if err != nil {
		return answer, err
	}
	disk, err := statfs(s.top.fd)
	block := uint64(disk.Frsize)
	answer.Space = foldermsg.Space{Size: disk.Blocks * block, Free: disk.Bfree * block, Available: disk.Bavail * block, Files: disk.Files, FreeFiles: disk.Ffree}
	return answer, err
}
