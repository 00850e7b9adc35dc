package socket

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Send)(nil), (*deliver)(nil), ErrShut) }

// ErrShut is EPIPE with no SIGPIPE, which Linux sends only for a stream.
const ErrShut = shutError(0)

type shutError uint8

func (shutError) Error() string { return "the socket takes no more messages" }

// maxUDP is the longest payload that fits in an IPv4 packet.
const maxUDP = 65507

// Send is the Operation of sendmsg. Its answer is how many bytes it sent, an int.
type Send struct {
	// Bytes are all that the guest sent, unless there are caps.MaxTransfer.
	Bytes []byte
	To    *Address
	Flags uint32
	By    Identity
	// Rights are used up if the answer is not an error.
	Rights   []caps.Ticket
	Controls []Control
	// Continues is as in caps.Call.
	Continues bool
	// Faults says that a bad address follows Bytes. Nothing is sent, and the error is EFAULT unless Linux would have found another first.
	Faults bool
	// Thread is the caller's id, if that is known.
	Thread int32

	patience patience
	sent     int // of a stream

	// Of a datagram:
	aimed, whole  bool
	datagram      []byte
	to            Address
	header        ipHeader
	receiver      node.Name
	binder        binder
	find, deliver node.Ask
	survey        node.Round // for the answer to a request of netlink, or to a query of DNS
}

// AskedBy implements caps.Asker.
func (op *Send) AskedBy() int32 { return op.Thread }

// Apply implements caps.Operation.
func (op *Send) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayWrite)
	if err != nil {
		return nil, err
	}
	t.Node.Charge(len(op.Bytes) - op.sent)
	return op.send(t, s, d.Flags)
}

func (s *socket) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	if c.Faults && s.kind != abi.SOCK_STREAM { // a part must not pass for the datagram
		return 0, abi.EFAULT
	}
	if c.State == nil {
		send := &Send{Bytes: data, By: Sending(c.Caller.PID, c.Caller.Credentials), Continues: c.Continues}
		if c.Spliced && !s.datagram() { // only the home of a datagram's receiver knows of its room
			send.Flags = abi.MSG_DONTWAIT
		}
		c.State = send
	}
	return c.State.(*Send).send(t, s, c.Flags)
}

func (s *socket) WriteEmpty(t *node.Task, c *caps.Call) error {
	_, err := s.Write(t, c, nil)
	return err
}

// WriteUnseen implements caps.Blind.
func (s *socket) WriteUnseen(int) (int, error) {
	if s.writeShut && s.kind == abi.SOCK_STREAM {
		return 0, abi.EPIPE
	}
	return 0, abi.EFAULT
}

func (op *Send) send(t *node.Task, s *socket, status uint32) (int, error) {
	if s.udp() { // it has a port from now on, whatever comes of the call
		if err := op.binder.ensure(t, s); err != nil {
			return 0, err
		}
	}
	if op.To != nil && (s.unix() && op.To.size() == 0 || s.family == abi.AF_INET6 && op.To.unspecified()) {
		op.To = nil
	}
	count, err := op.transmit(t, s, status)
	if err == nil && !s.unix() { // only a unix socket carries them
		caps.Discard(t.Node, op.Rights)
	}
	return count, err
}

// carried returns the descriptors that go with the message.
func (op *Send) carried(s *socket) []caps.Ticket {
	if s.unix() {
		return op.Rights
	}
	return nil
}

func (op *Send) transmit(t *node.Task, s *socket, status uint32) (int, error) {
	switch s.unused = false; {
	case op.urgent() && (s.kind != abi.SOCK_STREAM || s.unix() && len(op.Bytes) == 0):
		return 0, abi.EOPNOTSUPP
	case op.Faults && s.netlink():
		return 0, abi.EFAULT
	case len(op.Rights) > 0 && s.netlink():
		return 0, abi.EINVAL
	case s.kind != abi.SOCK_STREAM && len(op.Bytes) > bufferSize, s.datagram() && !s.unix() && len(op.Bytes) > maxUDP:
		return 0, abi.EMSGSIZE
	}
	if s.netlink() {
		return len(op.Bytes), s.answer(t, &op.survey, op.Bytes)
	}
	op.patience.begin(s, status&abi.O_NONBLOCK != 0 || op.Flags&abi.MSG_DONTWAIT != 0, sendTimeout)
	if s.datagram() {
		err := op.sendDatagram(t, s)
		s.async.lacksRoom = s.async.lacksRoom || err == abi.EAGAIN
		return len(op.Bytes), err
	}
	err := op.sendConnected(t, s)
	s.noteRoom(t.Node)
	s.async.lacksRoom = s.async.lacksRoom || err == abi.EAGAIN || err == node.ErrWait
	if err != node.ErrWait && op.sent > 0 {
		err = nil
	}
	return op.sent, err
}

