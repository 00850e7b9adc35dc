package riscv

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/seeds"
)

func TestFramesAreZeroAndKeepTheirBytes(t *testing.T) {
	for _, inFile := range []bool{false, true} {
		c, r := NewCore(0, nil), seeds.Rand(7, 8)
		c.frames.wantsFile = inFile
		c.frames.grow()
		c.frames.touched = extentPages - 3000 // so that it goes on into a second extent
		views := [...]*View{c.NewView(nil), c.NewView(nil)}
		frames := make([]Frame, 10_000)
		for step := range 100_000 {
			i := r.IntN(len(frames))
			if f := &frames[i]; f.Bytes == nil {
				if i%3 == 0 {
					c.Alloc(f, true)
				} else {
					views[i%2].Alloc(f, uint64(i/8)*PageSize, true) // often where another still is
				}
				if *f.Bytes != [PageSize]byte{} {
					t.Fatalf("step %d: frame %d is not zero", step, f.number)
				}
				binary.LittleEndian.PutUint64(f.Bytes[:], uint64(i+1))
			} else if owner := binary.LittleEndian.Uint64(f.Bytes[:]); owner != uint64(i+1) {
				t.Fatalf("step %d: frame %d holds %d, not %d", step, f.number, owner, i+1)
			} else {
				c.Free(f)
			}
			if r.IntN(1000) == 0 {
				c.Trim()
			}
		}
		if c.frames.touched > extentPages-3000+len(frames)+7*blockPages || inFile != (c.frames.inFile > 0) {
			t.Errorf("%d pages were touched, and %d are in a file", c.frames.touched, c.frames.inFile)
		}
		c.Close()
	}
}

// A guest that leaves one page in each block must not make the host keep all the others.
func TestBlocksKeepFewIdlePages(t *testing.T) {
	c := NewCore(0, nil)
	defer c.Close()
	c.frames.wantsFile = true
	v, frames := c.NewView(nil), make([]Frame, 40*blockPages)
	for i := range frames {
		v.Alloc(&frames[i], uint64(i)*PageSize, true)
		frames[i].Bytes[0] = 1
		if i >= blockPages && i%blockPages != 0 && frames[i].number != frames[i-1].number+1 {
			t.Fatalf("page %d does not adjoin the one before", i)
		}
		if i%blockPages == blockPages-1 {
			for j := range blockPages - 1 {
				c.Free(&frames[i-j])
			}
		}
	}
	var info unix.Stat_t
	if err := unix.Fstat(c.frames.file, &info); err != nil || info.Blocks*512/PageSize > idleSlack+4*blockPages {
		t.Errorf("the host backs %d pages: %v", info.Blocks*512/PageSize, err)
	}
}

// The first round's blocks are announced, and the second's become huge with some pages written.
func TestHugeBlocksKeepTheirBytesAndGoBackToTheHost(t *testing.T) {
	c := NewCore(0, nil)
	defer c.Close()
	c.frames.wantsFile = true
	for round := range 2 {
		v, frames := c.NewView(nil), make([]Frame, 8*blockPages)
		for i := range frames {
			if round == 0 && i%blockPages == 0 {
				v.Expect(uint64(i) * PageSize)
			}
			if v.Alloc(&frames[i], uint64(i)*PageSize, true); *frames[i].Bytes != [PageSize]byte{} {
				t.Fatalf("round %d: page %d is not zero", round, i)
			}
			binary.LittleEndian.PutUint64(frames[i].Bytes[:], uint64(i+1))
		}
		if c.frames.refusals > 0 {
			t.Skip("the host gives no huge pages")
		}
		if !c.frames.blockOf(&frames[len(frames)-1]).huge {
			t.Errorf("round %d: the last block is not huge", round)
		}
		for i := range frames {
			if got := binary.LittleEndian.Uint64(frames[i].Bytes[:]); got != uint64(i+1) {
				t.Fatalf("round %d: page %d holds %d", round, i, got)
			}
			c.Free(&frames[i])
		}
		var info unix.Stat_t
		if err := unix.Fstat(c.frames.file, &info); err != nil || int(info.Blocks*512/PageSize) > round*(fewFrames+blockPages) {
			t.Errorf("round %d: the host still backs %d pages: %v", round, info.Blocks*512/PageSize, err)
		}
	}
}

func TestBlocksThatAreMadeAheadAreZeroAndGoBackToTheHost(t *testing.T) {
	c := NewCore(0, nil)
	defer c.Close()
	c.frames.wantsFile = true
	for round := range 2 {
		l, frames, mostOrdered := c.NewLayout(), make([]Frame, (2*readyShare+4)*blockPages), 0
		for i := range frames {
			if l.Alloc(&frames[i], uint64(i)*PageSize, true); frames[i].Bytes[0] != 0 {
				t.Fatalf("round %d: page %d is not zero", round, i)
			}
			binary.LittleEndian.PutUint64(frames[i].Bytes[:], uint64(i)<<8|1)
			mostOrdered = max(mostOrdered, c.frames.ordered)
		}
		if c.frames.refusals > 0 {
			t.Skip("the host gives no huge pages")
		}
		for i := range frames {
			if got := binary.LittleEndian.Uint64(frames[i].Bytes[:]); got>>8 != uint64(i) {
				t.Fatalf("round %d: page %d holds %#x", round, i, got)
			}
			c.Free(&frames[i])
		}
		var info unix.Stat_t
		if err := unix.Fstat(c.frames.file, &info); err != nil || mostOrdered == 0 || info.Blocks*512 > blockSize {
			t.Errorf("round %d: %d blocks were made ahead, and the host still backs %d bytes: %v", round, mostOrdered, info.Blocks*512, err)
		}
	}
}

func TestALargeProgramLeavesItsBlocksToTheNextUntilTheyLapse(t *testing.T) {
	c := NewCore(0, nil)
	defer c.Close()
	c.frames.wantsFile = true
	backed := func() int {
		var info unix.Stat_t
		if err := unix.Fstat(c.frames.file, &info); err != nil {
			t.Fatal(err)
		}
		return int(info.Blocks * 512 / blockSize)
	}
	run := func(blocks int, backwards bool) (numbers []uint32) {
		v, frames := c.NewView(nil), make([]Frame, blocks*blockPages)
		v.SetLarge()
		for n := range frames {
			i := n
			if backwards {
				i = len(frames) - 1 - n
			}
			if v.Alloc(&frames[i], uint64(i)*PageSize, true); *frames[i].Bytes != [PageSize]byte{} {
				t.Fatalf("page %d has the last program's bytes", i)
			}
			frames[i].Bytes[i%PageSize] = 1
		}
		v.End()
		for i := range frames {
			numbers = append(numbers, frames[i].number)
			c.Free(&frames[i])
		}
		return numbers
	}
	if first := run(4, false); backed() != 4 || !slices.Equal(first, run(4, true)) {
		t.Errorf("of 4 blocks the host backs %d, or the next program got others", backed())
	}
	if run(2*mostBequeathed, false); len(c.frames.bequeathed) != mostBequeathed {
		t.Errorf("%d blocks were kept", len(c.frames.bequeathed))
	}
	before := backed()
	c.runs += legacyRuns
	if c.attach(c.NewView(nil)); before-backed() != mostBequeathed {
		t.Errorf("the host backed %d blocks, and %d once the legacy had lapsed", before, backed())
	}
}
