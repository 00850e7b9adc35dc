package backup

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// noteEnded tells the user, and whoever collects a job, that EndJobs has ended it, unless they have been told.
func noteEnded(j *archive.Job, outcome *archive.Outcome, say func(string)) {
	const note = "the job was ended by --end-jobs, when its chip was exported or upgraded"
	if !slices.Contains(asStrings(outcome.Notes), note) {
		say(fmt.Sprintf("job %d was ended, with status %d", j.Id, j.Status))
		outcome.Notes = append(outcome.Notes, []byte(note))
	}
}

// An endedSink passes records on, with that note for some jobs.
type endedSink struct {
	to    archive.Sink
	ended []message.JobID
	say   func(string)
	job   *archive.Job // the last
}

func (s *endedSink) Put(record proto.Message) error {
	switch r := record.(type) {
	case *archive.Job:
		s.job = r
	case *archive.Outcome:
		if slices.Contains(s.ended, message.JobID(s.job.GetId())) {
			noteEnded(s.job, r, s.say)
		}
	}
	return s.to.Put(record)
}
