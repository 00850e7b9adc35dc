package socket

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*bindKey)(nil), key{}, unbindKey{}, amendKey{}, (*find)(nil), found{})
}

// A key is a name that sockets can be bound to.
type key struct {
	kind      int // each type of socket has its own ports and abstract names
	port      uint16
	abstract  string
	endpoint  node.Name
	namespace cred.NamespaceID
}

func keyOf(a Address, kind int, namespace cred.NamespaceID) key {
	if a.InTree() {
		return key{endpoint: a.Endpoint}
	}
	return key{kind: kind, port: a.port, abstract: a.Path, namespace: namespace}
}

func (s *socket) keyOf(a Address) key { return keyOf(a, s.kind, s.namespace()) }

// home deals ports out in turn, so that each kernel has some to give without asking.
func (k key) home(n *node.Node) node.ID {
	switch {
	case k.port != 0:
		return node.ID(int(k.port) % n.Kernels())
	case k.abstract != "":
		return node.ID(xxh3.HashString(k.abstract) % uint64(n.Kernels()))
	}
	return k.endpoint.Home
}

// A binding is one socket's hold on a key.
type binding struct {
	socket       node.Name
	kind         int
	ip           ip
	only6        bool
	reuseAddress bool
	reusePort    bool
	owner        uint32 // only one user's sockets share a port that way
	outgoing     bool   // it was made by connect, and takes no connections
	listening    bool   // known only if it has had reuseAddress
}

func (b binding) covers(a ip) bool {
	return b.ip == a || b.ip == any4 && a.is4() || b.ip == any6 && !(b.only6 && a.is4())
}

func (b binding) conflicts(old binding, k key) bool {
	switch {
	case k.port == 0:
		return true
	case b.reusePort && old.reusePort && b.owner == old.owner, b.reuseAddress && (old.outgoing || old.reuseAddress && !old.listening):
		return false
	}
	return b.covers(old.ip) || old.covers(b.ip)
}

// The ports that are given to a socket that asks for none, as on Linux.
const firstFreePort, lastFreePort = 32768, 60999

// freeName is the form of the abstract name that a unix socket gets if it asks for none.
const freeName = "\x00%05x"

// MayBeGiven reports whether the address is of the sort that a socket gets if it asks for none.
func (a Address) MayBeGiven() bool {
	if a.Path == "" {
		return a.port >= firstFreePort && a.port <= lastFreePort
	}
	inode, err := strconv.ParseUint(a.Path[1:], 16, 64)
	return err == nil && a.Path == fmt.Sprintf(freeName, inode)
}

// bindKey binds a key at its home, or any free port wherever one is left. Its answer is the key.
type bindKey struct {
	key     key
	binding binding
	anyPort bool
	tried   int // kernels that had no port left
}

func (c *bindKey) Serve(t *node.Task) (any, error) {
	n := t.Node
	names := part.Of(n).names
	if c.anyPort && !c.choosePort(n) {
		if c.tried++; c.tried == n.Kernels() {
			return nil, abi.EADDRINUSE
		}
		return nil, t.Forward(node.ID((int(n.ID) + 1) % n.Kernels()))
	}
	if slices.ContainsFunc(names[c.key], func(old binding) bool { return c.binding.conflicts(old, c.key) }) {
		return nil, abi.EADDRINUSE
	}
	names[c.key] = append(names[c.key], c.binding)
	return c.key, nil
}

// choosePort goes round this kernel's ports, so that one that was just given up rests for a while.
func (c *bindKey) choosePort(n *node.Node) bool {
	s, step := part.Of(n), n.Kernels()
	first := firstFreePort + (int(n.ID)+step-firstFreePort%step)%step
	count := (lastFreePort-first)/step + 1
	for range count {
		s.portTurn++
		if c.key.port = uint16(first + s.portTurn%count*step); s.names[c.key] == nil {
			return true
		}
	}
	return false
}

