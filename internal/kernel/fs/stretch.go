package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/tuning"
)

// A file that is stored may be far larger than any memory, and grants of its pages would leave a record of each at its home. So another
// kernel reads it a stretch at a time. So it does, once, with any large file that it reads in order, since it would have to save copies of
// pages in its checkpoints. See journal/bulk-reads.md.
//
// Invariant: a stretch is part of the grant of the attributes, like the bytes of a small file, and goes with that. So all that a kernel has
// of a file are of one version.

func init() { codec.Register((*fetchAhead)(nil)) }

const (
	// A stretch is as long as what has been read in order before it.
	leastStretch, mostStretch = 64 << 10, caps.MaxTransfer
	// From leastRun on, as much again is asked for ahead. All streams share so many times node.Core.UnderWay.
	leastRun, unreadWindows = 512 << 10, 4
	mostStreams             = 8
	// A file of up to mostCopied is granted page by page after all, once stretches have gone through it so many times.
	mostCopied, timesStreamed = 64 << 20, 2
	// A file that is not stored is read by stretches only if it has leastSkimmed. A kernel remembers the last mostSkimmed of those.
	leastSkimmed, mostSkimmed = 8 << 20, 64
)

// A stretch is some of a file's bytes, which end at end.
type stretch struct {
	data []byte
	end  int64
}

func (st stretch) start() int64 { return st.end - int64(len(st.data)) }

// A stream is a file that has been read in order from start on. Its last read began at at, and all before asked has been asked for.
type stream struct {
	start, at, asked int64
	stretches        []stretch
	// skims says that the file is not stored, and is read by stretches all the same.
	skims    bool
	underWay int
	arrivals node.Queue
}

// streams reports whether other kernels are to read the file by stretches.
func (in *inode) streams() bool {
	return in.Size > smallFile && in.object != nil && in.object.HasStored() && !in.Mapped && (in.Size > mostCopied || int64(in.streamed) < timesStreamed*in.Size)
}

// streamFor notes a read. It returns nil unless the attributes are granted, and the read is to use stretches.
func (s *state) streamFor(n *node.Node, file node.Name, a *Attributes, offset int64, size int) *stream {
	if !a.Streamed && (a.Size < leastSkimmed || !a.hasObject() || a.Mapped || a.Unfetched || file.Home == n.ID || a.Object.Home() == n.ID) {
		return nil
	}
	st, end := s.streams[file], min(offset+int64(size), a.Size)
	if st == nil {
		if len(s.streams) == mostStreams {
			clear(s.streams)
		}
		st = &stream{start: offset, at: offset, asked: offset}
		s.streams[file] = st
	}
	if offset < st.at || offset > st.asked {
		st.stretches = slices.DeleteFunc(st.stretches, func(had stretch) bool { return offset < had.start() || offset >= had.end })
		st.start, st.asked, st.skims = offset, offset, false
	}
	st.at = offset
	if !a.Streamed && !st.skims && offset-st.start >= leastRun && !slices.Contains(s.skimmed, file) && n.Switches.Use(tuning.Skimming) {
		if _, st.skims = vm.FirstMissing(n, a.Object, offset, end); st.skims {
			s.skimmed = append(s.skimmed[max(0, len(s.skimmed)+1-mostSkimmed):], file)
		}
	}
	if a.Streamed || st.skims {
		return st
	}
	st.asked, st.stretches = max(offset, end), nil
	return nil
}

// readStream returns all the bytes of a read, or ErrWait if they are on their way. Otherwise it says how many to ask for.
func (s *state) readStream(t *node.Task, st *stream, file Ref, fileSize int64, size int) (_ []byte, wanted int, _ error) {
	end, run := min(st.at+int64(size), fileSize), st.at-st.start
	if st.at >= end {
		return nil, 0, nil
	}
	if run >= leastRun {
		for until := min(end+min(run, unreadWindows*int64(t.Node.Self().UnderWay())/int64(len(s.streams))), fileSize); st.asked < until; st.asked += min(mostStretch, fileSize-st.asked) {
			st.underWay++
			t.Node.Spawn(&fetchAhead{stream: st, file: file, offset: st.asked})
		}
	}
	if data := st.gather(&s.buffer, end); data != nil {
		st.stretches = slices.DeleteFunc(st.stretches, func(had stretch) bool { return had.end <= end })
		st.asked = max(st.asked, end)
		return data, 0, nil
	}
	if run >= leastRun && st.underWay > 0 {
		return nil, 0, st.arrivals.Wait(t)
	}
	wanted = max(size, int(min(max(run, leastStretch), mostStretch)))
	st.asked = max(st.asked, st.at+min(int64(wanted), fileSize-st.at))
	return nil, wanted, nil
}

// gather returns the bytes from at up to end, or nil if any are missing. It uses the buffer only if they are in several stretches.
func (st *stream) gather(buffer *[]byte, end int64) []byte {
	parts := make([][]byte, 0, 8)
	for at := st.at; at < end; {
		i := slices.IndexFunc(st.stretches, func(had stretch) bool { return had.start() <= at && at < had.end })
		if i < 0 {
			return nil
		}
		had := st.stretches[i]
		parts, at = append(parts, had.data[at-had.start():min(end, had.end)-had.start()]), had.end
	}
	if len(parts) == 1 {
		return slices.Clip(parts[0])
	}
	*buffer = slices.Grow((*buffer)[:0], int(end-st.at))
	for _, part := range parts {
		*buffer = append(*buffer, part...)
	}
	return slices.Clip(*buffer)
}

// installStretch keeps one only if a reader is still on its way there.
func (s *state) installStretch(file node.Name, got stretch) {
	st := s.streams[file]
	if st == nil || got.end <= st.at || got.start() >= st.asked {
		return
	}
	covered := func(had stretch) bool { return got.start() <= max(had.start(), st.at) && had.end <= got.end }
	st.stretches = append(slices.DeleteFunc(st.stretches, covered), got)
}

// fetchAhead asks for a stretch that nobody needs yet. If that fails, so does the reader's own request.
type fetchAhead struct {
	stream *stream
	file   Ref
	offset int64
	ask    node.Ask
}

func (f *fetchAhead) Serve(t *node.Task) (any, error) {
	request := &fetchAttributes{File: f.file, Want: wantContent, Offset: f.offset, Size: mostStretch, Stretch: true}
	if _, err := part.Of(t.Node).askGrant(t, &f.ask, request); err == node.ErrWait {
		return nil, err
	}
	f.stream.underWay--
	f.stream.arrivals.WakeAll()
	return nil, nil
}
