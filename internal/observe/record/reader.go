package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"rookery/internal/control/chip/config"
	"rookery/internal/observe/insight"
)

// A Record is one whose checksums are right.
type Record struct {
	// Chip is the one that the job ran on, and Run its report there.
	Chip config.Description
	Run  insight.Report

	in       *io.SectionReader
	unpacker *zstd.Decoder
	program  string
	programs map[string]excerpt
}

var errCutShort = errors.New("the record is cut short: its job did not end, or it was not copied whole")

func damaged(why any) error { return fmt.Errorf("the record is damaged: %v", why) }

// Open checks all of a record of so many bytes. That takes about as long as to read it.
func Open(in io.ReaderAt, size int64) (*Record, error) {
	line := make([]byte, len(magic))
	n, err := in.ReadAt(line, 0)
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case n > 0 && n < len(magic) && strings.HasPrefix(magic, string(line[:n])):
		return nil, errCutShort
	case !bytes.HasPrefix(line, []byte(magicStart)):
		return nil, errors.New("it is not a record: make one with `rookery run --record FILE`")
	case string(line) != magic:
		return nil, errors.New("the record is damaged, or a later release of Rookery has written it")
	}
	r := &Record{in: io.NewSectionReader(in, 0, size)}
	if r.unpacker, err = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestFrame), zstd.WithDecoderConcurrency(1)); err != nil {
		return nil, err
	}
	var first, last []byte
	for packed, err := range r.packedFrames() {
		if err != nil {
			return nil, err
		}
		if last = packed; first == nil {
			first = slices.Clone(packed)
		}
	}
	if first == nil {
		return nil, errCutShort
	}
	return r, r.takeEnds(first, last)
}

func (r *Record) takeEnds(first, last []byte) error {
	begins, errFirst := r.unpack(first)
	ends, errLast := r.unpack(last)
	switch {
	case errFirst != nil || errLast != nil:
		return cmp.Or(errFirst, errLast)
	case begins.Start == nil:
		return damaged("it has no start")
	case ends.End == nil:
		return errCutShort
	}
	r.program, r.programs = begins.Start.Program, ends.End.Programs
	if err := cmp.Or(json.Unmarshal(begins.Start.Chip, &r.Chip), json.Unmarshal(ends.End.Report, &r.Run), r.Chip.Check()); err != nil {
		return damaged(err)
	}
	return nil
}

// packedFrames gives each frame as it is in the file, until the next.
func (r *Record) packedFrames() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var packed []byte
		for at, number := int64(len(magic)), uint64(0); at < r.in.Size(); at, number = at+headerSize+int64(len(packed)), number+1 {
			var err error
			if packed, err = r.readFrame(packed, at, number); !yield(packed, err) || err != nil {
				return
			}
		}
	}
}

func (r *Record) readFrame(buffer []byte, at int64, number uint64) ([]byte, error) {
	var header [headerSize]byte
	if at+headerSize > r.in.Size() {
		return nil, errCutShort
	} else if _, err := r.in.ReadAt(header[:], at); err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(header[:]))
	if size == 0 || size > largestFrame {
		return nil, damaged(fmt.Sprintf("the part at byte %d claims %d bytes, and must have from 1 to %d", at, size, largestFrame))
	} else if at+headerSize+size > r.in.Size() {
		return nil, errCutShort
	}
	packed := slices.Grow(buffer[:0], int(size))[:size]
	if _, err := r.in.ReadAt(packed, at+headerSize); err != nil {
		return nil, err
	}
	if !bytes.Equal(header[:], headerOf(packed, number)) {
		return nil, damaged(fmt.Sprintf("the part at byte %d fails its checksum", at))
	}
	return packed, nil
}

func (r *Record) unpack(packed []byte) (*frame, error) {
	plain, err := r.unpacker.DecodeAll(packed, nil)
	f := new(frame)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(plain)).Decode(f)
	}
	if err != nil {
		return nil, damaged(err)
	}
	return f, nil
}