// amendKey tells a port's home what has changed about a socket since its bind. It lets only one listen, of the TCP sockets that
// share a port by SO_REUSEADDR.
type amendKey struct {
	key                                key
	socket                             node.Name
	reuseAddress, reusePort, listening bool
}

// amend waits until the home of the socket's port knows its options, and whether it is to listen.
func (s *socket) amend(t *node.Task, ask *node.Ask, listening bool) error {
	k := s.keyOf(s.own)
	return ask.Do(t, k.home(t.Node), amendKey{k, s.name, s.options.on(reuseAddress), s.options.on(reusePort), listening})
}

func (r amendKey) Serve(t *node.Task) (any, error) {
	bindings := part.Of(t.Node).names[r.key]
	own := slices.IndexFunc(bindings, func(b binding) bool { return b.socket == r.socket })
	if own < 0 {
		return nil, abi.EINVAL
	}
	b := &bindings[own]
	b.reuseAddress, b.reusePort = b.reuseAddress || r.reuseAddress, b.reusePort || r.reusePort // on Linux too, a port stays reusable
	if r.listening && !b.listening && slices.ContainsFunc(bindings, func(old binding) bool { return old.listening && b.conflicts(old, r.key) }) {
		return nil, abi.EADDRINUSE
	}
	b.listening = r.listening
	return nil, nil
}

// unbindKey undoes a bindKey.
type unbindKey struct {
	key    key
	socket node.Name
}

func (r unbindKey) Serve(t *node.Task) (any, error) {
	names := part.Of(t.Node).names
	names[r.key] = slices.DeleteFunc(names[r.key], func(b binding) bool { return b.socket == r.socket })
	if len(names[r.key]) == 0 {
		delete(names, r.key)
	}
	return nil, nil
}

// find goes to a key's home, and on from there to the socket that is bound to it. Its answer is found.
type find struct {
	key     key
	kind    int
	ip      ip
	sender  node.Name
	from    Address    // of a UDP datagram
	network *node.Name // unless it is nil, only sockets of that count

	listed     bool
	candidates []node.Name // that are still to be tried
	fallback   *found      // the first UDP socket that takes anybody's datagrams
}

type found struct {
	socket, peer node.Name
	own          Address
	listening    bool
	identity     Identity
	options      options
}

func (s *socket) find(t *node.Task, ask *node.Ask, to Address) (found, error) {
	k := s.keyOf(to)
	return node.Do[found](t, ask, k.home(t.Node), &find{key: k, kind: s.kind, ip: to.ip, sender: s.name, from: s.source(to)})
}

// Serve passes over the sockets that share a port and do not listen on it. Of UDP sockets, one that is connected to the
// sender comes first, and those that are connected to others do not count.
func (f *find) Serve(t *node.Task) (any, error) {
	state := part.Of(t.Node)
	if !f.listed {
		bindings := state.names[f.key]
		if len(bindings) > 0 && bindings[0].kind != f.kind { // the socket itself may have roamed
			return nil, abi.EPROTOTYPE
		}
		f.listed, f.candidates = true, f.choose(bindings)
	}
	for ; len(f.candidates) > 0; f.candidates = f.candidates[1:] {
		name := f.candidates[0]
		if name.Home != t.Node.ID {
			return nil, t.Forward(name.Home)
		}
		s := state.sockets[name]
		if s == nil || f.network != nil && !s.network.Includes(*f.network) {
			continue
		}
		this := found{s.name, s.peer, s.own, s.welcoming(), s.identity, s.options.clone()}
		switch udp := s.datagram() && !s.unix(); {
		case udp && s.connected && s.peerAddress == f.from.seenBy(s.family), !udp && (s.listening || s.datagram() || len(f.candidates) == 1):
			return this, nil
		case udp && !s.connected && f.fallback == nil:
			f.fallback = &this
		}
	}
	if f.fallback != nil {
		return *f.fallback, nil
	}
	return nil, abi.ECONNREFUSED
}

