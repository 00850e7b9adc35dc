package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/parallel"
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

// block and Read panic with errDamaged or a diskError, since a machine may ask for a block anywhere.
func (a *archive) block(key uint64) []byte {
	data, err := a.read(new(blockBuffer), key, a.find(key), nil)
	mustBeWhole(err)
	return data
}

const readers = 8

// Read implements machine.Archive. A take-over waits for it, and most of its time goes on getting fresh pages from the host.
func (a *archive) Read(places ...machine.Place) {
	const batch = 512
	found := make([]*written, len(places))
	for i, p := range places {
		found[i] = a.find(p.Key)
	}
	readBatch := func(number int) error {
		buf := blockBuffers.Get().(*blockBuffer)
		defer blockBuffers.Put(buf)
		for i := number * batch; i < min(len(places), (number+1)*batch); i++ {
			p := places[i]
			if data, err := a.read(buf, p.Key, found[i], p.Into); err != nil || len(data) != len(p.Into) {
				return cmp.Or(err, errors.New("a block has the wrong size"))
			}
		}
		return nil
	}
	if len(places) <= batch {
		mustBeWhole(readBatch(0))
		return
	}
	mustBeWhole(parallel.Each((len(places)+batch-1)/batch, readers, readBatch))
}

var blockBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}

func (a *archive) read(buf *blockBuffer, key uint64, where *written, into []byte) ([]byte, error) {
	stored := slices.Grow(buf[:0], int(where.size))[:where.size]
	if err := readFull(a.file, stored, where.at); err != nil {
		return nil, err
	}
	return readBlock(key, stored, into)
}

func mustBeWhole(err error) {
	if isDiskError(err) {
		panic(err)
	} else if err != nil {
		panic(fmt.Errorf("%w: %v", errDamaged, err))
	}
}

func (a *archive) offerTo(m machine.Machine) {
	if s, ok := m.(machine.Shedder); ok {
		s.Shed(a)
	}
}

func (a *archive) close() {
	if a != nil {
		a.file.Close()
	}
}
