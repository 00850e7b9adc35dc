package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A mount is busy while a file that was reached through it is open or is a working directory, or while a call is about to open or
// change one. Each kernel counts its own, and tells nobody.
// The namespace's home takes a census when it must know, once it has recalled the table, so that no use can begin.
//
// Invariant: a use begins only under a grant of a table that has its mount. spec/mounts is the model.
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
	if h.opened.Mount != nil {
		h.mountUsers = mountUse{*h.opened.Mount, atTop, writes}.begin(n)
	}
}

// leaveMount may be called in each step of a close.
func (h *handle) leaveMount(n *node.Node) {
	if h.mountUsers != nil {
		h.mountUsers.end(n)
		h.mountUsers = nil
	}
}

// A purpose is what a call is going to do where its path leads.
type purpose uint8

const (
	toLook purpose = iota
	toKeep
	toChange
)

// A callsMount is a use that lasts until a task's system call ends.
type callsMount struct {
	task  *node.Task
	users *mountUsers
}

// secureMount has a system call count as a use of the mount in which its walk has ended, as that mount is now. If it is gone,
// the walk starts again. It may return ErrWait.
func (p *Path) secureMount(t *node.Task) error {
	m, at := p.mounts, &p.mounts.dir
	if p.stage == atEnd {
		at = &m.found
	}
	if p.purpose == toLook || p.caller.Guardian == nil || at.mount == m.secured || at.table.Private || at.table.find(at.mount.ID) == nil {
		return nil
	}
	if f := systemFencesPart.Of(t.Node); p.purpose == toChange && f.counts[at.Volume] > 0 {
		return f.writers.Wait(t)
	}
	tb, err := namespace.Value[*mountTable](t, at.table.ID)
	if err == node.ErrWait {
		return err
	} else if err != nil || tb.find(at.mount.ID) == nil {
		p.restart()
		return p.parent(t)
	}
	at.table, at.mount = tb, tb.find(at.mount.ID)
	s, use := part.Of(t.Node), mountUse{MountName: *at.name(), Writes: p.purpose == toChange}
	m.secured, s.callsMounts = at.mount, append(s.callsMounts, callsMount{t, use.begin(t.Node)})
	return nil
}

// EndCall goes at the end of each system call that has walked a path.
func EndCall(t *node.Task) {
	if s := part.Of(t.Node); len(s.callsMounts) > 0 {
		s.callsMounts = slices.DeleteFunc(s.callsMounts, func(c callsMount) bool {
			if c.task == t {
				c.users.end(t.Node)
			}
			return c.task == t
		})
	}
}

// mayHaveLostTmpfs reports whether a name may be missing only because its tmpfs was freed as the walk went through it.
func (p *Path) mayHaveLostTmpfs(n *node.Node) bool {
	in := &p.mounts.dir
	if !in.Volume.isTmpfs() || in.table.find(in.mount.ID) == nil || p.restarts >= maxRestarts {
		return false
	}
	tb, known := namespace.Peek[*mountTable](n, in.table.ID)
	return !known || tb.find(in.mount.ID) == nil
}

func (use mountUse) begin(n *node.Node) *mountUsers {
	all := part.Of(n).mountUsers
	i := slices.IndexFunc(all[use.Namespace], func(u *mountUsers) bool { return u.mountUse == use })
	if i < 0 {
		i, all[use.Namespace] = len(all[use.Namespace]), append(all[use.Namespace], &mountUsers{mountUse: use})
	}
	users := all[use.Namespace][i]
	users.count++
	return users
}

func (users *mountUsers) end(n *node.Node) {
	if users.count--; users.count > 0 {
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
