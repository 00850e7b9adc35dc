package message

import (
	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

// An imported job has finished on an earlier chip. Its kernel keeps it as a file, which only clients can interpret. That is bounded by
// the disk like any other: an ordinary job writes it as RecordsName in its /job, and leaves that to the imported one.
//
//	client                            kernel
//	Import                        ->
//	KeepFiles, if it has a view   ->
//	                              <-  Imported
//	EndImport                     ->
//	                              <-  Imported
//
//	ReadRecords                   ->
//	Credit                       <->  that file, as for ReadView; or Refused, which may come at any time
//
//	GetProgress                   ->
//	                              <-  Progress, once no other attachment has that record
//	Progress                      ->
//	                              <-  Progress, which is empty
//
// ListJobs and Kill treat it as any finished job. A client that has had it all discards it by Kill.

func init() {
	codec.Register(Import{}, KeepFiles{}, EndImport{}, Imported{}, ReadRecords{}, GetProgress{}, Progress{})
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

// RecordsName is that of its archive.
const RecordsName = "job.archive"

// EndImport makes that job visible. If the attachment ends first, the job is dropped.
type EndImport struct {
	// Records is the job, at the same anchor, that has written its archive, and still runs.
	Records JobID
	// Images are those that the archive names. The chip needs them until the job is collected.
	Images []image.Hash
}

// Imported answers KeepFiles and EndImport.
type Imported struct{}

// ReadRecords makes the client the job's, in place of any that it has.
type ReadRecords struct {
	Job JobID
	// Peek leaves the job's client as it is.
	Peek bool
}

// GetProgress asks how far clients have got with some changes that imported jobs carry. All must ask the same kernel.
// Unless it peeks, the attachment has the record to itself until it ends.
type GetProgress struct {
	Key  ProgressKey
	Peek bool
}

// A ProgressKey names such changes. With a Job, it is asked for at that one's anchor, and only by its owner. Otherwise the Name has
// a random number, which only the records of the jobs that carry the changes give away.
type ProgressKey struct {
	Name string
	Job  JobID
}

// Progress is such a record, which only clients can interpret. From a client it replaces the one that the chip has.
type Progress struct{ Bytes []byte }
