package riscv

import (
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// The host writes a frame that has overflowed to its disk, and reads it back, at times of its own, and it may rot in between.
// So such a frame is sealed when the kernel pauses: it is hashed and taken out of every view. Its next use compares it with the hash.
// See journal/rot-beneath-mappings.md.
//
// Invariant: each frame on the disk is sealed, or is in overflow.unsealed. No view shows one that is sealed.

// A diskBlock is a block that has overflowed.
type diskBlock struct {
	of     *overflow
	start  uintptr
	hashes [blockPages]uint64 // of the frames that are sealed
}

// diskBlocks has those of all cores by their starts, since a pointer in each Frame would cost every guest memory.
var diskBlocks sync.Map

func (f *Frame) diskBlock() *diskBlock {
	b, _ := diskBlocks.Load(uintptr(unsafe.Pointer(f.Bytes)) - uintptr(f.number%blockPages)*PageSize)
	return b.(*diskBlock)
}

// HasUnsealed reports whether Seal may have anything to do.
func (c *Core) HasUnsealed() bool {
	return c.frames.shouldSpill() || len(c.frames.overflow.unsealed) > 0
}

// Seal seals every frame that is on a disk, or should be. The kernel must call Unseal before it next uses the Bytes of one.
func (c *Core) Seal() {
	c.frames.spill()
	o := &c.frames.overflow
	for _, f := range o.unsealed {
		if b := o.blocks[int(f.number)/blockPages]; b != nil && f.Bytes != nil && !f.sealed { // it may have been freed, or used again
			b.hashes[f.number%blockPages], f.sealed = xxh3.Hash(f.Bytes[:]), true
		}
	}
	o.unsealed = nil
	c.FlushAll()
}

// Sealed reports whether f must be unsealed before it is used.
func (f *Frame) Sealed() bool { return f.sealed }

// Verify tells the Overflow if f has changed since it was sealed. It is enough for a caller that reads f at once, and only then.
func (f *Frame) Verify() {
	if !f.sealed {
		return
	}
	if b := f.diskBlock(); b.hashes[f.number%blockPages] != xxh3.Hash(f.Bytes[:]) {
		b.of.to.Damaged()
	}
}

// Unseal verifies f, and lets it be used until the next Seal.
func (f *Frame) Unseal() {
	if f.Verify(); f.sealed {
		o := f.diskBlock().of
		f.sealed, o.unsealed = false, append(o.unsealed, f)
	}
}
