package vm

import (
	"iter"
	"math/bits"
	"slices"

	"rookery/internal/codec"
)

// mode is what a kernel may do with its copy of a page.
type mode uint8

const (
	absent mode = iota
	shared      // read it
	owned       // read and write it: there is no other copy
)

func modeFor(write bool) mode {
	if write {
		return owned
	}
	return shared
}

// page is one kernel's record of a page.
type page struct {
	// frame is nil while the page is empty: zeros, or what lies beneath it.
	frame *frame
	// line is kept at the home while other kernels hold or want the page. Without one the home owns it,
	// whatever mode says.
	line *pageLine
	// owner epoch dates the last copy that this kernel has had, away from the home (handover.go). For a read copy it
	// is the last owner epoch that the home had granted, of any page.
	ownerEpoch uint64
	pairing
	mode mode
	// unelided counts the atomic operations in a row that have had to ask for the page (elide.go). It is a hint.
	unelided uint8
	pageFlags
}

// pageFlags are bits, so that a page's record is half a cache line.
type pageFlags uint16

const (
	// pageKept marks a page whose read copy must not be released: a request to own it may be on its way.
	pageKept pageFlags = 1 << iota
	// pageDirty marks a page of a file whose stores the file's times take no more notice of (dirty.go).
	pageDirty
	// pageForked marks a private page whose frame a fork had shared on the kernel that it came from. It is a copy already, and
	// its first store faults only to be counted.
	pageForked
	// pageReserved marks a page of a file, at its home, for which fallocate has promised a write that has not been seen yet.
	pageReserved
	// pageFetched marks a page that has come from another kernel, and has not been used since. pageUpgraded marks one whose other
	// copies have been taken back, and that has not been written since (fetched.go).
	pageFetched
	pageUpgraded

	// The rest are hints, which decide only how soon a page is asked for, and in which mode. No answer depends on them.

	// pageUnproven marks a page that followed a thread here. The first use faults, to keep the page in the
	// thread's working set.
	pageUnproven
	// pageCentral marks a page that its home would rather keep, and run remote atomics on (remote_atomic.go).
	pageCentral
	// pageLost marks a page that this kernel has had to give up at some time.
	pageLost
	// pageMigratory marks one that this kernel wrote while it last had it. It will probably do so again, as with
	// a lock, so a read asks for ownership. That is pageGuessed until a store proves it right.
	pageMigratory
	pageGuessed
	// pageElided marks a page on which an atomic operation has not had to ask for it.
	pageElided
	// pageSpare marks a private page that was given a frame beside pages that hold data, before any store to it (ahead.go).
	pageSpare
	// pageCounted marks a page that this kernel has lost, and then wanted for an atomic addition, as at a barrier. Threads also
	// spin on such a page, so to read it is no sign that they will write it.
	pageCounted
)

func (f pageFlags) is(flag pageFlags) bool { return f&flag != 0 }
func (f *pageFlags) set(flags pageFlags)   { *f |= flags }
func (f *pageFlags) clear(flags pageFlags) { *f &^= flags }

func (f *pageFlags) setTo(flag pageFlags, on bool) {
	if f.clear(flag); on {
		f.set(flag)
	}
}

func (p *page) forgetHints() {
	p.pageFlags, p.unelided = p.pageFlags&(pageKept|pageDirty|pageForked|pageReserved|pageFetched|pageUpgraded), 0
}

// copiesOnWrite reports whether Linux would have to copy the page at the next store.
func (p *page) copiesOnWrite() bool { return p.is(pageForked) || p.frame != nil && p.frame.refs > 1 }

// span is a range of page numbers.
type span struct{ First, End uint64 }

// everything spans any object.
var everything = span{0, 1 << 52}

// spanOf returns the pages that the bytes [start, end) touch.
func spanOf(start, end uint64) span { return span{start >> pageShift, RoundUp(end) >> pageShift} }

func (s span) has(index uint64) bool { return s.First <= index && index < s.End }

func (s span) length() int { return int(s.End - s.First) }

// within is the part of s that lies in bounds. It may be empty.
func (s span) within(bounds span) span {
	first := max(s.First, bounds.First)
	return span{first, max(first, min(s.End, bounds.End))}
}

// moved is where s lies once what was at one address is at another.
func (s span) moved(from, to uint64) span {
	shift := to>>pageShift - from>>pageShift
	return span{s.First + shift, s.End + shift}
}

// alignedAround returns the range that holds a page, of a size that is a power of two.
func alignedAround(index, size uint64) span { return span{index &^ (size - 1), index&^(size-1) + size} }

// A small process has a few pages in each of five chunks. So the records of a chunk come in rows, each when it is first needed.
const chunkPages, rowPages = 64, 16

// table is a sparse array of pages.
type table struct {
	chunks []chunk // in order
	last   int     `codec:"-"` // where the last search ended
	// spares, if it is set, has blank rows that other tables have left.
	spares *[]*row `codec:"-"`
}

type row [rowPages]page

type chunk struct {
	number uint64
	// given has a bit for each record that at has given out. The others are blank, and may have no row. A fork, a move or
	// an exit need not fetch those into the processor's caches.
	given uint64
	rows  [chunkPages / rowPages]*row
}

// record must have been given out.
func (c *chunk) record(index uint64) *page { return &c.rows[index%chunkPages/rowPages][index%rowPages] }

