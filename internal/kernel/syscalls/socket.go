package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
)

func init() {
	declare(
		Syscall{Name: "socket", Run: sysSocket, Changes: true, Gap: "unix sockets, TCP and UDP on loopback, and enough of netlink to list that; no raw sockets"},
		Syscall{Name: "socketpair", Run: sysSocketpair, Changes: true},
		Syscall{Name: "bind", Run: descriptorFirst(sysBind)},
		Syscall{Name: "listen", Run: sysListen},
		Syscall{Name: "connect", Run: sysConnect},
		Syscall{Name: "accept", Run: func(c *Call) (uint64, error) { return accept(c, 0) }, Changes: true},
		Syscall{Name: "accept4", Run: func(c *Call) (uint64, error) { return accept(c, uint32(c.Args[3])) }, Changes: true},
		Syscall{Name: "shutdown", Run: sysShutdown},
		Syscall{Name: "getsockname", Run: func(c *Call) (uint64, error) { return socketName(c, false) }},
		Syscall{Name: "getpeername", Run: func(c *Call) (uint64, error) { return socketName(c, true) }},
		Syscall{Name: "setsockopt", Run: descriptorFirst(sysSetsockopt), Gap: "only the common options, of which those that tune a network are only remembered; no multicast, filters, UDP_* or IP_OPTIONS for routers"},
		Syscall{Name: "getsockopt", Run: sysGetsockopt, Gap: "only the options that setsockopt has, and the common facts; TCP_INFO counts nothing"},
	)
	declareIoctl(ioctlNumber(socket.AtMark{}), abi.SIOCATMARK)
}

func validSocketType(kind uint32) bool { return kind&^descriptorFlags < abi.SOCK_MAX }

func sysSocket(c *Call) (uint64, error) {
	if !validSocketType(uint32(c.Args[1])) {
		return 0, abi.EINVAL
	}
	return installNew(c, uint32(c.Args[1]), func() (caps.Ticket, error) {
		var network *netmsg.Rules
		if c.Int(0) != abi.AF_UNIX {
			a, err := c.Attributes()
			if err == nil {
				_, err = socket.InterfaceOf(c.Task, c.Thread.Credentials)
			}
			if err != nil {
				return caps.Ticket{}, err
			}
			network = a.FS.Network
		}
		return socket.New(c.Node, c.Thread.Process.PID, c.Thread.Credentials, network, c.Int(0), c.Int(1), c.Int(2))
	})
}

func sysSocketpair(c *Call) (uint64, error) {
	if !validSocketType(uint32(c.Args[1])) {
		return 0, abi.EINVAL
	}
	return installPair(c, uint32(c.Args[1]), c.Args[3], func() ([]caps.Ticket, error) {
		return socket.NewPair(c.Node, c.Thread.Process.PID, c.Thread.Credentials, c.Int(0), c.Int(1), c.Int(2))
	})
}

// addressing is a socket address on its way in from the guest.
type addressing struct {
	address  *socket.Address
	socket   caps.Cap // that bind has found
	checked  node.Ask
	path     *fs.Path
	endpoint node.Name // of the node that bind makes
}

var addressingState = stateOf[addressing]()

func (a *addressing) load(c *Call, addr uint64, size int) error {
	if a.address != nil {
		return nil
	}
	if size < 0 || size > abi.SockaddrStorageSize {
		return abi.EINVAL
	}
	b := make([]byte, size)
	if err := c.Mem.Read(addr, b); err != nil {
		return err
	}
	address := socket.ParseAddress(b)
	if address.InTree() {
		caller, err := c.Caller()
		if err != nil {
			return err
		}
		a.path = new(fs.NewPath(caller, abi.AT_FDCWD, address.Path, 0))
	}
	a.address = &address
	return nil
}

// resolve loads an address that is to be reached, and looks it up if it is a path.
func (a *addressing) resolve(c *Call, addr uint64, size int) error {
	err := a.load(c, addr, size)
	if err != nil || !a.unresolved() {
		return err
	}
	a.address.Endpoint, err = a.path.Endpoint(c.Task)
	if errno, failed := err.(abi.Errno); failed && !errno.Restarts() {
		a.address.Unfound = errno
		return nil
	}
	return err
}

