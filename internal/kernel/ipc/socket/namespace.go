package socket

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A network namespace has its own ports and abstract names, and a loopback interface that begins down. It reaches no server.
// Each key and each socket has its ID, which is 0 for the chip's own.

func init() {
	codec.Register(Interface{}, configure{}, (*Configure)(nil), forgetTraffic{})
	namespace.Declare(cred.NetworkKind, Interface{}, func(id namespace.ID) node.Request { return forgetTraffic{id} })
}

// An Interface is the value of a network namespace. What is set stays so, so a socket need not ask again.
type Interface struct{ Up, HasIPv4 bool }

var chipsInterface = Interface{true, true}

// A membership is what a socket knows of a namespace that a guest has made.
type membership struct {
	cred.Namespace
	known Interface
	// mayConfigure says that the socket's maker had CAP_NET_ADMIN there.
	mayConfigure bool
}

func (s *socket) namespace() namespace.ID {
	if s.member == nil {
		return 0
	}
	return s.member.ID
}

// owner is the user namespace that has power over the socket's network.
func (s *socket) owner() *cred.UserNamespace {
	if s.member == nil {
		return nil
	}
	return s.member.Owner
}

// InterfaceOf returns that of a thread's namespace. It may return ErrWait.
func InterfaceOf(t *node.Task, thread *cred.Credentials) (Interface, error) {
	if id := thread.Namespace(cred.NetworkKind).ID; id != 0 {
		return namespace.Value[Interface](t, id)
	}
	return chipsInterface, nil
}

// enter puts a new socket in its maker's namespace. It may outlive that, so it keeps what InterfaceOf has found in this step.
func (s *socket) enter(n *node.Node, by *cred.Credentials) {
	in := by.Namespace(cred.NetworkKind)
	if in.ID == 0 {
		return
	}
	s.member, s.network = &membership{Namespace: in, mayConfigure: by.CapableIn(in.Owner, abi.CAP_NET_ADMIN)}, nil
	s.member.known, _ = namespace.Peek[Interface](n, in.ID)
	if counts := part.Of(n).guestTraffic; counts[in.ID] == nil {
		counts[in.ID] = new(Traffic)
	}
}

// trafficOf returns nil for a namespace that has had no socket here, or has ended.
func (s *state) trafficOf(id namespace.ID) *Traffic {
	if id == 0 {
		return &s.traffic
	}
	return s.guestTraffic[id]
}

type forgetTraffic struct{ ID namespace.ID }

func (f forgetTraffic) Serve(t *node.Task) (any, error) {
	delete(part.Of(t.Node).guestTraffic, f.ID)
	return nil, nil
}

// loopback returns the socket's interface as it is now, or as it was last known if its namespace has ended. It may return ErrWait.
func (s *socket) loopback(t *node.Task) (Interface, error) {
	m := s.member
	if m == nil {
		return chipsInterface, nil
	}
	if m.known != chipsInterface {
		now, err := namespace.Value[Interface](t, m.ID)
		if err == node.ErrWait {
			return now, err
		} else if err == nil {
			m.known = now
		}
	}
	return m.known, nil
}

// reach is destination, through an interface that may be down. It may return ErrWait.
func (s *socket) reach(t *node.Task, to Address) (Address, error) {
	definite, err := s.destination(to)
	if err != nil || s.member == nil || s.unix() {
		return definite, err
	}
	if lo, err := s.loopback(t); err != nil {
		return to, err
	} else if !lo.Up {
		return to, abi.ENETUNREACH
	}
	return definite, nil
}

// configure adds to a namespace's interface. With Anew it fails with EEXIST if that changes nothing.
type configure struct {
	ID   namespace.ID
	Up   bool
	Anew bool
}

func (c configure) Serve(t *node.Task) (any, error) {
	return nil, namespace.Change(t, c.ID, func(old Interface) (Interface, error) {
		next := Interface{old.Up || c.Up, true}
		if c.Anew && next == old {
			return old, abi.EEXIST
		}
		return next, nil
	})
}

// setFlags brings the interface up. No guest may change the chip's own, and none can be taken down.
func (s *socket) setFlags(t *node.Task, round *node.Round, up, permitted bool) error {
	if s.member == nil || !permitted {
		return abi.EPERM
	} else if up {
		return s.configure(t, round, configure{Up: true})
	}
	lo, err := s.loopback(t)
	if err == nil && lo.Up {
		return abi.EOPNOTSUPP
	}
	return err
}

func (s *socket) configure(t *node.Task, round *node.Round, c configure) error {
	c.ID = s.member.ID
	if err := round.AskAll(t, node.Set{namespace.Home(c.ID)}, c); err != nil {
		return err
	}
	_, err := round.Answer(0)
	return err
}

// Configure is the Operation of the ioctls of an interface. Its answer is the Interface, once it has Set its Flags.
type Configure struct {
	Set   bool
	Flags uint16
	By    *cred.Credentials

	round node.Round
}

// Apply implements caps.Operation.
func (op *Configure) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err == nil && op.Set {
		err = s.setFlags(t, &op.round, op.Flags&flagUp != 0, op.By.CapableIn(s.owner(), abi.CAP_NET_ADMIN))
	}
	if err != nil {
		return nil, err
	}
	return s.loopback(t)
}

// change serves the two requests of NETLINK_ROUTE that bring a loopback interface into use.
func (r *netlinkReply) change(t *node.Task, round *node.Round) error {
	const setLink, linkHead, addressHead, name, local, exclusive = newLink + 3, 16, 8, 3, 2, 0x200
	s, body := r.socket, r.body()
	switch kind := r.kind(); {
	case s.member == nil || !s.member.mayConfigure:
		return abi.EPERM
	case (kind == newLink || kind == setLink) && len(body) >= linkHead:
		flags, changed, others := le.Uint32(body[8:]), le.Uint32(body[12:]), len(body)-linkHead
		if named := r.attribute(linkHead, name); named != nil {
			others -= len(attribute(nil, name, named))
		}
		if others > 0 || flags&^(flagUp|flagLoopback|flagsRunning) != 0 {
			break
		} else if !r.namesLoopback() {
			return abi.ENODEV
		} else if flags|changed == 0 {
			return nil
		}
		return s.setFlags(t, round, flags&flagUp != 0, true)
	case kind == newAddress && len(body) >= addressHead && le.Uint32(body[4:]) == InterfaceIndex &&
		body[0] == abi.AF_INET && body[1] == 8 && string(r.attribute(addressHead, local)) == string(loopback4[12:]):
		return s.configure(t, round, configure{Anew: r.flags()&exclusive != 0})
	}
	return abi.EOPNOTSUPP
}
