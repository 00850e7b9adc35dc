package syscalls

import (
	"bytes"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc/socket"
)

// The ioctls with which any socket describes its network's one interface.

func init() {
	declareIoctl(ofSocket(ioctlListInterfaces), abi.SIOCGIFCONF)
	declareIoctl(ofSocket(ioctlInterface),
		abi.SIOCGIFNAME, abi.SIOCGIFINDEX, abi.SIOCGIFFLAGS, abi.SIOCGIFADDR, abi.SIOCGIFNETMASK, abi.SIOCGIFMTU, abi.SIOCGIFHWADDR,
		abi.SIOCGIFTXQLEN, abi.SIOCSIFFLAGS, abi.SIOCETHTOOL)
}

func ofSocket(run func(*Call, socket.Interface) (uint64, error)) handler {
	return func(c *Call) (uint64, error) {
		lo, err := apply[socket.Interface](c, new(socket.Configure))
		if err == abi.ENOTSOCK {
			return 0, abi.ENOTTY
		} else if err != nil {
			return 0, err
		}
		return run(c, lo)
	}
}

// ifreq is struct ifreq.
type ifreq struct {
	Name  [abi.IFNAMSIZ]byte
	Value [24]byte
}

func describeInterface(lo socket.Interface, command uint32) (r ifreq) {
	copy(r.Name[:], socket.InterfaceName)
	copy(r.Value[:], lo.Fact(command))
	return r
}

func ioctlInterface(c *Call, lo socket.Interface) (uint64, error) {
	setting := secondAsk(c)
	if setting.Begun() {
		return 0, setting.Do(c.Task, 0, nil)
	}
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
	} else if c.Int(1) == abi.SIOCSIFFLAGS {
		op := &socket.Configure{Set: true, Flags: binary.LittleEndian.Uint16(asked.Value[:]), By: c.Thread.Credentials}
		_, err := caps.Do[any](c.Task, setting, c.Files(), c.Int(0), op)
		return 0, err
	} else if !lo.HasIPv4 && (c.Int(1) == abi.SIOCGIFADDR || c.Int(1) == abi.SIOCGIFNETMASK) {
		return 0, abi.EADDRNOTAVAIL
	} else if c.Int(1) == abi.SIOCETHTOOL { // loopback has no speed and no driver
		return 0, abi.EOPNOTSUPP
	}
	c.Store(c.Args[2], describeInterface(lo, uint32(c.Args[1])))
	return 0, nil
}

// ioctlListInterfaces tells only the length of the list if it is given no buffer.
func ioctlListInterfaces(c *Call, lo socket.Interface) (uint64, error) {
	var list struct {
		Length, _ int32
		Addr      uint64
	}
	if err := c.Load(c.Args[2], &list); err != nil {
		return 0, err
	}
	length := int32(binary.Size(ifreq{}))
	if list.Addr != 0 && list.Length < length || !lo.HasIPv4 {
		length = 0
	} else if list.Addr != 0 {
		c.Store(list.Addr, describeInterface(lo, abi.SIOCGIFADDR))
	}
	c.Store(c.Args[2], length)
	return 0, nil
}