func (op *Send) sendConnected(t *node.Task, s *socket) error {
	other := s.other(t.Node)
	switch {
	case s.retrying:
		return op.patience.wait(t, s)
	case s.unix() && op.To != nil && s.kind == abi.SOCK_STREAM && !s.connected:
		return abi.EOPNOTSUPP
	case s.unix() && !s.connected:
		return abi.ENOTCONN
	case s.unix() && op.To != nil && s.kind == abi.SOCK_STREAM:
		return abi.EISCONN
	case (s.tcp() || !s.writeShut) && s.failure != 0 && op.Continues: // this call returns its count, and the next must still find the failure
		return s.failure
	case (!s.unix() || s.kind != abi.SOCK_STREAM || !s.writeShut) && s.failure != 0 && op.sent == 0:
		return s.takeFailure()
	case s.writeShut && s.kind != abi.SOCK_STREAM:
		return ErrShut
	case s.writeShut || !s.connected:
		return abi.EPIPE
	case op.Faults:
		return abi.EFAULT
	case s.kind == abi.SOCK_STREAM && len(op.Bytes) == 0:
		for _, ticket := range op.carried(s) {
			ticket.Drop(t.Node)
		}
		return nil
	case other == nil || other.readShut && other.sentEnd: // TCP takes the data, and is answered by a reset
		op.sent = len(op.Bytes)
		if s.reset(); other != nil {
			other.reset()
		}
		return nil
	case s.roomIn(t.Node, other) <= 0 && !other.ahead.Advancing():
		return op.patience.wait(t, s)
	}
	data := op.Bytes[op.sent:]
	if !failpoint.On(failpoint.WriteBehindLentBytes) {
		fits, blocks := len(data) <= s.roomIn(t.Node, other), !op.patience.nonblocking && op.patience.timeout == 0
		if err := other.ahead.AwaitRoom(t, fits, blocks); err != nil {
			return err
		}
	}
	if op.urgent() {
		s.uncork(t.Node)
	} else if s.holdSegment(t.Node, data, op.Flags) {
		op.sent = len(op.Bytes)
		return nil
	}
	if s.roomIn(t.Node, other) <= 0 { // the cork may have filled it
		return op.patience.wait(t, s)
	}
	if s.kind == abi.SOCK_STREAM {
		data = data[:min(len(data), s.wholePieces(s.roomIn(t.Node, other)))]
	}
	if err := op.put(t.Node, s, other, data); err != nil {
		return err
	}
	other.ahead.Wrote(t.Node, other.inbox.data.Len() == len(data))
	if s.unix() {
		op.Rights = nil
	}
	if op.sent += len(data); op.sent < len(op.Bytes) {
		return op.patience.wait(t, s)
	}
	return nil
}

func (op *Send) urgent() bool { return op.Flags&abi.MSG_OOB != 0 }

// put adds the next part of a send to the other end's inbox.
func (op *Send) put(n *node.Node, s, other *socket, data []byte) error {
	m := message{from: s.sender(), by: op.By, rights: op.carried(s)}
	// Where TCP cuts a send short, the last byte that it did take is the urgent one.
	if last := op.sent+len(data) == len(op.Bytes) || !s.unix() && op.patience.nonblocking; !op.urgent() || !last {
		return other.put(n, m, data)
	}
	if err := admit(n, m); err != nil {
		return err
	}
	if len(data) > 1 {
		other.enqueue(n, m, data[:len(data)-1])
		m.rights = nil
	}
	other.putUrgent(n, m, data[len(data)-1:])
	return nil
}

// sender is the address that comes with a unix socket's messages: none if it has no name.
func (s *socket) sender() Address {
	if s.own.Path == "" {
		return Address{}
	}
	return s.own
}

