package image

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Name stands for all the files of a job's folders that have one last name. So it is the same however those are mounted.
type Name uint32

// NameOf takes the last name of a path. Directories and symbolic links are all Listing.
func NameOf(last string) Name { return max(Name(xxh3.HashString(last)), Listing+1) }

// Listing is the Name of what says where files are, and not what they hold.
const Listing Name = 0

// MostReads is how many Names are noted of a job. Once it has read so many, it may have read any other.
const MostReads = 4096

// Reads has the date at which a job first opened a file of each Name for reading, or ran one.
type Reads map[Name]int64

// A Read is one entry of Reads.
type Read struct {
	Name Name
	At   int64
}

// Note adds a read, unless there is no room.
func (r *Reads) Note(read Read) {
	if *r == nil {
		*r = Reads{}
	}
	if _, known := (*r)[read.Name]; !known && len(*r) < MostReads {
		(*r)[read.Name] = read.At
	}
}

// With returns the earliest MostReads of these and of more, in order.
func (r Reads) With(more []Read) (all []Read) {
	for name, at := range r {
		all = append(all, Read{name, at})
	}
	all = append(all, more...)
	slices.SortFunc(all, func(a, b Read) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Name, b.Name)) })
	seen := map[Name]bool{}
	all = slices.DeleteFunc(all, func(read Read) (again bool) {
		again, seen[read.Name] = seen[read.Name], true
		return again
	})
	return all[:min(len(all), MostReads)]
}
