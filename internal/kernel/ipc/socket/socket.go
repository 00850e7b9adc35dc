package socket

import (
	"cmp"
	"slices"
	"strconv"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*socket)(nil), Address{}, Name{}, (*Shutdown)(nil), outlet{}) }

// state is this package's part of a kernel.
type state struct {
	sockets      map[node.Name]*socket // homed here
	names        map[key][]binding     // homed here
	abroad       map[node.Name]bool    // sockets that were made here, and are elsewhere or on their way
	portTurn     int
	traffic      Traffic                       // that these sockets have received
	guestTraffic map[cred.NamespaceID]*Traffic // that of the other namespaces
	queued       int                           // descriptors in the inboxes of these sockets
	collector    *collector                    // while there may be some

	uplinks  map[node.Name]*uplink
	promised int       // bytes that their gateways may still send
	routers  []*router // of the jobs that are anchored here
	served   map[machine.Peer]*router
	// busyUplinks counts those of each network that have much under way.
	busyUplinks map[node.Name]int
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{
		sockets: map[node.Name]*socket{}, names: map[key][]binding{}, abroad: map[node.Name]bool{},
		uplinks: map[node.Name]*uplink{}, busyUplinks: map[node.Name]int{}, served: map[machine.Peer]*router{}, guestTraffic: map[cred.NamespaceID]*Traffic{},
	}
})

// Leftovers is zero on a kernel that is home to no socket and no name.
func Leftovers(n *node.Node) int {
	s := part.Of(n)
	return len(s.sockets) + len(s.names) + len(s.abroad) + s.queued + len(s.uplinks) + len(s.busyUplinks) + s.promised + len(s.routers) + len(s.served) + len(s.guestTraffic)
}

const socketDevice = 0x8

type socket struct {
	name            node.Name
	cap             caps.Cap // its root
	stat            abi.Stat
	family, kind    int
	netlinkProtocol int
	identity        Identity // who made it, connected it or listens on it
	options         options
	activity        ipc.Activity
	async           asyncEdges
	locks           fs.StreamLocks
	network         *netmsg.Rules // of the job that made it, or nil
	member          *membership   // nil in the chip's own namespace
	outside         bool          // it is the far end of an uplink

	own      Address
	bound    bool // it is bound to own
	outgoing bool // and did so in order to connect
	anyPort  bool // its port was chosen for it
	reuses   bool // it has had SO_REUSEADDR while bound
	binding  coherence.Line
	// formerPort is what a TCP socket goes on showing after it has lost its port.
	formerPort uint16

	connecting, connected bool
	// retrying says that its listener was full (retry.go), and unreported that no connect has told the outcome yet.
	retrying, unreported bool
	abandoned            bool // a shutdown waits for the retry to end
	// stranded says that it was shut down with a failure unreported. As on Linux, it is then of no use until it is dissolved.
	stranded bool
	// peer is the other end of a connection, on this kernel, or whom a unix datagram socket is
	// connected to, on any. It stays when that socket has been closed.
	peer         node.Name
	peerAddress  Address
	peerIdentity Identity
	sentTo       node.Set // the kernels that may have its unix datagrams

	listening bool
	backlog   int
	arrivals  []Accepted

	inbox               inbox
	ahead               caps.ReadAhead
	carrier             bool  // the collector lists it
	inspected           visit // the last that it has answered in full
	cork                *cork
	readShut, writeShut bool
	gotEnd, wasReset    bool      // of TCP: the other end has finished sending, or the connection was broken off
	sentEnd             bool      // of TCP: it has told the other end so, which a shutdown before the connect does not
	unused              bool      // it is a server's end on which no call has been made, and so may still be turned away
	unaccepted          bool      // its listener has stopped without accepting it
	failure             abi.Errno // to be reported once
	bounces             []bounce
	closing             caps.Closing
}

// cooked returns the kind that stands for SOCK_RAW, in the families that take it for another.
func cooked(family, kind int) int {
	if (family == abi.AF_NETLINK || family == abi.AF_UNIX) && kind&abi.SOCK_TYPE_MASK == abi.SOCK_RAW {
		return kind + abi.SOCK_DGRAM - abi.SOCK_RAW
	}
	return kind
}

// New makes a socket on n. kind may have O_NONBLOCK added. network is that of the caller's job, or nil.
func New(n *node.Node, pid int32, by *cred.Credentials, network *netmsg.Rules, family, kind, protocol int) (caps.Ticket, error) {
	kind = cooked(family, kind)
	if err := check(family, kind&abi.SOCK_TYPE_MASK, protocol); err != nil {
		return caps.Ticket{}, err
	}
	s := newSocket(n, Acting(pid, by), by.Owner(), family, kind&abi.SOCK_TYPE_MASK)
	if s.network = network; s.netlink() {
		s.netlinkProtocol = protocol
	}
	s.enter(n, by)
	ticket := s.root(n, uint32(kind))
	if s.unix() && !s.datagram() {
		caps.Roam(n, &ticket)
		s.cap = ticket.Cap
	}
	return ticket, nil
}

