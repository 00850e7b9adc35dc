package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// An inputFile is a stdin that is a regular file. Other commands share its offset: the next of a script, and any that run beside
// this one. So it is read as stdio would: ahead of the job, and what the job has not taken is given back in the end.
//
// Invariant: the offset never goes back over a byte that another command has read, unless the job has moved it to before where it began.
type inputFile struct {
	mu   sync.Mutex
	file *os.File
	// cursor is the file, or a position of this client's own: see goOnAfter.
	cursor    io.ReadSeeker
	locks     *fileLocks // are used only by the session's goroutine
	supplied  int64      // to the job, by all its clients
	inherited int64      // of that, by the earlier ones
	// aligned says that the job's positions are this file's: all that was supplied lies in it in one run, from origin on.
	aligned bool
	origin  int64
	// What lies between from and to has been read by this client alone.
	from, to  int64
	givenBack bool
	// dropped says that bytes which the job did not take could not be given back.
	dropped bool
}

var errGivenBack = errors.New("the job has ended")

func (f *inputFile) Read(b []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.givenBack {
		return 0, errGivenBack
	}
	n, err := f.cursor.Read(b)
	if n > 0 {
		now := f.offset()
		if now != f.to+int64(n) {
			f.from = now - int64(n)
		}
		f.to, f.supplied = now, f.supplied+int64(n)
		f.aligned = f.aligned && now == f.origin+f.supplied
	}
	return n, err
}

func (f *inputFile) offset() int64 {
	offset, _ := f.cursor.Seek(0, io.SeekCurrent) // it cannot fail on a regular file
	return offset
}

// giveBack is told how many bytes the job has taken in all.
func (f *inputFile) giveBack(taken int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch unread := min(f.supplied-taken, f.to-f.from); {
	case f.givenBack, taken == f.supplied:
	case f.aligned && f.offset() == f.origin+f.supplied:
		_, _ = f.cursor.Seek(taken-f.supplied, io.SeekCurrent)
	case unread > 0 && f.offset() == f.to:
		_, _ = f.cursor.Seek(-unread, io.SeekCurrent)
		f.dropped = unread < f.supplied-max(taken, f.inherited)
	default:
		f.dropped = f.supplied > max(taken, f.inherited)
	}
	if f.cursor != f.file && !f.givenBack && taken > f.inherited && f.offset() > describeInput(f.file).Offset {
		_, _ = f.file.Seek(f.offset(), io.SeekStart)
	}
	f.givenBack = true
}

var errDroppedInput = errors.New("another program read the job's input while the job did, and bytes that the job had been sent ahead went to neither: " +
	"do not trust what they made, and give each an input of its own")

// failure is not nil if bytes were skipped. f may be nil.
func (f *inputFile) failure() error {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dropped {
		return errDroppedInput
	}
	return nil
}

var errNotAligned = errors.New("the job moved about in its file, and this client has another input, or another command has read a part of it")

// piece reads at one of the job's positions, and leaves the offset alone.
func (f *inputFile) piece(offset, length int64) ([]byte, error) {
	if f == nil {
		return nil, errNotAligned
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.aligned {
		return nil, errNotAligned
	}
	return io.ReadAll(io.NewSectionReader(f.file, offset, length))
}

// pieceOfInput has the command fail if it cannot read one.
func (s *session) pieceOfInput(ctx context.Context, offset, length int64) message.Piece {
	data, err := s.inputFile.piece(offset, length)
	piece := message.Piece{Offset: offset, Bytes: data}
	if err != nil {
		piece.Failure = err.Error()
		s.input.update(ctx, func() { s.input.cutBy = piece.Failure })
	}
	return piece
}

// inspectInput answers an InspectOutput of stdin. The kernel asks only a client that has the job's file.
func (s *session) inspectInput(ctx context.Context, m message.InspectOutput) message.OutputState {
	state := message.OutputState{Stream: m.Stream, OfLock: m.Lock != nil}
	if m.Lock != nil {
		state.Obstacle, state.Errno = s.inputFile.locks.lock(*m.Lock)
		return state
	}
	piece := s.pieceOfInput(ctx, m.Position, int64(min(m.Length, message.PieceSize)))
	state.Known, state.Bytes = piece.Failure == "", piece.Bytes
	return state
}

// measureInput answers a Measure.
func (s *session) measureInput(ctx context.Context) {
	now := describeInput(s.job.Stdin)
	var stat unix.Stat_t
	if f := s.inputFile; f != nil {
		f.mu.Lock()
		now.Some = now.Size > f.offset()
		now.Regular = now.Regular && unix.Fstat(int(f.file.Fd()), &stat) == nil
		f.mu.Unlock()
	}
	if grown := s.input.measured(ctx, now, stat.Ctim.Nano()); grown {
		go s.input.run(ctx, s.inputFile, true)
	}
}

// goOnAfter has reads begin at the end of what the job has had. An offset that is at neither end of that may be where another
// command has got to. It then stays, unless the job takes bytes beyond it.
func (f *inputFile) goOnAfter(had *message.Extent) {
	end := had.Source.Offset + had.Length
	if found := f.offset(); found != had.Source.Offset && found != end {
		f.cursor = io.NewSectionReader(f.file, 0, math.MaxInt64)
	}
	_, _ = f.cursor.Seek(end, io.SeekStart)
}

// checkBeginning fails if a file no longer begins with what the job has had of it.
func checkBeginning(file *os.File, had *message.Extent) error {
	if had.Settled {
		return nil
	}
	var sum summer
	if _, err := io.Copy(&sum, io.NewSectionReader(file, had.Source.Offset, had.Length)); err != nil {
		return fmt.Errorf("reading the job's input: %w", err)
	}
	if sum.length != had.Length || sum.sum != had.Sum {
		return fmt.Errorf("stdin is a file of which the job has had %d bytes, and it no longer begins with those: "+
			"put them back, or give the input that is to follow them through a pipe", had.Length)
	}
	return nil
}

// A summer takes the Sum of what is written to it.
type summer struct {
	sum    message.Sum
	length int64
}

func (s *summer) Write(data []byte) (int, error) {
	s.sum, s.length = s.sum.With(data), s.length+int64(len(data))
	return len(data), nil
}

// measured tells the kernel how the file is now, and reports whether it has grown since its end was read.
func (in *input) measured(ctx context.Context, now message.Source, ctime int64) (grown bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	grown = in.ended && in.cutBy == "" && now.Regular && now.Some
	if grown {
		in.ended, in.endSent = false, false
	}
	in.link.send(ctx, message.Measured{Known: now.Regular, Size: now.Size, Mtime: now.Mtime, Ctime: ctime, More: !in.endSent})
	return grown
}
