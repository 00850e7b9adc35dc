package riscv

import (
	"encoding/binary"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/seeds"
)

type testOverflow struct {
	dir     string
	wanted  bool
	damaged int
	// It is also wanted while more than most is backed, unless that is 0.
	backed, most int64
}

func (o *testOverflow) Damaged() { o.damaged++ }

func (o *testOverflow) Backs(more int64) { o.backed += more }

func (o *testOverflow) Wanted() bool { return o.wanted || o.most > 0 && o.backed > o.most }

func (o *testOverflow) Open() (int, error) {
	return unix.Open(o.dir+"/overflow", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
}

func TestFramesThatOverflowAreZeroAndKeepTheirBytes(t *testing.T) {
	for _, inFile := range []bool{false, true} {
		c, r, o := NewCore(0, nil), seeds.Rand(7, 8), &testOverflow{dir: t.TempDir()}
		c.frames.wantsFile = inFile
		c.SetOverflow(o)
		layout, frames := c.NewLayout(), make([]Frame, 20*blockPages)
		for step := range 200 {
			o.wanted = r.IntN(4) == 0
			first := r.IntN(len(frames) - 2*blockPages)
			for i, frees := first, r.IntN(2) == 0; i < first+2*blockPages; i++ {
				switch f := &frames[i]; {
				case f.Bytes == nil && !frees:
					if first%3 == 0 {
						c.Alloc(f, true)
					} else {
						layout.Alloc(f, uint64(i)*PageSize, true)
					}
					if *f.Bytes != [PageSize]byte{} {
						t.Fatalf("step %d: frame %d is not zero", step, f.number)
					}
					binary.LittleEndian.PutUint64(f.Bytes[:], uint64(i+1))
				case f.Bytes != nil && binary.LittleEndian.Uint64(f.Bytes[:]) != uint64(i+1):
					t.Fatalf("step %d: frame %d has lost its bytes", step, f.number)
				case f.Bytes != nil && frees:
					c.Free(f)
				}
			}
			if r.IntN(10) == 0 {
				c.Trim()
			}
		}
		if len(c.frames.overflow.blocks) == 0 {
			t.Error("nothing has overflowed")
		}
		c.Close()
	}
}

func TestRotInAFrameOnTheDiskIsReportedAtItsNextUse(t *testing.T) {
	c, o := NewCore(0, nil), &testOverflow{dir: t.TempDir(), wanted: true}
	defer c.Close()
	c.SetOverflow(o)
	var sound, rotten, fresh Frame
	c.Alloc(&sound, true)
	c.Alloc(&rotten, true)
	for range 2 {
		sound.Unseal()
		sound.Bytes[9]++
		c.Seal()
	}
	for _, number := range []uint32{rotten.number, rotten.number + 1} {
		if _, err := unix.Pwrite(c.frames.overflow.file, []byte{1}, int64(number)*PageSize+77); err != nil {
			t.Fatal(err)
		}
	}
	if sound.Unseal(); o.damaged != 0 || sound.Bytes[9] != 2 {
		t.Errorf("a sound frame has %d, and is reported %d times", sound.Bytes[9], o.damaged)
	}
	if rotten.Unseal(); o.damaged != 1 {
		t.Errorf("a rotten frame is reported %d times", o.damaged)
	}
	if c.Alloc(&fresh, true); fresh.number != rotten.number+1 || *fresh.Bytes != [PageSize]byte{} {
		t.Errorf("new frame %d has %d", fresh.number, fresh.Bytes[77])
	}
}

// The pool is large enough to have huge blocks made ahead, and has had as much before.
func TestAFullHostBacksNoMoreFrames(t *testing.T) {
	c, o := NewCore(0, nil), &testOverflow{dir: t.TempDir()}
	defer c.Close()
	c.frames.wantsFile = true
	c.SetOverflow(o)
	layout, frames := c.NewLayout(), make([]Frame, 40*blockPages)
	fill := func(from, to int) {
		for i := from; i < to; i++ {
			layout.Alloc(&frames[i], uint64(i)*PageSize, true)
			frames[i].Bytes[0] = 1
		}
	}
	const kept = 20 * blockPages
	fill(0, 30*blockPages)
	for i := kept; i < 30*blockPages; i++ {
		c.Free(&frames[i])
	}
	c.Trim()
	o.wanted = true
	fill(kept, len(frames))
	var info unix.Stat_t
	if err := unix.Fstat(c.frames.file, &info); err != nil || info.Blocks*512/PageSize > kept+blockPages {
		t.Errorf("the host backs %d pages, and had room for %d (%v)", info.Blocks*512/PageSize, kept, err)
	}
}

// Small processes have no blocks, and a large one may have given back all but a page of each of its own.
func TestAFullHostBacksNoFramesThatItWasGivenBack(t *testing.T) {
	for _, inBlocks := range []bool{false, true} {
		c, o := NewCore(0, nil), &testOverflow{dir: t.TempDir()}
		c.frames.wantsFile = true
		c.SetOverflow(o)
		layout, frames := c.NewLayout(), make([]Frame, 20*blockPages)
		for round := range 4 {
			o.wanted = round > 0
			for i := range frames {
				if f := &frames[i]; f.Bytes == nil && inBlocks {
					layout.Alloc(f, uint64(i)*PageSize, true)
				} else if f.Bytes == nil {
					c.Alloc(f, true)
				}
				frames[i].Bytes[0] = 1
			}
			var info unix.Stat_t
			if err := unix.Fstat(c.frames.file, &info); o.wanted && (err != nil || info.Blocks*512/PageSize > 2*blockPages) {
				t.Errorf("in blocks %v, round %d: the host backs %d pages (%v)", inBlocks, round, info.Blocks*512/PageSize, err)
			}
			for i := range frames {
				if i%blockPages != 0 {
					c.Free(&frames[i])
				}
			}
			c.Trim()
		}
		if n := len(c.frames.overflow.blocks); n > 21 {
			t.Errorf("in blocks %v: %d blocks on the disk, where 20 hold all", inBlocks, n)
		}
		c.Close()
	}
}

func TestFramesThatAreInUseLeaveAHostThatFillsLater(t *testing.T) {
	for _, inBlocks := range []bool{false, true} {
		c, o := NewCore(0, nil), &testOverflow{dir: t.TempDir()}
		c.frames.wantsFile = true
		c.SetOverflow(o)
		layout, frames := c.NewLayout(), make([]Frame, 20*blockPages)
		for i := range frames {
			if inBlocks {
				layout.Alloc(&frames[i], uint64(i)*PageSize, true)
			} else {
				c.Alloc(&frames[i], true)
			}
			binary.LittleEndian.PutUint64(frames[i].Bytes[:], uint64(i))
		}
		o.most = 12 * blockSize
		c.Trim()
		var info unix.Stat_t
		if err := unix.Fstat(c.frames.file, &info); err != nil || info.Blocks*512 != o.backed || o.backed > o.most || o.backed <= o.most-blockSize {
			t.Errorf("in blocks %v: the host backs %d bytes, was told of %d, and has room for %d (%v)", inBlocks, info.Blocks*512, o.backed, o.most, err)
		}
		for i := range frames {
			f := &frames[i]
			sealed := f.Sealed()
			if f.Unseal(); sealed != c.frames.overflow.has(int(f.number)) || o.damaged > 0 || binary.LittleEndian.Uint64(f.Bytes[:]) != uint64(i) {
				t.Fatalf("in blocks %v: frame %d is wrong, or is sealed (%v) in the wrong place", inBlocks, i, sealed)
			}
		}
		if c.Close(); o.backed != 0 {
			t.Errorf("%d bytes are still counted for a core that is closed", o.backed)
		}
	}
}