func (a *addressing) unresolved() bool {
	return a.path != nil && a.address.Unfound == 0 && a.address.Endpoint == node.Name{}
}

// makeNode makes the socket node that bind is to leave in the file tree.
func (a *addressing) makeNode(c *Call) error {
	if a.endpoint == (node.Name{}) {
		a.endpoint = c.Node.NewName()
	}
	_, err := a.path.Make(c.Task, fs.NewFile{Mode: abi.S_IFSOCK | 0o777, Endpoint: a.endpoint})
	switch err {
	case nil:
		a.address.Endpoint, c.Changed = a.endpoint, true
	case abi.EEXIST:
		return abi.EADDRINUSE
	}
	return err
}

// refuseSecondName is for a socket that has one. Linux finds that out only when it has made the node.
func (a *addressing) refuseSecondName(c *Call) error {
	switch _, err := a.path.Stat(c.Task); err {
	case nil:
		return abi.EADDRINUSE
	case abi.ENOENT:
		return abi.EINVAL
	default:
		return err
	}
}

// storeSized writes as much of a value as fits in the length at lengthAddr, and returns that length.
func (c *Call) storeSized(addr, lengthAddr uint64, value []byte) (int, error) {
	var room int32
	if err := c.Load(lengthAddr, &room); err != nil {
		return 0, err
	}
	if room < 0 {
		return 0, abi.EINVAL
	}
	c.Mem.Write(addr, value[:min(int(room), len(value))])
	return int(room), nil
}

// showAddress returns the bytes of an address that the guest is to see.
func (c *Call) showAddress(address socket.Address) []byte {
	if address.MayBeGiven() {
		c.Thread.Process.NoteReading("the port or name that a socket was given")
	}
	return address.Bytes()
}

// storeAddress gives the guest an address, and its whole length.
func (c *Call) storeAddress(addr, lengthAddr uint64, address socket.Address) error {
	b := c.showAddress(address)
	_, err := c.storeSized(addr, lengthAddr, b)
	if err == nil {
		c.Store(lengthAddr, int32(len(b)))
	}
	return err
}

func sysBind(c *Call) (uint64, error) {
	a := addressingState(c)
	if err := a.load(c, c.Args[1], c.Int(2)); err != nil {
		return 0, err
	}
	if a.socket.Serial == 0 {
		named, err := c.Files().Lookup(c.Task, c.Int(0))
		if err != nil {
			return 0, err
		}
		a.socket = named
	}
	if a.unresolved() {
		// Once the node is there, the call cannot start again, as it would if another thread closed the socket.
		if !a.checked.Begun() && !c.Thread.Process.Solitary() {
			if err := c.holdOpen(a.socket); err != nil {
				return 0, err
			}
		}
		_, err := caps.DoCap[any](c.Task, &a.checked, a.socket, &socket.Bind{Address: *a.address, Dry: true})
		if err == nil {
			err = a.makeNode(c)
		} else if err == abi.EISCONN {
			err = a.refuseSecondName(c)
		}
		if err != nil {
			return 0, err
		}
	}
	_, err := caps.DoCap[any](c.Task, &c.Ask, a.socket, &socket.Bind{Address: *a.address, By: c.Thread.Credentials})
	return 0, err
}

func sysListen(c *Call) (uint64, error) {
	_, err := apply[any](c, &socket.Listen{Backlog: uint32(c.Args[1]), By: socket.Acting(c.Thread.Process.PID, c.Thread.Credentials)})
	return 0, err
}

func sysConnect(c *Call) (uint64, error) {
	a := addressingState(c)
	if err := c.requireOpen(c.Int(0)); err != nil {
		return 0, err
	}
	if err := a.resolve(c, c.Args[1], c.Int(2)); err != nil {
		return 0, err
	}
	_, err := apply[any](c, &socket.Connect{To: *a.address, By: socket.Acting(c.Thread.Process.PID, c.Thread.Credentials)})
	return 0, err
}

type accepting struct {
	listener           caps.Cap
	aside, flags, fill node.Ask
	told, ended        bool
	socket             caps.Ticket // zero after a failure
	failure            error
}

var acceptingState = stateOf[accepting]()

