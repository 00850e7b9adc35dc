package syscalls

import (
	"bytes"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/ipc/socket"
)

// The ioctls with which any socket describes the chip's one interface.

func init() {
	declareIoctl(ofSocket(ioctlListInterfaces), abi.SIOCGIFCONF)
	declareIoctl(ofSocket(ioctlInterface),
		abi.SIOCGIFNAME, abi.SIOCGIFINDEX, abi.SIOCGIFFLAGS, abi.SIOCGIFADDR, abi.SIOCGIFNETMASK, abi.SIOCGIFMTU, abi.SIOCGIFHWADDR,
		abi.SIOCGIFTXQLEN, abi.SIOCSIFFLAGS, abi.SIOCETHTOOL)
}

func ofSocket(run handler) handler {
	return func(c *Call) (uint64, error) {
		if _, err := apply[any](c, socket.Name{}); err == abi.ENOTSOCK {
			return 0, abi.ENOTTY
		} else if err != nil {
			return 0, err
		}
		return run(c)
	}
}

// ifreq is struct ifreq.
type ifreq struct {
	Name  [abi.IFNAMSIZ]byte
	Value [24]byte
}

func describeInterface(command uint32) (r ifreq) {
	copy(r.Name[:], socket.InterfaceName)
	copy(r.Value[:], socket.InterfaceFact(command))
	return r
}

func ioctlInterface(c *Call) (uint64, error) {
	var asked ifreq
	if err := c.Load(c.Args[2], &asked); err != nil {
		return 0, err
	}
	name, _, _ := bytes.Cut(asked.Name[:], []byte{0})
	found := string(name) == socket.InterfaceName
	if c.Int(1) == abi.SIOCGIFNAME {
		found = binary.LittleEndian.Uint32(asked.Value[:]) == socket.InterfaceIndex
	}
	if !found {
		return 0, abi.ENODEV
	} else if c.Int(1) == abi.SIOCSIFFLAGS { // no guest may change the machine
		return 0, abi.EPERM
	} else if c.Int(1) == abi.SIOCETHTOOL { // loopback has no speed and no driver
		return 0, abi.EOPNOTSUPP
	}
	c.Store(c.Args[2], describeInterface(uint32(c.Args[1])))
	return 0, nil
}

// ioctlListInterfaces tells only the length of the list if it is given no buffer.
func ioctlListInterfaces(c *Call) (uint64, error) {
	var list struct {
		Length, _ int32
		Addr      uint64
	}
	if err := c.Load(c.Args[2], &list); err != nil {
		return 0, err
	}
	length := int32(binary.Size(ifreq{}))
	if list.Addr != 0 && list.Length < length {
		length = 0
	} else if list.Addr != 0 {
		c.Store(list.Addr, describeInterface(abi.SIOCGIFADDR))
	}
	c.Store(c.Args[2], length)
	return 0, nil
}
