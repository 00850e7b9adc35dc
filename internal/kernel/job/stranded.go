package job

import "rookery/internal/kernel/job/message"

// What a client has sent ahead of a pipe or a file is still the host's, where another program may read it. spec/tenures is the model.
//
// Invariant: once that client is lost, the job reads such bytes only through another that has the same input, from which no other program has taken them, or if the lost one was
// its sole reader, or else the job fails.

const readStranded = "the job has read input that an earlier client had not taken from its pipe or file, so another program may have read " +
	"the same bytes: do not trust what they made, and give `rookery attach` the job's own input before others read on"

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
	} else if found := in.overtakenAt(next); in.isShared() && from < found {
		in.stranded.from, in.stranded.to = from, found
	}
	in.source, in.sole = next, false
}

// overtakenAt is where a new client has found the offset of the job's file, as a position in the stream, if no client can have left it so far on. Otherwise it is 0.
func (in *input) overtakenAt(next message.Source) int64 {
	if had := in.extents.present; in.extents.resumed {
		if found := next.Offset - (had.Source.Offset + had.Length - in.earlier); found > in.offset.reach {
			return found
		}
	}
	return 0
}

// pass follows a move of the job's in the stream.
func (s *stranded) pass(from, by int64) { s.read = s.read || max(from, s.from) < min(from+by, s.to) }
