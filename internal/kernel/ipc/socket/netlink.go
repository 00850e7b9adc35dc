package socket

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A netlink socket is a datagram socket that answers itself. It knows enough of NETLINK_ROUTE to list
// the chip's one interface and its addresses, which is how getifaddrs and its like find them.

const (
	netlinkHeaderSize = 16

	netlinkError, netlinkDone = 2, 3
	newLink, getLink          = 16, 18
	newAddress, getAddress    = 20, 22

	multipart = 2
)

// The chip's one interface.
const (
	InterfaceName  = "lo"
	InterfaceIndex = 1

	loopbackType, upLoopbackRunning, loopbackMTU = 772, 0x10049, 65536
)

// InterfaceFact is what an ioctl tells of the interface.
func InterfaceFact(command uint32) []byte {
	switch command {
	case abi.SIOCGIFFLAGS:
		return word(upLoopbackRunning)[:2]
	case abi.SIOCGIFADDR:
		return Address{Family: abi.AF_INET, ip: loopback4}.Bytes()
	case abi.SIOCGIFNETMASK:
		return Address{Family: abi.AF_INET, ip: ip{12: 255}}.Bytes()
	case abi.SIOCGIFMTU:
		return word(loopbackMTU)
	case abi.SIOCGIFHWADDR:
		return word(loopbackType)
	}
	return word(InterfaceIndex)
}

var le = binary.LittleEndian

func (s *socket) netlink() bool { return s.family == abi.AF_NETLINK }

// attribute adds a struct rtattr and its value.
func attribute(b []byte, kind uint16, value []byte) []byte {
	b = append(le.AppendUint16(le.AppendUint16(b, uint16(4+len(value))), kind), value...)
	return append(b, make([]byte, -len(value)&3)...)
}

// loopbackLink is a struct ifinfomsg, and its attributes.
func loopbackLink() []byte {
	const address, name, mtu = 1, 3, 4
	b := le.AppendUint16([]byte{abi.AF_UNSPEC, 0}, loopbackType)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, InterfaceIndex), upLoopbackRunning), 0)
	return attribute(attribute(attribute(b, name, []byte(InterfaceName+"\x00")), mtu, word(loopbackMTU)), address, make([]byte, 6))
}

// loopbackAddress is a struct ifaddrmsg, and its attributes.
func loopbackAddress(family, prefix byte, ip []byte) []byte {
	const permanent, hostScope, address = 0x80, 254, 1
	return attribute(le.AppendUint32([]byte{family, prefix, permanent, hostScope}, InterfaceIndex), address, ip)
}

// answer puts the answer to a request in the socket's own inbox.
func (s *socket) answer(n *node.Node, request []byte) error {
	if len(request) <= netlinkHeaderSize {
		return abi.EINVAL
	}
	if s.room() <= 0 {
		return abi.ENOBUFS
	}
	var reply []byte
	add := func(kind, flags uint16, body []byte) {
		reply = le.AppendUint16(le.AppendUint16(le.AppendUint32(reply, uint32(netlinkHeaderSize+len(body))), kind), flags)
		reply = append(le.AppendUint32(append(reply, request[8:12]...), uint32(s.own.port)), body...)
	}
	switch family := request[netlinkHeaderSize]; le.Uint16(request[4:]) {
	case getLink:
		add(newLink, multipart, loopbackLink())
		add(netlinkDone, multipart, word(0))
	case getAddress:
		if family != abi.AF_INET6 {
			add(newAddress, multipart, loopbackAddress(abi.AF_INET, 8, loopback4[12:]))
		}
		if family != abi.AF_INET {
			add(newAddress, multipart, loopbackAddress(abi.AF_INET6, 128, loopback6[:]))
		}
		add(netlinkDone, multipart, word(0))
	default:
		add(netlinkError, 0, append(word(-int(abi.EOPNOTSUPP)), request[:netlinkHeaderSize]...))
	}
	return s.put(n, message{from: Address{Family: abi.AF_NETLINK}}, reply)
}
