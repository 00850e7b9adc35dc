package socket

import "rookery/internal/abi"

// A UDP datagram carries two fields of its IP header. The sender sets them by options or, for one datagram, by control
// messages, and the receiver gets them as control messages if it has asked for them.

// An ipVersion has the options and control messages for the two fields.
type ipVersion struct {
	hops, wantHops, hopsMessage Option
	class, wantClass            Option // class is its control message too
	classSize                   int
	wantErrors                  Option // and its control message
	// unreachable is the origin, type and code of ICMP's complaint of a closed port, and quoted how much of the datagram that has.
	unreachable [4]byte
	quoted      int
}

var (
	ipv4 = ipVersion{
		Option{abi.IPPROTO_IP, abi.IP_TTL}, Option{abi.IPPROTO_IP, abi.IP_RECVTTL}, Option{abi.IPPROTO_IP, abi.IP_TTL},
		Option{abi.IPPROTO_IP, abi.IP_TOS}, Option{abi.IPPROTO_IP, abi.IP_RECVTOS}, 1,
		Option{abi.IPPROTO_IP, abi.IP_RECVERR}, [4]byte{2, 3, 3}, 520,
	}
	ipv6 = ipVersion{
		Option{abi.IPPROTO_IPV6, abi.IPV6_UNICAST_HOPS}, Option{abi.IPPROTO_IPV6, abi.IPV6_RECVHOPLIMIT}, Option{abi.IPPROTO_IPV6, abi.IPV6_HOPLIMIT},
		Option{abi.IPPROTO_IPV6, abi.IPV6_TCLASS}, Option{abi.IPPROTO_IPV6, abi.IPV6_RECVTCLASS}, 4,
		Option{abi.IPPROTO_IPV6, abi.IPV6_RECVERR}, [4]byte{3, 1, 4}, 1184,
	}
)

func versionOf(a Address) *ipVersion {
	if a.ip.is4() {
		return &ipv4
	}
	return &ipv6
}

// A Control is a control message of one of the IP levels.
type Control struct {
	Kind Option
	Body []byte
}

type ipHeader struct{ hops, class uint8 }

// headerFor returns the header of a datagram to an address.
func (s *socket) headerFor(to Address, controls []Control) (ipHeader, error) {
	v := versionOf(to)
	h := ipHeader{uint8(s.options.number(v.hops)), uint8(s.options.number(v.class))}
	for _, c := range controls {
		if c.Kind != v.hopsMessage && c.Kind != v.class {
			continue
		}
		var value int32
		switch {
		case len(c.Body) == 4:
			value = int32(le.Uint32(c.Body))
		case len(c.Body) == v.classSize && c.Kind == v.class:
			value = int32(c.Body[0])
		default:
			return h, abi.EINVAL
		}
		switch {
		case value == -1 && v == &ipv6: // the socket's own
		case value < 0, value > 255, value == 0 && c.Kind == ipv4.hopsMessage:
			return h, abi.EINVAL
		case c.Kind == v.class:
			h.class = uint8(value)
		default:
			h.hops = uint8(value)
		}
	}
	return h, nil
}

// controlsFor returns what the socket has asked to be told of a datagram's header.
func (s *socket) controlsFor(m message) (controls []Control) {
	if s.options == nil || !s.datagram() || s.unix() || s.netlink() {
		return nil
	}
	v := versionOf(m.from)
	if s.options.on(v.wantHops) {
		controls = append(controls, Control{v.hopsMessage, word(int(m.header.hops))})
	}
	if s.options.on(v.wantClass) {
		controls = append(controls, Control{v.class, word(int(m.header.class))[:v.classSize]})
	}
	return controls
}
