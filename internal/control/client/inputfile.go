package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"rookery/internal/kernel/job/message"
)

// An inputFile is a stdin that is a regular file. It is sent ahead by position, which leaves alone the offset that other commands share.
type inputFile struct {
	file *os.File
	next atomic.Int64 // the position of the next byte to be sent
	// aligned says that the job's positions are this file's.
	aligned bool
	// These are used only by the session's goroutine. The offset is nil if the job makes DescriptorCalls.
	offset *inputOffset
	locks  *fileLocks
	// left is what the slip has. That is nil unless the job can have another client.
	slip *slip
	left message.OffsetLeft
}

// newInputFile takes a nil greeting for the client that has started the job. sameFile is as input.inherit reports it.
func newInputFile(file *os.File, first message.Source, greeting *message.Attached, sameFile bool) *inputFile {
	f := &inputFile{file: file, aligned: sameFile, locks: newFileLocks(file, os.O_RDONLY)}
	f.offset = &inputOffset{file: file, origin: first.Offset, at: first.Offset, joined: greeting == nil}
	next := first.Offset
	if greeting != nil {
		begin, sent := describeInput(file).Offset, greeting.Lookahead.End
		if next = begin; greeting.Had != nil {
			begin, next, sent = greeting.Had.Source.Offset, greeting.Had.Source.Offset+greeting.Had.Length, greeting.EarlierInput
		}
		if !sameFile {
			f.offset.origin, f.offset.floor, f.offset.at = next-sent, begin, begin
		}
	}
	f.next.Store(next)
	return f
}

// noteOffset follows each move. If this client is killed in between, its move passes for another program's, and never the other way.
func (f *inputFile) noteOffset(nonce uint64) {
	o := f.offset
	if now := (message.OffsetLeft{Nonce: nonce, Offset: o.at, Others: o.others, Conflict: o.conflict}); f.slip != nil && o.joined && now != f.left {
		f.left = now
		f.slip.write(now)
	}
}

func (f *inputFile) close() {
	if f.locks.close(); f.slip != nil {
		f.slip.file.Close()
	}
}

func (f *inputFile) Read(b []byte) (int, error) {
	n, err := f.file.ReadAt(b, f.next.Load())
	f.next.Add(int64(n))
	return n, err
}

// failure is not nil if bytes were skipped or repeated. f may be nil.
func (f *inputFile) failure() error {
	if f != nil && f.offset != nil && f.offset.conflict {
		return errSharedInput
	}
	return nil
}

func (s *session) moveOffset(ctx context.Context, m message.MoveOffset) {
	if f := s.inputFile; f != nil && f.offset != nil {
		var answer message.OffsetMoved
		made := s.onInput.use(func() {
			if f.offset.follow(m.Own); m.Call != nil {
				answer = f.offset.call(*m.Call)
			}
			f.noteOffset(s.nonce)
		})
		if made && m.Call != nil {
			answer.Alone = s.input.solitude.afterCall()
			s.link.send(ctx, answer)
		}
	}
}

var errNotAligned = errors.New("the job moved about in its file, and this client has another input, or another command has read a part of it")

// piece reads at one of the job's positions, and leaves the offset alone.
func (f *inputFile) piece(offset, length int64) ([]byte, error) {
	if f == nil || !f.aligned {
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
	if len(m.Attributes) > 0 {
		for _, e := range m.Attributes {
			state.Errno = cmp.Or(state.Errno, errnoOf(setAttribute(s.inputFile.file, e)))
		}
		return state
	}
	piece := s.pieceOfInput(ctx, m.Position, int64(min(m.Length, message.PieceSize)))
	state.Known, state.Bytes = piece.Failure == "", piece.Bytes
	return state
}

// measureInput answers a Measure.
func (s *session) measureInput(ctx context.Context) {
	now := describeInput(s.job.Stdin)
	var attributes message.Attributes
	if f := s.inputFile; f != nil {
		var err error
		attributes, err = attributesOf(f.file)
		now.Some, now.Regular = now.Size > f.next.Load(), now.Regular && err == nil
	}
	if grown := s.input.measured(ctx, now, attributes); grown {
		go s.input.run(ctx, s.inputFile, true)
	}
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
func (in *input) measured(ctx context.Context, now message.Source, attributes message.Attributes) (grown bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	grown = in.ended && in.cutBy == "" && now.Regular && now.Some
	if grown {
		in.ended, in.endSent = false, false
	}
	in.link.send(ctx, message.Measured{Known: now.Regular, Size: now.Size, Attributes: attributes, More: !in.endSent})
	return grown
}