// choose orders the sockets that may be meant: those bound to the very address first, and of those the latest.
// SO_REUSEPORT shares the senders out among equals, and keeps each sender to one.
func (f *find) choose(bindings []binding) (sockets []node.Name) {
	bindings = slices.DeleteFunc(slices.Clone(bindings), func(b binding) bool { return b.outgoing || !b.covers(f.ip) })
	rank := func(b binding) (rank uint64) {
		if b.reusePort {
			rank = xxh3.HashString(fmt.Sprint(f.sender, b.socket)) >> 1
		}
		if b.ip == f.ip {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortStableFunc(bindings, func(a, b binding) int { return cmp.Compare(rank(a), rank(b)) })
	for _, b := range slices.Backward(bindings) {
		sockets = append(sockets, b.socket)
	}
	return sockets
}

// A binder gives a socket a name. The socket's line keeps two from doing so at once.
type binder struct {
	ask  node.Ask
	done bool
}

// bind binds s to an address, in which the port or the path may be left for it to choose. If s has a
// name already, that will do for implicit, and is otherwise EINVAL.
func (b *binder) bind(t *node.Task, s *socket, a Address, implicit bool) error {
	if b.done || implicit && s.bound && !b.ask.Begun() {
		s.binding.Unlock(t)
		return nil
	}
	if err := s.binding.Lock(t); err != nil {
		return err
	}
	var err error = abi.EINVAL
	if !s.bound {
		if err = b.takeKey(t, s, a, implicit); err == node.ErrWait {
			return err
		}
	}
	s.binding.Unlock(t)
	b.done = err == nil
	return err
}

func (b *binder) takeKey(t *node.Task, s *socket, a Address, implicit bool) error {
	if s.unix() && a.Path == "" {
		a.Path = fmt.Sprintf(freeName, s.stat.Ino)
	}
	c := &bindKey{key: s.keyOf(a), anyPort: !s.unix() && a.port == 0, binding: binding{
		socket: s.name, kind: s.kind, ip: a.ip, only6: s.only6(), outgoing: implicit && s.connecting && !s.unix(),
		reuseAddress: s.options.on(reuseAddress), reusePort: s.options.on(reusePort), owner: s.stat.UID,
	}}
	home := t.Node.ID
	if !c.anyPort {
		home = c.key.home(t.Node)
	}
	k, err := node.Do[key](t, &b.ask, home, c)
	if err == nil {
		a.port, s.anyPort = k.port, c.anyPort
		s.own, s.bound, s.outgoing, s.reuses = a, true, c.binding.outgoing, c.binding.reuseAddress
		if other := s.other(t.Node); other != nil && s.unix() && other.peer == s.name {
			other.peerAddress = a
		}
	}
	return err
}

// ensure gives a TCP or UDP socket a port, if it has none.
func (b *binder) ensure(t *node.Task, s *socket) error {
	if s.unix() {
		return nil
	}
	return b.bind(t, s, s.own, true)
}

// introduce is ensure for a socket that is about to reach another. A unix socket with SO_PASSCRED is given an abstract name.
func (b *binder) introduce(t *node.Task, s *socket) error {
	if s.unix() && !s.options.on(passCredentials) && !b.ask.Begun() {
		return nil
	}
	return b.bind(t, s, s.own, true)
}

// giveUpPort frees the port that a failed connect was given. It takes no connections, so a listen needs another.
func (s *socket) giveUpPort(t *node.Task, ask *node.Ask) error {
	if !s.outgoing && !ask.Begun() {
		return nil
	}
	return s.unbind(t, ask)
}

// unbind leaves the socket with no port at once, and waits until the port is free.
func (s *socket) unbind(t *node.Task, ask *node.Ask) error {
	k := s.keyOf(s.own)
	if !ask.Begun() {
		s.dropPort()
		s.bound, s.outgoing, s.reuses = false, false, false
	}
	return ask.Do(t, k.home(t.Node), unbindKey{k, s.name})
}

func (s *socket) dropPort() {
	if s.tcp() {
		s.formerPort = s.own.port
	}
	s.own.port = 0
}
