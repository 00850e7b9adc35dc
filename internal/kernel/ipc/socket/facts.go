package socket

import (
	"cmp"
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(GetOption{}) }

// GetOption is the Operation of getsockopt. Its answer is the value, a []byte, which is cut to Room unless it is a list.
type GetOption struct {
	Option Option
	Room   int
	// Faults says that Room is at a bad address.
	Faults bool
	Users  *cred.UserNamespace // the caller's
}

// Apply implements caps.Operation.
func (op GetOption) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err == nil {
		err = s.hasLevel(op.Option.Level)
	}
	switch {
	case err == abi.ENOPROTOOPT && s.family == abi.AF_INET: // IPv4 has another word for it here than in setsockopt
		return nil, abi.EOPNOTSUPP
	case err != nil:
		return nil, err
	case op.Faults:
		return nil, abi.EFAULT
	case op.Room < 0, op.Room < 4 && op.Option == netlinkGroup:
		return nil, abi.EINVAL
	}
	value, err := op.value(t, s)
	switch {
	case err != nil, op.Option == Option{abi.SOL_SOCKET, abi.SO_PEERGROUPS}:
		return value, err
	case op.Option == packetOptions, op.Option == headerOptions, op.Option == multicastInterface4:
	case op.Option.Level == abi.IPPROTO_IP && op.Room < len(value) && le.Uint32(value) <= math.MaxUint8:
		value = value[:1]
	}
	return value[:min(len(value), op.Room)], nil
}

func (op GetOption) value(t *node.Task, s *socket) ([]byte, error) {
	if op.Option == peekOffset && s.hasPeekOffset() {
		err := s.ahead.Settle(t)
		return word(max(0, s.inbox.peekAt)), err
	}
	if value := s.options.get(op.Option); value != nil || op.Option == headerOptions {
		return value, nil
	}
	switch op.Option {
	case Option{abi.IPPROTO_TCP, abi.TCP_INFO}:
		return s.tcpInfo(), nil
	case packetOptions:
		if s.kind == abi.SOCK_STREAM {
			return s.controlsOfConnection(), nil
		}
	case Option{abi.IPPROTO_IP, abi.IP_MTU}, Option{abi.IPPROTO_IPV6, abi.IPV6_MTU}:
		if !s.connected {
			return nil, abi.ENOTCONN
		}
		return word(s.pathMTU()), nil
	}
	if op.Option.Level != abi.SOL_SOCKET {
		return nil, abi.ENOPROTOOPT
	}
	return op.fact(s)
}

// fact returns an option of SOL_SOCKET that cannot be set.
func (op GetOption) fact(s *socket) ([]byte, error) {
	switch peer, known := s.peerCredentials(); op.Option.Name {
	case abi.SO_TYPE:
		return word(s.kind), nil
	case abi.SO_DOMAIN:
		return word(s.family), nil
	case abi.SO_PROTOCOL:
		return word(cmp.Or(s.netlinkProtocol, protocolOf(s.family, s.kind))), nil
	case abi.SO_ACCEPTCONN:
		return word(int(ipc.If(s.listening, 1))), nil
	case abi.SO_SNDLOWAT:
		return word(1), nil
	case abi.SO_ERROR:
		failure := s.failure
		s.failure = 0
		return word(int(failure)), nil
	case abi.SO_PEERCRED:
		return peer.ShownIn(op.Users).Bytes(), nil
	case abi.SO_PEERGROUPS:
		if !known {
			return nil, abi.ENODATA
		}
		return peer.groupsIn(op.Users), nil
	}
	return nil, abi.ENOPROTOOPT
}

func (s *socket) peerCredentials() (_ Identity, known bool) {
	switch {
	case !s.unix() || !s.connected && !s.listening:
		return Identity{Owner: cred.Owner{UID: cred.NoID, GID: cred.NoID}}, false
	case s.listening:
		return s.identity, true
	}
	return s.peerIdentity, true
}

var packetOptions = Option{abi.IPPROTO_IP, abi.IP_PKTOPTIONS}

// controlsOfConnection lays out the control messages that a stream has asked for. No packet has come to give them values of its own.
func (s *socket) controlsOfConnection() (b []byte) {
	add := func(wanted, kind Option, body []byte) {
		if s.options.on(wanted) {
			b = appendWords(le.AppendUint64(b, uint64(abi.CmsghdrSize+len(body))), kind.Level, kind.Name)
			b = append(append(b, body...), make([]byte, -len(body)&7)...)
		}
	}
	add(ipv4.wantAddress, ipv4.addressMessage, slices.Concat(word(0), s.own.ip[12:], s.own.ip[12:]))
	add(ipv4.wantHops, ipv4.hopsMessage, s.options.get(multicastHops4))
	add(ipv4.wantClass, ipv4.class, word(0))
	return b
}

func (s *socket) pathMTU() int {
	if s.peerAddress.ip.is4() {
		return min(InterfaceMTU, math.MaxUint16)
	}
	return InterfaceMTU
}

// tcpInfo is the first form of struct tcp_info. There are no packets, so it has the state and the sizes of a new connection, and counts nothing.
func (s *socket) tcpInfo() []byte {
	const size, firstWindow = 104, 10
	const sendSegment, receiveSegment, unacknowledged, backlog, mtu, threshold, window = 16, 20, 24, 28, 60, 76, 80
	b := make([]byte, size)
	put := func(offset, value int) { le.PutUint32(b[offset:], uint32(value)) }
	if b[0] = byte(s.state()); s.listening {
		put(unacknowledged, len(s.arrivals))
		put(backlog, s.backlog)
		return b
	}
	put(sendSegment, segmentSize)
	put(receiveSegment, segmentSize)
	put(mtu, s.pathMTU())
	put(threshold, math.MaxInt32)
	put(window, firstWindow)
	return b
}