// aim finds the errors in the order in which Linux does.
func (op *Send) aim(t *node.Task, s *socket) (err error) {
	switch {
	case s.cork != nil:
		op.to = s.cork.to
	case op.To != nil:
		op.to, err = op.target(t, s)
	case s.connected:
		op.to, op.receiver = s.peerAddress, s.peer
	case s.unix():
		return abi.ENOTCONN
	default:
		return abi.EDESTADDRREQ
	}
	if err == nil && !s.unix() {
		op.header, err = s.headerFor(op.to, op.Controls)
	}
	switch {
	case err != nil && (!s.unix() || op.to.Unfound == 0 || err == abi.EINVAL):
		return err
	case s.failure != 0:
		return s.takeFailure()
	case s.writeShut:
		return ErrShut
	case op.Faults:
		return abi.EFAULT
	}
	op.aimed = err == nil
	return err
}

// target checks the address that a datagram has been given.
func (op *Send) target(t *node.Task, s *socket) (Address, error) {
	to := *op.To
	switch {
	case s.family == abi.AF_INET && to.unspecified():
		to.Family = abi.AF_INET
	case s.family == abi.AF_INET6 && to.Family != abi.AF_INET && to.Family != abi.AF_INET6:
		return to, abi.EINVAL
	}
	to, err := s.reach(t, to)
	if err == nil && !s.unix() && to.port == 0 {
		return to, abi.EINVAL
	}
	return to, err
}

func (op *Send) sendDatagram(t *node.Task, s *socket) error {
	if !op.aimed {
		if err := op.aim(t, s); err != nil {
			return err
		}
	}
	if err := op.binder.introduce(t, s); err != nil {
		return err
	}
	if !op.whole {
		var err error
		if op.whole, err = op.assemble(t.Node, s); !op.whole {
			return err
		}
	}
	var err error
	if s.network != nil && op.to.port == dnsPort {
		err = op.resolve(t, s)
	} else {
		err = op.route(t, s)
	}
	if err == abi.ECONNREFUSED && !s.unix() { // UDP hears of it later, if at all
		s.refused(t.Node, op.to, op.datagram)
		return nil
	}
	if err == abi.ECONNREFUSED && s.connected && op.To == nil && s.peer == op.receiver {
		s.forgetPeer(t.Node)
	}
	return err
}

// forgetPeer is for a unix datagram socket that leaves its peer, or has found it closed. As on Linux, what that had sent goes too.
func (s *socket) forgetPeer(n *node.Node) {
	s.connected, s.peer = false, node.Name{}
	closing := new(caps.Closing)
	s.inbox.discard(n, closing)
	n.Spawn(closing)
	s.MadeRoom(n)
}

func (op *Send) route(t *node.Task, s *socket) error {
	if op.receiver == (node.Name{}) {
		other, err := s.find(t, &op.find, op.to)
		if err != nil {
			return err
		}
		op.receiver = other.socket
	}
	m := message{from: s.sender(), by: op.By, rights: op.carried(s)}
	if !s.unix() {
		m.from, m.header = s.source(op.to), op.header
		m.from.ip = cmp.Or(op.header.from, m.from.ip)
	} else {
		m.sender = s.name
		s.sentTo.Add(op.receiver.Home)
	}
	return op.deliver.Do(t, op.receiver.Home, &deliver{s.name, op.receiver, m, op.datagram, op.patience})
}

// deliver puts a datagram in an inbox, at its home.
type deliver struct {
	sender, receiver node.Name
	message          message
	data             []byte
	patience         patience
}

func (d *deliver) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node).sockets[d.receiver]
	switch {
	case s == nil:
		return nil, abi.ECONNREFUSED
	case !s.unix():
		return nil, d.deliverUDP(t.Node, s)
	case s.connected && s.peer != d.sender:
		return nil, abi.EPERM
	case s.readShut:
		return nil, ErrShut
	case s.room() <= 0:
		return nil, d.patience.wait(t, s)
	}
	return nil, s.put(t.Node, d.message, d.data)
}

func (d *deliver) deliverUDP(n *node.Node, s *socket) error {
	d.message.from = d.message.from.seenBy(s.family)
	switch {
	case s.connected && s.peerAddress != d.message.from:
		return abi.ECONNREFUSED
	case s.room() <= 0:
		return nil // dropped, as UDP may
	}
	return s.put(n, d.message, d.data)
}