// NewPair makes two sockets on n that are connected to each other.
func NewPair(n *node.Node, pid int32, by *cred.Credentials, family, kind, protocol int) ([]caps.Ticket, error) {
	kind = cooked(family, kind)
	if err := check(family, kind&abi.SOCK_TYPE_MASK, protocol); err != nil {
		return nil, err
	}
	if family != abi.AF_UNIX {
		return nil, abi.EOPNOTSUPP
	}
	a := newSocket(n, Acting(pid, by), by.Owner(), family, kind&abi.SOCK_TYPE_MASK)
	b := newSocket(n, a.identity, by.Owner(), family, a.kind)
	a.enter(n, by)
	b.enter(n, by)
	a.join(b)
	b.join(a)
	ends := []caps.Ticket{a.root(n, uint32(kind)), b.root(n, uint32(kind))}
	if !a.datagram() {
		caps.Roam(n, &ends[0], &ends[1])
		a.cap, b.cap = ends[0].Cap, ends[1].Cap
	}
	return ends, nil
}

func check(family, kind, protocol int) error {
	switch {
	case family == abi.AF_NETLINK && kind == abi.SOCK_DGRAM && (protocol == abi.NETLINK_ROUTE || protocol == abi.NETLINK_SOCK_DIAG):
	case family != abi.AF_UNIX && family != abi.AF_INET && family != abi.AF_INET6:
		return abi.EAFNOSUPPORT
	case family != abi.AF_UNIX && (protocol < 0 || protocol >= abi.IPPROTO_MAX):
		return abi.EINVAL
	case kind == abi.SOCK_RAW && protocol == 0:
		return abi.EPROTONOSUPPORT
	case kind == abi.SOCK_RAW: // as in a container, which programs are ready for
		return abi.EPERM
	case kind != abi.SOCK_STREAM && kind != abi.SOCK_DGRAM && (kind != abi.SOCK_SEQPACKET || family != abi.AF_UNIX):
		return abi.ESOCKTNOSUPPORT
	case protocol != 0 && protocol != protocolOf(family, kind):
		return abi.EPROTONOSUPPORT
	}
	return nil
}

func protocolOf(family, kind int) int {
	switch {
	case family == abi.AF_UNIX || family == abi.AF_NETLINK:
		return 0
	case kind == abi.SOCK_STREAM:
		return abi.IPPROTO_TCP
	}
	return abi.IPPROTO_UDP
}

func newSocket(n *node.Node, identity Identity, owner cred.Owner, family, kind int) *socket {
	s := &socket{
		name: n.NewName(), stat: ipc.NewStat(n, socketDevice, abi.S_IFSOCK|0o777, owner),
		family: family, kind: kind, identity: identity, own: Address{Family: family},
	}
	switch family {
	case abi.AF_INET:
		s.own.ip = any4
	case abi.AF_NETLINK: // no other socket can reach it, so its number need not be unique
		s.own.portID = 1
	}
	part.Of(n).sockets[s.name] = s
	return s
}

func (s *socket) root(n *node.Node, flags uint32) caps.Ticket {
	ticket := caps.NewRoot(n, s, flags&abi.O_NONBLOCK|abi.O_RDWR, "socket:["+strconv.FormatUint(s.stat.Ino, 10)+"]")
	s.cap = ticket.Cap
	return ticket
}

func (s *socket) join(other *socket) {
	s.connected, s.peer, s.peerAddress, s.peerIdentity = true, other.name, other.own.seenBy(s.family), other.identity
}

// of returns the socket that a description opens, if the capability has these rights.
func of(d *caps.Description, need caps.Rights) (*socket, error) {
	s, ok := d.File().(*socket)
	switch {
	case !ok:
		return nil, abi.ENOTSOCK
	case !d.Cap.Rights.Has(need):
		return nil, abi.EBADF
	}
	return s, nil
}

func (s *socket) unix() bool     { return s.family == abi.AF_UNIX }
func (s *socket) datagram() bool { return s.kind == abi.SOCK_DGRAM }
func (s *socket) tcp() bool      { return !s.unix() && !s.datagram() }
func (s *socket) udp() bool      { return s.datagram() && !s.unix() && !s.netlink() }
func (s *socket) only6() bool    { return s.options.on(only6) }

