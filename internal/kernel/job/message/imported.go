package message

import (
	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

// An imported job has finished on an earlier chip. Its kernel keeps it as numbered parts, which only clients can interpret.
//
//	client                            kernel
//	Import                        ->
//	KeepFiles, if it has a view   ->
//	                              <-  Imported
//	PutPart..., EndImport         ->
//	                              <-  Imported
//
//	GetPart                       ->
//	                              <-  Part, or Refused
//
//	GetProgress                   ->
//	                              <-  Progress, once no other attachment has that record
//	Progress                      ->
//	                              <-  Progress, which is empty
//
// ListJobs and Kill treat it as any finished job. A client that has had it all discards it by Kill.

func init() {
	codec.Register(Import{}, KeepFiles{}, PutPart{}, EndImport{}, Imported{}, GetPart{}, Part{}, GetProgress{}, Progress{})
}

// Import begins a job at its anchor.
type Import struct{ Job Job }

// KeepFiles gives the job that the attachment has begun the files of another, which still runs at the same anchor.
type KeepFiles struct {
	Of JobID
	// User is the one that `cp` acts as.
	User string
	View View
}

// PutPart adds a part to the job that the attachment has begun.
type PutPart struct{ Bytes []byte }

// PartSize is the most that a part should have.
const PartSize = 16 << 10

// EndImport makes that job visible. If the attachment ends first, the job is dropped.
type EndImport struct {
	// Images are those that its parts name. The chip needs them until the job is collected.
	Images []image.Hash
}

// Imported answers KeepFiles and EndImport.
type Imported struct{}

// GetPart asks for a part. Whoever asks for part 0 becomes the job's client, in place of any that it has.
type GetPart struct {
	Job   JobID
	Index int
	// Peek leaves the job's client as it is.
	Peek bool
}

// Part answers GetPart. Count is how many parts the job has.
type Part struct {
	Bytes []byte
	Count int
}

// GetProgress asks how far clients have got with some changes that imported jobs carry. All must ask the same kernel.
// Unless it peeks, the attachment has the record to itself until it ends.
type GetProgress struct {
	Key  string
	Peek bool
}

// Progress is such a record, which only clients can interpret. From a client it replaces the one that the chip has.
type Progress struct{ Bytes []byte }
