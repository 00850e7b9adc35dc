package foldermsg

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// Between hosts each byte of a Change crosses its gateway's network five times or more: from the file's home, to the keepers in an entry
// and in a checkpoint, and to the server. So the home packs it, and only the server unpacks it. See journal/waves.md.

// leastPacked is the shortest Data that is worth it.
const leastPacked = 1 << 10

// These fail only for options that are wrong. What the packer makes depends on nothing but its input and the build.
var (
	packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(MostData),
		zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
)

// Pack compresses Data, if that helps.
func (c *Change) Pack() {
	if len(c.Data) < leastPacked {
		return
	}
	if packed := packer.EncodeAll(c.Data, nil); len(packed) < len(c.Data)/8*7 {
		c.Data, c.Saved = packed, len(c.Data)-len(packed)
	}
}

// Unpacked undoes Pack. Only kernels pack, and logs and frames have checksums, so bytes that make no sense are a bug.
func (c Change) Unpacked() Change {
	if c.Saved == 0 {
		return c
	}
	data, err := unpacker.DecodeAll(c.Data, make([]byte, 0, c.Length()))
	if err != nil {
		panic(fmt.Sprintf("cannot unpack the bytes for %s: %v", c.File.Path, err))
	}
	c.Data, c.Saved = data, 0
	return c
}

// Length is that of Data when it is not packed.
func (c *Change) Length() int { return len(c.Data) + c.Saved }
