package jit

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// While a file has a generation to come, cores sample it. A process writes its samples to the cache in
// batches, which it appends to one file, and the process that finds enough there makes the next generation.
// So the layout follows what the whole host runs, not the first moments of one program.

// An instruction that is sampled costs as much as hundreds that are not. So the first traces are made soon, from few samples
// of a short time: of compilers that start together, they see only the parser. Traces are then sampled most where they have gaps,
// so the worse they fit the work, the sooner they are replaced.

// lastGeneration is the one that is no longer sampled.
const lastGeneration = 3

// schedule has a row for each generation that is sampled.
var schedule = [lastGeneration]struct {
	burst  int64 // instructions
	shares int64 // of samples that the next needs, with all the earlier ones
}{{1024, 2}, {768, 7}, {384, 20}}

// tracedGap is how many chances of a burst there are in traces, for each that is taken.
const tracedGap = 4

const (
	sampleSize = 8
	batchSize  = 2048 * sampleSize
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
	unshared []byte     // the batches that could not be written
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

// needed is how many bytes of samples lead from a generation to the next. It grows with the text, as does its hot code. The largest
// are mostly tables.
func (f *file) needed(generation int) int64 {
	const largest, leastShare, textPerByte = 48 << 20, 32 << 10, 16
	return int64(leastShare+min(f.text.End-f.text.Start, largest)/textPerByte) * schedule[generation].shares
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
		f.unshared = append(f.unshared, batch...)
	}
	if shared+int64(len(f.unshared)) < f.needed(current) {
		return
	}
	f.enough.Store(true)
	defer f.enough.Store(false)
	f.obtain(current+1, func() map[sample]int64 {
		t := newTally()
		t.add(f.unshared)
		f.entry.readBatches(t, 2*f.needed(current))
		return t.total()
	})
	if current > 0 {
		f.entry.generation(current).remove()
	}
	if f.Generation() == lastGeneration {
		f.unshared = nil
		f.entry.generation(0).remove()
		f.entry.samples().remove()
	}
}

// samples is the file of the batches for all generations.
func (e cacheEntry) samples() cacheEntry {
	if e == "" {
		return ""
	}
	return e + ".samples"
}

// withSamples opens the samples for this process alone, since instances have no file open that another is writing. It does nothing if
// another keeps them for too long: that one may have been stopped. Meanwhile they bear a name of this use's, so they go with a process that dies.
func (e cacheEntry) withSamples(flags int, wait time.Duration, use func(*os.File)) {
	if e == "" {
		return
	}
	shared := string(e.samples())
	lock, err := hostfile.OpenRegular(shared+".lock", os.O_RDONLY|os.O_CREATE)
	if err != nil {
		return
	}
	defer lock.Close()
	for start := time.Now(); unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == unix.EWOULDBLOCK; time.Sleep(time.Millisecond) {
		if time.Since(start) > wait {
			return
		}
	}
	own := shared + "." + rand.Text()
	if err := os.Rename(shared, own); err != nil && !errors.Is(err, os.ErrNotExist) {
		return
	}
	defer os.Rename(own, shared) // or else the next generation is only put off
	if file, err := hostfile.OpenRegular(own, flags); err == nil {
		defer file.Close()
		use(file)
	}
}

// addBatch appends a batch of samples of a text, and returns the size of all of them.
func (e cacheEntry) addBatch(batch []byte) (size int64, ok bool) {
	e.withSamples(os.O_WRONLY|os.O_APPEND|os.O_CREATE, patience/16, func(file *os.File) {
		_, err := file.Write(batch)
		size, _ = file.Seek(0, io.SeekCurrent) // without it, the next generation is only put off
		ok = err == nil
	})
	return size, ok
}

// readBatches adds up to so many bytes to a tally. Any bytes will do.
func (e cacheEntry) readBatches(t *tally, most int64) {
	e.withSamples(os.O_RDONLY, patience, func(file *os.File) {
		var err error
		for batch, rest := make([]byte, 16*batchSize), io.LimitReader(file, most); err == nil; {
			var n int
			n, err = io.ReadFull(rest, batch)
			t.add(batch[:n])
		}
	})
}