// other is the peer, if that is open and on this kernel.
func (s *socket) other(n *node.Node) *socket { return part.Of(n).sockets[s.peer] }

func (s *socket) takeFailure() error {
	if failure := s.failure; failure != 0 {
		s.failure = 0
		return failure
	}
	return nil
}

func (s *socket) shut(read, write bool) {
	s.readShut, s.writeShut = s.readShut || read, s.writeShut || write
	s.activity.Changed()
}

// reopen forgets how a TCP connection, or a try at one, has ended.
func (s *socket) reopen() {
	s.readShut, s.writeShut, s.gotEnd, s.sentEnd, s.wasReset = false, false, false, false, false
	s.activity.Changed()
}

// over reports that a TCP connection has been reset, or that both ends have finished sending.
func (s *socket) over() bool { return s.wasReset || s.gotEnd && s.sentEnd }

// reset breaks a connection off. One whose other end had finished reads that end all the same, and fails only to send.
func (s *socket) reset() {
	if s.over() {
		return
	}
	if s.failure, s.wasReset = abi.ECONNRESET, s.tcp(); s.gotEnd {
		s.failure = abi.EPIPE
	}
	s.shut(true, true)
}

func (s *socket) Stat(*node.Task, *caps.Call) (abi.Stat, error) { return s.stat, nil }

// Inode implements fs.Unnamed.
func (s *socket) Inode() *abi.Stat { return &s.stat }

// Protocol is the attribute system.sockprotoname.
func (s *socket) Protocol() string {
	name := "TCP"
	switch {
	case s.netlink():
		return "NETLINK"
	case s.unix() && s.kind == abi.SOCK_STREAM:
		return "UNIX-STREAM"
	case s.unix():
		return "UNIX"
	case s.datagram():
		name = "UDP"
	}
	if s.family == abi.AF_INET6 {
		name += "v6"
	}
	return name
}

// welcoming reports whether a connection may join its queue.
func (s *socket) welcoming() bool { return s.listening && !(s.unix() && s.readShut) }

// Listening is for ipc.Splice.
func (s *socket) Listening() bool { return s.listening }

func (s *socket) Unread() (int, error) {
	switch {
	case s.listening:
		return 0, abi.EINVAL
	case s.datagram() && s.activity.Held() > 0:
		return s.activity.Held(), nil
	case s.datagram() && len(s.inbox.messages) > 0:
		return s.inbox.messages[0].length, nil
	}
	return s.activity.Held() + s.unreadOfStream(), nil
}

func (s *socket) Poll(t *node.Task) caps.Readiness {
	if s.unused = false; s.listening {
		return s.activity.Report(t, ipc.If(len(s.arrivals) > 0, abi.POLLIN)|
			ipc.If(s.unix() && s.readShut, abi.POLLIN|abi.POLLRDHUP|ipc.If(s.writeShut, abi.POLLHUP)))
	}
	other := s.other(t.Node)
	if other != nil && s.datagram() && other.room() <= 0 {
		other.activity.Report(t, 0) // it does not know who is connected to it
	}
	if other != nil {
		other.ahead.PollForRoom(t)
	}
	s.noteRoom(t.Node)
	unsettled := s.ahead.Poll(t)
	readable := s.activity.Held() > 0 || len(s.inbox.messages) > 0 && (s.unix() || len(s.inbox.messages) > s.hidden())
	readable = readable && (!s.tcp() || s.inbox.data.Len()+s.activity.Held() >= s.options.number(receiveLowWater) || s.room() <= 0)
	return s.activity.Report(t, ipc.If(readable && !unsettled, abi.POLLIN)|
		ipc.If(s.inbox.urgent, abi.POLLPRI)|
		ipc.If(s.readShut, abi.POLLIN|abi.POLLRDHUP)|
		ipc.If(!s.connecting && (other == nil || s.writeShut || s.roomIn(t.Node, other) > 0), abi.POLLOUT)|
		ipc.If(s.readShut && s.writeShut || !s.datagram() && !s.connected && !s.connecting, abi.POLLHUP)|
		ipc.If(s.failure != 0 || len(s.bounces) > 0, abi.POLLERR))
}

// Parts implements caps.Relay, for a unix datagram socket whose peer is on another kernel.
func (s *socket) Parts(n *node.Node, _ caps.Waiter) (uint32, []caps.Part) {
	if !s.datagram() || s.peer == (node.Name{}) || s.peer.Home == n.ID || s.writeShut {
		return 0, nil
	}
	return abi.POLLOUT, []caps.Part{{Home: s.peer.Home, Poller: outlet{s.peer}}}
}

