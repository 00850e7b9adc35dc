package job

import (
	"slices"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

const (
	// sampleSize is how many bytes a mark keeps, for the next client to recognize the place by.
	sampleSize = 256
	// mostMarks bounds the reports that output causes before the client confirms one.
	mostMarks = 16
)

// lookahead is the state of a stdin whose unread bytes are still in the client's pipe. See message.Taken.
//
// Invariant: the client has consumed its pipe up to one of the marks. There is always one, and the last is the furthest
// position that the client may consume.
type lookahead struct {
	pipe  message.PipeID // zero if the client consumes what it sends
	marks []message.Mark
	claim *claim // that the client has yet to answer, or nil
}

func (l *lookahead) reported() int64 { return l.marks[len(l.marks)-1].Position }

// endPosition is the position of the next byte to arrive.
func (in *input) endPosition() int64 { return in.taken + int64(in.data.Len()) }

// setSource is for a new client. What came from any other pipe than its own stays the job's.
func (in *input) setSource(source message.Source) {
	in.typed = source.Typed
	if in.looksAhead() && source.Pipe == in.ahead.pipe && in.failure == "" {
		return
	}
	in.final = in.final || in.ended && (in.other || in.foreign || in.failure != "" || !source.Regular)
	in.ahead = lookahead{pipe: source.Pipe, marks: []message.Mark{{Position: in.endPosition()}}}
}

func (in *input) looksAhead() bool { return in.ahead.pipe != message.PipeID{} }

func (in *input) describeLookahead() message.Lookahead {
	return message.Lookahead{Taken: in.ahead.reported(), End: in.endPosition(), Marks: in.ahead.marks}
}

// markAt has no sample if the job has read past the position.
func (in *input) markAt(position int64) message.Mark {
	mark := message.Mark{Position: position}
	if position >= in.taken {
		rest := in.data.Bytes()[min(position-in.taken, int64(in.data.Len())):]
		mark.Sample = slices.Clone(rest[:min(len(rest), sampleSize)])
	}
	return mark
}

// extendSamples is given data that is about to be buffered.
func (in *input) extendSamples(data []byte) {
	for i := range in.ahead.marks {
		mark := &in.ahead.marks[i]
		if mark.Position+int64(len(mark.Sample)) == in.endPosition() {
			mark.Sample = append(mark.Sample, data[:min(len(data), sampleSize-len(mark.Sample))]...)
		}
	}
}

// report tells the client how far the job has read. While more than so many reports are unconfirmed, it does so only if
// the pipe's writer may need the room. The client's confirmation then brings the next report.
func (in *input) report(n *node.Node, unconfirmed int) {
	if !in.looksAhead() || in.client == 0 {
		return
	}
	position := in.taken - int64(in.activity.Held())
	news := position - in.ahead.reported()
	if news > 0 && (len(in.ahead.marks)-1 <= unconfirmed || in.data.Len() == 0 || news >= int64(n.Self().UnderWay()/4)) {
		in.ahead.marks = append(in.ahead.marks, in.markAt(position))
		n.TellClient(in.client, message.Taken{Position: position})
	}
}

// consumed takes the client's word for where its pipe now begins.
func (in *input) consumed(n *node.Node, position int64) {
	if !in.looksAhead() || position < in.ahead.marks[0].Position || position > in.endPosition() {
		return
	}
	marks := slices.DeleteFunc(in.ahead.marks, func(m message.Mark) bool { return m.Position < position })
	if len(marks) == 0 || marks[0].Position != position {
		marks = slices.Insert(marks, 0, in.markAt(position))
	}
	in.ahead.marks = marks
	in.report(n, 0)
}

// recall answers message.RecallInput. Bytes that the client may have consumed stay, even if a failed read has put them back.
func (in *input) recall(n *node.Node, m message.RecallInput) {
	if !in.looksAhead() || in.client == 0 {
		return
	}
	if in.pace.contended = in.pace.contended || m.Contended; in.ahead.claim != nil {
		in.ahead.claim.recall = &m
		return
	}
	position := max(in.taken, in.ahead.reported(), min(m.Consumed, in.endPosition()))
	kept := slices.Clone(in.data.Bytes()[:min(position-in.taken, int64(in.data.Len()))])
	in.data.Clear(n)
	in.data.Put(n, kept)
	for i := range in.ahead.marks {
		mark := &in.ahead.marks[i]
		mark.Sample = mark.Sample[:min(int64(len(mark.Sample)), position-mark.Position)]
	}
	if position > in.ahead.reported() {
		in.ahead.marks = append(in.ahead.marks, message.Mark{Position: position})
	}
	in.credit = 0
	n.TellClient(in.client, message.Taken{Position: position, Recalled: true})
	in.reopen()
}
