package record

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/observe/insight"
	"rookery/internal/storage/image"
)

// Detail is what a job must tell, to be modelled on any chip.
const Detail = event.WithSamples | event.WithMessages

// A Writer writes a record as the job runs. It writes nothing until the job has told something. After a failure it only keeps that for Finish.
type Writer struct {
	out     io.Writer
	read    func(image.Hash) debug.Reader
	packer  *zstd.Encoder
	failure error

	next    frame
	size    int // of that, roughly
	written uint64

	files                     map[image.Hash]bool
	programs                  map[string]excerpt
	symbolBytes, programBytes int
}

// NewWriter begins the record of a job on a chip. read returns a reader of an immutable file.
func NewWriter(out io.Writer, d config.Description, program string, read func(image.Hash) debug.Reader) *Writer {
	w := &Writer{out: out, read: read, files: map[image.Hash]bool{{}: true}, programs: map[string]excerpt{}}
	d.Hosts, w.next.Start = nil, &start{Program: program}
	if w.next.Start.Chip, w.failure = json.Marshal(d); w.failure == nil {
		w.packer, w.failure = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	}
	return w
}

// Add takes the job's batches in order.
func (w *Writer) Add(b event.Batch) {
	const bytesOfAnEvent, bytesOfAMessage, bytesOfAFootprint = 128, 16, 2048
	kept := event.Batch{Events: slices.Clone(b.Events), Tables: b.Tables, Namings: b.Namings, Samples: b.Samples}
	for i := range kept.Events {
		e := &kept.Events[i]
		e.Texts = onlyPaths(e)
		w.size += bytesOfAnEvent + len(e.Program) + bytesOfAMessage*len(e.Messages) + bytesOfAFootprint*len(e.Footprints)
		for _, text := range e.Texts {
			w.size += len(text)
		}
	}
	for _, table := range b.Tables {
		w.size += len(table.Sections) + len(table.Table) + len(table.Names)
	}
	for _, s := range b.Samples {
		w.size += bytesOfAnEvent + len(s.Warmth) + len(s.Steps)
		for _, code := range s.Code {
			w.addFile(code.Place.Content)
		}
	}
	w.next.Batches, w.size = append(w.next.Batches, kept), w.size+bytesOfAnEvent
	w.flushIfFull()
}

// onlyPaths leaves out of a call's texts the data that it read or wrote, and a program's arguments and environment. The model needs none of them.
func onlyPaths(e *event.Event) (texts []string) {
	for _, letter := range []byte(event.Signature(e.Number)) {
		if n := len(texts); n < len(e.Texts) && letter == event.String {
			texts = append(texts, e.Texts[n])
		} else if n < len(e.Texts) && event.Quoted(letter) {
			texts = append(texts, "")
		}
	}
	return texts
}

func (w *Writer) addFile(content image.Hash) {
	if w.files[content] {
		return
	}
	w.files[content] = true
	if x := excerptOf(w.read(content)); w.symbolBytes+x.size() <= mostSymbolBytes {
		w.next.Files, w.symbolBytes, w.size = append(w.next.Files, file{content, x}), w.symbolBytes+x.size(), w.size+x.size()
		w.flushIfFull()
	}
}

// Keeping returns read, which now also keeps the symbols of each program that it is asked for.
func (w *Writer) Keeping(read func(path string) debug.Reader) func(string) debug.Reader {
	return func(path string) debug.Reader {
		reader := read(path)
		if _, kept := w.programs[path]; !kept && reader != nil {
			if x := excerptOf(reader); w.programBytes+x.size() <= mostProgramBytes {
				w.programs[path], w.programBytes = x, w.programBytes+x.size()
			}
		}
		return reader
	}
}

// Finish ends the record with the report of the run.
func (w *Writer) Finish(r *insight.Report) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	w.flush()
	w.next.End = &end{text, w.programs}
	w.flush()
	return w.failure
}

func (w *Writer) flushIfFull() {
	if w.size >= frameSize {
		w.flush()
	}
}

func (w *Writer) flush() {
	if w.failure == nil {
		w.failure = w.write(&w.next)
	}
	w.next, w.size = frame{}, 0
}

func (w *Writer) write(f *frame) error {
	var plain, out bytes.Buffer
	if err := gob.NewEncoder(&plain).Encode(f); err != nil {
		return err
	}
	packed := w.packer.EncodeAll(plain.Bytes(), nil)
	if size := max(plain.Len(), len(packed)); size > largestFrame {
		return fmt.Errorf("the job has told %d bytes at once, and a record's limit is %d", size, largestFrame)
	}
	if w.written == 0 {
		out.WriteString(magic)
	}
	out.Write(headerOf(packed, w.written))
	out.Write(packed)
	w.written++
	_, err := out.WriteTo(w.out)
	return err
}
