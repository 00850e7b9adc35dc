package job

import (
	"math"

	"rookery/internal/kernel/job/message"
)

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

// leaveSource is for a new client. last is the nonce of the one before.
func (in *input) leaveSource(next message.Source, left message.OffsetLeft, last uint64) {
	same := in.looksAhead() && next.Pipe == in.ahead.pipe || in.source.Regular && next.Continues(in.source)
	if from, to := in.offset.own+in.offset.others, in.endPosition(); in.isShared() && !same && from < to {
		in.stranded.from, in.stranded.to = from, to
	} else if in.isShared() && in.extents.resumed {
		in.judgeOffset(next.Offset, left, left.Nonce == last && last != 0)
	}
	in.source, in.sole = next, false
}

// judgeOffset strands what another program has read of the job's file, by where a new client has found the offset.
// noted says that the last client has told where it left that. Otherwise it may have made any call that it was sent.
func (in *input) judgeOffset(found int64, left message.OffsetLeft, noted bool) {
	o, had, s := &in.offset, in.extents.present, &in.stranded
	origin := had.Source.Offset + had.Length - in.earlier // of the stream, in the file
	from, furthest := o.own+o.others, o.reach
	if found -= origin; noted {
		furthest = left.Offset - origin
		s.read = s.read || left.Conflict || furthest < min(from, found)
	}
	switch {
	case from < found && (furthest < found || noted && left.Others != o.others):
		s.from, s.to = from, found
	case found < min(from, furthest) && noted && (in.pace.contended || left.Others != 0): // it is another description, and the job's own has a reader
		s.from, s.to = from, math.MaxInt64
	}
}

// pass follows a move of the job's in the stream.
func (s *stranded) pass(from, by int64) { s.read = s.read || max(from, s.from) < min(from+by, s.to) }
