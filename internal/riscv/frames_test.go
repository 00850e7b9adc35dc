package riscv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestFramesAreZeroAndKeepTheirBytes(t *testing.T) {
	for _, inFile := range []bool{false, true} {
		c, r := NewCore(0, nil), rand.New(rand.NewPCG(7, 8))
		c.frames.wantsFile = inFile
		c.frames.grow()
		c.frames.touched = extentPages - 3000 // so that it goes on into a second extent
		frames := make([]Frame, 10_000)
		for step := range 100_000 {
			i := r.IntN(len(frames))
			if f := &frames[i]; f.Bytes == nil {
				if c.Alloc(f, true); *f.Bytes != [PageSize]byte{} {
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
		if c.frames.touched > extentPages-3000+len(frames) || inFile != (c.frames.inFile > 0) {
			t.Errorf("%d pages were touched, and %d are in a file", c.frames.touched, c.frames.inFile)
		}
		c.Close()
	}
}
