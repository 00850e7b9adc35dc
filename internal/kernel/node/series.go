package node

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/machine"
)

// Processes that one kernel sends to another, one after the other, are mostly alike: they have the same program,
// arguments and limits, and pages from the same parent. So a notice in a series is sent as a delta against the one
// before. That needs no protocol, since messages arrive once and in order.
//
// Invariant: when a delta arrives, its receiver has the message that it was made against. A kernel has one series
// at a time, and tells the receiver when it ends, so that no kernel keeps a message for each of the others.

// series is what the ends of the series keep.
type series struct {
	to       ID
	sent     []byte // empty if there is no series
	received map[ID][]byte
	lapses   int64 // when the series ends if nothing follows, or 0 if no seriesLapse is running

	spare []byte `codec:"-"`
}

// longestInSeries bounds what is kept, and lets a position fit in 16 bits.
const longestInSeries = 32 << 10

// TellInSeries is Tell, for one of many like notices to another kernel.
func (n *Node) TellInSeries(to ID, notice Notice) {
	s, b := &n.series, n.encode(header{kind: kindNotice}, notice, notice)
	if len(b) > longestInSeries {
		n.sendEncoded(to, b)
		return
	}
	if s.to != to && len(s.sent) > 0 {
		n.endSeries(notice)
	}
	if s.lapses == 0 {
		n.Spawn(seriesLapse{})
	}
	s.lapses = n.Now() + longestGapInSeries
	s.spare = appendDelta(append(s.spare[:0], byte(kindDelta)<<1), s.sent, b)
	s.to, s.sent = to, append(s.sent[:0], b...)
	n.sendEncoded(to, s.spare)
}

func (n *Node) endSeries(cause any) {
	s := &n.series
	n.count(cause)
	n.transmit(machine.Peer(s.to), []byte{byte(kindDelta)<<1 | 1})
	if !failpoint.On(failpoint.KeepEndedSeries) {
		s.sent = s.sent[:0]
	}
}

// A seriesLapse ends a series that has fallen silent. Its last message may name files of the store, which a census would keep.
type seriesLapse struct{}

const longestGapInSeries = Second / 2

func init() { codec.Register(seriesLapse{}) }

func (l seriesLapse) Serve(t *Task) (any, error) {
	s := &t.Node.series
	if t.Node.Now() < s.lapses {
		return nil, t.WakeAt(s.lapses)
	}
	s.lapses = 0
	t.Node.endSeries(l)
	return nil, nil
}

// receiveDelta is given the next of a series, or its end.
func (n *Node) receiveDelta(from ID, delta []byte, ends bool) {
	s := &n.series
	if ends {
		if last := s.received[from]; cap(last) > cap(s.spare) {
			s.spare = last
		}
		delete(s.received, from)
		return
	}
	last := s.received[from]
	b := applyDelta(slices.Grow(s.spare[:0], len(last)+len(delta)), last, delta)
	s.received[from], s.spare = b, last
	if failpoint.On(failpoint.DeltaAgainstFirst) && last != nil {
		s.received[from], s.spare = last, nil
	}
	n.receive(from, b)
}

// A delta is a list of steps. Each has a count of literal bytes, those bytes, a count of bytes to copy from the old
// message, and how far these lie from where the last copy would have gone on to by now. A library's dictionary would
// do the same, but its tables are ten times the size of these messages, and are never in the processor's caches.

// A deltaIndex finds the words of the old message that lie at multiples of eight.
type deltaIndex [1 << deltaIndexBits]uint16

const deltaIndexBits = 10

func (x *deltaIndex) place(word uint64) *uint16 {
	return &x[word*0x9e3779b97f4a7c15>>(64-deltaIndexBits)]
}

func appendDelta(delta, old, b []byte) []byte {
	var index deltaIndex
	for at := 0; at+8 <= len(old); at += 8 {
		*index.place(binary.LittleEndian.Uint64(old[at:])) = uint16(at)
	}
	for done, shift := 0, 0; ; {
		at, from, size := index.nextCopy(old, b, done, shift)
		delta = append(binary.AppendUvarint(delta, uint64(at-done)), b[done:at]...)
		delta = binary.AppendVarint(binary.AppendUvarint(delta, uint64(size)), int64(from-at-shift))
		if size == 0 {
			return delta
		}
		done, shift = at+size, from-at
	}
}

// nextCopy finds bytes of b, from done on, that old has too. It looks for b[at] first at old[at+shift]. If there are none, size is 0.
func (x *deltaIndex) nextCopy(old, b []byte, done, shift int) (at, from, size int) {
	// Its steps grow while it finds nothing. They are odd, so that some meet the index.
	for at = done; at+8 <= len(b) && len(old) >= 8; at += 1 + (at-done)/32*2 {
		word := binary.LittleEndian.Uint64(b[at:])
		if from = at + shift; from+8 > len(old) || word != binary.LittleEndian.Uint64(old[from:]) {
			if from = int(*x.place(word)); word != binary.LittleEndian.Uint64(old[from:]) {
				continue
			}
		}
		size = commonPrefix(b[at:], old[from:])
		for at > done && from > 0 && b[at-1] == old[from-1] {
			at, from, size = at-1, from-1, size+1
		}
		return at, from, size
	}
	return len(b), 0, 0
}

func commonPrefix(a, b []byte) int {
	size, most := 0, min(len(a), len(b))
	for ; size+8 <= most; size += 8 {
		if differ := binary.LittleEndian.Uint64(a[size:]) ^ binary.LittleEndian.Uint64(b[size:]); differ != 0 {
			return size + bits.TrailingZeros64(differ)/8
		}
	}
	return size // the last few bytes are not worth a look
}

// applyDelta fills b, which is empty, with the message that a delta stands for.
func applyDelta(b, old, delta []byte) []byte {
	count := func() int {
		v, size := binary.Uvarint(delta)
		delta = delta[size:]
		return int(v)
	}
	for shift := 0; len(delta) > 0; {
		literal := count()
		b, delta = append(b, delta[:literal]...), delta[literal:]
		copied := count()
		moved, size := binary.Varint(delta)
		delta, shift = delta[size:], shift+int(moved)
		b = append(b, old[len(b)+shift:][:copied]...)
	}
	return b
}
