package riscv

import "unsafe"

// TLBSize is the number of entries in a TLB. The index of a page is all that is left of its number
// in the low 32 bits of an address, so it costs one shift, and only pages that are a multiple of
// 4 GiB apart ever conflict. The host backs only the parts of the table that are used.
const TLBSize = 1 << (32 - PageShift)

// A TLB maps guest pages to host pages. Generated code reads it directly.
//
// Invariant: if Write[i] names a page then so does Read[i]; and no code has been translated from
// that page's frame, so a store that hits needs no other check.
type TLB struct {
	Read   tags
	_      [21 * 64]byte // keeps the parts of one entry out of the same set of the host's cache
	Write  tags
	_      [21 * 64]byte
	Addend [TLBSize]uint64 // the host address less the guest address

	// The first count of filled are the entries that are not 0 in Read.
	count  int
	filled [TLBSize]uint32
}

// tags holds page numbers. An empty entry may also be 0, except at the two ends of the table: only
// an access that begins there can end in page 0.
type tags [TLBSize]uint64

const noPage = ^uint64(0)

// hostPointer turns the address of memory that the collector does not manage, or that somebody else
// keeps alive, into a pointer.
func hostPointer(addr uintptr) unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&addr)) }

// find returns the eight bytes at addr, if they lie in one page that has an entry.
//
//go:nocheckptr
func (t *TLB) find(in *tags, addr uint64) *[8]byte {
	i := uint32(addr) >> PageShift
	if in[i] != (addr+7)>>PageShift {
		return nil
	}
	return (*[8]byte)(hostPointer(uintptr(addr + t.Addend[i])))
}

// findPage returns the page that holds addr, if it has an entry.
//
//go:nocheckptr
func (t *TLB) findPage(in *tags, addr uint64) *[PageSize]byte {
	i := uint32(addr) >> PageShift
	if in[i] != addr>>PageShift {
		return nil
	}
	return (*[PageSize]byte)(hostPointer(uintptr(addr&^pageMask + t.Addend[i])))
}

func addend(addr uint64, bytes *[PageSize]byte) uint64 {
	return uint64(uintptr(unsafe.Pointer(bytes))) - addr&^pageMask
}

func (t *TLB) fill(addr uint64, bytes *[PageSize]byte, writable bool) {
	t.set(addr, addend(addr, bytes), writable)
}

func (t *TLB) set(addr, addend uint64, writable bool) {
	i := uint32(addr) >> PageShift
	if t.Read[i] == 0 && i != 0 {
		t.list(i)
	}
	t.Read[i], t.Addend[i] = addr>>PageShift, addend
	if writable {
		t.Write[i] = addr >> PageShift
	} else {
		t.Write[i] = noPage
	}
}

func (t *TLB) list(i uint32) {
	t.filled[t.count] = i
	t.count++
}

// flush forgets the count pages from first on.
func (t *TLB) flush(first, count uint64) {
	forget := func(i uint32) {
		if page := t.Read[i]; page-first < count && (page != 0 || i == 0) {
			t.Read[i], t.Write[i] = noPage, noPage
		}
	}
	if count < uint64(t.count) {
		for page := range count {
			forget(uint32((first + page) % TLBSize))
		}
		return
	}
	for _, i := range t.filled[:t.count] {
		forget(i)
	}
}

// protect takes away every right to write to the host page at bytes.
func (t *TLB) protect(bytes *[PageSize]byte) {
	for _, i := range t.filled[:t.count] {
		if t.Addend[i] == addend(t.Write[i]<<PageShift, bytes) {
			t.Write[i] = noPage
		}
	}
}

// protectAll takes away every right to write.
func (t *TLB) protectAll() {
	for _, i := range t.filled[:t.count] {
		t.Write[i] = noPage
	}
}

// reset empties the TLB, or makes one of zeroed memory. It returns how many entries it cleared.
func (t *TLB) reset() (cleared int) {
	for _, i := range t.filled[:t.count] {
		t.Read[i], t.Write[i] = 0, 0
	}
	cleared, t.count = t.count, 0
	for _, i := range [...]uint32{0, TLBSize - 1} {
		t.Read[i], t.Write[i] = noPage, noPage
		t.list(i)
	}
	return cleared
}
