package socket

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*Bind)(nil), (*Listen)(nil), (*Connect)(nil), (*knock)(nil), (*Accept)(nil), Accepted{}, turnAway{})
}

// maxBacklog is SOMAXCONN.
const (
	maxBacklog            = 4096
	firstUnprivilegedPort = 1024
)

// Bind is the Operation of bind. For a path, the caller has made the node.
type Bind struct {
	Address Address
	// Dry only checks that the socket could be bound, which comes before making a node. It fails with EISCONN if that has a name.
	Dry bool
	By  *cred.Credentials

	binder binder
}

// Apply implements caps.Operation.
func (op *Bind) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err != nil {
		return nil, err
	}
	a := op.Address
	if s.family == abi.AF_INET && a.unspecified() && a.ip == any4 {
		a.Family = abi.AF_INET
	}
	named := s.bound && !op.binder.ask.Begun() || !s.bound && (s.own.Path != "" || !s.unix() && s.connected) // one that was accepted has its listener's
	switch a, err = a.check(s.family); {
	case err != nil:
		return nil, err
	case named && op.Dry:
		return nil, abi.EISCONN
	case named && s.unix() && a.Path == "":
		return nil, nil
	case !a.ip.local() && !s.options.on(freeBind):
		return nil, abi.EADDRNOTAVAIL
	case named && !s.bound:
		return nil, abi.EINVAL
	case op.Dry:
		return nil, nil
	case s.netlink():
		s.own.portID = cmp.Or(a.portID, s.own.portID)
		return nil, nil
	case a.port != 0 && a.port < firstUnprivilegedPort && !op.By.CapableIn(s.owner(), abi.CAP_NET_BIND_SERVICE):
		return nil, abi.EACCES
	}
	return nil, op.binder.bind(t, s, a, false)
}

// Listen is the Operation of listen.
type Listen struct {
	Backlog uint32
	By      Identity

	binder binder
	claim  node.Ask
}

// Apply implements caps.Operation.
func (op *Listen) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayRead)
	if err != nil {
		return nil, err
	}
	if s.datagram() {
		return nil, abi.EOPNOTSUPP
	}
	if err := op.binder.ensure(t, s); err == node.ErrWait || err != nil && !s.connected {
		return nil, err
	}
	if !s.bound || s.connected || s.connecting || s.unreported || s.stranded {
		return nil, abi.EINVAL
	}
	if s.reuses && s.tcp() {
		if err := s.amend(t, &op.claim, true); err != nil {
			return nil, err
		}
	}
	s.listening, s.identity, s.backlog = true, op.By, int(min(op.Backlog, maxBacklog))
	s.activity.Departed()
	return nil, nil
}

func (s *socket) stopListening(n *node.Node, closing *caps.Closing) {
	for _, a := range s.arrivals {
		if away := (turnAway{a.name}); a.name.Home == n.ID {
			away.Deliver(n, n.ID)
		} else {
			n.Tell(a.name.Home, away)
		}
		closing.Add(n, a.Socket)
	}
	s.listening, s.arrivals = false, nil
	s.inbox.taken++
	s.activity.Changed()
}

// resign stops a TCP listener that stays open.
func (s *socket) resign(t *node.Task, amend *node.Ask) error {
	closing := new(caps.Closing)
	s.stopListening(t.Node, closing)
	t.Node.Spawn(closing)
	if s.reopen(); s.reuses {
		return s.amend(t, amend, false)
	}
	return nil
}

// turnAway comes before the close of a server's end that nobody has accepted, so that its client sees no clean end.
type turnAway struct{ server node.Name }

func (a turnAway) Deliver(n *node.Node, _ node.ID) {
	if s := part.Of(n).sockets[a.server]; s != nil {
		s.unaccepted = true
	}
}

// Connect is the Operation of connect.
type Connect struct {
	To Address
	By Identity

	begun       bool
	binder      binder
	find, knock node.Ask
	server      Accepted
	called      bool
	outcome     error
	release     node.Ask
	following   bool // it only waits for the outcome of a connection that is under way
	patience    patience
}