// accept sets its descriptor aside before it waits, so a connection that it has taken always has one.
func accept(c *Call, flags uint32) (_ uint64, err error) {
	if flags&^descriptorFlags != 0 {
		return 0, abi.EINVAL
	}
	a := acceptingState(c)
	if !a.aside.Begun() {
		if a.listener, err = c.Files().Lookup(c.Task, c.Int(0)); err != nil {
			return 0, err
		}
	}
	limit, err := c.descriptorLimit(&a.aside)
	if err != nil {
		return 0, err
	}
	fd, err := c.Files().SetAside(c.Task, &a.aside, limit)
	if err != nil {
		return 0, err
	}
	if !a.ended {
		if a.socket, err = a.take(c, flags); err == node.ErrWait {
			return 0, err
		}
		a.ended, a.failure = true, err
	}
	if err := c.Files().Fill(c.Task, &a.fill, fd, flags&abi.O_CLOEXEC != 0, a.socket); err != nil {
		return 0, err
	}
	return uint64(fd), a.failure
}

// take waits for a connection, and tells the guest who it is from.
func (a *accepting) take(c *Call, flags uint32) (caps.Ticket, error) {
	accepted, err := caps.DoCap[socket.Accepted](c.Task, &c.Ask, a.listener, new(socket.Accept))
	if err != nil {
		return caps.Ticket{}, err
	}
	if flags&abi.O_NONBLOCK != 0 {
		_, err = caps.DoCap[any](c.Task, &a.flags, accepted.Socket.Cap, caps.SetFlags{Flags: flags, Mask: abi.O_NONBLOCK})
	}
	if err == nil && c.Args[1] != 0 && !a.told {
		err = c.storeAddress(c.Args[1], c.Args[2], accepted.From)
		a.told = err == nil
	}
	if err == nil {
		err = c.Mem.Flush() // a call that fails must leave no descriptor
	}
	if err == nil {
		return accepted.Socket, nil
	}
	if err != node.ErrWait {
		accepted.Socket.Drop(c.Node)
	}
	return caps.Ticket{}, err
}

func sysShutdown(c *Call) (uint64, error) {
	_, err := apply[any](c, &socket.Shutdown{How: c.Int(1)})
	return 0, err
}

func socketName(c *Call, peer bool) (uint64, error) {
	address, err := apply[socket.Address](c, socket.Name{Peer: peer})
	if err != nil {
		return 0, err
	}
	return 0, c.storeAddress(c.Args[1], c.Args[2], address)
}

// longestOption is enough to tell that a value is too long for IP_OPTIONS, which takes the most.
const longestOption = socket.MostHeaderOptions + 1

func sysSetsockopt(c *Call) (uint64, error) {
	if c.Int(4) < 0 {
		return 0, abi.EINVAL
	}
	op := &socket.SetOption{Option: socket.Option{Level: c.Int(1), Name: c.Int(2)}, Value: make([]byte, min(c.Int(4), longestOption)), By: c.Thread.Credentials}
	if !c.Ask.Begun() {
		if err := c.Mem.Read(c.Args[3], op.Value); err == abi.EFAULT {
			op.Faults = true
		} else if err != nil {
			return 0, err
		}
	}
	_, err := apply[any](c, op)
	return 0, err
}

var optionRoomOf = stateOf[int32]()

func sysGetsockopt(c *Call) (uint64, error) {
	op, room := socket.GetOption{Option: socket.Option{Level: c.Int(1), Name: c.Int(2)}, Users: c.users()}, optionRoomOf(c)
	if !c.Ask.Begun() {
		if err := c.Load(c.Args[4], room); err == abi.EFAULT {
			op.Faults = true
		} else if err != nil {
			return 0, err
		}
	}
	isPeer := op.Option == socket.Option{Level: abi.SOL_SOCKET, Name: abi.SO_PEERCRED}
	if op.Room = int(*room); isPeer && op.Room >= 0 { // its pid must come whole
		op.Room = socket.IdentitySize
	}
	value, err := apply[[]byte](c, op)
	if err == nil && isPeer {
		value, err = c.showPIDAt(value)
		value = value[:min(len(value), int(*room))]
	}
	if err != nil {
		return 0, err
	} else if len(value) > op.Room { // a list is given whole or not at all
		c.Store(c.Args[4], int32(len(value)))
		return 0, abi.ERANGE
	}
	c.Mem.Write(c.Args[3], value)
	c.Store(c.Args[4], int32(len(value)))
	return 0, nil
}
