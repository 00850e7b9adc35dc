package job

import "rookery/internal/kernel/job/message"

// extents say what a job has had of the regular files that its clients have had for stdin.
//
// Invariant: a client with the file that the job's latest input is from goes on at the end of that extent, by the job's count alone.
// Where the host's offset stands tells nothing, since a client that is lost has read ahead. Only after --detach is it believed.
type extents struct {
	// present is that of the job's owner, and latest that of the last client to send anything, or else of the first. Either may be nil.
	present, latest *message.Extent
	// unread is that of a client that has only detached, until another resumes it. Nothing of it has been read ahead.
	unread *message.Extent
	// resumed says that an earlier client has begun the present one.
	begun, resumed bool
}

// begin is for a new client.
func (e *extents) begin(source message.Source, detaches bool) {
	for _, had := range []*message.Extent{e.latest, e.present} {
		if e.resumed = had != nil && source.Continues(had.Source) && (had != e.unread || source.Offset == had.Source.Offset); e.resumed {
			e.present, e.unread = had, nil
			return
		}
	}
	if e.present = nil; source.Regular {
		e.present = &message.Extent{Source: source}
	}
	if detaches {
		e.unread = e.present
	}
	if !e.begun {
		e.begun, e.latest = true, e.present
	}
}

func (e *extents) add(data []byte) {
	if len(data) > 0 {
		e.latest = e.present
	}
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
