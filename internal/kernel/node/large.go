package node

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"rookery/internal/codec"
	"rookery/internal/machine"
)

// A large message is compressed, and a very large one is cut into pieces. Receive undoes both.

// A message is worth compressing from leastSqueezed on if it is sparse, and from alwaysSqueezed on if it is text or code.
// One that is neither costs little to try.
const leastSqueezed, alwaysSqueezed = 1 << 10, 8 << 10

// squeeze compresses a message, if that helps. On its way it is copied some twenty times, into three logs
// among others, and pages are mostly zeros. The result depends on nothing but b and the build.
func (n *Node) squeeze(b []byte) []byte {
	if len(b) < leastSqueezed || len(b) < alwaysSqueezed && !sparse(b) {
		return b
	}
	size := 1 + s2.MaxEncodedLen(len(b))
	n.squeezed = slices.Grow(n.squeezed[:0], size)[:size]
	n.squeezed[0] = byte(kindSqueezed) << 1
	if size = 1 + len(s2.Encode(n.squeezed[1:], b)); size > len(b)/8*7 {
		return b
	}
	return n.squeezed[:size]
}

// sparse reports whether a sample of b has a fair share of zeros.
func sparse(b []byte) bool {
	const samples = 64
	zeros := 0
	for i := range samples {
		if at := (len(b) - 4) * i / samples; binary.LittleEndian.Uint32(b[at:]) == 0 {
			zeros++
		}
	}
	return zeros >= samples/8
}

func (n *Node) unsqueeze(from ID, b []byte) []byte {
	size, err := s2.DecodedLen(b)
	if err == nil && size <= pieceSize {
		// The next message to be sent overwrites them, so whatever is decoded without a copy must be used first.
		if n.squeezed, err = s2.Decode(n.squeezed, b); err == nil {
			return n.squeezed
		}
	}
	panic(fmt.Sprintf("kernel %d cannot expand a message of %d bytes from kernel %d: %v", n.ID, size, from, err))
}

// Plain returns a message between kernels with no compression, so that what it names can be searched for. It may still be a piece or a delta.
func Plain(b []byte) []byte {
	if len(b) > 0 && kindOf(b) == kindSqueezed {
		b, _ = s2.Decode(nil, b[1:]) // or else it halts its receiver
	}
	return b
}

// pieceSize is far below what a channel takes, so that no entry holds its receiver up for long.
const pieceSize = 1 << 20

// sendInPieces sends a message whose size a guest may have chosen. The last piece is flagged, and nothing
// comes between them on their channel.
func (n *Node) sendInPieces(to ID, b []byte) {
	var piece []byte
	for len(b) > 0 {
		size := min(len(b), pieceSize)
		piece = append(append(piece[:0], byte(kindPiece)<<1), b[:size]...)
		if b = b[size:]; len(b) == 0 {
			piece[0] |= 1
		}
		n.transmit(machine.Peer(to), piece)
	}
}

func (n *Node) receivePiece(from ID, piece []byte, last bool) {
	if n.pieces[from] = append(n.pieces[from], piece...); last {
		whole := n.pieces[from]
		delete(n.pieces, from)
		n.receive(from, whole)
	}
}

// A clientPiece is a part of a message for a client that one payload cannot hold. Few are so long, but a guest can make a path
// of any length. Nothing comes between the pieces.
type clientPiece struct {
	Bytes []byte
	Last  bool
}

func init() { codec.Register(clientPiece{}) }

func (n *Node) tellInPieces(to machine.Peer, b []byte) {
	for len(b) > 0 {
		size := min(len(b), pieceSize)
		n.transmit(to, codec.Append(nil, clientPiece{b[:size], size == len(b)}))
		b = b[size:]
	}
}

// ReadAsClient returns the next value that a kernel has told a client, from as many payloads as that takes.
func ReadAsClient(receive func() ([]byte, error)) (any, error) {
	for whole := []byte(nil); ; {
		b, err := receive()
		if err != nil {
			return nil, err
		}
		m, err := codec.Decode(b)
		piece, isPiece := m.(clientPiece)
		if !isPiece {
			return m, err
		}
		if whole = append(whole, piece.Bytes...); piece.Last {
			return codec.Decode(whole)
		}
	}
}