// An outlet is writable while a socket's inbox has room, or the socket is closed.
type outlet struct{ receiver node.Name }

func (o outlet) Poll(t *node.Task) caps.Readiness {
	s := part.Of(t.Node).sockets[o.receiver]
	if s == nil {
		return caps.Readiness{Events: abi.POLLOUT}
	}
	return caps.Readiness{Events: ipc.If(s.room() > 0, abi.POLLOUT), Departures: s.activity.Report(t, 0).Departures}
}

// Close waits until the socket's name is free, and what was queued on it has been closed in turn.
func (s *socket) Close(t *node.Task, c *caps.Call) error {
	n := t.Node
	if err := s.ahead.Settle(t); err != nil {
		return err
	}
	if sockets := part.Of(n).sockets; sockets[s.name] != nil {
		delete(sockets, s.name)
		if s.name.Home != n.ID {
			n.Tell(s.name.Home, closedAbroad{s.name})
		}
		s.uncork(n)
		s.hangUp(n)
		s.stopListening(n, &s.closing)
		s.inbox.discard(n, &s.closing)
	}
	var err error
	if s.bound {
		k := s.keyOf(s.own)
		err = c.Ask.Do(t, k.home(n), unbindKey{k, s.name})
	}
	if s.closing.Wait(t) != nil {
		return node.ErrWait
	}
	return err
}

// hangUp tells the peer of a socket that is being closed.
func (s *socket) hangUp(n *node.Node) {
	s.activity.Changed()
	other := s.other(n)
	if other == nil {
		return
	}
	other.activity.Onsets.Note(n, abi.POLLIN)
	switch {
	case s.datagram():
		other.activity.Departed()
	case s.leavesUnread() || s.unaccepted || !s.unix() && s.options.abortive():
		other.reset()
	default:
		other.gotEnd = s.tcp() && (other.gotEnd || !other.wasReset)
		other.shut(true, s.unix()) // TCP learns that nobody reads only by sending
	}
}

func (s *socket) leavesUnread() bool {
	return slices.ContainsFunc(s.inbox.messages, func(m message) bool { return m.urgency != spent || !s.unix() })
}

// Shutdown is the Operation of shutdown.
type Shutdown struct {
	How int

	abandons bool
	amend    node.Ask
}

// Apply implements caps.Operation.
func (op *Shutdown) Apply(t *node.Task, d *caps.Description) (any, error) {
	read, write := op.How != abi.SHUT_WR, op.How != abi.SHUT_RD
	s, err := of(d, caps.MayWrite)
	switch {
	case err != nil:
		return nil, err
	case op.How < abi.SHUT_RD || op.How > abi.SHUT_RDWR:
		return nil, abi.EINVAL
	case op.amend.Begun():
		return nil, s.amend(t, &op.amend, false)
	case s.retrying:
		op.abandons = true
		return nil, s.abandon(t)
	case op.abandons && !s.connected: // nothing is shut, and it may connect again
		s.unreported = false
		return nil, nil
	case s.listening && s.unix(): // it takes no more connections, and keeps those that wait
		s.shut(read, write)
		return nil, nil
	case s.listening && read:
		return nil, s.resign(t, &op.amend)
	case s.listening:
		return nil, nil
	case !s.unix() && !s.connected, s.over(): // Linux refuses it and does it, and programs stop their readers so
		s.stranded = s.stranded || s.unreported
		s.shut(read, write)
		return nil, abi.ENOTCONN
	}
	if s.unreported = false; write {
		s.uncork(t.Node)
		s.sentEnd = s.tcp()
	}
	s.shut(read, write)
	if other := s.other(t.Node); other != nil && !s.datagram() {
		other.gotEnd = other.gotEnd || write && s.tcp()
		other.activity.Onsets.Note(t.Node, abi.POLLIN)
		other.shut(write, read && s.unix())
	}
	return nil, nil
}

// Name is the Operation of getsockname and getpeername. Its answer is an Address.
type Name struct{ Peer bool }

// Apply implements caps.Operation.
func (op Name) Apply(_ *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	switch {
	case err != nil:
		return nil, err
	case op.Peer && (!s.connected || s.retrying || s.over()):
		return nil, abi.ENOTCONN
	case op.Peer:
		return s.peerAddress, nil
	case s.connected:
		return s.source(s.peerAddress), nil
	}
	own := s.own
	own.port = cmp.Or(own.port, s.formerPort)
	return own, nil
}

// Locks is for package fs.
func (s *socket) Locks() *fs.StreamLocks { return &s.locks }

// Unlock implements caps.Locker.
func (s *socket) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	return s.locks.Unlock(t, process, through)
}
