package client

import (
	"io"
	"os"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

// openedTwice reports whether two outputs that are one file write at offsets of their own, as after `>f 2>f`.
func openedTwice(stdout, stderr io.Writer) bool {
	first, second := describeOutput(stdout, nil), describeOutput(stderr, nil)
	return first != nil && second != nil && !(first.Appends && second.Appends) && !hostfile.ShareOffset(stdout.(*os.File), stderr.(*os.File))
}

// An outputPair is two such outputs. They may overwrite each other, so one goroutine writes both, in the job's order.
type outputPair struct {
	writers [message.Streams]io.Writer
	current message.Stream
}

func (p *outputPair) Write(data []byte) (int, error) { return p.writers[p.current].Write(data) }

func (p *outputPair) edit(e message.Edit, data []byte) error {
	return applyEdit(p.writers[p.current], e, data)
}

// writerOf returns w, unless that is an outputPair.
func writerOf(w io.Writer, stream message.Stream) io.Writer {
	if p, isPair := w.(*outputPair); isPair {
		return p.writers[stream]
	}
	return w
}

// turnTo returns the step by which an outputPair goes on with another stream.
func turnTo(w io.Writer, stream message.Stream) func() {
	return func() {
		if p, isPair := w.(*outputPair); isPair {
			p.current = stream
		}
	}
}
