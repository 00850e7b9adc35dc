package folder

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A fetch costs a round trip and several waits for the disk, however few bytes it brings. So a job that reads many files is given
// the small neighbours of each with it. One that reads only a few pays for no others. See journal/folder-server.md.
const (
	// plainFetches is how many come first with no neighbours.
	plainFetches = 4
	// The other three bound the neighbours of one fetch. There are never more than four for each fetch so far.
	mostNeighbours, neighbourSize, neighbourhoodSize = 256, 256 << 10, 4 << 20
)

// A neighbourhood is what is left of the bounds of one fetch.
type neighbourhood struct {
	files int
	bytes int64
}

// fetchNeighbours gives the chip the bytes of some files, if those are small, and of those whose names follow them, with one wait for the disk.
// For a job that walks the tree, it goes on in and beneath the directories that were listed last.
func (s *server) fetchNeighbours(ctx context.Context, questions []foldermsg.Fetch) error {
	if s.fetches += len(questions); s.fetches <= plainFetches || s.folder.Sparse {
		return nil
	}
	var room neighbourhood
	var looks []look
	add := func(d *directory, first string) {
		if slices.ContainsFunc(looks, func(l look) bool { return l.dir == d }) {
			return
		}
		if names := s.unfetchedFrom(d, first, &room); len(names) > 0 {
			looks = append(looks, look{d, scope{names: names, all: true}})
		}
	}
	walks := false
	for _, q := range questions {
		if d := s.dirs[cmp.Or(q.File.Dir, s.folder.Top)]; d != nil {
			room, walks = neighbourhood{min(4*s.fetches, mostNeighbours), neighbourhoodSize}, walks || q.Walks
			add(d, path.Base(q.File.Path))
		}
	}
	var listings []foldermsg.Listing
	for walks && len(s.listed) > 0 && room.files > 0 && room.bytes > 0 {
		next := s.listed[len(s.listed)-1]
		s.listed = s.listed[:len(s.listed)-1]
		if next.told == nil {
			var listing foldermsg.Listing
			if next, listing = s.listSmall(next); next == nil {
				continue
			}
			listings, room.files = append(listings, listing), room.files-1
		}
		add(next, "")
		for _, name := range slices.Sorted(maps.Keys(next.subdirs)) {
			if id := next.told[name].id; s.dirs[id] == nil {
				s.noteListed(&directory{id: id, path: path.Join(next.path, name)})
			}
		}
	}
	if len(listings) == 0 && (len(looks) == 0 || len(looks) == 1 && len(looks[0].names) < 2) {
		return nil
	}
	bare := len(listings)
	listings = append(listings, s.lookAt(looks)...)
	s.addContents(ctx, listings[bare:], neighbourSize)
	return cmp.Or(s.noteRestless(ctx), s.sendListings(ctx, listings))
}

// listSmall returns nil unless a directory is still unknown to the chip, and cheap to list. The caller must send the listing.
func (s *server) listSmall(wanted *directory) (*directory, foldermsg.Listing) {
	const most = 32 << 10
	dir, err := s.openKnown(wanted.path, wanted.id)
	if err != nil {
		return nil, foldermsg.Listing{}
	}
	defer dir.close()
	if s.dirs[wanted.id] != nil || dir.size() > most || !s.systems.of(dir.status).local {
		return nil, foldermsg.Listing{}
	}
	d := s.track(dir, wanted.path)
	listing, err := s.compare(d, dir, scope{})
	if err != nil {
		return nil, foldermsg.Listing{}
	}
	return d, listing
}

// noteListed is for a directory in which a job may be about to read. One that has not been listed has only its id and path.
func (s *server) noteListed(d *directory) {
	const most = 1024
	if !strings.Contains("/"+d.path, "/.") {
		s.listed = append(s.listed[max(0, len(s.listed)+1-most):], d)
	}
}

// unfetchedFrom lists small files from a name on, and then from the first. It leaves out hidden ones, which often hold secrets.
func (s *server) unfetchedFrom(d *directory, first string, room *neighbourhood) (names []string) {
	if len(d.sorted) != len(d.told) { // a list that is out of date only makes a worse choice
		d.sorted = slices.Sorted(maps.Keys(d.told))
	}
	start, _ := slices.BinarySearch(d.sorted, first)
	for i := 0; i < min(len(d.sorted), 4*mostNeighbours) && room.files > 0 && room.bytes > 0; i++ {
		name := d.sorted[(start+i)%len(d.sorted)]
		told := d.told[name]
		size, known := told.version.Size, s.copies[told.id]
		if told.mode&unix.S_IFMT != unix.S_IFREG || size == 0 || size > neighbourSize || sameWrites(known.version, told.version) {
			continue
		}
		if name == first || !strings.HasPrefix(name, ".") {
			names, room.files, room.bytes = append(names, name), room.files-1, room.bytes-size
		}
	}
	return names
}
