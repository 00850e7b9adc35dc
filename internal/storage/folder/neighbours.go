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
	"rookery/internal/storage/image"
)

// A fetch costs a round trip and several waits for the disk, however few bytes it brings. So a job that reads many files is given
// the small neighbours of each with it. One that reads only a few pays for no others. See journal/folder-server.md.
const (
	// plainFetches is how many come first with no neighbours.
	plainFetches = 4
	// The other three bound the neighbours of one fetch. So does the number of fetches so far: see renew.
	mostNeighbours, neighbourSize, neighbourhoodSize = 1024, 256 << 10, 8 << 20
)

// A neighbourhood is what goes with some fetches.
type neighbourhood struct {
	*server
	// These are what is left of its bounds.
	files, visits int
	bytes         int64
	// looks have its files, and listings the directories that were listed to find those.
	looks    []look
	listings []foldermsg.Listing
}

// renew gives it the bounds of one fetch. They grow with the square of the fetches so far.
func (n *neighbourhood) renew() {
	n.files, n.visits, n.bytes = min(n.fetches*max(4, n.fetches/2), mostNeighbours), mostNeighbours, neighbourhoodSize
}

func (n *neighbourhood) isFull() bool { return n.files <= 0 || n.visits <= 0 || n.bytes <= 0 }

// fetchNeighbours gives the chip the bytes of some files, if those are small, and of those whose names follow them, with one wait for the disk.
// For a job that walks the tree, it goes on in the order of a walk.
func (s *server) fetchNeighbours(ctx context.Context, questions []foldermsg.Fetch) error {
	if s.fetches += len(questions); s.fetches <= plainFetches || s.folder.Sparse {
		return nil
	}
	n, walkedTo := &neighbourhood{server: s}, ""
	for _, q := range questions {
		if d := s.dirs[cmp.Or(q.File.Dir, s.folder.Top)]; d != nil {
			n.renew()
			if n.add(d, path.Base(q.File.Path)); q.Walks {
				walkedTo = q.File.Path
			}
		}
	}
	if top := s.dirs[s.folder.Top]; top != nil && walkedTo != "" {
		n.walkOn(top, walkedTo)
	}
	if len(n.listings) == 0 && (len(n.looks) == 0 || len(n.looks) == 1 && len(n.looks[0].names) < 2) {
		return nil
	}
	filled := s.lookAt(n.looks)
	s.addContents(ctx, filled, neighbourSize)
	return cmp.Or(s.noteRestless(ctx), s.sendListings(ctx, append(n.listings, filled...)))
}

// walkOn adds what follows a path from a directory, or with "" all that is beneath that. It goes into no other hidden directory.
func (n *neighbourhood) walkOn(d *directory, after string) {
	first, rest, _ := strings.Cut(after, "/")
	if below := n.dirs[d.told[first].id]; below != nil && rest != "" {
		n.walkOn(below, rest)
	}
	if n.visits--; n.isFull() {
		return
	}
	n.add(d, first)
	for _, name := range slices.Sorted(maps.Keys(d.subdirs)) {
		if name <= first && rest != "" || name[0] == '.' {
			continue
		} else if n.isFull() {
			return
		}
		id, at := d.told[name].id, path.Join(d.path, name)
		if n.dirs[id] == nil {
			n.listSmall(id, at)
		}
		if below := n.dirs[id]; below != nil && below.path == at { // what has been told may have a cycle
			n.walkOn(below, "")
		}
	}
}

// listSmall lists a directory that is unknown to the chip, if that is cheap.
func (n *neighbourhood) listSmall(id foldermsg.FileID, at string) {
	const most = 32 << 10
	n.files--
	dir, err := n.openKnown(at, id)
	if err != nil {
		return
	}
	defer dir.close()
	if dir.size() > most || !n.systems.of(dir.status).local {
		return
	}
	if listing, err := n.compare(n.track(dir, at), dir, scope{}); err == nil {
		n.listings = append(n.listings, listing)
	}
}

// isOnChip is a guess. The chip drops what jobs have written when the folder is idle.
func (s *server) isOnChip(told summary) bool {
	known := s.copies[told.id]
	return sameWrites(known.version, told.version) && (known.content != image.Hash{} || known.version.Ctime >= s.idleAt)
}

// add takes the small files of a directory from a name on, and then from the first. It leaves out hidden ones, which often hold secrets.
func (n *neighbourhood) add(d *directory, first string) {
	if slices.ContainsFunc(n.looks, func(l look) bool { return l.dir == d }) {
		return
	}
	if len(d.sorted) != len(d.told) { // a list that is out of date only makes a worse choice
		d.sorted = slices.Sorted(maps.Keys(d.told))
	}
	var names []string
	start, _ := slices.BinarySearch(d.sorted, first)
	for i := 0; i < min(len(d.sorted), 4*mostNeighbours) && !n.isFull(); i++ {
		name := d.sorted[(start+i)%len(d.sorted)]
		told := d.told[name]
		size := told.version.Size
		if told.mode&unix.S_IFMT != unix.S_IFREG || size == 0 || size > neighbourSize || n.isOnChip(told) {
			continue
		}
		if name == first || !strings.HasPrefix(name, ".") {
			names, n.files, n.bytes = append(names, name), n.files-1, n.bytes-size
		}
	}
	if len(names) > 0 {
		n.looks = append(n.looks, look{d, scope{names: names, all: true}})
	}
}
