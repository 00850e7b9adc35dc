package folder

import (
	"context"
	"maps"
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

// fetchNeighbours gives the chip the bytes of a file, if that is small, and of those whose names follow it.
func (s *server) fetchNeighbours(ctx context.Context, wanted event) error {
	s.fetches++
	d := s.dirs[wanted.dir]
	if d == nil || s.fetches <= plainFetches {
		return nil
	}
	names := s.unfetchedFrom(d, wanted.name, min(4*s.fetches, mostNeighbours))
	if len(names) < 2 {
		return nil
	}
	listing, _, err := s.differences(look{d, scope{names: names, all: true}})
	if err != nil { // a job that wants one of them gets the error
		return nil
	}
	_ = s.addContents(ctx, []foldermsg.Listing{listing}, neighbourSize) // likewise
	return s.sendListing(ctx, listing)
}

// unfetchedFrom lists small files from a name on, and then from the first. It leaves out hidden ones, which often hold secrets.
func (s *server) unfetchedFrom(d *directory, first string, most int) (names []string) {
	if len(d.sorted) != len(d.told) { // a list that is out of date only makes a worse choice
		d.sorted = slices.Sorted(maps.Keys(d.told))
	}
	start, _ := slices.BinarySearch(d.sorted, first)
	room := int64(neighbourhoodSize)
	for i := 0; i < min(len(d.sorted), 4*mostNeighbours) && len(names) < most && room > 0; i++ {
		name := d.sorted[(start+i)%len(d.sorted)]
		told := d.told[name]
		size, known := told.version.Size, s.copies[told.id]
		if told.mode&unix.S_IFMT != unix.S_IFREG || size == 0 || size > neighbourSize || sameWrites(known.version, told.version) {
			continue
		}
		if name == first || !strings.HasPrefix(name, ".") {
			names, room = append(names, name), room-size
		}
	}
	return names
}
