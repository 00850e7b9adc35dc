package socket

import (
	"cmp"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// NETLINK_SOCK_DIAG, as far as ss and strace need it: dumps of the TCP, UDP and unix sockets, and one unix socket by its inode.
// A filter that comes with a request is not run, so a dump can have more than was asked for. ss filters again.

const diagByFamily = 20

func (r *netlinkReply) answerDiag(t *node.Task, round *node.Round) error {
	const statesEnd = 8 // both kinds of request begin with the family, the protocol and a set of states
	body := r.body()
	if r.kind() != diagByFamily || !r.isDump() && body[0] != abi.AF_UNIX {
		return abi.EOPNOTSUPP
	} else if len(body) < statesEnd {
		return abi.EINVAL
	} else if !r.isDump() {
		return r.answerForOne(t, round)
	}
	family, protocol, states := int(body[0]), int(body[1]), le.Uint32(body[4:])
	const inetHeadSize, wideProtocol = 56, 3
	if wide := r.attribute(inetHeadSize, wideProtocol); len(wide) == 4 {
		protocol = int(le.Uint32(wide))
	}
	if family == abi.AF_NETLINK { // there are such sockets, so an empty list would be false
		return abi.ENOENT
	}
	all, err := List(t, round, r.socket.namespace())
	for _, l := range all {
		switch {
		case l.Family != family || states>>l.State&1 == 0:
		case family == abi.AF_UNIX:
			r.add(diagByFamily, l.unixDiag())
		case l.InTable(family, l.Kind) && protocolOf(family, l.Kind) == protocol:
			r.add(diagByFamily, l.inetDiag())
		}
	}
	return err
}

func (r *netlinkReply) answerForOne(t *node.Task, round *node.Round) error {
	const requestSize, inodeAt = 24, 8
	if len(r.body()) < requestSize {
		return abi.EINVAL
	}
	all, err := List(t, round, r.socket.namespace())
	for _, l := range all {
		if l.Family == abi.AF_UNIX && uint32(l.Inode) == le.Uint32(r.body()[inodeAt:]) {
			r.add(diagByFamily, l.unixDiag())
			return nil
		}
	}
	return cmp.Or[error](err, abi.ENOENT)
}

// inetDiag is a struct inet_diag_msg, and its attributes.
func (l *Listed) inetDiag() []byte {
	const shutdown = 8
	var addresses [32]byte
	copy(addresses[:], l.Own.IP())
	copy(addresses[16:], l.Peer.IP())
	b := []byte{byte(l.Family), byte(l.State), 0, 0}
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, l.Own.port), l.Peer.port)
	b = le.AppendUint64(appendWords(append(b, addresses[:]...), 0), l.Inode)
	return attribute(appendWords(b, 0, l.Unread, l.Unsent, int(l.UID), int(l.Inode)), shutdown, l.shutdown())
}

// unixDiag is a struct unix_diag_msg, and its attributes.
func (l *Listed) unixDiag() []byte {
	const name, peer, queues, shutdown, uid = 0, 2, 4, 6, 7
	b := le.AppendUint64(appendWords([]byte{abi.AF_UNIX, byte(l.Kind), byte(l.State), 0}, int(l.Inode)), l.Inode)
	if l.Own.Path != "" {
		b = attribute(b, name, l.Own.Bytes()[2:])
	}
	if l.PeerInode != 0 {
		b = attribute(b, peer, word(int(l.PeerInode)))
	}
	b = attribute(b, queues, appendWords(nil, l.Unread, l.Unsent))
	return attribute(attribute(b, shutdown, l.shutdown()), uid, word(int(l.UID)))
}

func (l *Listed) shutdown() []byte {
	var bits byte
	if l.ReadShut {
		bits |= 1
	}
	if l.WriteShut {
		bits |= 2
	}
	return []byte{bits}
}
