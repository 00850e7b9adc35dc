package socket

import "rookery/internal/abi"

// SO_PEEK_OFF: each peek goes on where the last one ended, and a read moves that place back by what it takes.

// A place is where a receive begins: so far within a message, which is at an offset in the inbox's data.
type place struct{ message, within, offset int }

func (s *socket) hasPeekOffset() bool { return int32(s.options.number(peekOffset)) >= 0 }

func (op *Receive) peeksAtOffset(s *socket) bool {
	return op.Flags&abi.MSG_PEEK != 0 && s.hasPeekOffset()
}

// start is past the hidden marks, and past the last message if there is nothing to receive.
func (op *Receive) start(s *socket, hidden int) place {
	if !op.peeksAtOffset(s) {
		return place{message: hidden, offset: hidden}
	}
	at := place{within: max(0, s.inbox.peekAt)}
	for _, m := range s.inbox.messages {
		if !s.hides(m) && (at.within < m.length || at.within == 0 && !m.peeked) {
			break
		}
		at = place{at.message + 1, max(0, at.within-m.length), at.offset + m.length}
	}
	at.offset += at.within
	return at
}
