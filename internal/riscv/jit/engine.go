package jit

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
	"rookery/internal/storage/hostfile"
	disk "rookery/internal/storage/image"
)

type engine struct {
	trampoline uintptr
	cache      cache
	carried    CarriedProfiles

	mutex sync.Mutex
	files map[disk.Hash]translations // but for those of copies

	copies
}

// translations are those of one file.
type translations map[fileKey]*file

// maxKeys stops a guest that maps one file in ever new ways from filling the host with translations.
const maxKeys = 24

// refused is a file without entries, which leaves a text to be translated page by page.
var refused = func() *file {
	f := &file{slot: riscv.NoSlot, users: new(hostfile.Users[riscv.Use])}
	f.current.Store(&generation{image: untranslated, number: lastGeneration})
	return f
}()

// A fileKey is all that a shared translation depends on, but for the translator itself.
type fileKey struct {
	File               disk.Hash
	Offset, Size       uint64
	Start              uint64 // 0 for code that runs at any address
	Variant            int64
	Direct             bool
	Counts             bool
	VectorSize, Quirks int32
}

// New returns an engine that shares its translations with other processes through files in cacheDir,
// which it makes if need be. With "" it keeps them to itself. It returns nil, which stands for the
// interpreter, if the host is not x86-64-v3 or does not let a process make code.
func New(cacheDir string) riscv.Engine {
	if !hostIsSupported() || trampoline() == 0 {
		return nil
	}
	return &engine{
		trampoline: trampoline(), cache: cache{cacheDir},
		files: map[disk.Hash]translations{}, copies: copies{weight: new(atomic.Int64)},
	}
}

// faultRoutine is the address of the routine of that name, once there is a trampoline.
//
//lint:ignore U1000 the handler of SIGSEGV reads it
var faultRoutine uintptr

// bottomRoutine is the same for the routine of its name.
var bottomRoutine uintptr

var trampoline = sync.OnceValue(func() uintptr {
	memory, err := mapAnonymous(riscv.PageSize, writable)
	if err != nil {
		return 0
	}
	a := assembler{code: memory[:0]}
	a.trampoline()
	faultRoutine = uintptr(unsafe.Pointer(&memory[a.align(16)]))
	a.faultRoutine()
	bottomRoutine = uintptr(unsafe.Pointer(&memory[a.align(16)]))
	a.bottomRoutine()
	if unix.Mprotect(memory, executable) != nil {
		return 0
	}
	return uintptr(unsafe.Pointer(&memory[0]))
})

// Enter implements riscv.Engine.
func (e *engine) Enter(state *riscv.State, code uintptr) {
	state.Calls[len(state.Calls)-1].Host = bottomRoutine
	convention := conventions[state.Convention]
	convention.apply(state)
	swaps(state.Swaps).apply(state)
	enter(e.trampoline, state, code)
	swaps(state.Swaps).apply(state)
	convention.apply(state)
}

// apply is on the path of every system call, and mostly has nothing to do.
func (s swaps) apply(state *riscv.State) {
	if s != 0 {
		exchange(&state.X, s)
	}
}

// File implements riscv.Engine.
func (e *engine) File(text *riscv.Text, variant int, direct bool) riscv.File {
	key := fileKey{File: text.File, Offset: text.Offset, Size: text.End - text.Start, Variant: int64(variant), Direct: direct, Counts: text.Counts}
	key.VectorSize, key.Quirks = int32(vectorSize(text.VLEN)), int32(text.Quirks)
	fixed := linkedToAnAddress(text.Content)
	if fixed {
		key.Start = text.Start
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	known := e.translationsOf(text)
	f := known[key]
	if f == nil {
		if len(known) == maxKeys {
			return refused
		}
		encoded, _ := binary.Append(nil, binary.LittleEndian, key) // cannot fail: the size is fixed
		slot := riscv.NoSlot
		if !fixed {
			slot = (int(binary.LittleEndian.Uint16(text.File[:])) + variant) % riscv.Slots
		}
		f = openFile(*text, slot, key, e.cache.entry(sha256.Sum256(encoded)))
		known[key], f.carried = f, e.carried
	}
	return f
}

func (e *engine) translationsOf(text *riscv.Text) translations {
	if k, isCopy := text.Keeper.(*keeper); isCopy {
		return k.translations
	}
	if e.files[text.File] == nil {
		e.files[text.File] = translations{}
	}
	return e.files[text.File]
}

// Forget has an engine from New let go of the translations of some files, and so of their Keepers.
func Forget(of riscv.Engine, files []disk.Hash) {
	if e, translates := of.(*engine); translates {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		for _, file := range files {
			delete(e.files, file)
		}
	}
}
