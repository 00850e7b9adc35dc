package fs

import (
	"slices"

	"rookery/internal/kernel/node"
)

// A file that is stored may be far larger than any memory, and grants of its pages would leave a record of each at its home. So another
// kernel reads it a stretch at a time. A stretch is part of the grant of the attributes, like the bytes of a small file.

const (
	// A stretch is twice as long as the last, while the file is read in order.
	leastStretch, mostStretch = 64 << 10, 1 << 20
	mostStretches             = 8
	// A file of up to mostCopied is granted page by page after all, once stretches have gone through it so many times.
	mostCopied, timesStreamed = 64 << 20, 2
)

// A stretch is some of a file's bytes, which end at End. Data is nil once the last of them has been read.
type stretch struct {
	Data        []byte
	End, Length int64
}

// streams reports whether other kernels are to read the file by stretches.
func (in *inode) streams() bool {
	return in.Size > smallFile && in.object != nil && in.object.HasStored() && !in.Mapped && (in.Size > mostCopied || int64(in.streamed) < timesStreamed*in.Size)
}

// readStretch returns all the bytes of a read, if this kernel has them.
func (s *state) readStretch(file node.Name, a *Attributes, offset int64, size int) ([]byte, bool) {
	st, end := s.stretches[file], min(offset+int64(size), a.Size)
	start := st.End - int64(len(st.Data))
	if offset >= end {
		return nil, true
	} else if offset < start || end > st.End {
		return nil, false
	}
	if end == st.End {
		s.stretches[file] = stretch{End: st.End, Length: st.Length}
	}
	return slices.Clip(st.Data[offset-start : end-start]), true
}

// nextStretch is how much to ask for.
func (s *state) nextStretch(file node.Name, offset int64, size int) int {
	if st := s.stretches[file]; offset > st.End-st.Length && offset <= st.End {
		return max(size, min(2*int(st.Length), mostStretch))
	}
	return max(size, leastStretch)
}

func (s *state) installStretch(file node.Name, data []byte, end int64) {
	if _, had := s.stretches[file]; !had && len(s.stretches) == mostStretches {
		clear(s.stretches)
	}
	s.stretches[file] = stretch{data, end, int64(len(data))}
}
