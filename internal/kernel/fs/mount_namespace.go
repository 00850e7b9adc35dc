package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// How a process gets into another mount namespace.

// An Entered is a directory that is to be a process's working directory, or its root.
type Entered struct {
	Dir   Ref
	Mount *MountName
	// Hold keeps both alive, and must be used up. It is zero if nothing need be.
	Hold caps.Ticket
}

// enter is Directory, for a walk that goes by a table.
func (h *Holding) enter(t *node.Task, at *station) (Entered, error) {
	entered := Entered{Dir: at.Ref, Mount: at.name()}
	if n := t.Node; entered.Mount != nil && !h.begun {
		file := &pathOnly{part.Of(n).held(n, opened{Node: directory(at.Ref), Mount: entered.Mount})}
		file.useMount(n, at.isMountRoot(), false)
		h.begin(t, at.Ref, caps.NewRoot(n, file, abi.O_PATH, ""))
	}
	var err error
	entered.Hold, err = h.Directory(t, at.Ref)
	return entered, err
}

// A Resettling finds a process its working directory and its root in another namespace. Its zero value is ready.
type Resettling struct {
	ask      node.Ask
	held     namespace.Held
	places   [2]settling
	holdings [2]Holding
}

// Unshare makes a copy of the process's namespace, homed here. Entered must follow, unless it fails.
func (r *Resettling) Unshare(t *node.Task, c *Context, by *cred.Credentials) (namespace.Held, error) {
	if r.held.ID != 0 {
		return r.held, nil
	}
	n, old := t.Node, namespace.Of(c.Job.Name(), by, cred.MountKind)
	if !r.ask.Begun() && namespace.IsFirst(old) && !part.Of(n).changedFirsts[old] {
		r.ask.Settle(copiedMounts{Table: c.givenTable(n)})
	}
	copied, err := node.Do[copiedMounts](t, &r.ask, namespace.Home(old), copyMounts{old})
	if err != nil {
		return r.held, err
	}
	for i, at := range [...]mark{c.cwdMark(), c.rootMark()} {
		if c.namespaceOf(&at) != old {
			continue
		}
		r.places[i].table = copied.Table
		if err := r.places[i].step(t, c, at); err != nil {
			return r.held, err
		}
	}
	tb := copied.Table.copyFor(namespace.NewID(n, cred.MountKind), !by.Namespace(cred.MountKind).Owner.Is(by.Users()))
	spare := copied.Holds.keepFor(tb.Mounts)
	spare.drop(n)
	record := &namespace.Record{
		Namespace: cred.Namespace{ID: tb.ID, Owner: by.Users()}, Job: tb.Job, Value: tb,
		Private: &mountHome{holds: copied.Holds}, End: &changeMounts{Namespace: tb.ID, Edit: endMounts{}},
	}
	ticket, err := namespace.Create(n, record, len(tb.Mounts)*mountBytes)
	if err != nil {
		copied.Holds.drop(n)
		return r.held, err
	}
	for i := range r.places {
		if place := &r.places[i]; place.mount != nil {
			place.table, place.mount = tb, tb.find(place.mount.ID)
		}
	}
	r.held = namespace.Held{Namespace: record.Namespace, Ticket: ticket}
	return r.held, nil
}

// copyFor returns the table of a new namespace. If that has another owner, it may not undo what it has inherited.
func (tb *mountTable) copyFor(id namespace.ID, lock bool) *mountTable {
	next := tb.draft()
	next.ID, next.Pivots, next.Private = id, nil, false
	for _, m := range next.Mounts {
		if m.Given = false; lock {
			m.Locked, m.Pinned = m.Locked|m.Flags&^abi.MS_NOSYMFOLLOW, true
		}
	}
	next.free(next.detached(), nil)
	return next
}

// Join is Unshare for a namespace that exists, and that the caller holds. Both directories become its root.
func (r *Resettling) Join(t *node.Task, c *Context, id namespace.ID) error {
	if r.places[0].mount != nil {
		return nil
	}
	tb, err := c.table(t, id)
	if err != nil {
		return err
	} else if tb.Root == 0 {
		return abi.ENOENT
	}
	r.places[0].station, r.places[1].station = tb.rootStation(), tb.rootStation()
	return nil
}

func (tb *mountTable) rootStation() station {
	root := station{tb, tb.find(tb.Root), tb.find(tb.Root).Root}
	root.descend()
	return root
}

// Entered returns the new directories. One that is nil stays as it is. The only error is ErrWait.
func (r *Resettling) Entered(t *node.Task) (cwd, root *Entered, _ error) {
	var both [2]*Entered
	for i := range r.places {
		if place := &r.places[i]; place.mount != nil {
			entered, err := r.holdings[i].enter(t, &place.station)
			if err == node.ErrWait { // a directory that is gone needs no hold
				return nil, nil, err
			}
			both[i] = &entered
		}
	}
	return both[0], both[1], nil
}

// A ChrootCheck tells whether a process's root is not that of its namespace. Its zero value is ready.
type ChrootCheck struct{ root settling }

// Step has no error but ErrWait.
func (k *ChrootCheck) Step(t *node.Task, c *Context, by *cred.Credentials) (bool, error) {
	if err := k.root.step(t, c, c.rootMark()); err != nil {
		return false, err
	}
	tb := k.root.table
	return tb.ID != namespace.Of(c.Job.Name(), by, cred.MountKind) || tb.Root == 0 || !k.root.is(new(tb.rootStation())), nil
}
