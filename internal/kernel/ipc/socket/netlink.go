package socket

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A netlink socket is a datagram socket that answers itself. This file frames the messages. NETLINK_ROUTE is in loopback.go,
// and NETLINK_SOCK_DIAG in diag.go.

const (
	netlinkHeaderSize = 16
	// netlinkDatagram bounds each part of a long answer, so that a buffer of a page is enough.
	netlinkDatagram = 4096

	netlinkError, netlinkDone = 2, 3

	flagMultipart, flagAck, flagsDump = 2, 4, 0x300
	// flagCapped says that an error repeats only the header of the request.
	flagCapped = 0x100
)

var le = binary.LittleEndian

func (s *socket) netlink() bool { return s.family == abi.AF_NETLINK }

// attribute adds a struct rtattr and its value.
func attribute(b []byte, kind uint16, value []byte) []byte {
	b = append(le.AppendUint16(le.AppendUint16(b, uint16(4+len(value))), kind), value...)
	return append(b, make([]byte, -len(value)&3)...)
}

func appendWords(b []byte, words ...int) []byte {
	for _, w := range words {
		b = le.AppendUint32(b, uint32(w))
	}
	return b
}

// A netlinkReply collects the messages that answer a request.
type netlinkReply struct {
	request   []byte
	socket    *socket
	multipart bool
	datagrams [][]byte
}

func (r *netlinkReply) kind() uint16  { return le.Uint16(r.request[4:]) }
func (r *netlinkReply) flags() uint16 { return le.Uint16(r.request[6:]) }
func (r *netlinkReply) isDump() bool  { return r.flags()&flagsDump != 0 }
func (r *netlinkReply) body() []byte  { return r.request[netlinkHeaderSize:] }

// attribute returns the value of one of the request's attributes, which follow a head of so many bytes, or nil.
func (r *netlinkReply) attribute(headSize int, kind uint16) []byte {
	for body, at := r.body(), headSize; at+4 <= len(body); {
		size := int(le.Uint16(body[at:]))
		if size < 4 || at+size > len(body) {
			break
		}
		if le.Uint16(body[at+2:]) == kind {
			return body[at+4 : at+size]
		}
		at += (size + 3) &^ 3
	}
	return nil
}

func (r *netlinkReply) add(kind uint16, body []byte) {
	var flags uint16
	if r.multipart {
		flags = flagMultipart
	} else if kind == netlinkError {
		flags = flagCapped
	}
	message := le.AppendUint16(le.AppendUint16(word(netlinkHeaderSize+len(body)), kind), flags)
	message = append(appendWords(append(message, r.request[8:12]...), int(r.socket.own.portID)), body...)
	if last := len(r.datagrams) - 1; last >= 0 && len(r.datagrams[last])+len(message) <= netlinkDatagram {
		r.datagrams[last] = append(r.datagrams[last], message...)
	} else {
		r.datagrams = append(r.datagrams, message)
	}
}

// answer puts the answer to a request in the socket's own inbox. It may return ErrWait.
func (s *socket) answer(t *node.Task, round *node.Round, request []byte) error {
	if len(request) <= netlinkHeaderSize {
		return abi.EINVAL
	}
	if round.Len() == 0 && s.room() <= 0 {
		return abi.ENOBUFS
	}
	r := &netlinkReply{request: request, socket: s}
	r.multipart = r.isDump()
	serve := r.answerRoute
	if s.netlinkProtocol == abi.NETLINK_SOCK_DIAG {
		serve = r.answerDiag
	}
	err := serve(t, round)
	errno, failed := err.(abi.Errno)
	switch {
	case err == node.ErrWait:
		return err
	case r.multipart && !failed:
		r.add(netlinkDone, word(0))
	case failed || r.flags()&flagAck != 0:
		r.multipart = false
		r.add(netlinkError, append(word(-int(errno)), request[:netlinkHeaderSize]...))
	}
	m := message{from: Address{Family: abi.AF_NETLINK}}
	if err := admit(t.Node, m); err != nil {
		return err
	}
	for _, datagram := range r.datagrams {
		s.enqueue(t.Node, m, datagram)
	}
	return nil
}
