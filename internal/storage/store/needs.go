package store

import (
	"encoding/base64"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"rookery/internal/storage/image"
)

// Needs is a set of files. One that is the index of a tree stands for that tree's files too.
type Needs map[image.Hash]kind

type kind byte

const (
	plainFile kind = iota
	maybeTree
)

// A record is a hash and its kind.
const recordSize = len(image.Hash{}) + 1

func appendRecord(records []byte, h image.Hash, of kind) []byte {
	if h == (image.Hash{}) {
		return records
	}
	return append(append(records, h[:]...), byte(of))
}

func (n Needs) add(h image.Hash, of kind) {
	if h != (image.Hash{}) {
		n[h] = max(n[h], of)
	}
}

// AddTrees adds files that may be indexes.
func (n Needs) AddTrees(trees ...image.Hash) {
	for _, h := range trees {
		n.add(h, maybeTree)
	}
}

// Add adds all of another set.
func (n Needs) Add(other Needs) {
	for h, of := range other {
		n.add(h, of)
	}
}

// Has does not look inside trees.
func (n Needs) Has(h image.Hash) bool {
	_, has := n[h]
	return has
}

// Where returns those of the files that pass a test.
func (n Needs) Where(test func(image.Hash) bool) Needs {
	some := Needs{}
	for h, of := range n {
		if test(h) {
			some[h] = of
		}
	}
	return some
}

// Without returns those of the files that another set lacks.
func (n Needs) Without(other Needs) Needs {
	return n.Where(func(h image.Hash) bool { return !other.Has(h) })
}

// All lists the files, in no order.
func (n Needs) All() []image.Hash { return slices.Collect(maps.Keys(n)) }

// Trees lists those that may be indexes.
func (n Needs) Trees() []image.Hash {
	return n.Where(func(h image.Hash) bool { return n[h] != plainFile }).All()
}

func (n Needs) records() []byte {
	records := make([]byte, 0, len(n)*recordSize)
	for h, of := range n {
		records = appendRecord(records, h, of)
	}
	return records
}

// addRecords passes over a last one that is still being written.
func (n Needs) addRecords(records []byte) {
	for ; len(records) >= recordSize; records = records[recordSize:] {
		n.add(image.Hash(records), kind(records[recordSize-1]))
	}
}

// MarshalText implements encoding.TextMarshaler.
func (n Needs) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, n.records()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Needs) UnmarshalText(text []byte) error {
	records, err := base64.StdEncoding.AppendDecode(nil, text)
	*n = Needs{}
	n.addRecords(records)
	return err
}

// Unfold adds the files of those trees whose indexes the store has.
func (s Store) Unfold(n Needs) error { return s.unfold(n, n.Trees(), map[image.Hash]bool{}) }

// unfold passes over those of the trees that are in done, and adds to that.
func (s Store) unfold(n Needs, trees []image.Hash, done map[image.Hash]bool) error {
	for _, h := range trees {
		if done[h] {
			continue
		}
		is, err := s.isIndex(h)
		var files []image.Hash
		if is {
			files, err = s.Contents(h)
		} else if err == nil {
			n[h] = plainFile
		}
		if done[h] = err == nil; errors.Is(err, ErrUnreadable) {
			return err
		}
		for _, file := range files {
			n.add(file, plainFile)
		}
	}
	return nil
}

func (s Store) isIndex(h image.Hash) (bool, error) {
	f, err := os.Open(s.object(h))
	if isGone(err) {
		return false, err
	} else if err != nil {
		return false, unreadable(err)
	}
	defer f.Close()
	head, err := io.ReadAll(io.LimitReader(storedFile{f}, int64(len(image.IndexMagic))))
	return string(head) == image.IndexMagic, err
}

// Weight is about how much of the disk some files take.
func (s Store) Weight(n Needs) (weight int64) {
	for _, f := range s.Describe(n) {
		weight += weightOf(f.Size)
	}
	return weight
}

// Describe returns the content and size of each of some files that the store has.
func (s Store) Describe(n Needs) (files []image.Entry) {
	for h := range n {
		if info, err := os.Lstat(s.object(h)); err == nil {
			files = append(files, image.Entry{Content: h, Size: info.Size()})
		}
	}
	return files
}

// weightOf has a least value, so that a bound on weight is one on the number of files too.
func weightOf(size int64) int64 { return max(size, 32<<10) }

// Objects lists all the files that the store has.
func (s Store) Objects() (all []image.Hash, _ error) {
	names, err := namesIn(s.path("objects"))
	for _, name := range names {
		if h, ok := hashNamed(name); ok {
			all = append(all, h)
		}
	}
	return all, err
}

func hashNamed(name string) (h image.Hash, ok bool) {
	ok = h.UnmarshalText([]byte(name)) == nil
	return h, ok
}

// namesIn takes a folder that is missing for an empty one.
func namesIn(dir string) ([]string, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, unlessAbsent(err)
	}
	defer f.Close()
	names, err := f.Readdirnames(0)
	return names, unlessAbsent(err)
}