// Apply implements caps.Operation.
func (op *Connect) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayWrite)
	if err != nil {
		return nil, err
	}
	if op.To.unspecified() && (s.datagram() || s.tcp()) {
		return nil, op.dissolve(t, s)
	}
	if s.stranded && !op.begun && !op.following {
		return nil, abi.EINVAL
	}
	nonblocking := d.Flags&abi.O_NONBLOCK != 0
	if op.following || !op.begun && s.unreported {
		return nil, op.follow(t, s, nonblocking, abi.EALREADY)
	}
	if !op.begun {
		if err := op.begin(t, s); err != nil {
			return nil, err
		}
	}
	if s.datagram() {
		return nil, op.aim(t, s)
	}
	if !op.called {
		if err = op.call(t, s, nonblocking); err == node.ErrWait {
			return nil, err
		}
		if s.unreported {
			return nil, op.follow(t, s, nonblocking, abi.EINPROGRESS)
		}
		op.called, op.outcome = true, err
	}
	if err = op.outcome; err != nil && s.giveUpPort(t, &op.release) == node.ErrWait {
		return nil, node.ErrWait
	}
	s.connecting = false
	s.activity.Onsets.Note(t.Node, abi.POLLOUT)
	s.activity.Changed()
	switch {
	case s.unix():
	case nonblocking && (err == nil || err == abi.ECONNREFUSED): // it has completed, but programs expect to have to ask
		if err != nil {
			s.failToConnect(abi.ECONNREFUSED)
		}
		s.unreported, err = true, abi.EINPROGRESS
	case err == abi.ECONNREFUSED:
		s.reopen()
	}
	return nil, err
}

// dissolve is a connect to AF_UNSPEC, which leaves the socket free to connect anew. It keeps only a port that it has named.
func (op *Connect) dissolve(t *node.Task, s *socket) error {
	switch {
	case op.release.Begun():
		return op.release.Do(t, 0, nil)
	case s.connecting:
		return s.abandon(t)
	case s.listening:
		return s.resign(t, &op.release)
	case s.unix() && s.connected:
		s.forgetPeer(t.Node)
	case s.tcp() && s.connected:
		if err := s.activity.AwaitHeld(t, true); err != nil {
			return err
		}
		s.breakOff(t.Node)
	}
	if s.tcp() {
		s.reopen()
	}
	s.connected, s.peer, s.unreported, s.stranded = false, node.Name{}, false, false
	if s.bound && s.anyPort {
		return s.unbind(t, &op.release)
	}
	return nil
}

// breakOff resets both ends of a TCP connection, and drops what this one has not read or sent.
func (s *socket) breakOff(n *node.Node) {
	if other := s.other(n); other != nil {
		other.reset()
		other.peer = node.Name{}
	}
	if !s.over() {
		s.failure = abi.ECONNRESET
	}
	if s.cork != nil {
		s.takeCork(n)
	}
	s.inbox.discard(n, &s.closing)
	if !s.bound { // it was accepted, and the port is its listener's
		s.dropPort()
	}
}

func (op *Connect) begin(t *node.Task, s *socket) error {
	switch {
	case op.To.size() < familySize:
		return abi.EINVAL
	case s.udp(): // it has a port from now on, whatever comes of the call
		if err := op.binder.ensure(t, s); err != nil {
			return err
		}
	case s.datagram():
	case s.unix() && (s.connected || s.listening), op.find.Begun():
		return op.refuse(t, s)
	case s.connected, s.listening:
		return abi.EISCONN
	case s.connecting:
		return abi.EALREADY
	}
	to, err := s.reach(t, op.To)
	if err == nil {
		op.To, op.begun, s.connecting = to, true, !s.datagram()
		if s.connecting {
			s.failure = 0
		}
	}
	return err
}

// refuse is for a unix socket that is not free to connect. Linux says so only if a listener is there.
func (op *Connect) refuse(t *node.Task, s *socket) error {
	to, err := s.destination(op.To)
	if err != nil {
		return err
	}
	switch listener, err := s.find(t, &op.find, to); {
	case err != nil:
		return err
	case !listener.listening:
		return abi.ECONNREFUSED
	case s.connected:
		return abi.EISCONN
	}
	return abi.EINVAL
}

