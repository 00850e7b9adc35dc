package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A mount is busy while a file that was reached through it is open, or is a working directory. Each kernel counts its own, and
// tells nobody. The namespace's home takes a census when it must know, once it has recalled the table, so that no walk can begin.
//
// Invariant: such a file stays on the kernel where it was opened, which is the home or one of its visitors. One that is found
// on a mount which has been taken away is awaited, and its close has the home look again. So the last close frees the mount.

func init() { codec.Register(countMountUses{}, mountsInUse{}, MountOf{}) }

// A mountUse is a way in which a mount is used.
type mountUse struct {
	MountName
	// AtTop is set for a root or a working directory that follows pivots.
	AtTop, Writes bool
}

type mountUsers struct {
	mountUse
	count   int
	awaited bool
}

// useMount counts the open file until leaveMount, if it was reached by a table.
func (h *handle) useMount(n *node.Node, atTop, writes bool) {
	if h.opened.Mount == nil {
		return
	}
	s, use := part.Of(n), mountUse{*h.opened.Mount, atTop, writes}
	all := s.mountUsers[use.Namespace]
	if i := slices.IndexFunc(all, func(u *mountUsers) bool { return u.mountUse == use }); i >= 0 {
		h.mountUsers = all[i]
	} else {
		h.mountUsers = &mountUsers{mountUse: use}
		s.mountUsers[use.Namespace] = append(all, h.mountUsers)
	}
	h.mountUsers.count++
}

// leaveMount may be called in each step of a close.
func (h *handle) leaveMount(n *node.Node) {
	users := h.mountUsers
	if users == nil {
		return
	}
	if h.mountUsers, users.count = nil, users.count-1; users.count > 0 {
		return
	}
	s, id := part.Of(n), users.Namespace
	if s.mountUsers[id] = slices.DeleteFunc(s.mountUsers[id], func(u *mountUsers) bool { return u == users }); len(s.mountUsers[id]) == 0 {
		delete(s.mountUsers, id)
	}
	if users.awaited {
		n.Post(namespace.Home(id), &changeMounts{Namespace: id, Edit: sweepMounts{}})
	}
}

// countMountUses asks a kernel for its mountsInUse. It awaits those of the mounts that are Gone.
type countMountUses struct {
	Namespace namespace.ID
	Pivots    pivots
	Gone      []int32
}

type mountsInUse struct{ Used, Written []int32 }

func (r countMountUses) Serve(t *node.Task) (any, error) { return r.count(t.Node), nil }

func (r countMountUses) count(n *node.Node) (in mountsInUse) {
	for _, users := range part.Of(n).mountUsers[r.Namespace] {
		id := users.ID
		if users.AtTop {
			id = r.Pivots.follow(users.MountName)
		}
		if in.Used = append(in.Used, id); users.Writes {
			in.Written = append(in.Written, id)
		}
		users.awaited = users.awaited || slices.Contains(r.Gone, id)
	}
	return in
}

// take adds up the answers of a namespace's visitors, and what its home has in this step. It may return ErrWait.
func (r countMountUses) take(t *node.Task, round *node.Round, visitors node.Set) (mountsInUse, error) {
	if err := round.AskAll(t, visitors, r); err != nil {
		return mountsInUse{}, err
	}
	all := r.count(t.Node)
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		in := answer.(mountsInUse)
		all.Used, all.Written = append(all.Used, in.Used...), append(all.Written, in.Written...)
	}
	return all, nil
}

// MountOf is the Operation whose answer is the number of an open file's mount, an int32. It is 0 where MountID has the number.
type MountOf struct{}

// Apply implements caps.Operation.
func (MountOf) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if h := handleOf(d); h != nil && h.opened.Mount != nil {
		return h.opened.Mount.ID, nil
	}
	return int32(0), nil
}
