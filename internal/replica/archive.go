package replica

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
)

// An archive reads the blocks of a chain's last checkpoint, for as long as its machine may have shed some.
type archive struct {
	file File
	// A machine gives out keys in order and names them in nearly the same order, so they are kept in runs, by key/runLength.
	runs    map[uint64]*[runLength]written
	lastRun *[runLength]written
	lastAt  uint64
}

const runLength = 32

// written is the last that was put under a key, or zero. Only its writer knows the digest.
type written struct {
	at, size int64
	digest   xxh3.Uint128
}

func newArchive(file File) *archive {
	return &archive{file: file, runs: map[uint64]*[runLength]written{}}
}

func (a *archive) find(key uint64) *written {
	if at := key / runLength; a.lastRun == nil || a.lastAt != at {
		if a.runs[at] == nil {
			a.runs[at] = new([runLength]written)
		}
		a.lastRun, a.lastAt = a.runs[at], at
	}
	return &a.lastRun[key%runLength]
}

// block panics with errDamaged, since a machine may ask for a block anywhere.
func (a *archive) block(key uint64) []byte {
	e := a.find(key)
	data, err := readRange(a.file, e.at, e.at+e.size)
	if err == nil {
		data, err = readBlock(key, data)
	}
	if err != nil {
		panic(fmt.Errorf("%w: %v", errDamaged, err))
	}
	return data
}

func (a *archive) offerTo(m machine.Machine) {
	if s, ok := m.(machine.Shedder); ok {
		s.Shed(a.block)
	}
}

func (a *archive) close() {
	if a != nil {
		a.file.Close()
	}
}
