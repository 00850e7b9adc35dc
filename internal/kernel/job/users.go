package job

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Every kernel has the list of users, so that none waits for another to admit one. The registrar numbers its versions, and
// sends each to all.
//
// Invariant: no kernel acts on a message of a key that its list lacks.

func init() { codec.Register((*userCommand)(nil), (*changeUsers)(nil), setUsers{}) }

type users struct {
	message.Users
	// attached has the attachments that are not the administrator's.
	attached map[machine.Peer]message.User
	// spreading counts, at the registrar, the commands that wait for some kernel.
	spreading int
}

var usersPart = node.NewPart(func(*node.Node) *users { return &users{attached: map[machine.Peer]message.User{}} })

// Users are those that a kernel knows.
func Users(n *node.Node) message.Users { return usersPart.Of(n).Users }

// userOf is empty for the administrator.
func userOf(n *node.Node, client machine.Peer) string { return usersPart.Of(n).attached[client].Name }

// A userCommand has the registrar make a client's change.
type userCommand struct {
	client machine.Peer
	user   message.User
	adds   bool
	ask    node.Ask
}

func (c *userCommand) Serve(t *node.Task) (any, error) {
	switch all, err := node.Do[message.Users](t, &c.ask, fs.Registrar(t.Node), &changeUsers{User: c.user, Adds: c.adds}); err {
	case node.ErrWait:
		return nil, err
	case nil:
		t.Node.TellClient(c.client, all)
	case abi.EEXIST:
		refuse(t.Node, c.client, "the user %s has a key already: to replace it, first use `rookery user revoke`", c.user.Name)
	default:
		refuse(t.Node, c.client, "there is no user %q: see `rookery user list`", c.user.Name)
	}
	return nil, nil
}

// changeUsers is answered with message.Users.
type changeUsers struct {
	User message.User
	Adds bool

	unknown bool
	round   node.Round
}

func (r *changeUsers) Serve(t *node.Task) (any, error) {
	u := usersPart.Of(t.Node)
	if r.round.Len() == 0 {
		list := slices.Clone(u.List)
		switch at, found := slices.BinarySearchFunc(list, r.User, func(a, b message.User) int { return cmp.Compare(a.Name, b.Name) }); {
		case r.Adds && !found:
			list = slices.Insert(list, at, r.User)
		case r.Adds && list[at] != r.User:
			return nil, abi.EEXIST
		case !found && u.spreading == 0:
			return nil, abi.ENOENT
		case !found: // a kernel may have yet to hear of an earlier revoke
			r.unknown = true
		case !r.Adds:
			list = slices.Delete(list, at, at+1)
		}
		u.set(t.Node, message.Users{Version: u.Version + 1, List: list})
		u.spreading++
	}
	if err := r.round.AskAll(t, t.Node.Everyone(), setUsers{u.Users}); err != nil {
		return nil, err
	}
	if u.spreading--; r.unknown {
		return nil, abi.ENOENT
	}
	return u.Users, nil
}

type setUsers struct{ Users message.Users }

func (r setUsers) Serve(t *node.Task) (any, error) {
	usersPart.Of(t.Node).set(t.Node, r.Users)
	return nil, nil
}

func (u *users) set(n *node.Node, next message.Users) {
	if next.Version <= u.Version {
		return
	}
	u.Users = next
	for _, peer := range slices.Sorted(maps.Keys(u.attached)) {
		if user := u.attached[peer]; !slices.Contains(u.List, user) {
			refuseKey(n, peer, user)
			part.Of(n).detach(n, peer)
		}
	}
}

func refuseKey(n *node.Node, peer machine.Peer, user message.User) {
	refuse(n, peer, "this key of the user %s has been revoked: ask the chip's administrator for another", user.Name)
}
