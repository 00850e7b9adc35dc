package socket

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*caller)(nil)) }

// A caller takes a connection that has come to a published port to the job's listener. Both its ends stay at the anchor.
type caller struct {
	router  *router
	gateway *gateway
	open    netmsg.Packet
	untried []Address
	find    node.Ask

	listener node.Name
	server   Accepted
	knock    node.Ask
}

func newCaller(r *router, g *gateway, open netmsg.Packet) *caller {
	port := r.rules.Published[open.Rule].Guest
	return &caller{router: r, gateway: g, open: open, untried: []Address{
		{Family: abi.AF_INET, ip: loopback4, port: port}, {Family: abi.AF_INET6, ip: loopback6, port: port},
	}}
}

func (c *caller) Serve(t *node.Task) (any, error) {
	n, network := t.Node, c.router.rules.Name
	for c.listener == (node.Name{}) {
		if len(c.untried) == 0 {
			outbound{network, netmsg.Packet{Connection: c.open.Connection, Kind: netmsg.Reset}}.Deliver(n, n.ID)
			return nil, nil
		}
		to := c.untried[0]
		k := keyOf(to, abi.SOCK_STREAM, 0)
		listener, err := node.Do[found](t, &c.find, k.home(n), &find{key: k, kind: abi.SOCK_STREAM, ip: to.ip, sender: c.open.Connection, network: &network})
		if err == node.ErrWait {
			return nil, err
		}
		c.untried, c.find = c.untried[1:], node.Ask{}
		if listener.listening && c.router.connections[c.open.Connection] == c.gateway && !c.router.ended {
			c.connect(n, to, listener)
		}
	}
	err := c.knock.Do(t, c.listener.Home, &knock{c.listener, c.server, patience{begun: true, timeout: synTimeout}})
	if err != nil && err != node.ErrWait {
		turnAway{c.server.name}.Deliver(n, n.ID)
		c.server.Socket.Drop(n)
	}
	return nil, err
}

func (c *caller) connect(n *node.Node, to Address, listener found) {
	from := to
	from.port = uint16(firstFreePort + c.open.Connection.Serial%(lastFreePort-firstFreePort+1))
	far := newFarEnd(n, from)
	c.listener, c.server = listener.socket, (&Connect{To: to}).makeServer(n, far, listener)
	u := &uplink{name: c.open.Connection, network: c.router.rules.Name, near: far.other(n), far: far, credit: c.open.Credit}
	u.begin(n, netmsg.Packet{Kind: netmsg.Opened})
}
