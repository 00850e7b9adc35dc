package socket

import "rookery/internal/abi"

// A chip's one interface carries no multicast. So the options for sending are only remembered, and no group can be joined.

var (
	multicastHops4      = Option{abi.IPPROTO_IP, abi.IP_MULTICAST_TTL}
	multicastLoop4      = Option{abi.IPPROTO_IP, abi.IP_MULTICAST_LOOP}
	multicastInterface4 = Option{abi.IPPROTO_IP, abi.IP_MULTICAST_IF}
	multicastHops       = Option{abi.IPPROTO_IPV6, abi.IPV6_MULTICAST_HOPS}
	multicastLoop       = Option{abi.IPPROTO_IPV6, abi.IPV6_MULTICAST_LOOP}
	multicastInterface  = Option{abi.IPPROTO_IPV6, abi.IPV6_MULTICAST_IF}
)

// checkMulticast returns the part of a value that is to be kept, or refuses one of those options. It leaves others as they are.
func (s *socket) checkMulticast(option Option, value []byte) ([]byte, error) {
	const shortRequest, longRequest = 8, 12 // struct ip_mreq and ip_mreqn
	stream := s.kind == abi.SOCK_STREAM
	switch option {
	case Option{abi.IPPROTO_IP, abi.IP_ADD_MEMBERSHIP}, Option{abi.IPPROTO_IPV6, abi.IPV6_ADD_MEMBERSHIP}:
		if stream {
			return nil, abi.EPROTO
		}
		return nil, abi.ENODEV
	case multicastHops, multicastInterface:
		if stream {
			return nil, abi.ENOPROTOOPT
		} else if option == multicastInterface && len(value) >= 4 && le.Uint32(value) > InterfaceIndex {
			return nil, abi.ENODEV
		}
	case multicastHops4, multicastInterface4:
		if stream || len(value) == 0 || option == multicastInterface4 && len(value) < 4 {
			return nil, abi.EINVAL
		} else if option == multicastHops4 {
			break
		}
		var index uint32
		if len(value) >= longRequest {
			index = le.Uint32(value[shortRequest:])
		}
		if len(value) >= shortRequest {
			value = value[4:]
		}
		if index > InterfaceIndex || index == 0 && le.Uint32(value) != 0 && value[0] != loopback4[12] {
			return nil, abi.EADDRNOTAVAIL
		}
	}
	return value, nil
}
