package jit

import (
	"math"
	"sync"
)

// What the cache cannot take stays in the process's own memory, which the host cannot take back, and is many times as large as
// the guest's code. So it has a bound. A text that finds no room is translated page by page, in its core's arena.
var private = struct {
	sync.Mutex
	limit, held int64
	sizes       map[*byte]int64 // by the first byte
}{limit: math.MaxInt64, sizes: map[*byte]int64{}}

// LimitPrivateMemory bounds what this process keeps of translations and copies that it cannot share through a cache. Its arenas may have as much again.
func LimitPrivateMemory(bytes int64) {
	private.Lock()
	defer private.Unlock()
	private.limit = bytes
}

// claimPrivate reports whether memory may be kept, and if so counts it until releasePrivate.
func claimPrivate(memory []byte) bool {
	private.Lock()
	defer private.Unlock()
	size := int64(len(memory))
	if size > private.limit-private.held {
		return false
	}
	private.sizes[&memory[0]], private.held = size, private.held+size
	return true
}

// releasePrivate does nothing for memory that was not claimed.
func releasePrivate(memory []byte) {
	private.Lock()
	defer private.Unlock()
	private.held -= private.sizes[&memory[0]]
	delete(private.sizes, &memory[0])
}
