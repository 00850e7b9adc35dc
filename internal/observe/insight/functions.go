package insight

import (
	"bytes"
	"cmp"
	"slices"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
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
	// Of several names for one function, the one that a programmer would use sorts first.
	type named struct {
		debug.Function
		obscurity int
	}
	var all []named
	for function := range symbols.Functions() {
		name := symbols.Name(function)
		all = append(all, named{function, len(name) + 100*(len(name)-len(bytes.TrimLeft(name, "_")))})
	}
	slices.SortFunc(all, func(a, b named) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), a.obscurity-b.obscurity, cmp.Compare(a.Name, b.Name))
	})
	f := &functions{symbols: debug.Symbols{Names: symbols.Names}}
	for _, function := range slices.CompactFunc(all, func(a, b named) bool { return a.Offset == b.Offset }) {
		f.list = append(f.list, function.Function)
	}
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
	return string(f.symbols.Name(f.list[i]))
}
