package chipfiles

import (
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

func TestNoKernelGetsMoreFilesThanItTakes(t *testing.T) {
	const small, big = 16 << 20, 256 << 20
	for _, c := range []struct {
		memory      []uint64
		files, used int
	}{
		{[]uint64{big, big, big}, 55_000, 3},
		{[]uint64{small, big, small, big}, 55_000, 2},
		{[]uint64{small, big, small, big}, 270_000, 4},
		{[]uint64{small, small, small}, 23_000, 3},
	} {
		s, made, at := NewSpread(c.memory, c.files), make([]uint64, len(c.memory)), 0
		for i := range c.files {
			entry := &archive.Entry{Mode: abi.S_IFREG}
			if i%1000 == 0 {
				entry.Mode = abi.S_IFDIR
			}
			if kernel, moves := s.place(entry); moves {
				at = kernel
			}
			if made[at]++; made[at]*memoryPerFile > c.memory[at] {
				t.Fatalf("with %v, kernel %d is full at file %d of %d", c.memory, at, i, c.files)
			}
		}
		if used := len(slices.DeleteFunc(slices.Clone(made), func(n uint64) bool { return n == 0 })); used != c.used {
			t.Errorf("with %v, the kernels have %v files", c.memory, made)
		}
	}
}

func TestNoKernelGetsMoreAttributesThanItTakes(t *testing.T) {
	const files, size = 36_000, 1000
	memory := []uint64{128 << 20, 96 << 20, 96 << 20}
	s, taken := NewSpread(memory, files), make([]uint64, len(memory))
	for i := range files {
		kernel, _ := s.place(&archive.Entry{Mode: abi.S_IFREG, Xattrs: []*archive.Xattr{{Value: make([]byte, size)}}})
		if taken[kernel] += size + attributeOverhead; taken[kernel] > memory[kernel]/4 {
			t.Fatalf("kernel %d is full at file %d", kernel, i)
		}
	}
}
