package jit

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"rookery/internal/hostfile"
)

// While a file has a generation to come, cores sample it. A process writes its samples to the cache in
// batches, each a file of its own, and the process that finds enough there makes the next generation.
// So the layout follows what the whole host runs, not the first moments of one program.

// An instruction that is sampled costs as much as hundreds that are not. So the first traces are made soon, from few samples
// of a short time. They are then sampled more where they have gaps, so the worse they fit the work, the sooner they are
// replaced. To spread the same samples over a longer time would cost as much, and keep the worse traces longer.

// lastGeneration is the one that is no longer sampled.
const lastGeneration = 2

// schedule has a row for each generation that is sampled.
var schedule = [lastGeneration]struct {
	burst  int64 // instructions
	shares int   // of samples that the next needs, with all the earlier ones
}{{1024, 1}, {384, 5}}

// tracedGap is how many chances of a burst there are in traces, for each that is taken.
const tracedGap = 2

const (
	sampleSize = 8
	batchSize  = 8192 * sampleSize
	// maxSample bounds the work that one sample from a damaged file can cause.
	maxSample = 1 << 10
)

// A profile is the samples of a file that this process holds.
type profile struct {
	mutex sync.Mutex
	batch []byte

	enough  atomic.Bool   // the next generation is being made
	chances atomic.Uint32 // of a burst, in traces

	handing  sync.Mutex // held while a batch is handed in, and while a generation is made
	unshared [][]byte   // the batches that could not be written
}

// Burst implements riscv.File.
func (f *file) Burst(offset uint64) int64 {
	g := f.current.Load()
	if g == nil || g.number == lastGeneration || f.enough.Load() {
		return 0
	}
	if g.isTraced(offset) && f.chances.Add(1)%tracedGap != 0 {
		return 0
	}
	return schedule[g.number].burst
}

// Sample implements riscv.File.
func (f *file) Sample(offset uint64, instructions int64) {
	f.add(sample{uint32(min(offset, maxText)), uint32(instructions)})
}

// SampleJump implements riscv.File.
func (f *file) SampleJump(from, to uint64) {
	f.add(jumpSample(uint32(min(from, maxText)), uint32(min(to, maxText))))
}

func (f *file) add(s sample) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.batch = binary.LittleEndian.AppendUint64(f.batch, uint64(s.instructions)<<32|uint64(s.offset))
	if len(f.batch) == batchSize {
		go f.handIn(f.batch)
		f.batch = nil
	}
}

// batchesNeeded grows with the text, as do both its hot code and the cost of translating it again. The largest are mostly tables.
func (f *file) batchesNeeded(generation int) int {
	const largest = 48 << 20
	return (2 + int(min(f.text.End-f.text.Start, largest)>>18)) * schedule[generation].shares
}

func (f *file) handIn(batch []byte) {
	if !f.handing.TryLock() {
		return
	}
	defer f.handing.Unlock()
	current := f.Generation()
	if current == lastGeneration || f.loadAfter(current) {
		return
	}
	shared, ok := f.entry.addBatch(batch)
	if !ok {
		f.unshared = append(f.unshared, batch)
	}
	if len(shared)+len(f.unshared) < f.batchesNeeded(current) {
		return
	}
	f.enough.Store(true)
	defer f.enough.Store(false)
	f.obtain(current+1, func() map[sample]int64 {
		samples := map[sample]int64{}
		for _, batch := range f.unshared {
			tally(samples, batch)
		}
		for _, path := range shared {
			tally(samples, hostfile.ReadUpTo(path, batchSize)) // any part of a batch will do
		}
		return samples
	})
	f.entry.generation(current).remove()
	if f.Generation() == lastGeneration {
		f.unshared = nil
		f.entry.samples().remove()
	}
}

func tally(samples map[sample]int64, batch []byte) {
	for ; len(batch) >= sampleSize; batch = batch[sampleSize:] {
		if s := (sample{binary.LittleEndian.Uint32(batch), binary.LittleEndian.Uint32(batch[4:])}); s.instructions <= maxSample || s.isJump() {
			samples[s]++
		}
	}
}

// samples is the folder of the batches for all generations.
func (e cacheEntry) samples() cacheEntry {
	if e == "" {
		return ""
	}
	return e + ".samples"
}

// addBatch writes a batch of samples of a text, and returns the paths of all of them.
func (e cacheEntry) addBatch(batch []byte) (paths []string, ok bool) {
	dir := string(e.samples())
	if e == "" || os.MkdirAll(dir, 0o700) != nil {
		return nil, false
	}
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, false
	}
	_, err = file.Write(batch)
	ok = file.Close() == nil && err == nil
	entries, _ := os.ReadDir(dir) // fewer only put the next generation off
	for _, entry := range entries {
		paths = append(paths, filepath.Join(dir, entry.Name()))
	}
	return paths, ok
}
