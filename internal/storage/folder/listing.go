package folder

import (
	"cmp"
	"context"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A directory is one that the chip has been told of.
type directory struct {
	id     foldermsg.FileID
	hostID foldermsg.FileID // which is the same for all its paths
	path   string           // at which it was last seen
	told   map[string]summary
	own    summary // of the directory itself
	// sorted has the names that told had at some time.
	sorted []string
	// whole says that told has every name, and not just some that were asked for.
	whole bool
	// asked has those that were, in a sparse folder, present or not.
	asked map[string]bool
	// linked has the names of its files that have other names, through which they can change with no event here.
	linked map[string]bool
	// unwatched has those of its other files that have no watch of their own: see links.go.
	unwatched map[string]bool
	// putOff has those of its files that are yet to be read again after an event: see putOffIfLarge.
	putOff map[string]bool
	// leaseTurns are as in writers.go.
	leaseTurns map[string]leaseTurn
	// subdirs has the names of its directories. Their times change with no event here.
	subdirs map[string]bool
	// covered says that inotify reports its changes, and layered is as in a system.
	covered, layered bool
	casing           casing
	// lost says that it could not be read after an event, so that any of its names may have changed.
	lost bool
	// disowned says that the chip has been told so since its last List.
	disowned bool
}

// A summary is enough of a Stat to tell whether the chip must be sent a new one. All else moves the ctime when it changes.
type summary struct {
	id          foldermsg.FileID
	version     foldermsg.Version
	mode, links uint32
}

func (s *server) summarize(st status) summary {
	return summary{s.chipID(st), s.versionOf(st), st.mode, st.links}
}

func (s summary) isSingle() bool { return s.mode&unix.S_IFMT != unix.S_IFDIR && s.links == 1 }
func (s summary) isLinked() bool { return s.mode&unix.S_IFMT != unix.S_IFDIR && s.links > 1 }

func summaryOf(st foldermsg.Stat) summary { return summary{st.ID, st.Version, st.Mode, st.Links} }

// track returns the record of an open directory, and watches it. The watch comes before any reading, so no change falls between the two.
func (s *server) track(dir file, path string) *directory {
	id := s.chipID(dir.status)
	d := s.dirs[id]
	if d == nil {
		d = &directory{id: id, hostID: dir.id, path: path, told: map[string]summary{}, linked: map[string]bool{}, unwatched: map[string]bool{}, subdirs: map[string]bool{}}
		s.dirs[id] = d
		s.paths[dir.id]++
	}
	// inotify has one watch for both paths of a directory.
	d.covered = !s.isAlias(dir.status) && s.watcher.add(dir.fd, id) && s.systems.of(dir.status).local
	d.layered = s.systems.of(dir.status).layered
	s.relocate(d, path)
	return d
}

// relocate notes where a directory is now, and so all that are below it. What has been told may have a cycle, so it goes by
// the old paths, which only get longer.
func (s *server) relocate(d *directory, to string) {
	if d.path == to {
		return
	}
	for name, told := range d.told {
		if below := s.dirs[told.id]; below != nil && below.path == d.path+"/"+name {
			s.relocate(below, to+"/"+name)
		}
	}
	d.path = to
}

// remember notes what the chip takes to be at a name.
func (s *server) remember(d *directory, name string, told summary) {
	was := d.told[name]
	watched := was.isSingle() && was.id == told.id && !d.unwatched[name]
	d.forget(name)
	s.noteLastName(d, name, told.id)
	if d.told[name] = told; told.isSingle() && !watched {
		d.unwatched[name] = true
	}
	if was.id != told.id {
		s.putOffIfLarge(d, name, rereadMaxSize)
	}
	if told.mode&unix.S_IFMT == unix.S_IFDIR {
		d.subdirs[name] = true
	}
	if told.isLinked() {
		d.linked[name], s.linking[d] = true, true
	} else if below := s.dirs[told.id]; below != nil && told.id != s.folder.Top {
		s.relocate(below, path.Join(d.path, name))
	}
}

// doubt has a name reported at the next look, whatever is found there.
func (s *server) doubt(d *directory, name string) {
	if told, there := d.told[name]; there {
		told.version = foldermsg.Version{}
		d.told[name] = told
	}
}

func (d *directory) forget(name string) {
	delete(d.told, name)
	delete(d.subdirs, name)
	delete(d.linked, name)
	delete(d.unwatched, name)
	delete(d.leaseTurns, name)
}

// list answers a List.
func (s *server) list(ctx context.Context, m foldermsg.List) error {
	if m.Path == "." {
		m.Dir = s.folder.Top
	}
	dir, err := s.openKnown(m.Path, m.Dir)
	if err != nil {
		return s.send(ctx, foldermsg.Listing{Question: m.Question, Dir: m.Dir, Errno: errnoOf(err)})
	}
	defer dir.close()
	d := s.track(dir, m.Path)
	s.inUse[d.id], s.linking[d], d.disowned = d, true, false
	if err := s.noteAsked(ctx, d, m.Names); err != nil {
		return err
	} else if len(m.Names) == 0 {
		m.Names = nil
	}
	listing, err := s.compare(d, dir, scope{names: m.Names, all: m.Whole || len(m.Names) > 0, rereadUpTo: anySize})
	if err != nil {
		d.whole = d.whole && err != unix.EACCES // from now on the chip asks for single names
		refusal := foldermsg.Listing{Question: m.Question, Dir: m.Dir, Errno: errnoOf(err)}
		if err == unix.EACCES && m.Names == nil {
			refusal.Entries, err = s.bareNames(dir)
			refusal.Whole = err == nil
		}
		return s.queueListing(ctx, refusal)
	}
	listing.Question = m.Question
	s.addPrograms(listing)
	listings := []foldermsg.Listing{listing}
	s.addMappedContents(ctx, listings)
	err = s.noteRestless(ctx)
	s.inheritUnclosed(dir, listing, m.Unclosed)
	s.addStories(listings)
	return cmp.Or(err, s.queueListing(ctx, listings[0])) // a walk has many Lists on their way
}

// openKnown is openDir, and fails with ESTALE if the path leads to another directory.
func (s *server) openKnown(path string, id foldermsg.FileID) (file, error) {
	dir, err := s.openDir(path)
	if err == nil && s.chipID(dir.status) != id {
		dir.close()
		return file{}, unix.ESTALE
	}
	return dir, err
}

// A scope says how much of a directory to look at.
type scope struct {
	names []string // nil for all
	// all has names reported even if they have not changed.
	all bool
	// rereadUpTo is the size up to which a file is read again if it could have changed and kept its times.
	rereadUpTo int64
	// ifChanged says that the Listing is not sent unless something differs, so it then needs no Stat.
	ifChanged bool
}

const anySize = 1 << 62

// compare returns how a directory differs from what the chip has been told. The caller must send that. If it fails, it has noted nothing.
func (s *server) compare(d *directory, dir file, sc scope) (l foldermsg.Listing, err error) {
	l.Dir = d.id
	names, everyName, folded := slices.Clone(sc.names), sc.names == nil, d.casing == foldedCase
	if everyName {
		sc.all = sc.all || !d.whole // a whole listing has the names that were told singly too
		l.Whole = sc.all
		names, err = readNames(dir)
		if err != nil {
			return l, err
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	listed := names
	if l.Folds = s.learnCase(d, dir, names); l.Folds && !everyName {
		if names, listed, err = spellAsListed(d, dir, names); err != nil {
			return l, err
		}
	}
	for _, name := range names {
		entry, changed, err := foldermsg.Entry{}, false, error(unix.ENOENT)
		if _, isListed := slices.BinarySearch(listed, name); isListed {
			entry, changed, err = s.compareName(d, dir, name, sc)
		}
		_, wasThere := d.told[name]
		switch {
		case err == unix.ENOENT && !l.Whole && (wasThere || sc.all):
			l.Gone = append(l.Gone, name)
		case err == unix.ENOENT:
		case err != nil:
			return l, err
		case changed:
			l.Entries = append(l.Entries, entry)
		}
	}
	if sc.ifChanged && !everyName && len(l.Entries)+len(l.Gone) == 0 && l.Folds == folded && d.own == s.summarize(dir.status) {
		return l, nil
	} else if l.Stat, err = s.describe(dir.fd, "", dir.status); err != nil {
		return l, err
	}
	if l.Whole {
		d.told, d.whole = make(map[string]summary, len(l.Entries)), true
		clear(d.linked)
		clear(d.unwatched)
		clear(d.subdirs)
	}
	if everyName {
		d.lost = false
		for name := range d.told {
			if _, there := slices.BinarySearch(names, name); !there {
				l.Gone = append(l.Gone, name)
			}
		}
		slices.Sort(l.Gone)
	}
	if len(l.Entries)+len(l.Gone) > 0 {
		s.noteAllCopiedUp()
	}
	d.own = summaryOf(l.Stat)
	for _, name := range l.Gone {
		d.forget(name)
	}
	for _, e := range l.Entries {
		s.remember(d, e.Name, summaryOf(e.Stat))
		s.noteXattrs(e.Stat.ID, e.Stat.Xattrs)
	}
	return l, nil
}

// compareName fails with ENOENT if there is nothing at the name that a job may see.
func (s *server) compareName(d *directory, dir file, name string, sc scope) (e foldermsg.Entry, changed bool, _ error) {
	if !isName(name) || path.Base(name) != name {
		return e, false, unix.EINVAL
	}
	st, err := s.systems.stat(dir.fd, name)
	if err != nil {
		return e, false, err
	}
	if s.guard.hides(dir, name, st) {
		return e, false, unix.ENOENT
	} else if err := s.checkNoTwin(place{dir: dir, name: name, found: st}, d.path); err != nil {
		return e, false, err
	}
	if st.isRegular() && st.size() <= sc.rereadUpTo {
		// One file's error is not its directory's. It is fetched anew, and only a job that wants it gets the error.
		if err := s.reread(place{dir: dir, name: name, found: st}); err != nil {
			s.copies[st.id] = s.copies[st.id].outdatedSilently()
		}
	}
	if sc.rereadUpTo == anySize {
		s.restoreCopy(place{dir: dir, name: name, found: st})
	}
	if s.compareXattrs(d, dir, name, st); !sc.all && d.told[name] == s.summarize(st) {
		return e, false, nil
	}
	if st.isRegular() && (d.whole || len(sc.names) > 0) && d.told[name] != s.summarize(st) && s.keepReported(place{dir: dir, name: name, found: st}) == unix.ESTALE {
		return s.compareName(d, dir, name, sc)
	}
	e.Name = name
	e.Stat, err = s.describe(dir.fd, name, st)
	if s.mayPart(st) && s.isApart(place{dir: dir, name: name, found: st}) {
		e.Stat.Traits |= foldermsg.Apart
	}
	if st.isRegular() && s.guard.checkChange(dir, name, st) != nil { // so that the job's open fails, and not a later write
		e.Stat.Denied |= unix.W_OK
		s.protected[event{d.id, name}] = true
	}
	if err == unix.EINVAL && st.isSymlink() { // it has just been replaced by something else
		return s.compareName(d, dir, name, sc)
	}
	return e, true, err
}

func readNames(dir file) ([]string, error) {
	r, err := dir.reopen(unix.O_RDONLY | unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return r.Readdirnames(0)
}

// queueListing sends a long one in parts, and leaves the last to sendKept.
func (s *server) queueListing(ctx context.Context, l foldermsg.Listing) error {
	for entries, gone := l.Entries, l.Gone; ; {
		l.Entries, l.Gone = entries[:min(len(entries), foldermsg.MostEntries)], nil
		entries = entries[len(l.Entries):]
		if len(entries) == 0 { // a name that has moved is reported at its new place first
			l.Gone = gone[:min(len(gone), foldermsg.MostEntries)]
			gone = gone[len(l.Gone):]
		}
		l.More = len(entries)+len(gone) > 0
		if s.sendLater(l); !l.More {
			return nil
		} else if err := s.sendKept(ctx); err != nil {
			return err
		}
	}
}

func (s *server) sendListings(ctx context.Context, listings []foldermsg.Listing) error {
	for _, l := range listings {
		if err := s.queueListing(ctx, l); err != nil {
			return err
		}
	}
	if len(listings) == 0 {
		return nil
	}
	return s.sendKept(ctx)
}