// aim connects a datagram socket. UDP names an address, and a unix socket the very socket there.
func (op *Connect) aim(t *node.Task, s *socket) error {
	if err := op.binder.introduce(t, s); err != nil {
		return err
	}
	if s.unix() {
		other, err := s.find(t, &op.find, op.To)
		if err != nil {
			return err
		}
		if other.peer != (node.Name{}) && other.peer != s.name {
			return abi.EPERM
		}
		if s.connected && s.peer != other.socket {
			s.forgetPeer(t.Node)
		}
		s.peer, op.To = other.socket, other.own
	}
	s.connected, s.peerAddress = true, op.To
	return nil
}

// call makes a connection. The server's end is whole before the listener hears of it, since it may be
// accepted and used before the listener's answer gets here.
func (op *Connect) call(t *node.Task, s *socket, nonblocking bool) error {
	if err := op.binder.introduce(t, s); err != nil {
		return err
	}
	if rule := s.routeTo(op.To); rule >= 0 {
		s.dial(t.Node, op.To, rule)
		return nil
	}
	listener, err := s.find(t, &op.find, op.To)
	if err != nil {
		return err
	}
	if !listener.listening {
		return abi.ECONNREFUSED
	}
	if !op.knock.Begun() {
		op.server = op.makeServer(t.Node, s, listener)
	}
	nonblocking = nonblocking || !s.unix()
	err = op.knock.Do(t, listener.socket.Home, &knock{listener.socket, op.server, s.patience(nonblocking, sendTimeout)})
	if err == abi.EAGAIN && !s.unix() {
		s.retrying, s.unreported = true, true
		t.Node.Spawn(&retry{client: s, listener: listener.socket, server: op.server})
	} else if err != nil && err != node.ErrWait {
		s.dropServer(t.Node, op.server)
	}
	return err
}

// dropServer undoes makeServer.
func (s *socket) dropServer(n *node.Node, server Accepted) {
	s.other(n).peer = node.Name{}
	s.connected, s.peer = false, node.Name{}
	server.Socket.Drop(n)
}

func (op *Connect) makeServer(n *node.Node, client *socket, listener found) Accepted {
	server := newSocket(n, listener.identity, listener.identity.Owner, listener.own.Family, client.kind)
	server.own, server.options, client.identity = listener.own, listener.options, op.By
	server.own.ip, server.member = op.To.ip, client.member
	client.join(server)
	server.join(client)
	server.peerAddress = client.source(op.To).seenBy(server.family)
	ticket := server.root(n, 0)
	caps.RoamWith(n, &ticket, client.cap)
	server.cap, server.unused = ticket.Cap, true
	return Accepted{ticket, server.peerAddress, server.name}
}

// knock queues a connection at its listener. If it fails, the ticket is still the asker's.
type knock struct {
	listener node.Name
	arrival  Accepted
	patience patience
}

func (k *knock) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node).sockets[k.listener]
	switch {
	case s == nil || !s.welcoming():
		return nil, abi.ECONNREFUSED
	case len(s.arrivals) > s.backlog:
		return nil, k.patience.wait(t, s)
	}
	s.arrivals = append(s.arrivals, k.arrival)
	s.activity.Onsets.Note(t.Node, abi.POLLIN)
	s.activity.Arrived()
	return nil, nil
}

// Accept is the Operation of accept. Its answer is Accepted.
type Accept struct{ patience patience }

// Accepted is the server's end of a connection.
type Accepted struct {
	Socket caps.Ticket
	From   Address

	name node.Name
}

// Apply implements caps.Operation.
func (op *Accept) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayRead)
	switch {
	case err != nil:
		return nil, err
	case s.datagram():
		return nil, abi.EOPNOTSUPP
	case !s.listening, len(s.arrivals) == 0 && !s.welcoming() && d.Flags&abi.O_NONBLOCK == 0:
		return nil, abi.EINVAL
	case len(s.arrivals) == 0:
		op.patience.begin(s, d.Flags&abi.O_NONBLOCK != 0, receiveTimeout)
		return nil, op.patience.wait(t, s)
	}
	first := s.arrivals[0]
	s.arrivals = s.arrivals[1:]
	s.inbox.taken++
	s.activity.Departed()
	return first, nil
}
