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
	// Unfound is why the caller could not. That is an error only for a socket that has a use for the address.
	Unfound abi.Errno

	omitted int // how much of a struct sockaddr_storage the guest has not given, until the address has been checked
	ip      ip
	port    uint16
	portID  uint32 // of netlink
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

// familySize is that of the first field of every address.
const familySize = 2

// ParseAddress reads a struct sockaddr. What is wrong with one depends on the socket that it is given to: see check.
func ParseAddress(given []byte) Address {
	var b [abi.SockaddrStorageSize]byte
	a := Address{omitted: len(b) - copy(b[:], given)}
	a.Family = int(le.Uint16(b[:]))
	switch a.Family {
	case abi.AF_NETLINK:
		a.portID = le.Uint32(b[4:])
	case abi.AF_UNIX:
		if a.size() > familySize && a.size() <= abi.SockaddrUnSize {
			a.Path = string(given[familySize:])
		}
		if a.InTree() {
			a.Path, _, _ = strings.Cut(a.Path, "\x00")
		}
	case abi.AF_INET, abi.AF_UNSPEC: // IPv4 sometimes takes the second for the first
		a.ip, a.port = any4, binary.BigEndian.Uint16(b[2:])
		copy(a.ip[12:], b[4:])
	case abi.AF_INET6:
		a.ip, a.port = ip(b[8:]), binary.BigEndian.Uint16(b[2:])
	}
	return a
}

func (a Address) size() int { return abi.SockaddrStorageSize - a.omitted }

// unspecified reports whether a guest has given AF_UNSPEC.
func (a Address) unspecified() bool { return a.size() >= familySize && a.Family == abi.AF_UNSPEC }

// check refuses what a guest has given, unless it is a whole address of a family.
func (a Address) check(family int) (Address, error) {
	least := familySize
	switch family {
	case abi.AF_INET:
		least = abi.SockaddrInSize
	case abi.AF_INET6:
		least = abi.SockaddrIn6Size - 4 // the scope may be left off
	}
	switch {
	case a.size() < least, family == abi.AF_UNIX && a.size() > abi.SockaddrUnSize, a.Family != family && least == familySize:
		return a, abi.EINVAL
	case a.Family != family:
		return a, abi.EAFNOSUPPORT
	case a.Unfound != 0:
		return a, a.Unfound
	}
	a.omitted = 0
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
	if s.netlink() {
		return to, abi.EOPNOTSUPP
	}
	family := s.family
	if s.udp() && to.Family == abi.AF_INET {
		family = abi.AF_INET
	}
	to, err := to.check(family)
	switch {
	case err != nil:
		return to, err
	case s.unix() && to.Path == "":
		return to, abi.EINVAL
	case s.unix():
		return to, nil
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
