package folder

import (
	"context"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// isOutOfReach reports whether an error would also meet the job, or shows only that a name has just changed. Neither keeps a job from starting.
func isOutOfReach(err error) bool {
	switch unix.Errno(errnoOf(err)) {
	case unix.EACCES, unix.EPERM, unix.ESTALE, unix.ENOENT, unix.EFBIG:
		return true
	}
	return false
}

// fetchAll gives the chip every name and file that it lacks, so that a job can go on without this server.
func (s *server) fetchAll(ctx context.Context) error {
	if err := s.reportEvents(ctx); err != nil {
		return err
	}
	if len(s.copies) == 0 {
		s.readStamps()
	}
	var listings []foldermsg.Listing
	visited := map[foldermsg.FileID]bool{}
	for due := []*directory{{id: s.folder.Top, path: "."}}; len(due) > 0 && ctx.Err() == nil; due = due[1:] {
		d, listing, err := s.listAhead(due[0].path, due[0].id)
		if isOutOfReach(err) {
			continue
		} else if err != nil {
			return s.abandon(ctx, listings, fmt.Errorf("%s: %w", s.hostPath(due[0].path), err))
		}
		if listing.Whole || len(listing.Entries)+len(listing.Gone) > 0 {
			listings = append(listings, listing)
		}
		for name, told := range d.told {
			if told.mode&unix.S_IFMT == unix.S_IFDIR && !visited[told.id] {
				due, visited[told.id] = append(due, &directory{id: told.id, path: path.Join(d.path, name)}), true
			}
		}
	}
	if err := s.addContents(ctx, listings, anySize); err != nil {
		return s.abandon(ctx, listings, err)
	}
	if s.filesRead > 0 && (s.config.Linger == 0 || s.filesRead > len(s.copies)/64) { // one that lingers may have many jobs
		s.writeStamps()
		s.filesRead = 0
	}
	return s.sendListings(ctx, listings)
}

// abandon sends the listings that have been noted as told, and returns why there are no more.
func (s *server) abandon(ctx context.Context, listings []foldermsg.Listing, cause error) error {
	_ = s.addContents(ctx, listings, 0) // which only notes what they lack
	_ = s.sendListings(ctx, listings)   // the next receive fails too
	return cause
}

// listAhead is compare for a whole directory, and also reports the files whose bytes the chip has not been given.
func (s *server) listAhead(path string, id foldermsg.FileID) (*directory, foldermsg.Listing, error) {
	if d := s.dirs[id]; d != nil && d.whole && d.covered && !d.lost && len(d.unfetched) == 0 {
		return d, foldermsg.Listing{}, nil
	}
	dir, err := s.openDir(path)
	if err != nil {
		return nil, foldermsg.Listing{}, err
	}
	defer dir.close()
	d := s.track(dir, path)
	for name := range d.unfetched {
		s.doubt(d, name)
	}
	listing, err := s.compare(d, dir, scope{rereadUpTo: anySize})
	if err == nil {
		d.unfetched = nil
	}
	return d, listing, err
}

// addSmallContents is for changes that the host makes while a job runs. A large file may be a log that keeps growing, and each
// version would take the store's room, so that waits until it is asked for or the next job starts. Mapped files come with their bytes too.
func (s *server) addSmallContents(ctx context.Context, listings []foldermsg.Listing) {
	const small = 256 << 10
	if s.config.Ahead && len(listings) > 0 {
		_ = s.addContents(ctx, listings, small) // a job that wants one of them gets the error
	} else if len(s.handles.mapped) > 0 && len(listings) > 0 {
		_ = s.addContents(ctx, listings, 0) // likewise
	}
}

// addContents fetches the files of some listings that are up to a size, or mapped, and names their bytes there.
func (s *server) addContents(ctx context.Context, listings []foldermsg.Listing, most int64) error {
	type wanted struct {
		dir *directory
		*foldermsg.Entry
	}
	var all []wanted
	for _, l := range listings {
		d := s.dirs[l.Dir]
		for i, e := range l.Entries {
			if e.Stat.Mode&unix.S_IFMT != unix.S_IFREG || e.Stat.Size == 0 || e.Stat.Denied&unix.R_OK != 0 {
				continue
			}
			d.noteUnfetched(e.Name)
			if e.Stat.Size <= most || e.Stat.Size <= largeFile && s.handles.mapped[e.Stat.ID] > 0 {
				all = append(all, wanted{d, &l.Entries[i]})
			}
		}
	}
	var readings []*reading
	size, end := takeBatch(len(all))
	defer end()
	for some := range slices.Chunk(all, size) {
		var open []*reading
		var dir file
		var err error
		for i, w := range some {
			if i == 0 || w.dir != some[i-1].dir {
				dir.close()
				dir, err = s.openKnown(w.dir.path, w.dir.id)
			}
			r := &reading{err: err}
			if err == nil {
				r = s.beginAt(dir, w.Name, w.Stat.ID)
			}
			r.name = event{w.dir.id, w.Name}
			open = append(open, r)
		}
		dir.close()
		err = s.copyIn(open)
		for i, r := range open {
			s.findGaps(r)
			r.close()
			if err == nil && r.err != nil && !isOutOfReach(r.err) {
				err = fmt.Errorf("%s: %w", s.hostPath(path.Join(some[i].dir.path, some[i].Name)), r.err)
			}
		}
		if err != nil {
			return err
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		readings = append(readings, open...)
	}
	if err := s.secure(ctx, readings); err != nil {
		return err
	}
	for i, w := range all {
		r := readings[i]
		if r.err == nil && s.handles.mapped[r.id] > 0 { // a later version is better than none, and its own report follows
			w.Stat.Version, w.Stat.Size = s.versionOf(r.status), r.entry.Size
			w.Stat.Mtime, w.Stat.Ctime = s.clock.toChip(r.version.Mtime), s.clock.momentToChip(r.version.Ctime)
		}
		if r.err == nil && s.versionOf(r.status) == w.Stat.Version && r.entry.Size == w.Stat.Size && r.entry.Content != (image.Hash{}) {
			r.giveContent(&w.Stat)
			delete(w.dir.unfetched, w.Name)
			if len(all)-i <= recentFiles && !slices.Contains(s.given, r.name) {
				s.given = append(s.given[max(0, len(s.given)+1-recentFiles):], r.name)
			}
		}
	}
	return nil
}

func (s *server) beginAt(dir file, name string, id foldermsg.FileID) *reading {
	f, err := s.open(place{dir: dir, name: name, found: status{id: id}})
	if err != nil {
		return &reading{err: err}
	}
	return s.begin(f)
}

func (d *directory) noteUnfetched(name string) {
	if d.unfetched == nil {
		d.unfetched = map[string]bool{}
	}
	d.unfetched[name] = true
}
