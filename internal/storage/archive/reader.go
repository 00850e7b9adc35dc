package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
)

// The reasons why an archive is refused.
var (
	ErrNotArchive = errors.New("it is not an archive that `rookery export` has written")
	ErrDamaged    = errors.New("the archive is damaged or incomplete")
	ErrTooNew     = errors.New("the archive needs a later release of rookery")
)

// A Reader gives an archive's records. Each has been checked for its place and form, but
// they are known to be those that were written only once Next has returned io.EOF.
type Reader struct {
	Header *Header
	// Sum tells the archive from any other. It is set at the end.
	Sum []byte

	source *watchedReader
	stream *bufio.Reader
	sum    hash.Hash
	order  grammar
	buffer []byte
}

// NewReader reads the header.
func NewReader(from io.Reader) (*Reader, error) {
	source := &watchedReader{from: from}
	raw := bufio.NewReaderSize(source, 256<<10)
	if err := readFormat(raw); err != nil {
		return nil, err
	}
	// With no concurrency the decoder starts no goroutine, and so needs no Close.
	stream, err := zstd.NewReader(raw, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
	if err != nil {
		return nil, err
	}
	r := &Reader{source: source, stream: bufio.NewReader(stream), sum: sha256.New()}
	first, err := r.Next()
	if err != nil {
		return nil, err
	}
	r.Header = first.(*Header) // the grammar allows nothing else
	for _, feature := range r.Header.RequiredFeatures {
		if feature != FeatureVolumes && feature != FeatureViews {
			return nil, fmt.Errorf("%w: it was written by %q, and requires the feature %q", ErrTooNew, r.Header.WrittenBy, feature)
		}
	}
	return r, nil
}

func readFormat(raw *bufio.Reader) error {
	line, err := raw.ReadSlice('\n')
	if err != nil && err != io.EOF && err != bufio.ErrBufferFull {
		return err
	}
	number, isArchive := strings.CutPrefix(string(line), magic)
	format, err := strconv.Atoi(strings.TrimSuffix(number, "\n"))
	switch {
	case !isArchive:
		return ErrNotArchive
	case err != nil || format < 1:
		return ErrDamaged
	case format > Format:
		return fmt.Errorf("%w: it has format %d, and this one reads formats up to %d", ErrTooNew, format, Format)
	}
	return nil
}

// Next returns the next record after the header. In place of the End it returns io.EOF.
func (r *Reader) Next() (proto.Message, error) {
	sumBefore := r.sum.Sum(nil)
	record, err := r.decode()
	if err == nil {
		err = r.order.accept(record)
	}
	if end, isEnd := record.(*End); isEnd && err == nil {
		err = r.checkEnd(end, sumBefore)
		if err == nil {
			r.Sum = end.Sha256
			return nil, io.EOF
		}
	}
	switch {
	case err == nil:
		return record, nil
	case r.source.failure != nil:
		return nil, r.source.failure
	}
	return nil, fmt.Errorf("%w: %v", ErrDamaged, err)
}

// A watchedReader remembers a failure to read, which is no damage to the archive.
type watchedReader struct {
	from    io.Reader
	failure error
}

func (r *watchedReader) Read(into []byte) (int, error) {
	size, err := r.from.Read(into)
	if err != nil && err != io.EOF {
		r.failure = err
	}
	return size, err
}

func (r *Reader) decode() (proto.Message, error) {
	size, err := binary.ReadUvarint(r.stream)
	if err != nil {
		return nil, err
	}
	if size > maxRecord {
		return nil, fmt.Errorf("a record claims %d bytes, and %d is the most", size, maxRecord)
	}
	r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(r.stream, r.buffer); err != nil {
		return nil, err
	}
	r.sum.Write(binary.AppendUvarint(nil, size))
	r.sum.Write(r.buffer)
	record := new(Record)
	if err := proto.Unmarshal(r.buffer, record); err != nil {
		return nil, err
	}
	return unwrap(record), nil
}

func (r *Reader) checkEnd(end *End, sum []byte) error {
	if !bytes.Equal(end.Sha256, sum) {
		return errors.New("its SHA-256 is wrong")
	}
	switch _, err := r.stream.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return errors.New("there is more after its end")
	default:
		return err
	}
}

// CopyTo gives a sink all remaining records, and so checks the whole archive. A nil sink drops them.
func (r *Reader) CopyTo(sink Sink) error {
	for {
		record, err := r.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil && sink != nil {
			err = sink.Put(record)
		}
		if err != nil {
			return err
		}
	}
}
