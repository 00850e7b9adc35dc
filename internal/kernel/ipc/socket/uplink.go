package socket

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
)

// A connection that leaves the chip has two ends on one kernel, like any other, so the guest's end needs no rules of its own.
// The far end has no descriptor. An uplink reads and writes it for the job's gateway, by way of the anchor (router.go).

func init() { codec.Register((*uplink)(nil), inbound{}, windUp{}) }

// The credit that a gateway is given begins at firstWindow, and grows by what the guest reads. It is leastWindow while memory is short.
const leastWindow, firstWindow, mostWindow = 16 << 10, 32 << 10, 4 << 20

type uplink struct {
	name, network node.Name
	near, far     *socket
	// deadline is when the guest's connect times out, or 0 once the connection is open.
	deadline int64
	// credit is how much it may send, promised how much the gateway may, and received how much that has sent.
	credit, promised, received int
	// underWay is how much it has sent that the gateway has not said it has written.
	underWay  int
	sentEnd   bool
	windingUp bool // the job has ended
	over      bool
}

// routeTo returns the index of the rule by which s reaches an address, or -1.
func (s *socket) routeTo(to Address) int {
	if s.network == nil || !s.tcp() {
		return -1
	}
	return slices.IndexFunc(s.network.Allowed, func(r netmsg.Route) bool { return r.IP == to.ip && r.Port == to.port })
}

// newFarEnd makes a socket that stands for one outside the chip.
func newFarEnd(n *node.Node, own Address) *socket {
	far := newSocket(n, Identity{}, Identity{}.Owner, own.Family, abi.SOCK_STREAM)
	far.own, far.outside, far.options = own, true, options{urgentInline: word(1)}
	return far
}

// dial begins a connection to a server outside. Until that answers, s is as if its listener were full.
func (s *socket) dial(n *node.Node, to Address, rule int) {
	far := newFarEnd(n, to)
	s.join(far)
	far.join(s)
	s.retrying, s.unreported = true, true
	u := &uplink{name: far.name, near: s, far: far, deadline: n.Now() + synTimeout}
	u.network, rule = s.network.Origin(rule)
	u.begin(n, netmsg.Packet{Kind: netmsg.Open, Rule: rule})
}

func (u *uplink) begin(n *node.Node, first netmsg.Packet) {
	part.Of(n).uplinks[u.name] = u
	n.Spawn(u)
	first.Credit = u.grant(n)
	u.send(n, first)
}

func (u *uplink) send(n *node.Node, p netmsg.Packet) {
	if p.Connection = u.name; p.Last() {
		u.forget(n)
	}
	n.Tell(u.network.Home, outbound{u.network, p})
}

func (u *uplink) forget(n *node.Node) {
	state := part.Of(n)
	delete(state.uplinks, u.name)
	delete(state.sockets, u.far.name)
	u.promise(n, -u.promised)
	u.setUnderWay(n, 0)
	u.far.inbox.data.Clear(n)
	u.over = true
	u.far.activity.Wake()
}

// held reports whether the guest still has its end.
func (u *uplink) held(n *node.Node) bool { return u.far.other(n) != nil }

// Serve implements node.Request.
func (u *uplink) Serve(t *node.Task) (any, error) {
	switch {
	case u.over:
	case u.deadline != 0:
		u.awaitAnswer(t)
	default:
		u.pump(t.Node)
	}
	if u.over {
		return nil, nil
	}
	return nil, u.far.activity.Wait(t, false)
}

func (u *uplink) awaitAnswer(t *node.Task) {
	switch n := t.Node; {
	case !u.held(n) || u.near.abandoned:
		u.abort(n, abi.EINTR)
	case u.windingUp:
		u.abort(n, abi.ENETUNREACH)
	case n.Now() >= u.deadline:
		u.abort(n, abi.ETIMEDOUT)
	default:
		u.near.activity.Report(t, 0)
		_ = t.WakeAt(u.deadline)
	}
}

// pump tells the gateway what the guest has done.
func (u *uplink) pump(n *node.Node) {
	out := &u.far.inbox
	for out.data.Len() > 0 && u.room(n) > 0 {
		size, urgent := out.nextRun(min(out.data.Len(), u.room(n), netmsg.MostBytes))
		data := out.data.Bytes()[:size]
		u.credit -= len(data)
		u.setUnderWay(n, u.underWay+len(data))
		out.consume(n, len(data))
		u.far.MadeRoom(n)
		n.Charge(len(data))
		u.send(n, netmsg.Packet{Kind: netmsg.Data, Bytes: data, Urgent: urgent})
	}
	drained := out.data.Len() == 0
	switch {
	case u.far.wasReset, u.windingUp && !u.far.gotEnd:
		u.abort(n, 0)
	case drained && u.far.gotEnd && (u.far.sentEnd || !u.held(n) || u.windingUp) && !u.isBusy(): // until then it counts against the others
		u.breakOff(n, 0)
		u.send(n, netmsg.Packet{Kind: netmsg.Close})
	case drained && u.far.gotEnd && !u.sentEnd:
		u.sentEnd = true
		u.send(n, netmsg.Packet{Kind: netmsg.End, Credit: u.grant(n)})
	default:
		if more := u.grant(n); more > 0 {
			u.send(n, netmsg.Packet{Credit: more})
		}
	}
}

