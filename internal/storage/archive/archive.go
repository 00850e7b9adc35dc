// Package archive reads and writes the one format in which a chip's contents cross from a release to any later one.
//
// An archive is the line "rookery archive 1", and then a zstd stream of protobuf records, each after its length as a varint.
// archive.proto defines the records. To regenerate archive.pb.go, install protoc and run go generate.
package archive

//go:generate sh -c "go build -o protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go && protoc --plugin=./protoc-gen-go --go_out=paths=source_relative:. archive.proto && rm protoc-gen-go"

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	// Format is the one that this release writes. It reads all from 1 up to that.
	Format = 1
	magic  = "rookery archive "

	// maxRecord and maxWindow bound the memory that a reader needs, whatever it is given.
	maxRecord = 64 << 20
	maxWindow = 8 << 20
)

// A Sink takes records: pointers to the types that Record can hold.
type Sink interface {
	Put(record proto.Message) error
}

// A Writer is the Sink that writes an archive.
type Writer struct {
	stream *zstd.Encoder
	sum    hash.Hash
	order  grammar
}

// NewWriter begins an archive, which is not valid until Close.
func NewWriter(to io.Writer, header *Header) (*Writer, error) {
	if _, err := fmt.Fprintf(to, "%s%d\n", magic, Format); err != nil {
		return nil, err
	}
	stream, err := zstd.NewWriter(to, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		return nil, err
	}
	w := &Writer{stream: stream, sum: sha256.New()}
	return w, w.Put(header)
}

// Put refuses any record that a Reader would.
func (w *Writer) Put(record proto.Message) error {
	if err := w.order.accept(record); err != nil {
		return fmt.Errorf("the archive would not be valid: %w", err)
	}
	size, err := protodelim.MarshalTo(io.MultiWriter(w.stream, w.sum), wrap(record))
	if size > maxRecord {
		return fmt.Errorf("a record of %d bytes is more than the %d that an archive can hold", size, maxRecord)
	}
	return err
}

// Close ends the archive. It does not close what that is written to.
func (w *Writer) Close() error {
	return errors.Join(w.Put(&End{Sha256: w.sum.Sum(nil)}), w.stream.Close())
}

func wrap(record proto.Message) *Record {
	switch r := record.(type) {
	case *Header:
		return &Record{Kind: &Record_Header{r}}
	case *Entry:
		return &Record{Kind: &Record_Entry{r}}
	case *Data:
		return &Record{Kind: &Record_Data{r}}
	case *Job:
		return &Record{Kind: &Record_Job{r}}
	case *Output:
		return &Record{Kind: &Record_Output{r}}
	case *Folder:
		return &Record{Kind: &Record_Folder{r}}
	case *Change:
		return &Record{Kind: &Record_Change{r}}
	case *OutputFile:
		return &Record{Kind: &Record_OutputFile{r}}
	case *OutputEdit:
		return &Record{Kind: &Record_OutputEdit{r}}
	case *Whole:
		return &Record{Kind: &Record_Whole{r}}
	case *Use:
		return &Record{Kind: &Record_Use{r}}
	case *View:
		return &Record{Kind: &Record_View{r}}
	case *Outcome:
		return &Record{Kind: &Record_Outcome{r}}
	case *End:
		return &Record{Kind: &Record_End{r}}
	}
	panic(fmt.Sprintf("%T is no record", record))
}

// unwrap returns nil for a kind that this release does not know.
func unwrap(r *Record) proto.Message {
	m := r.ProtoReflect()
	field := m.WhichOneof(m.Descriptor().Oneofs().ByName("kind"))
	if field == nil {
		return nil
	}
	return m.Get(field).Message().Interface()
}
