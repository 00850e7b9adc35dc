package jit

import (
	"crypto/sha256"

	disk "rookery/internal/image"
	"rookery/internal/riscv"
)

// Copies and their translations stay mapped for as long as the process lives, so they are bounded. One that
// the cache could not take counts several times, since it is in the process's own memory.
const (
	maxCopies, maxCopiedBytes = 1024, 2 << 30
	unsharedWeight            = 4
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
	if content = e.copies[name]; content != nil || len(e.copies) == maxCopies || e.copiedBytes > maxCopiedBytes {
		return name, content
	}
	entry := e.cache.entry(sha256.Sum256(append(name[:], "copy"...))) // no guest can make this the name of an image
	if content = entry.load(); content == nil {
		whole := make([]byte, 0, len(pages)*riscv.PageSize)
		for _, page := range pages {
			whole = append(whole, page[:]...)
		}
		if content = entry.store(whole); content == nil {
			content, e.copiedBytes = whole, e.copiedBytes+(unsharedWeight-1)*len(whole)
		}
	}
	e.copies[name], e.copiedBytes = content, e.copiedBytes+len(content)
	return name, content
}
