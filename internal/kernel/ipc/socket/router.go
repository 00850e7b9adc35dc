package socket

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register(outbound{}) }

// A router is a job's network at its anchor. It passes packets between uplinks and gateways.
type router struct {
	job         uint64
	rules       *netmsg.Rules
	gateways    []*gateway // in the order in which they came
	connections map[node.Name]*gateway
	waiting     []netmsg.Packet // Opens, until they have a gateway
	// stayerDue is when they stop waiting for a gateway that stays, to come or to answer a probe. timer, unless it is nil, sees to that.
	stayerDue int64
	timer     *stayerTimer
	unknown   []string // names that it has looked up in vain
	ended     bool

	folders []fs.Volume // the job's live ones
	out, in *barrier    // while they hold packets
}

type gateway struct {
	peer machine.Peer
	// probed says that it has yet to answer a netmsg.Probe, and leaving that it stays, and has been dismissed.
	stays, probed, leaving bool
	connections            int
}

// OpenNetwork is called at a new job's anchor. The result is for the sockets that the job makes.
func OpenNetwork(n *node.Node, job uint64, rules netmsg.Rules) *netmsg.Rules {
	rules.Name, rules.Outer = n.NewName(), nil
	state := part.Of(n)
	state.routers = append(state.routers, &router{job: job, rules: &rules, connections: map[node.Name]*gateway{}})
	return &rules
}

// JoinNetworks returns the rules for the sockets of a visitor that has opened a network of its own. outer may be nil.
func JoinNetworks(own, outer *netmsg.Rules) *netmsg.Rules {
	if outer == nil {
		return own
	}
	joined := *own
	joined.Allowed, joined.Outer = slices.Concat(own.Allowed, outer.Allowed), outer
	for i, route := range own.Allowed { // each list has given its names addresses from 198.18.0.1 on
		if route.Host == "" || route.IP == loopback4 {
			continue
		}
		if same := slices.IndexFunc(outer.Allowed, func(r netmsg.Route) bool { return r.Host == route.Host }); same >= 0 {
			joined.Allowed[i].IP = outer.Allowed[same].IP
		} else {
			for above := outer; above != nil; above = above.Outer {
				joined.Allowed[i].IP[14] += 2 // a list has up to 256 names
			}
		}
	}
	return &joined
}

// OrderNetwork keeps a job's packets in order with the changes to these folders, if it has a network.
func OrderNetwork(n *node.Node, job uint64, folders []fs.Volume) {
	if r := routerOf(n, job); r != nil {
		r.folders = slices.Clone(folders)
	}
}

// CloseNetwork is for a job that has ended. Its gateways are dismissed once they have been sent all that it had finished writing.
// It returns the first names that the job has looked up in vain.
func CloseNetwork(n *node.Node, job uint64) []string {
	r := routerOf(n, job)
	if r == nil {
		return nil
	}
	r.ended = true
	if !slices.ContainsFunc(r.gateways, func(g *gateway) bool { return g.stays }) {
		r.stopExpecting()
	}
	r.probe(n)
	for _, g := range r.gateways {
		n.TellClient(g.peer, netmsg.JobEnded{})
	}
	r.sendWaiting(n)
	for _, name := range sortedNames(r.connections) {
		n.Tell(name.Home, windUp{name})
	}
	r.retire(n)
	return r.unknown
}

func findRouter(n *node.Node, wanted func(*router) bool) *router {
	routers := part.Of(n).routers
	if i := slices.IndexFunc(routers, wanted); i >= 0 {
		return routers[i]
	}
	return nil
}

func routerOf(n *node.Node, job uint64) *router {
	return findRouter(n, func(r *router) bool { return r.job == job })
}

func routerNamed(n *node.Node, network node.Name) *router {
	return findRouter(n, func(r *router) bool { return r.rules.Name == network })
}

// retire lets go of what an ended job no longer needs. A passing gateway goes last, since its command ends with it.
func (r *router) retire(n *node.Node) {
	if !r.ended {
		return
	}
	for _, g := range r.gateways {
		if g.stays && g.connections == 0 && !g.leaving {
			g.leaving = true
			n.TellClient(g.peer, netmsg.Dismissed{})
		}
	}
	r.dismiss(n, func(g *gateway) bool { return !g.stays && g.connections == 0 && !r.awaitsStayer(n) })
	if state := part.Of(n); len(r.gateways) == 0 {
		state.routers = slices.DeleteFunc(state.routers, func(other *router) bool { return other == r })
	}
}

// dismiss drops some gateways, and resets their connections.
func (r *router) dismiss(n *node.Node, which func(*gateway) bool) {
	for i := slices.IndexFunc(r.gateways, which); i >= 0; i = slices.IndexFunc(r.gateways, which) {
		g := r.gateways[i]
		r.gateways = slices.Delete(r.gateways, i, i+1)
		if delete(part.Of(n).served, g.peer); g.stays {
			r.stopExpecting()
		}
		n.TellClient(g.peer, netmsg.Dismissed{})
		for _, name := range sortedNames(r.connections) {
			if r.connections[name] == g {
				delete(r.connections, name)
				refuse(n, name, 0)
			}
		}
	}
}

