package jit

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
	"rookery/internal/storage/hostfile"
)

// arenaSize holds the translations of some 4 MiB of guest code. The host backs only what is used.
const arenaSize = 128 << 20

// The arenas of a process together keep to the limit of LimitPrivateMemory, but each may have leastArena. One that is full is begun anew.
const leastArena = 4 << 20

var inArenas atomic.Int64

func arenasMayGrow() bool {
	private.Lock()
	defer private.Unlock()
	return inArenas.Load() < private.limit
}

// An arena is one core's private code. Only that core runs it, and never while it translates, so part of
// it can be made writable for a moment.
type arena struct {
	memory   []byte
	used     int
	vectors  riscv.Extensions
	room     []byte
	emitters [1]emitter
}

// NewArena implements riscv.Engine.
func (*engine) NewArena(vectors riscv.Extensions) riscv.Arena {
	memory, _ := mapAnonymous(arenaSize, executable) // without it the arena is always full
	return &arena{memory: memory, vectors: vectors, room: make([]byte, imageBound(riscv.PageSize))}
}

// Translate implements riscv.Arena.
func (a *arena) Translate(page *[riscv.PageSize]byte, addr uint64, entries *riscv.Halfwords, counts bool) riscv.Code {
	src := &source{text: page[:], slot: riscv.NoSlot, start: addr, sections: []span{{0, riscv.PageSize}}, entries: entries, counts: counts}
	src.vectorSize, src.quirks = vectorSize(a.vectors.VLEN()), a.vectors.Quirks()
	draft, err := translate(src, a.room, a.emitters[:])
	if err != nil {
		return untranslated
	}
	built := draft.front
	start, end := a.used, a.used+len(built)
	if end > len(a.memory) || end > leastArena && !arenasMayGrow() {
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
	inArenas.Add(int64(end - start))
	a.used = end
	return image(a.memory[start:end])
}

// Close implements riscv.Arena.
func (a *arena) Close() {
	inArenas.Add(-int64(a.used))
	unmap(a.memory)
}

// untranslated is an image without entries.
var untranslated = make(image, 4*headerWords)

const (
	writable   = unix.PROT_READ | unix.PROT_WRITE
	executable = unix.PROT_READ | unix.PROT_EXEC
	anonymous  = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
)

// codeMappings counts those that mapCode has made, and that are still there.
var codeMappings atomic.Int64

// mayMapTranslation reports whether the translations' share has room. A text that finds none is translated page by page.
func mayMapTranslation() bool { return codeMappings.Load() < hostfile.Mappings().Translations }

func mapCode(file, size, protection, flags int) ([]byte, error) {
	memory, err := unix.Mmap(file, 0, size, protection, flags)
	if err == nil {
		codeMappings.Add(1)
	}
	return memory, err
}

func mapAnonymous(size, protection int) ([]byte, error) {
	return mapCode(-1, size, protection, anonymous)
}

func unmap(memory []byte) {
	if len(memory) == 0 {
		return
	}
	releasePrivate(memory)
	file := unguard(memory).file
	if file != nil {
		file.Close()
	}
	if unix.Munmap(memory) == nil { // a failure only wastes address space
		codeMappings.Add(-1)
	}
}
