package job

import "rookery/internal/kernel/job/message"

// What a client has sent ahead of a pipe or a file is still the host's, where another program may read it. spec/tenures is the model.
//
// Invariant: once that client is lost, the job reads such bytes only through another that has the same input, or if the lost one was
// its sole reader, or else the job fails.

const readStranded = "the job has read input that an earlier client had sent ahead, and had not taken from its pipe or file, so another program may have read " +
	"the same bytes: do not trust what they made, and give `rookery attach` the job's own input"

// isShared reports whether other programs may read the bytes that have been sent ahead.
func (in *input) isShared() bool {
	return (in.looksAhead() || in.offset.shared) && !in.sole && !in.final
}

// isWithheld reports whether a read must wait for a client, though its bytes may be here.
func (in *input) isWithheld() bool { return in.client == 0 && in.isShared() }

// stranded is the part of the stream that no client can take from the host any more.
type stranded struct {
	from, to int64
	read     bool
}

// leaveSource is for a new client.
func (in *input) leaveSource(next message.Source) {
	same := in.looksAhead() && next.Pipe == in.ahead.pipe || in.source.Regular && next.Continues(in.source)
	if from, to := in.offset.own+in.offset.others, in.endPosition(); in.isShared() && !same && from < to {
		in.stranded.from, in.stranded.to = from, to
	}
	in.source, in.sole = next, false
}

// pass follows a move of the job's in the stream.
func (s *stranded) pass(from, by int64) { s.read = s.read || max(from, s.from) < min(from+by, s.to) }