func refuse(n *node.Node, connection node.Name, why abi.Errno) {
	n.Tell(connection.Home, inbound{netmsg.Packet{Connection: connection, Kind: netmsg.Reset, Errno: why}})
}

// AddGateway takes an attachment's offer.
func AddGateway(n *node.Node, from machine.Peer, offer netmsg.Offer) {
	r := routerOf(n, offer.Job)
	if r == nil || r.ended && offer.Stays || part.Of(n).served[from] != nil {
		n.TellClient(from, netmsg.Dismissed{})
		return
	}
	at := 0
	if !offer.Again && !r.ended {
		r.dismiss(n, func(g *gateway) bool { return !g.stays && !offer.Stays })
		at = len(r.gateways)
	}
	r.gateways, part.Of(n).served[from] = slices.Insert(r.gateways, at, &gateway{peer: from, stays: offer.Stays}), r
	r.sendWaiting(n)
	r.retire(n)
}

// RemoveGateway is for any attachment that has ended.
func RemoveGateway(n *node.Node, peer machine.Peer) {
	if r := part.Of(n).served[peer]; r != nil {
		r.dismiss(n, func(g *gateway) bool { return g.peer == peer })
		r.sendWaiting(n)
		r.retire(n)
	}
}

func (r *router) sendWaiting(n *node.Node) {
	waiting := r.waiting
	r.waiting = nil
	for _, p := range waiting {
		r.toGateway(n, p)
	}
}

// outbound brings an uplink's packet to the anchor.
type outbound struct {
	network node.Name
	packet  netmsg.Packet
}

func (out outbound) Deliver(n *node.Node, _ node.ID) {
	if r := routerNamed(n, out.network); r != nil {
		r.out = r.admit(n, r.out, transit{packet: out.packet})
	} else if out.packet.Kind == netmsg.Open {
		refuse(n, out.packet.Connection, abi.ENETUNREACH)
	}
}

// FromGateway takes an attachment's packet.
func FromGateway(n *node.Node, from machine.Peer, p netmsg.Packet) {
	if r := part.Of(n).served[from]; r != nil {
		i := slices.IndexFunc(r.gateways, func(g *gateway) bool { return g.peer == from })
		r.in = r.admit(n, r.in, transit{p, r.gateways[i]})
	}
}

// ShareLoss passes on an attachment's report, and returns its job if it is a gateway.
func ShareLoss(n *node.Node, from machine.Peer, loss netmsg.CutShort) (job uint64, _ bool) {
	r := part.Of(n).served[from]
	if r == nil {
		return 0, false
	}
	for _, g := range r.gateways {
		if g.peer != from {
			n.TellClient(g.peer, loss)
		}
	}
	return r.job, true
}

// A transit is a packet that is from a gateway, or else for one.
type transit struct {
	packet netmsg.Packet
	from   *gateway
}

func (r *router) pass(n *node.Node, tr transit) {
	if tr.from == nil {
		r.toGateway(n, tr.packet)
	} else if slices.Contains(r.gateways, tr.from) {
		r.toGuest(n, tr.from, tr.packet)
	}
}

func (r *router) toGateway(n *node.Node, p netmsg.Packet) {
	switch g := r.connections[p.Connection]; {
	case g != nil:
		r.give(n, g, p)
	case p.Kind != netmsg.Open:
		r.waiting = slices.DeleteFunc(r.waiting, func(open netmsg.Packet) bool { return p.Last() && open.Connection == p.Connection })
	case r.ended:
		refuse(n, p.Connection, abi.ENETUNREACH)
	default:
		if g = r.choose(n); g != nil {
			r.give(n, g, p)
		} else {
			r.waiting = append(r.waiting, p)
		}
	}
}

func (r *router) give(n *node.Node, g *gateway, p netmsg.Packet) {
	n.TellClient(g.peer, p)
	r.account(n, g, p)
}

func (r *router) toGuest(n *node.Node, from *gateway, p netmsg.Packet) {
	switch name := p.Connection; {
	case p.Kind != netmsg.Open:
		if r.connections[name] == from {
			n.Tell(name.Home, inbound{p})
			r.account(n, from, p)
		}
	case r.ended, uint(p.Rule) >= uint(len(r.rules.Published)), name.Home != n.ID, name.Serial < netmsg.FirstInbound, r.connections[name] != nil:
		n.TellClient(from.peer, netmsg.Packet{Connection: name, Kind: netmsg.Reset})
	default:
		r.account(n, from, p)
		n.Spawn(newCaller(r, from, p))
	}
}

// account notes a packet that has passed.
func (r *router) account(n *node.Node, g *gateway, p netmsg.Packet) {
	if p.Kind == netmsg.Open {
		r.connections[p.Connection] = g
		g.connections++
	} else if p.Last() {
		delete(r.connections, p.Connection)
		g.connections--
		r.retire(n)
	}
}