// used has a bit for each record that is not blank.
func (c *chunk) used() (used uint64) {
	for rest := c.given; rest != 0; rest &= rest - 1 {
		if i := uint64(bits.TrailingZeros64(rest)); *c.record(i) != (page{}) {
			used |= 1 << i
		}
	}
	return used
}

// Encode implements codec.Custom. It leaves out the blank records: a guest may touch one page of each chunk.
func (c *chunk) Encode(e *codec.Encoder) {
	used := c.used()
	e.Uint(c.number)
	e.Uint(used)
	c.code(used, e.Value)
}

// Decode implements codec.Custom.
func (c *chunk) Decode(d *codec.Decoder) {
	*c = chunk{number: d.Uint(), given: d.Uint()}
	for i := range c.rows {
		if c.given>>(i*rowPages)&wholeRow != 0 {
			c.rows[i] = new(row)
		}
	}
	c.code(c.given, d.Value)
}

const wholeRow = 1<<rowPages - 1

func (c *chunk) code(used uint64, value func(any)) {
	for i, r := range c.rows {
		inRow := used >> (i * rowPages) & wholeRow
		if inRow == wholeRow {
			value(r)
			continue
		}
		for ; inRow != 0; inRow &= inRow - 1 {
			value(&r[bits.TrailingZeros64(inRow)])
		}
	}
}

func (c *chunk) blank() bool {
	for rest := c.given; rest != 0; rest &= rest - 1 {
		if *c.record(uint64(bits.TrailingZeros64(rest))) != (page{}) {
			return false
		}
	}
	return true
}

// search returns where the chunk with this number is, or would be.
func (t *table) search(number uint64) (int, bool) {
	if t.last < len(t.chunks) && t.chunks[t.last].number == number {
		return t.last, true
	}
	low, high := 0, len(t.chunks)
	for low < high {
		if middle := (low + high) / 2; t.chunks[middle].number < number {
			low = middle + 1
		} else {
			high = middle
		}
	}
	t.last = low
	return low, low < len(t.chunks) && t.chunks[low].number == number
}

// find returns a page's record, or nil for one that is surely blank.
func (t *table) find(index uint64) *page {
	if i, found := t.search(index / chunkPages); found && t.chunks[i].given>>(index%chunkPages)&1 != 0 {
		return t.chunks[i].record(index)
	}
	return nil
}

// get returns a copy of a page's record.
func (t *table) get(index uint64) page {
	if p := t.find(index); p != nil {
		return *p
	}
	return page{}
}

// at returns a page's record, to change it.
func (t *table) at(index uint64) *page {
	i, found := t.search(index / chunkPages)
	if !found {
		t.chunks = slices.Insert(t.chunks, i, chunk{number: index / chunkPages})
	}
	c := &t.chunks[i]
	if r := &c.rows[index%chunkPages/rowPages]; *r == nil {
		*r = t.blankRow()
	}
	c.given |= 1 << (index % chunkPages)
	return c.record(index)
}

func (t *table) blankRow() (r *row) {
	if t.spares == nil || len(*t.spares) == 0 {
		return new(row)
	}
	last := len(*t.spares) - 1
	r, *t.spares = (*t.spares)[last], (*t.spares)[:last]
	return r
}

// mostSpareRows is what a few small processes have.
const mostSpareRows = 64

// end empties a table whose records are all blank, and will never be used again.
func (t *table) end() {
	for _, c := range t.chunks {
		for _, r := range c.rows {
			if r != nil && t.spares != nil && len(*t.spares) < mostSpareRows {
				*t.spares = append(*t.spares, r)
			}
		}
	}
	t.chunks = nil
}

// each visits the records in s that are not blank. The visitor must not add any.
func (t *table) each(s span) iter.Seq2[uint64, *page] {
	return func(yield func(uint64, *page) bool) {
		i, _ := t.search(s.First / chunkPages)
		for _, c := range t.chunks[i:] {
			base := c.number * chunkPages
			if base >= s.End {
				return
			}
			wanted := c.given & (^uint64(0) << (max(base, s.First) - base)) &^ (^uint64(0) << (s.End - base))
			for ; wanted != 0; wanted &= wanted - 1 {
				i := uint64(bits.TrailingZeros64(wanted))
				if p := c.record(i); *p != (page{}) && !yield(base+i, p) {
					return
				}
			}
		}
	}
}

// framesEnd is one more than the last page that has a frame, or 0 if there is none from first on.
func (t *table) framesEnd(first uint64) uint64 {
	for i := len(t.chunks) - 1; i >= 0 && t.chunks[i].number >= first/chunkPages; i-- {
		for rest := t.chunks[i].given; rest != 0; rest &^= 1 << (bits.Len64(rest) - 1) {
			if index := t.chunks[i].number*chunkPages + uint64(bits.Len64(rest)-1); index >= first && t.chunks[i].record(index).frame != nil {
				return index + 1
			}
		}
	}
	return 0
}

// prune frees the blank chunks in s. One is spared when s is small, since it is likely to be used again.
func (t *table) prune(s span) {
	first, _ := t.search(s.First / chunkPages)
	end, _ := t.search((s.End + chunkPages - 1) / chunkPages)
	if end-first <= 1 && len(t.chunks) < 64 {
		return
	}
	kept := slices.DeleteFunc(t.chunks[first:end], func(c chunk) bool { return c.blank() })
	t.chunks = slices.Delete(t.chunks, first+len(kept), end)
}
