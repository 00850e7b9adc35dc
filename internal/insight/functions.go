package insight

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"rookery/internal/image"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
)

// A directory finds the function at an offset of a file. It keeps the tables that were used last, within a bound.
type directory struct {
	read       func(image.Hash) []byte
	young, old map[fileKey]*functions
	youngBytes int
}

const generationBytes = 48 << 20

// A fileKey has one of its two parts, as an event.Place does.
type fileKey struct {
	content image.Hash
	table   uint64
}

// functions are those of one file, by offset.
type functions struct {
	list    []debug.Function
	symbols debug.Symbols // only the names
}

func (d *directory) add(key fileKey, symbols debug.Symbols) *functions {
	f := &functions{slices.Collect(symbols.Functions()), debug.Symbols{Names: symbols.Names}}
	// Of several names for one function, the one that a programmer would use sorts first.
	obscurity := func(function debug.Function) int {
		name := f.symbols.Name(function)
		return len(name) + 100*(len(name)-len(strings.TrimLeft(name, "_")))
	}
	slices.SortFunc(f.list, func(a, b debug.Function) int {
		if a.Offset != b.Offset {
			return cmp.Compare(a.Offset, b.Offset)
		}
		return cmp.Or(obscurity(a)-obscurity(b), cmp.Compare(a.Name, b.Name))
	})
	f.list = slices.CompactFunc(f.list, func(a, b debug.Function) bool { return a.Offset == b.Offset })
	d.keep(key, f)
	return f
}

func (d *directory) keep(key fileKey, f *functions) {
	const bytesOfAFunction, bytesOfATable = 24, 256
	if d.young == nil || d.youngBytes > generationBytes {
		d.young, d.old, d.youngBytes = map[fileKey]*functions{}, d.young, 0
	}
	d.young[key] = f
	d.youngBytes += bytesOfATable + bytesOfAFunction*len(f.list) + len(f.symbols.Names)
}

// of returns the functions at a place, which may be none.
func (d *directory) of(place event.Place) *functions {
	key := fileKey{place.Content, place.Table}
	if f := d.young[key]; f != nil {
		return f
	}
	if f := d.old[key]; f != nil {
		d.keep(key, f)
		return f
	}
	var symbols debug.Symbols
	if key.content != (image.Hash{}) && symbols.ReadAll(bytes.NewReader(d.read(key.content)).ReadAt) != nil {
		symbols = debug.Symbols{}
	}
	return d.add(key, symbols)
}

// at returns the name as it is in the file, or nothing.
func (f *functions) at(offset uint64) string {
	i, found := slices.BinarySearchFunc(f.list, offset, func(f debug.Function, offset uint64) int { return cmp.Compare(f.Offset, offset) })
	if !found {
		i--
	}
	if i < 0 || offset-f.list[i].Offset >= f.list[i].Size {
		return ""
	}
	return f.symbols.Name(f.list[i])
}
