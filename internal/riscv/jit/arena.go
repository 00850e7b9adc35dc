package jit

import (
	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
)

// arenaSize holds the translations of some 4 MiB of guest code. The host backs only what is used.
const arenaSize = 128 << 20

// An arena is one core's private code. Only that core runs it, and never while it translates, so part of
// it can be made writable for a moment.
type arena struct {
	memory     []byte
	used       int
	vectorSize int
	room       []byte
	emitters   [1]emitter
}

// NewArena implements riscv.Engine.
func (*engine) NewArena(vlen int) riscv.Arena {
	memory, _ := mapAnonymous(arenaSize, executable) // without it the arena is always full
	return &arena{memory: memory, vectorSize: vectorSize(vlen), room: make([]byte, imageBound(riscv.PageSize))}
}

// Translate implements riscv.Arena.
func (a *arena) Translate(page *[riscv.PageSize]byte, addr uint64, entries *riscv.Halfwords) riscv.Code {
	src := &source{text: page[:], slot: riscv.NoSlot, start: addr, sections: []span{{0, riscv.PageSize}}, entries: entries, vectorSize: a.vectorSize}
	draft, err := translate(src, a.room, a.emitters[:])
	if err != nil {
		return untranslated
	}
	built := draft.front
	start, end := a.used, a.used+len(built)
	if end > len(a.memory) {
		return nil
	}
	pages := a.memory[start&^(riscv.PageSize-1) : roundUp(end, riscv.PageSize)]
	if unix.Mprotect(pages, writable) != nil {
		return nil
	}
	copy(a.memory[start:], built)
	if unix.Mprotect(pages, executable) != nil {
		return nil
	}
	a.used = end
	return image(a.memory[start:end])
}

// Close implements riscv.Arena.
func (a *arena) Close() { unmap(a.memory) }

// untranslated is an image without entries.
var untranslated = make(image, 4*headerWords)

const (
	writable   = unix.PROT_READ | unix.PROT_WRITE
	executable = unix.PROT_READ | unix.PROT_EXEC
	anonymous  = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
)

func mapAnonymous(size, protection int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, protection, anonymous)
}

func unmap(memory []byte) {
	if len(memory) == 0 {
		return
	}
	if _, file := unguard(memory); file != nil {
		file.Close()
	}
	_ = unix.Munmap(memory) // a failure only wastes address space
}
