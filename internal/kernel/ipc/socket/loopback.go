package socket

import (
	"bytes"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// The description of the loopback interface, its addresses and its routes, for ioctls and NETLINK_ROUTE.

// The chip's one interface.
const (
	InterfaceName  = "lo"
	InterfaceIndex = 1
	InterfaceType  = 772 // ARPHRD_LOOPBACK
	InterfaceMTU   = 65536
	InterfaceQueue = 1000

	flagUp, flagLoopback, flagsRunning = 0x1, 0x8, 0x10040
)

func (lo Interface) flags() int {
	if lo.Up {
		return flagLoopback | flagUp | flagsRunning
	}
	return flagLoopback
}

// Fact is what an ioctl tells of the interface.
func (lo Interface) Fact(command uint32) []byte {
	switch command {
	case abi.SIOCGIFFLAGS:
		return word(lo.flags())[:2]
	case abi.SIOCGIFADDR:
		return Address{Family: abi.AF_INET, ip: loopback4}.Bytes()
	case abi.SIOCGIFNETMASK:
		return Address{Family: abi.AF_INET, ip: ip{12: 255}}.Bytes()
	case abi.SIOCGIFMTU:
		return word(InterfaceMTU)
	case abi.SIOCGIFTXQLEN:
		return word(InterfaceQueue)
	case abi.SIOCGIFHWADDR:
		return word(InterfaceType)
	}
	return word(InterfaceIndex)
}

// The requests that get something, and the messages that answer them.
const (
	getLink, getAddress, getRoute, getNeighbour = 18, 22, 26, 30
	newLink, newAddress, newRoute               = getLink - 2, getAddress - 2, getRoute - 2
)

const linkScope, hostScope = 253, 254

func (r *netlinkReply) answerRoute(t *node.Task, round *node.Round) error {
	const verbs, get = 4, 2
	family := r.body()[0]
	lo, err := r.socket.loopback(t)
	switch kind := r.kind(); {
	case err != nil:
		return err
	case kind == getLink:
		return r.answerLink(t, round, lo)
	case kind == getAddress:
		r.multipart = true
		if family != abi.AF_INET6 && lo.HasIPv4 {
			r.add(newAddress, loopbackAddress(abi.AF_INET, 8, loopback4[12:]))
			if r.socket.network != nil { // for AI_ADDRCONFIG, glibc wants some other address than that
				r.add(newAddress, loopbackAddress(abi.AF_INET, 8, []byte{127, 0, 0, 2}))
			}
		}
		if family != abi.AF_INET && lo.Up {
			r.add(newAddress, loopbackAddress(abi.AF_INET6, 128, loopback6[:]))
		}
	case kind == getRoute && !lo.Up:
		if !r.isDump() {
			return abi.ENETUNREACH
		}
	case kind == getRoute && r.isDump():
		if family != abi.AF_INET6 {
			r.add(newRoute, route([]byte{127, 0, 0, 0}, 8))
			r.add(newRoute, route(loopback4[12:], 32))
			r.add(newRoute, route(broadcast4[12:], 32))
		}
		if family != abi.AF_INET {
			r.add(newRoute, route(loopback6[:], 128))
		}
	case kind == getRoute:
		return r.findRoute()
	case kind == getNeighbour && r.isDump(): // loopback has none
	case kind%verbs != get:
		r.multipart = false // its flags mean something else
		return r.change(t, round)
	default:
		return abi.EOPNOTSUPP
	}
	return nil
}

// namesLoopback is about a request that has a whole struct ifinfomsg.
func (r *netlinkReply) namesLoopback() bool {
	const headSize, name = 16, 3
	index, named := le.Uint32(r.body()[4:]), bytes.TrimRight(r.attribute(headSize, name), "\x00")
	return index == InterfaceIndex || index == 0 && string(named) == InterfaceName
}

// answerLink adds the counts of traffic only for a caller that could have declined them and has not, as "ip -s" does.
// They take a question to every kernel, which getifaddrs must not wait for.
func (r *netlinkReply) answerLink(t *node.Task, round *node.Round, lo Interface) error {
	const headSize, address, broadcast, name, mtu, discipline, queue, state, mode, stats, group, wanted, skipStats = 16, 1, 2, 3, 4, 6, 13, 16, 17, 23, 27, 29, 8
	if !r.isDump() && len(r.body()) >= headSize && !r.namesLoopback() {
		return abi.ENODEV
	}
	b := appendWords(le.AppendUint16([]byte{abi.AF_UNSPEC, 0}, InterfaceType), InterfaceIndex, lo.flags(), 0)
	b = attribute(attribute(b, name, []byte(InterfaceName+"\x00")), mtu, word(InterfaceMTU))
	b = attribute(attribute(b, address, make([]byte, 6)), broadcast, make([]byte, 6))
	b = attribute(attribute(b, discipline, []byte("noqueue\x00")), queue, word(InterfaceQueue))
	b = attribute(attribute(attribute(b, state, []byte{0}), mode, []byte{0}), group, word(0))
	if mask := r.attribute(headSize, wanted); len(mask) > 0 && mask[0]&skipStats == 0 {
		traffic, err := TotalTraffic(t, round, r.socket.namespace())
		if err != nil {
			return err
		}
		counts, _ := binary.Append(nil, le, [25]uint64{traffic.Packets, traffic.Packets, traffic.Bytes, traffic.Bytes}) // the rest are errors
		b = attribute(b, stats, counts)
	}
	r.add(newLink, b)
	return nil
}

// loopbackAddress is a struct ifaddrmsg, and its attributes.
func loopbackAddress(family, prefix byte, ip []byte) []byte {
	const permanent, address, local, label, lifetimes, forever = 0x80, 1, 2, 3, 6, -1
	b := attribute(appendWords([]byte{family, prefix, permanent, hostScope}, InterfaceIndex), address, ip)
	if family == abi.AF_INET {
		b = attribute(attribute(b, local, ip), label, []byte(InterfaceName+"\x00"))
	}
	return attribute(b, lifetimes, appendWords(nil, forever, forever, 0, 0))
}

const routeHeadSize, routeDestination = 12, 1

// route is a struct rtmsg of the local table, and its attributes.
func route(to []byte, prefix byte) []byte {
	const localTable, byKernel, local, broadcast, device, source, table = 255, 2, 2, 3, 4, 7, 15
	var family, scope, kind byte = abi.AF_INET, hostScope, local
	if len(to) == len(loopback6) {
		family, scope = abi.AF_INET6, 0
	} else if bytes.Equal(to, broadcast4[12:]) {
		scope, kind = linkScope, broadcast
	}
	b := appendWords([]byte{family, prefix, 0, 0, localTable, byKernel, scope, kind}, 0)
	b = attribute(attribute(attribute(b, table, word(localTable)), routeDestination, to), device, word(InterfaceIndex))
	if family == abi.AF_INET {
		b = attribute(b, source, loopback4[12:])
	}
	return b
}

func (r *netlinkReply) findRoute() error {
	to, whole := r.attribute(routeHeadSize, routeDestination), any4
	if len(to) != 4 && len(to) != len(whole) {
		return abi.EINVAL
	}
	copy(whole[len(whole)-len(to):], to)
	if !whole.local() {
		return abi.ENETUNREACH
	}
	r.add(newRoute, route(to, byte(8*len(to))))
	return nil
}
