package job

import (
	"slices"

	"rookery/internal/kernel/job/message"
)

// mostExtents bounds the files that a job remembers. The first is never forgotten.
const mostExtents = 64

// extents are what a job has had of each regular file that its clients have had for stdin.
//
// Invariant: a client with such a file goes on at the end of its extent, by the job's count alone. Where the host's offset stands
// tells nothing, since a client that is lost has read ahead.
type extents struct {
	all []*message.Extent
	// present is that of the job's owner, or nil. resumed says that an earlier client has begun it.
	present *message.Extent
	resumed bool
}

// begin is for a new client.
func (e *extents) begin(source message.Source) {
	i := slices.IndexFunc(e.all, func(had *message.Extent) bool { return source.Continues(had.Source) })
	switch e.present, e.resumed = nil, i >= 0; {
	case e.resumed:
		e.present = e.all[i]
	case source.Regular:
		if len(e.all) == mostExtents {
			e.all = slices.Delete(e.all, 1, 2)
		}
		e.present = &message.Extent{Source: source}
		e.all = append(e.all, e.present)
	}
}

func (e *extents) add(data []byte) {
	if had := e.present; had != nil {
		had.Length, had.Sum = had.Length+int64(len(data)), had.Sum.With(data)
	}
}

// had is for message.Attached.
func (s *streams) had() *message.Extent {
	if !s.stdin.extents.resumed {
		return nil
	}
	had := *s.stdin.extents.present
	had.Settled = s.stdin.final || s.stdin.closed || s.file != nil && !s.stdin.other && s.file.mayBeRewritten()
	return &had
}
