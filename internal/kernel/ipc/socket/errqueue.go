package socket

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

// With IP_RECVERR, a UDP socket hears of every datagram that has met a closed port, connected or not, and can read it back by MSG_ERRQUEUE.

// mostBounces is about how many fit in Linux's receive buffer. Later ones are only told as the socket's error.
const mostBounces = 256

// A bounce is a datagram that has come back, as far as ICMP quotes it.
type bounce struct {
	to   Address
	data []byte
}

// refused is for a datagram that has found no socket.
func (s *socket) refused(n *node.Node, to Address, data []byte) {
	if s.connected && s.peerAddress != to { // ICMP finds no such socket
		return
	}
	v := versionOf(to)
	wanted := s.options.on(v.wantErrors)
	if wanted && len(s.bounces) < mostBounces && ipc.Spare(n) == nil {
		s.bounces = append(s.bounces, bounce{to, slices.Clone(data[:min(len(data), v.quoted)])})
	}
	if wanted || s.connected {
		s.failure = abi.ECONNREFUSED
		s.activity.Onsets.Note(n, abi.POLLIN)
		s.activity.Changed()
	}
}

// takeBounce never waits, and takes no notice of MSG_PEEK.
func (op *Receive) takeBounce(s *socket) (Received, error) {
	if len(s.bounces) == 0 {
		return Received{}, abi.EAGAIN
	}
	b := s.bounces[0]
	if s.bounces, s.failure = s.bounces[1:], 0; len(s.bounces) > 0 {
		s.failure = abi.ECONNREFUSED
	}
	// A struct sock_extended_err, and the address of the host that has complained.
	body := append(word(int(abi.ECONNREFUSED)), versionOf(b.to).unreachable[:]...)
	body = append(append(body, make([]byte, 8)...), Address{Family: s.family, ip: b.to.ip}.Bytes()...)
	kind := ipv4.wantErrors
	if s.family == abi.AF_INET6 {
		kind = ipv6.wantErrors
	}
	return Received{Bytes: b.data[:min(len(b.data), op.Size)], Length: len(b.data), Bounced: true, From: b.to, Controls: []Control{{kind, body}}}, nil
}
