// Package netmsg is what a job's anchor and a gateway say to each other, through codec. A gateway is a client that holds
// the host's end of the job's TCP connections. spec/gateway is the model.
//
//	gateway                      anchor
//	Offer                   ->
//	Packet, Probe          <->   Packet, Probe, JobEnded
//	                        <-   Dismissed
//	CutShort               <->
//
// Either side begins a connection with Open, and the other answers with Opened or Reset. Then each sends Data against the
// other's credit, and End. The last word is the chip's Close, or either's Reset. Packets for a connection that is over are dropped.
//
// Invariant: a connection has one attachment for all its life, and is reset when that ends. So nothing is ever sent again.
package netmsg

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(Offer{}, Packet{}, Probe{}, JobEnded{}, Dismissed{}, CutShort{}) }

// Rules say how a job's network is open. They never change.
type Rules struct {
	Allowed   []Route
	Published []Port
	// Name is given by the anchor, which is its home.
	Name node.Name
	// Outer, unless it is nil, is the network of the job that this one visits. The anchor sets it, and Allowed ends with its routes.
	Outer *Rules
}

// Origin returns the network that has allowed a route, and the route's index there.
func (r *Rules) Origin(route int) (node.Name, int) {
	if r.Outer != nil {
		if own := len(r.Allowed) - len(r.Outer.Allowed); route >= own {
			return r.Outer.Origin(route - own)
		}
	}
	return r.Name, route
}

// Includes reports whether a network is this one, or one that it visits. r may be nil.
func (r *Rules) Includes(network node.Name) bool {
	return r != nil && (r.Name == network || r.Outer.Includes(network))
}

// A Route leads to one server.
type Route struct {
	// Host, unless it is empty, is a name in lower case that resolves to IP.
	Host string
	// IP and Port are what guests connect to. An IPv4 address is mapped to IPv6.
	IP   [16]byte
	Port uint16
	// Server is the HOST:PORT that the gateway dials.
	Server string
}

// A Port of the host's loopback leads to one of the job's.
type Port struct{ Host, Guest uint16 }

// Offer makes an attachment a gateway. The job's new connections go to one that Stays, if that answers a Probe, and else to the latest.
type Offer struct {
	Job uint64
	// Stays keeps it from being dismissed when another comes.
	Stays bool
	// Again says that it has been one before, and so yields to any that has come since.
	Again bool
}

// A Probe is sent back by a gateway, to show that it is in touch.
type Probe struct{}

// JobEnded says that only what the job has already written is still to come.
type JobEnded struct{}

// Dismissed is the last word to a gateway. That writes out the connections that have had a Close, and resets the others.
type Dismissed struct{}

// CutShort says that a gateway has given up bytes that the job had sent. The anchor fails the job, and tells its other gateways, since
// their commands have the job's status already.
type CutShort struct{ Note string }

// A Kind of Packet.
type Kind uint8

// The kinds.
const (
	Credit Kind = iota
	Open
	Opened
	Data
	End
	Close
	Reset
)

// FirstInbound is the least serial of a connection that a gateway has named. Its home is the anchor.
const FirstInbound = 1 << 62

// A Packet is news of one connection.
type Packet struct {
	// Connection has the kernel of the guest's socket for a home.
	Connection node.Name
	Kind       Kind
	// Credit is how many more bytes the receiver may send.
	Credit int
	// Rule, of an Open, is an index of Allowed or of Published.
	Rule  int
	Bytes []byte
	// Urgent says that they are one byte, which is out of band.
	Urgent bool
	// Errno, of a Reset that answers an Open, is why that failed.
	Errno abi.Errno
}

// LeastWindow is what a connection may have under way to its gateway, however many others have. A gateway that has written all that
// it was sent owes less credit than this.
const LeastWindow = 2 << 10

// MostBytes bounds the Bytes of a packet.
const MostBytes = 256 << 10

// Last reports whether the packet ends its connection.
func (p Packet) Last() bool { return p.Kind == Close || p.Kind == Reset }
