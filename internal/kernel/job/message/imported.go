package message

import "rookery/internal/codec"

// An imported job has finished on an earlier chip. Its kernel keeps it as numbered parts, which only clients can interpret.
//
//	client                            kernel
//	Import, PutPart..., EndImport ->
//	                              <-  Imported
//
//	GetPart                       ->
//	                              <-  Part, or Refused
//
// ListJobs and Kill treat it as any finished job. A client that has had it all discards it by Kill.

func init() { codec.Register(Import{}, PutPart{}, EndImport{}, Imported{}, GetPart{}, Part{}) }

// Import begins a job at its anchor.
type Import struct{ Job Job }

// PutPart adds a part to the job that the attachment has begun.
type PutPart struct{ Bytes []byte }

// PartSize is the most that a part should have.
const PartSize = 16 << 10

// EndImport makes that job visible. If the attachment ends first, the job is dropped.
type EndImport struct{}

// Imported answers EndImport.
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
