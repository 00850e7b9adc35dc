package folder

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// isOutOfReach reports whether an error would also meet the job, or shows only that a name has just changed.
func isOutOfReach(err error) bool {
	switch unix.Errno(errnoOf(err)) {
	case unix.EACCES, unix.EPERM, unix.ESTALE, unix.ENOENT, unix.EFBIG:
		return true
	}
	return false
}

// addMappedContents gives the files that guests have mapped with their bytes.
func (s *server) addMappedContents(ctx context.Context, listings []foldermsg.Listing) {
	if len(s.handles.mapped) > 0 && len(listings) > 0 {
		s.addContents(ctx, listings, 0)
	}
}

// addContents fetches the files of some listings that are up to a size, or mapped, and names their bytes there. A job that wants
// one that could not be read gets the error then.
func (s *server) addContents(ctx context.Context, listings []foldermsg.Listing, most int64) {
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
		for _, r := range open {
			s.findGaps(r)
			r.close()
		}
		if err != nil || ctx.Err() != nil {
			return
		}
		readings = append(readings, open...)
	}
	if s.secure(ctx, readings) != nil {
		return
	}
	for i, w := range all {
		r := readings[i]
		if r.err == nil && s.handles.mapped[r.id] > 0 { // a later version is better than none, and its own report follows
			w.Stat.Version, w.Stat.Size = s.versionOf(r.status), r.entry.Size
			w.Stat.Mtime, w.Stat.Ctime = s.clock.toChip(r.version.Mtime), s.clock.momentToChip(r.version.Ctime)
		}
		if r.err == nil && s.versionOf(r.status) == w.Stat.Version && r.entry.Size == w.Stat.Size && r.entry.Content != (image.Hash{}) {
			r.giveContent(&w.Stat)
			if len(all)-i <= recentFiles && !slices.Contains(s.given, r.name) {
				s.given = append(s.given[max(0, len(s.given)+1-recentFiles):], r.name)
			}
		}
	}
}

func (s *server) beginAt(dir file, name string, id foldermsg.FileID) *reading {
	f, err := s.open(place{dir: dir, name: name, found: status{id: id}})
	if err != nil {
		return &reading{err: err}
	}
	return s.begin(f)
}
