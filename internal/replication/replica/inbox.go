package replica

import (
	"bytes"
	"slices"

	"rookery/internal/replication/channel"
)

// Grace and slack keep a slow chip alive, and whoever is paused at the wrong moments gets them too. So
// they count for nothing where a client could tell.
//
// Invariant: a client's input is proposed only when a majority has answered a roll call that began less
// than a lease before the input arrived. However late that answer is, it will do. So what is sent more than
// a lease into a cut waits for healing, on any host, and all else gets through on any network.

// maxWindowBytes bounds the messages of one window, unless there is only one.
const maxWindowBytes = 1 << 20

// inbox has the inputs that have been received and not yet proposed.
type inbox struct {
	n     *Node
	ready []input
	// quarantine holds the inputs of clients that no roll call covers yet, in order of arrival.
	quarantine []arrival
	// chunk has the payloads of the last few.
	chunk []byte
}

type arrival struct {
	input
	at int64
}

// keep copies a payload, for an input that is about to arrive.
func (b *inbox) keep(payload []byte) []byte {
	const chunkSize = 32 << 10
	if len(payload) > chunkSize/2 {
		return bytes.Clone(payload)
	}
	if len(b.chunk)+len(payload) > cap(b.chunk) {
		b.chunk = make([]byte, 0, min(chunkSize, 2*(cap(b.chunk)+len(payload))))
	}
	start := len(b.chunk)
	b.chunk = append(b.chunk, payload...)
	return slices.Clip(b.chunk[start:])
}

// recycle is called when the inputs that were taken are no longer used.
func (b *inbox) recycle() {
	if b.empty() {
		b.chunk = b.chunk[:0]
	}
}

// arrive queues an input for a window.
func (b *inbox) arrive(in input) {
	if in.from.IsClient() && (len(b.quarantine) > 0 || !b.n.majority.covers(b.n.now)) {
		b.quarantine = append(b.quarantine, arrival{in, b.n.now})
	} else {
		b.ready = append(b.ready, in)
	}
}

func (b *inbox) step() {
	for ; len(b.quarantine) > 0; b.quarantine = b.quarantine[1:] {
		first := &b.quarantine[0]
		if !b.n.majority.covers(first.at) {
			b.n.majority.witnesses.ask()
			return
		}
		b.ready, *first = append(b.ready, first.input), arrival{}
	}
}

// take returns the inputs of the next window. They are valid until the next arrives.
func (b *inbox) take() []input {
	count, size := 0, 0
	for ; count < len(b.ready) && size < maxWindowBytes; count++ {
		size += channel.Weight(b.ready[count].payload)
	}
	inputs := b.ready[:count]
	b.ready = b.ready[count:]
	if len(b.ready) == 0 {
		b.ready = inputs[:0]
	}
	return inputs
}

func (b *inbox) empty() bool { return len(b.ready)+len(b.quarantine) == 0 }
