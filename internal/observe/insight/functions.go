package insight

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/kernel/debug"
	"rookery/internal/storage/image"
)

// A directory finds the function at an offset of a file. It keeps the tables that were used last, within a bound.
type directory struct {
	read       func(image.Hash) debug.Reader
	young, old map[fileKey]*functions
	youngBytes int
}

const generationBytes = 48 << 20

// A fileKey has one of its two parts.
type fileKey struct {
	content image.Hash
	table   uint64
}

// functions are those of one file, by offset.
type functions struct {
	list    []debug.Function
	symbols debug.Symbols // only the names
	// namesakes has those whose symbol another has too, by their index. The value is the function's number among those that
	// also have its source file, or zero if it is the only one.
	namesakes map[int]int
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
	f.findNamesakes()
	d.keep(key, f)
	return f
}

func (f *functions) findNamesakes() {
	type identity struct{ symbol, source uint64 } // as hashes
	identities, symbols, twins := make([]identity, len(f.list)), map[uint64]int{}, map[identity]int{}
	for i, function := range f.list {
		identities[i] = identity{xxh3.Hash(f.symbols.Name(function)), xxh3.Hash(f.sourceFile(i))}
		symbols[identities[i].symbol]++
		twins[identities[i]]++
	}
	f.namesakes = map[int]int{}
	numbers := map[identity]int{}
	for i, id := range identities {
		if twins[id] > 1 {
			numbers[id]++
		}
		if symbols[id.symbol] > 1 {
			f.namesakes[i] = numbers[id]
		}
	}
}

func (f *functions) sourceFile(index int) []byte {
	if source := f.list[index].Source; source != 0 {
		return f.symbols.Name(debug.Function{Name: source})
	}
	return nil
}

// source returns what tells a function from the others of its symbol, if there are any.
func (f *functions) source(index int) string {
	switch number, ambiguous := f.namesakes[index]; {
	case !ambiguous:
		return ""
	case number > 0:
		return fmt.Sprintf("%s#%d", f.sourceFile(index), number)
	}
	return string(f.sourceFile(index))
}

func (d *directory) keep(key fileKey, f *functions) {
	const bytesOfAFunction, bytesOfATable = 24, 256
	if d.young == nil || d.youngBytes > generationBytes {
		d.young, d.old, d.youngBytes = map[fileKey]*functions{}, d.young, 0
	}
	d.young[key] = f
	d.youngBytes += bytesOfATable + bytesOfAFunction*len(f.list) + len(f.symbols.Names)
}

// of returns the functions of a file, which may be none.
func (d *directory) of(key fileKey) *functions {
	if f := d.young[key]; f != nil {
		return f
	}
	if f := d.old[key]; f != nil {
		d.keep(key, f)
		return f
	}
	var symbols debug.Symbols
	if key.content != (image.Hash{}) && symbols.ReadAll(d.read(key.content)) != nil {
		symbols = debug.Symbols{}
	}
	return d.add(key, symbols)
}

const noFunction = -1

// at returns the index of the function at an offset, or noFunction, and the last offset that has the same answer.
func (f *functions) at(offset uint64) (index int, last uint64) {
	next, found := slices.BinarySearchFunc(f.list, offset, func(f debug.Function, offset uint64) int { return cmp.Compare(f.Offset, offset) })
	if found {
		next++
	}
	last = math.MaxUint64
	if next < len(f.list) {
		last = f.list[next].Offset - 1
	}
	if next == 0 || offset-f.list[next-1].Offset >= f.list[next-1].Size {
		return noFunction, last
	}
	function := f.list[next-1]
	return next - 1, function.Offset + min(last-function.Offset, function.Size-1)
}
