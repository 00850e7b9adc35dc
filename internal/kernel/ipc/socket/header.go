package socket

import (
	"bytes"
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A UDP datagram carries some fields of its IP header. The sender sets them by options or, for one datagram, by control
// messages, and the receiver gets them as control messages if it has asked for them.

// An ipVersion has the options and control messages for those fields.
type ipVersion struct {
	hops, wantHops, hopsMessage Option
	class, wantClass            Option // class is its control message too
	classSize                   int
	wantErrors                  Option // and its control message
	// unreachable is the origin, type and code of ICMP's complaint of a closed port, and quoted how much of the datagram that has.
	unreachable                 [4]byte
	quoted                      int
	wantAddress, addressMessage Option
}

var (
	ipv4 = ipVersion{
		Option{abi.IPPROTO_IP, abi.IP_TTL}, Option{abi.IPPROTO_IP, abi.IP_RECVTTL}, Option{abi.IPPROTO_IP, abi.IP_TTL},
		Option{abi.IPPROTO_IP, abi.IP_TOS}, Option{abi.IPPROTO_IP, abi.IP_RECVTOS}, 1,
		Option{abi.IPPROTO_IP, abi.IP_RECVERR}, [4]byte{2, 3, 3}, 520,
		Option{abi.IPPROTO_IP, abi.IP_PKTINFO}, Option{abi.IPPROTO_IP, abi.IP_PKTINFO},
	}
	ipv6 = ipVersion{
		Option{abi.IPPROTO_IPV6, abi.IPV6_UNICAST_HOPS}, Option{abi.IPPROTO_IPV6, abi.IPV6_RECVHOPLIMIT}, Option{abi.IPPROTO_IPV6, abi.IPV6_HOPLIMIT},
		Option{abi.IPPROTO_IPV6, abi.IPV6_TCLASS}, Option{abi.IPPROTO_IPV6, abi.IPV6_RECVTCLASS}, 4,
		Option{abi.IPPROTO_IPV6, abi.IPV6_RECVERR}, [4]byte{3, 1, 4}, 1184,
		Option{abi.IPPROTO_IPV6, abi.IPV6_RECVPKTINFO}, Option{abi.IPPROTO_IPV6, abi.IPV6_PKTINFO},
	}
)

// Only IPv4 has these. Each of the last three is its control message too.
var (
	headerOptions   = Option{abi.IPPROTO_IP, abi.IP_OPTIONS}
	wantOptions     = Option{abi.IPPROTO_IP, abi.IP_RECVOPTS}
	wantEcho        = Option{abi.IPPROTO_IP, abi.IP_RETOPTS}
	wantDestination = Option{abi.IPPROTO_IP, abi.IP_RECVORIGDSTADDR}
)

// MostHeaderOptions is how many bytes IP_OPTIONS takes.
const MostHeaderOptions = 40

// checkHeaderOptions pads them to whole words. It takes only those that do nothing, since the rest are for routers.
func checkHeaderOptions(value []byte) ([]byte, error) {
	const end, nothing = 0, 1
	count := len(value) - len(bytes.TrimLeft(value, string(rune(nothing))))
	if len(value) > MostHeaderOptions || count < len(value) && value[count] != end {
		return nil, abi.EINVAL
	}
	padded := make([]byte, (len(value)+3)&^3)
	copy(padded, value[:count])
	return padded, nil
}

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

type ipHeader struct {
	hops, class uint8
	options     string
	from, to    ip // from is zero unless a control message has chosen it
}

// headerFor returns the header of a datagram to an address.
func (s *socket) headerFor(to Address, controls []Control) (ipHeader, error) {
	v := versionOf(to)
	h := ipHeader{hops: uint8(s.options.number(v.hops)), class: uint8(s.options.number(v.class)), to: to.ip}
	if v == &ipv4 {
		h.options = string(s.options.get(headerOptions))
	}
	for _, c := range controls {
		if c.Kind == v.addressMessage {
			if err := h.chooseSource(c.Body); err != nil {
				return h, err
			}
		}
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

// chooseSource reads a struct in_pktinfo or in6_pktinfo.
func (h *ipHeader) chooseSource(info []byte) error {
	const size4, size6 = 12, 20
	from := any4
	switch {
	case h.to.is4() && len(info) == size4:
		copy(from[12:], info[4:])
	case !h.to.is4() && len(info) >= size6:
		from = ip(info)
	default:
		return abi.EINVAL
	}
	if !from.local() {
		return abi.EINVAL
	} else if !from.wildcard() {
		h.from = from
	}
	return nil
}

// controlsFor returns what the socket has asked to be told of a message.
func (s *socket) controlsFor(m message) (controls []Control) {
	if s.options == nil || s.kind == abi.SOCK_STREAM {
		return nil
	}
	add := func(wanted, kind Option, body []byte) {
		if s.options.on(wanted) {
			controls = append(controls, Control{kind, body})
		}
	}
	date := func(unit int64) []byte {
		return le.AppendUint64(le.AppendUint64(nil, uint64(m.date/node.Second)), uint64(m.date%node.Second/unit))
	}
	add(timestamp, timestamp, date(node.Microsecond))
	add(fineTimestamp, fineTimestamp, date(1))
	add(netlinkGroup, netlinkGroup, word(0))
	if !s.udp() {
		return controls
	}
	v, to := versionOf(m.from), m.header.to
	add(ipv6.wantAddress, ipv6.addressMessage, slices.Concat(to[:], word(InterfaceIndex)))
	if v == &ipv4 {
		add(v.wantAddress, v.addressMessage, slices.Concat(word(InterfaceIndex), to[12:], to[12:]))
	}
	add(v.wantHops, v.hopsMessage, word(int(m.header.hops)))
	add(v.wantClass, v.class, word(int(m.header.class))[:v.classSize])
	if m.header.options != "" {
		add(wantOptions, wantOptions, []byte(m.header.options))
		add(wantEcho, wantEcho, nil)
	}
	if v == &ipv4 {
		port := binary.BigEndian.AppendUint16(nil, s.own.port)
		add(wantDestination, wantDestination, slices.Concat(le.AppendUint16(nil, abi.AF_INET), port, to[12:], make([]byte, 8)))
	}
	return controls
}
