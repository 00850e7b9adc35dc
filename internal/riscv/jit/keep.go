package jit

import (
	"crypto/sha256"

	disk "rookery/internal/image"
	"rookery/internal/riscv"
)

// Copies and their translations stay mapped for as long as the process lives, so they are bounded: in
// number, and in the bytes of those that the cache could not take.
const (
	maxCopies        = 1024
	maxUnsharedBytes = 512 << 20
)

// Keep implements riscv.Engine. A copy goes in the cache, so that the host has it only once.
func (e *engine) Keep(pages []*[riscv.PageSize]byte) (name disk.Hash, content []byte) {
	sum := sha256.New()
	for _, page := range pages {
		sum.Write(page[:])
	}
	sum.Sum(name[:0])

	e.copying.Lock()
	defer e.copying.Unlock()
	if content = e.copies[name]; content != nil || len(e.copies) == maxCopies {
		return name, content
	}
	entry := e.cache.entry(sha256.Sum256(append(name[:], "copy"...))) // no guest can make this the name of an image
	if content = entry.load(); content == nil {
		whole := make([]byte, 0, len(pages)*riscv.PageSize)
		for _, page := range pages {
			whole = append(whole, page[:]...)
		}
		if content = entry.store(whole); content == nil && e.unsharedBytes+len(whole) <= maxUnsharedBytes {
			content, e.unsharedBytes = whole, e.unsharedBytes+len(whole)
		}
	}
	if content != nil {
		e.copies[name] = content
	}
	return name, content
}
