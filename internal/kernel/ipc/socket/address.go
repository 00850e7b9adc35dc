package socket

import (
	"encoding/binary"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// An Address is a struct sockaddr.
type Address struct {
	Family int
	// Path is a unix socket's name. An abstract one starts with a zero byte.
	Path string
	// Endpoint is what the socket node at Path holds, for the caller to fill in if InTree says so.
	Endpoint node.Name

	ip     ip
	port   uint16
	portID uint32 // of netlink
}

// ip is an IPv6 address, or an IPv4 address mapped to one.
type ip [16]byte

var (
	any6       = ip{}
	any4       = ip{10: 0xff, 0xff}
	loopback6  = ip{15: 1}
	loopback4  = ip{10: 0xff, 0xff, 127, 0, 0, 1}
	broadcast4 = ip{10: 0xff, 0xff, 127, 255, 255, 255}
)

func (a ip) is4() bool      { return [12]byte(a[:]) == [12]byte(any4[:]) }
func (a ip) wildcard() bool { return a == any4 || a == any6 }
func (a ip) local() bool    { return a.wildcard() || a == loopback6 || a.is4() && a[12] == loopback4[12] }

// loopback is the address from which this one is reached.
func (a ip) loopback() ip {
	if a.is4() {
		return loopback4
	}
	return loopback6
}

// InTree reports whether the address is a path in the file tree.
func (a Address) InTree() bool { return a.Path != "" && a.Path[0] != 0 }

// ParseAddress reads a struct sockaddr.
func ParseAddress(b []byte) (Address, error) {
	if len(b) < 2 {
		return Address{}, abi.EINVAL
	}
	a := Address{Family: int(le.Uint16(b))}
	switch {
	case a.Family == abi.AF_NETLINK && len(b) >= 8:
		a.portID = le.Uint32(b[4:])
	case a.Family == abi.AF_UNSPEC, a.Family == abi.AF_NETLINK:
	case a.Family == abi.AF_UNIX && len(b) <= abi.SockaddrUnSize:
		if a.Path = string(b[2:]); a.InTree() {
			a.Path, _, _ = strings.Cut(a.Path, "\x00")
		}
	case a.Family == abi.AF_INET && len(b) >= abi.SockaddrInSize:
		a.ip, a.port = any4, binary.BigEndian.Uint16(b[2:])
		copy(a.ip[12:], b[4:])
	case a.Family == abi.AF_INET6 && len(b) >= abi.SockaddrIn6Size-4: // the scope may be left off
		a.ip, a.port = ip(b[8:]), binary.BigEndian.Uint16(b[2:])
	case a.Family == abi.AF_UNIX || a.Family == abi.AF_INET || a.Family == abi.AF_INET6:
		return a, abi.EINVAL
	default:
		return a, abi.EAFNOSUPPORT
	}
	return a, nil
}

// Bytes lays it out as a struct sockaddr. The zero Address has none.
func (a Address) Bytes() []byte {
	b := le.AppendUint16(nil, uint16(a.Family))
	switch a.Family {
	case abi.AF_UNIX:
		if b = append(b, a.Path...); a.InTree() {
			b = append(b, 0)
		}
		return b
	case abi.AF_INET:
		b = append(binary.BigEndian.AppendUint16(b, a.port), a.ip[12:]...)
		return append(b, make([]byte, 8)...)
	case abi.AF_INET6:
		b = append(binary.BigEndian.AppendUint16(b, a.port), 0, 0, 0, 0)
		return append(append(b, a.ip[:]...), 0, 0, 0, 0)
	case abi.AF_NETLINK:
		return le.AppendUint64(append(b, 0, 0), uint64(a.portID))
	}
	return nil
}

// seenBy is the address as a socket of this family spells it.
func (a Address) seenBy(family int) Address {
	a.Family = family
	return a
}

// destination checks an address that s is to reach, and makes it definite.
func (s *socket) destination(to Address) (Address, error) {
	switch {
	case s.netlink():
		return to, abi.EOPNOTSUPP
	case s.unix():
		if to.Family != abi.AF_UNIX || to.Path == "" {
			return to, abi.EINVAL
		}
		return to, nil
	case to.Family != s.family && (to.Family != abi.AF_INET || s.kind != abi.SOCK_DGRAM):
		return to, abi.EAFNOSUPPORT
	case !to.ip.local() && s.routeTo(to) < 0, to.ip.is4() && s.only6(), to.ip == broadcast4 && !s.datagram():
		return to, abi.ENETUNREACH
	case to.ip == broadcast4 && !s.options.on(broadcast):
		return to, abi.EACCES
	case to.ip == any6 && s.own.ip.is4():
		to.ip = loopback4
	case to.ip.wildcard():
		to.ip = to.ip.loopback()
	}
	if s.own.ip != any6 && s.own.ip.is4() != to.ip.is4() {
		return to, abi.ENETUNREACH
	}
	return to.seenBy(s.family), nil
}

// source is the address from which s reaches another.
func (s *socket) source(to Address) Address {
	from := s.own
	if !s.unix() && from.ip.wildcard() {
		from.ip = to.ip.loopback()
	}
	return from
}