// isBusy reports whether the gateway is sure to send credit, once it has written what is under way.
func (u *uplink) isBusy() bool { return u.underWay >= netmsg.LeastWindow }

// room is how much it may send now. Bytes on their way count against nobody's memory, so the busy connections of a network share one window,
// and the rest waits in the guest's sockets. Those that were busy first keep their larger parts, so the sum grows with the logarithm of their number.
func (u *uplink) room(n *node.Node) int {
	sharers := part.Of(n).busyUplinks[u.network]
	if !u.isBusy() {
		sharers++
	}
	return min(u.credit, max(4*n.Self().UnderWay()/sharers, netmsg.LeastWindow)-u.underWay)
}

func (u *uplink) setUnderWay(n *node.Node, bytes int) {
	busy, wasBusy := part.Of(n).busyUplinks, u.isBusy()
	switch u.underWay = bytes; {
	case u.isBusy() == wasBusy:
	case u.isBusy():
		busy[u.network]++
	case busy[u.network] == 1:
		delete(busy, u.network)
	default:
		busy[u.network]--
	}
}

// grant returns new credit for the gateway, if there is enough to be worth a packet.
func (u *uplink) grant(n *node.Node) int {
	unread := u.near.inbox.data.Len() + u.near.activity.Held()
	window := min(firstWindow+u.received-unread, mostWindow)
	if !ipc.PlentifulWith(n, part.Of(n).promised) {
		window = leastWindow
	}
	more := window - unread - u.promised
	if more < window/4 || u.far.sentEnd {
		return 0
	}
	u.promise(n, more)
	return more
}

func (u *uplink) promise(n *node.Node, more int) {
	u.promised += more
	part.Of(n).promised += more
}

func (u *uplink) abort(n *node.Node, why abi.Errno) {
	u.breakOff(n, why)
	u.send(n, netmsg.Packet{Kind: netmsg.Reset})
}

// breakOff resets the guest's end, unless both have finished sending. why is for a connect that is still under way.
func (u *uplink) breakOff(n *node.Node, why abi.Errno) {
	switch s := u.near; {
	case !u.held(n):
	case u.deadline != 0:
		s.connected, s.peer = false, node.Name{}
		s.endRetry(cmp.Or(why, abi.ECONNREFUSED))
	default:
		s.reset()
	}
}

// inbound brings a gateway's packet from the anchor.
type inbound struct{ packet netmsg.Packet }

func (in inbound) Deliver(n *node.Node, _ node.ID) {
	if u := part.Of(n).uplinks[in.packet.Connection]; u != nil {
		u.receive(n, in.packet)
		u.far.activity.Wake()
	}
}

func (u *uplink) receive(n *node.Node, p netmsg.Packet) {
	u.credit += p.Credit
	u.setUnderWay(n, max(0, u.underWay-p.Credit))
	switch s := u.near; {
	case p.Kind == netmsg.Reset:
		u.breakOff(n, p.Errno)
		u.forget(n)
	case p.Kind == netmsg.Data && (!u.held(n) || s.readShut && s.sentEnd):
		// Nobody will read that. But a reset would drop what the guest has written, which on Linux may have arrived long since.
		if u.promise(n, -min(u.promised, len(p.Bytes))); !u.isBusy() && u.far.inbox.data.Len() == 0 {
			u.abort(n, 0)
		}
	case !u.held(n):
	case p.Kind == netmsg.Opened:
		u.deadline = 0
		s.endRetry(0)
	case p.Kind == netmsg.Data:
		u.received += len(p.Bytes)
		u.promise(n, -min(u.promised, len(p.Bytes)))
		if p.Urgent && len(p.Bytes) == 1 {
			s.putUrgent(n, message{}, p.Bytes)
		} else {
			s.enqueue(n, message{}, p.Bytes)
		}
	case p.Kind == netmsg.End:
		u.promise(n, -u.promised)
		u.far.sentEnd, s.gotEnd = true, true
		s.shut(true, false)
	}
}

// windUp says that a connection's job has ended. It is reset, unless the guest has finished sending.
type windUp struct{ connection node.Name }

func (w windUp) Deliver(n *node.Node, _ node.ID) {
	if u := part.Of(n).uplinks[w.connection]; u != nil {
		u.windingUp = true
		u.far.activity.Wake()
	}
}
