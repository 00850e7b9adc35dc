package client

import (
	"io"

	"rookery/internal/kernel/job/message"
)

// CarriedOutput returns a function that does to w what Attach would with one output of a job that came from an archive.
// Of start it needs OneOutput and OutputFiles.
func CarriedOutput(job Job, start message.Start, stream message.Stream, w io.Writer) func(message.Edit, []byte) error {
	s := &session{job: job, start: start, stranger: true, paired: job.OneOutput && openedTwice(job.Stdout, job.Stderr)}
	w = s.writerFor(stream, w, nil)
	return func(e message.Edit, data []byte) error {
		if e.Kind == message.NoEdit {
			return writeAll(w, data)
		}
		return applyEdit(w, e, data)
	}
}
