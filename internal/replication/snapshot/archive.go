package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/parallel"
	"rookery/internal/replication/diskio"
)

// An Archive reads the blocks of a chain's last checkpoint, for as long as its machine may have shed some.
type Archive struct {
	file diskio.File
	// A machine gives out keys in order and names them in nearly the same order, so they are kept in runs, by key/runLength.
	runs    map[uint64]*[runLength]written
	lastRun *[runLength]written
	lastAt  uint64
	packed  []byte // scratch
}

const runLength = 32

// written is the last that was put under a key, or zero. Only its writer knows the digest.
type written struct {
	at, size int64
	digest   xxh3.Uint128
}

// NewArchive returns one that knows of no block yet.
func NewArchive(file diskio.File) *Archive {
	return &Archive{file: file, runs: map[uint64]*[runLength]written{}}
}

func (a *Archive) find(key uint64) *written {
	if at := key / runLength; a.lastRun == nil || a.lastAt != at {
		if a.runs[at] == nil {
			a.runs[at] = new([runLength]written)
		}
		a.lastRun, a.lastAt = a.runs[at], at
	}
	return &a.lastRun[key%runLength]
}

// block and Read panic with ErrDamaged or a Error, since a machine may ask for a block anywhere.
func (a *Archive) block(key uint64) []byte {
	data, err := a.read(new(blockBuffer), key, a.find(key), nil)
	mustBeWhole(err)
	return data
}

const readers = 8

// Read implements machine.Archive. A take-over waits for it, and most of its time goes on getting fresh pages from the host.
func (a *Archive) Read(places ...machine.Place) {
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

// PackedSize implements machine.Packer.
func (a *Archive) PackedSize(block []byte) int {
	a.packed = appendBlock(a.packed[:0], 0, block)
	return len(a.packed)
}

var blockBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}

func (a *Archive) read(buf *blockBuffer, key uint64, where *written, into []byte) ([]byte, error) {
	stored := slices.Grow(buf[:0], int(where.size))[:where.size]
	if err := diskio.ReadFull(a.file, stored, where.at); err != nil {
		return nil, err
	}
	return readBlock(key, stored, into)
}

func mustBeWhole(err error) {
	if diskio.IsError(err) {
		panic(err)
	} else if err != nil {
		panic(fmt.Errorf("%w: %v", diskio.ErrDamaged, err))
	}
}

// OfferTo lets a machine that can do so shed blocks, and read them back from here.
func (a *Archive) OfferTo(m machine.Machine) {
	if s, ok := m.(machine.Shedder); ok {
		s.Shed(a)
	}
}

func (a *Archive) Close() {
	if a != nil {
		a.file.Close()
	}
}
