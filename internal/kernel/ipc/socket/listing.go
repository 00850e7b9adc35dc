package socket

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// What /proc/net and netlink tell of the chip's sockets and its traffic. Both ask every kernel.

func init() { codec.Register(listSockets{}, listing{}, askTraffic{}, []Traffic(nil)) }

// A State is one of TCP's, by Linux's number. Other sockets borrow them.
type State uint8

// The states that a socket can be seen in. One that has been closed is gone at once, so none is in TIME_WAIT.
const (
	Established State = 1
	SynSent     State = 2
	FinWait2    State = 5
	Closed      State = 7
	CloseWait   State = 8
	Listening   State = 10
)

// Listed describes a socket.
type Listed struct {
	Family, Kind int
	State        State
	Own, Peer    Address
	// Unread is the bytes that wait to be read or, for a listener, the connections that wait to be accepted.
	// Unsent is as SIOCOUTQ gives it or, for a listener, its backlog.
	Unread, Unsent int
	UID            uint32
	// PeerInode is 0 unless the other end is open and on the same kernel, as that of a connection always is.
	Inode, PeerInode    uint64
	ReadShut, WriteShut bool

	name      node.Name
	namespace cred.NamespaceID
	charges   []charge
}

// List describes every socket of a network namespace, once. It may return ErrWait.
//
// One that moves may be on no kernel just as each is asked. But the kernel that made it knows that it is open,
// so all are asked for it again, until it has been seen or closed.
func List(t *node.Task, round *node.Round, in cred.NamespaceID) ([]Listed, error) {
	everyone := t.Node.Everyone()
	for {
		if err := round.AskAll(t, everyone, listSockets{}); err != nil {
			return nil, err
		}
		all, missing := joinListings(round, len(everyone))
		if len(missing) == 0 {
			return slices.DeleteFunc(all, func(l Listed) bool { return l.namespace != in }), nil
		}
		for _, id := range everyone {
			round.Ask(t, id, listSockets{only: slices.Clone(missing)})
		}
	}
}

// joinListings also returns the sockets that none has, and that are open by the last answers of so many kernels.
func joinListings(round *node.Round, kernels int) (all []Listed, missing []node.Name) {
	seen, unsent, answered := map[node.Name]bool{}, map[node.Name]int{}, true
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		one, ok := answer.(listing)
		answered = answered && ok
		for _, l := range one.sockets {
			if seen[l.name] {
				continue
			}
			seen[l.name], all = true, append(all, l)
			for _, c := range l.charges {
				unsent[c.sender] += c.size
			}
		}
		if i >= round.Len()-kernels {
			missing = append(missing, one.abroad...)
		}
	}
	for i := range all {
		all[i].Unsent += unsent[all[i].name]
	}
	return all, slices.DeleteFunc(missing, func(name node.Name) bool { return seen[name] || !answered })
}

// listSockets answers with a listing: of all, unless some are named.
type listSockets struct{ only []node.Name }

type listing struct {
	sockets []Listed
	abroad  []node.Name
}

func (r listSockets) Serve(t *node.Task) (any, error) {
	state, names := part.Of(t.Node), r.only
	if len(names) == 0 {
		names = sortedNames(state.sockets)
	}
	answer := listing{abroad: sortedNames(state.abroad)}
	for _, name := range names {
		if s := state.sockets[name]; s != nil && !s.outside {
			answer.sockets = append(answer.sockets, s.listed(t.Node))
		}
	}
	t.Node.Ticks += uint64(len(names))
	return answer, nil
}

func sortedNames[T any](m map[node.Name]T) []node.Name {
	return slices.SortedFunc(maps.Keys(m), func(a, b node.Name) int {
		return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Home, b.Home))
	})
}

func (s *socket) listed(n *node.Node) Listed {
	l := Listed{
		Family: s.family, Kind: s.kind, State: s.state(), Own: s.own, Peer: Address{Family: s.family},
		Unread: s.inbox.data.Len() + s.activity.Held(), UID: s.stat.UID, Inode: s.stat.Ino, ReadShut: s.readShut, WriteShut: s.writeShut,
		Unsent: s.corked(), name: s.name, namespace: s.namespace(), charges: s.charges(),
	}
	if s.listening {
		l.Unread, l.Unsent = len(s.arrivals), s.backlog
	}
	if s.connected {
		l.Own, l.Peer = s.source(s.peerAddress), s.peerAddress
	}
	if other := s.other(n); other != nil {
		l.PeerInode = other.stat.Ino
	}
	return l
}

func (s *socket) state() State {
	switch {
	case s.listening:
		return Listening
	case s.tcp() && (s.connecting || s.retrying):
		return SynSent
	case !s.connected || s.over():
		return Closed
	case s.sentEnd:
		return FinWait2
	case s.gotEnd:
		return CloseWait
	}
	return Established
}

// InTable reports whether Linux lists the socket among those of an IP family and a kind. It leaves out the ones that no packet could reach.
func (l *Listed) InTable(family, kind int) bool {
	return l.Family == family && l.Kind == kind && l.Own.port != 0 && (kind == abi.SOCK_DGRAM || l.State != Closed)
}

// IP returns the four or sixteen bytes of an address of an IP family.
func (a Address) IP() []byte {
	if a.Family == abi.AF_INET {
		return a.ip[12:]
	}
	return a.ip[:]
}

// Port returns that of an address of an IP family.
func (a Address) Port() uint16 { return a.port }

// Traffic is what has crossed the loopback interface. There are no headers, and a packet is a datagram or what one write has delivered.
type Traffic struct{ Bytes, Packets uint64 }

// TotalTraffic is that of a network namespace. It may return ErrWait.
func TotalTraffic(t *node.Task, round *node.Round, in cred.NamespaceID) (sum Traffic, _ error) {
	each, err := node.Gather[Traffic](t, round, askTraffic{in})
	for _, one := range each {
		sum = Traffic{sum.Bytes + one.Bytes, sum.Packets + one.Packets}
	}
	return sum, err
}

type askTraffic struct{ in cred.NamespaceID }

func (r askTraffic) Serve(t *node.Task) (any, error) {
	return []Traffic{*cmp.Or(part.Of(t.Node).trafficOf(r.in), new(Traffic))}, nil
}

// The limits that /proc/sys/net shows.
const (
	MaxBacklog                  = maxBacklog
	BufferSize                  = bufferSize
	FirstFreePort, LastFreePort = firstFreePort, lastFreePort
)
