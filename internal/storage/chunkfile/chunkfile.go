// Package chunkfile is the form of a machine.Chunk. It does no I/O of its own.
//
//	each page   its bytes in S2, without the zeros at their end, and a CRC-32C of that
//	index       where each page ends, in 4 bytes
//	trailer     the number of pages in 4 bytes
//
// A page's checksum begins from its slot and the chunk's number, so a damaged index, or another chunk's file, gives no wrong page.
package chunkfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/parallel"
)

// A Page is what a chunk has in each slot.
type Page = [machine.PageSize]byte

const (
	trailerSize = 4
	// mostStored is more than any page takes.
	mostStored = machine.PageSize + 64
)

var le = binary.LittleEndian

func name(number uint64, data []byte) machine.Chunk {
	return machine.Chunk{Number: number, Sum: xxh3.Hash(data), Size: uint32(len(data))}
}

// Is reports whether data is the whole of a chunk.
func Is(c machine.Chunk, data []byte) bool { return name(c.Number, data) == c }

func checksum(number uint64, slot int, stored []byte) uint32 {
	return crc32.Update(uint32(number)<<12+uint32(slot), crc32.MakeTable(crc32.Castagnoli), stored)
}

// A Builder makes a chunk. Its bytes depend on nothing but its number, its pages and the build.
type Builder struct {
	Number uint64
	pages  []Page
	parts  []part
	data   []byte
}

// A kernel stands still while its chunk is made. So that is compressed in parts of partPages, by up to mostWorkers at once.
const partPages, mostWorkers = 128, 4

// A part has some pages as they are stored, and where each ends.
type part struct {
	data []byte
	ends []int
}

// Len is the number of pages so far.
func (b *Builder) Len() int { return len(b.pages) }

// Add puts a copy of a page in the next slot.
func (b *Builder) Add(page *Page) {
	if len(b.pages) == cap(b.pages) {
		b.pages = slices.Grow(b.pages, len(b.pages)) // append alone would leave four times as much garbage
	}
	b.pages = append(b.pages, *page)
}

func (p *part) add(number uint64, slot int, page *Page) {
	const step = 64
	var zeros [step]byte
	end := len(page)
	for end > 0 && bytes.Equal(page[end-step:end], zeros[:]) {
		end -= step
	}
	start := len(p.data)
	p.data = slices.Grow(p.data, mostStored)
	p.data = p.data[:start+len(s2.Encode(p.data[start:start+mostStored], page[:end]))]
	p.data = le.AppendUint32(p.data, checksum(number, slot, p.data[start:]))
	p.ends = append(p.ends, len(p.data))
}

func (b *Builder) compress() []part {
	count := (b.Len() + partPages - 1) / partPages
	b.parts = append(b.parts, make([]part, max(0, count-len(b.parts)))...)
	workers := min(count, mostWorkers)
	defer parallel.Widen(workers)()
	_ = parallel.Each(count, workers, func(i int) error { // which never fails
		p := &b.parts[i]
		p.data, p.ends = p.data[:0], p.ends[:0]
		for slot := i * partPages; slot < min((i+1)*partPages, b.Len()); slot++ {
			p.add(b.Number, slot, &b.pages[slot])
		}
		return nil
	})
	return b.parts[:count]
}

// Finish returns the chunk, whose bytes are valid until the next is begun.
func (b *Builder) Finish() (machine.Chunk, []byte) {
	data, index := b.data[:0], make([]byte, 0, 4*b.Len())
	for _, p := range b.compress() {
		for _, end := range p.ends {
			index = le.AppendUint32(index, uint32(len(data)+end))
		}
		data = append(data, p.data...)
	}
	b.data, b.pages = le.AppendUint32(append(data, index...), uint32(b.Len())), b.pages[:0]
	return name(b.Number, b.data), b.data
}

// ErrDamaged says that a file is not as its chunk was made.
var ErrDamaged = errors.New("it is damaged")

// A Reader reads the pages of one chunk.
type Reader struct {
	from   io.ReaderAt
	number uint64
	index  []byte
	stored [mostStored]byte
}

// NewReader reads the index.
func NewReader(from io.ReaderAt, c machine.Chunk) (*Reader, error) {
	var trailer [trailerSize]byte
	end := int64(c.Size) - trailerSize
	if n, err := from.ReadAt(trailer[:], end); n < trailerSize {
		return nil, err
	}
	size := 4 * int64(le.Uint32(trailer[:]))
	if size > end {
		return nil, ErrDamaged
	}
	r := &Reader{from: from, number: c.Number, index: make([]byte, 4+size)}
	_, err := from.ReadAt(r.index[4:], end-size)
	return r, err
}

// Read copies the page in a slot.
func (r *Reader) Read(slot int, into *Page) error {
	if 4*slot+8 > len(r.index) {
		return ErrDamaged
	}
	start, end := int64(le.Uint32(r.index[4*slot:])), int64(le.Uint32(r.index[4*slot+4:]))
	if end-start < 4 || end-start > mostStored {
		return ErrDamaged
	}
	if _, err := r.from.ReadAt(r.stored[:end-start], start); err != nil {
		return err
	}
	stored := r.stored[:end-start-4]
	if le.Uint32(r.stored[len(stored):]) != checksum(r.number, slot, stored) {
		return ErrDamaged
	}
	page, err := s2.Decode(into[:], stored)
	if err != nil || len(page) > len(into) {
		return ErrDamaged
	}
	clear(into[len(page):])
	return nil
}
