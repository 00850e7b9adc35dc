package message

import (
	"fmt"
	"strings"

	"rookery/internal/codec"
)

// Any number of attachments may read a job's output beside its client.
//
//	ReadLog  ->
//	Credit  <->  Data, with its Offset in the stream
//	         <-  LogEnded, or Refused

func init() { codec.Register(ReadLog{}, LogBlocked{}, LogEnded{}, FindJob{}, JobID(0)) }

// ReadLog asks for what is kept of a job's output, within a Window of credit.
type ReadLog struct {
	Job  JobID
	From [Streams]int64
	// Follow goes on until the job has ended.
	Follow bool
}

// LogBlocked tells a reader who follows, and has had everything, that the job has become Blocked.
type LogBlocked struct {
	// Full says that the cause is its kept output, and not a call that needs the file behind a stream.
	Full bool
	// Folders says instead that it has ended, and that its changes have yet to reach its folders.
	Folders bool
	// Server says instead that it waits for the server of a folder.
	Server bool
}

// LogEnded says how long the streams were.
type LogEnded struct{ Length [Streams]int64 }

// FindJob asks any kernel for the JobID of the job that has a name.
type FindJob struct{ Name string }

// CheckJobName fails for what cannot name a job.
func CheckJobName(name string) error {
	if name != "" && strings.Trim(name, "0123456789") == "" {
		return fmt.Errorf("%q cannot name a job, since it looks like an id: add a letter", name)
	}
	return checkName(name, "job")
}
