package proc

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// All the threads of a process are in the same namespaces, which their credentials name, and the process has a ticket for each.

// namespaceHolds are those tickets. One is zero for the namespace in which the job began.
type namespaceHolds [cred.NamespaceKinds]caps.Ticket

// A Passage takes a process into other namespaces: the caller's, by Enter, or its child's, by a Clone.
// Call Unshare or Join first. Whatever comes of it, Abandon must follow.
type Passage struct {
	view        *fs.Context // as the call found it
	credentials *cred.Credentials
	next        cred.NamespaceKind
	flags       uint64 // of the kinds that change
	holds       namespaceHolds
	cwd, root   *fs.Entered
	ready       bool

	chroot     fs.ChrootCheck
	resettling fs.Resettling
	ask        node.Ask
	closing    *caps.Closing // once it has been entered
}

func (s *Passage) begin(t *Thread) {
	if s.view == nil {
		s.view, s.credentials = new(t.Process.attributes.FS), t.Credentials
	}
}

func (s *Passage) add(kind cred.NamespaceKind, held namespace.Held) {
	if s.flags, s.holds[kind] = s.flags|kind.Flag(), held.Ticket; kind == cred.UserKind {
		s.credentials = s.credentials.Join(held.Owner)
	} else {
		s.credentials = s.credentials.In(kind, held.Namespace)
	}
}

// Unshare makes the namespaces that flags of clone ask for, at the process's home. It may return ErrWait.
func (s *Passage) Unshare(t *Thread, flags uint64) error {
	for s.begin(t); s.next < cred.NamespaceKinds; s.next++ {
		if flags&s.next.Flag() == 0 {
			continue
		}
		held, err := s.create(t.Task, s.next)
		if err != nil {
			return err
		}
		made := namespace.Look(t.Task.Node, held.ID)
		if made.OwnerHold = s.holdUsers(t.Process); held.PIDs != nil && held.PIDs.Parent != nil {
			made.ParentHold = copyHold(&t.Process.directories.namespaces[cred.PIDKind])
		}
		s.add(s.next, held)
	}
	return s.resettle(t.Task)
}

// holdUsers returns a ticket for the user namespace that the passage has got to.
func (s *Passage) holdUsers(p *Process) caps.Ticket {
	if own := p.directories.namespaces; own != nil && s.flags&abi.CLONE_NEWUSER == 0 {
		return copyHold(&own[cred.UserKind])
	}
	return copyHold(&s.holds[cred.UserKind])
}

func (s *Passage) create(t *node.Task, kind cred.NamespaceKind) (namespace.Held, error) {
	if kind != cred.UserKind && !s.credentials.CapableWithin(abi.CAP_SYS_ADMIN) {
		return namespace.Held{}, abi.EPERM
	}
	switch job := s.view.Job.Name(); kind {
	case cred.MountKind:
		return s.resettling.Unshare(t, s.view, s.credentials)
	case cred.UTSKind:
		return namespace.NewUTS(t, job, s.credentials)
	case cred.PIDKind:
		return namespace.NewPIDs(t.Node, job, s.credentials)
	case cred.IPCKind, cred.NetworkKind, cred.CgroupKind:
		return namespace.NewEmpty(t.Node, kind, job, s.credentials)
	default:
		if confined, err := s.chroot.Step(t, s.view, s.credentials); err != nil {
			return namespace.Held{}, err
		} else if confined { // its new capabilities would let it out
			return namespace.Held{}, abi.EPERM
		}
		return namespace.NewUsers(t.Node, job, s.credentials)
	}
}

func (s *Passage) resettle(t *node.Task) (err error) {
	if !s.ready {
		s.cwd, s.root, err = s.resettling.Entered(t)
		s.ready = err == nil
	}
	return err
}

// Join is Unshare for namespaces that exist. It has 0 for a kind that is to stay.
func (s *Passage) Join(t *Thread, ids [cred.NamespaceKinds]namespace.ID) error {
	for s.begin(t); s.next < cred.NamespaceKinds; s.next, s.ask = s.next+1, (node.Ask{}) {
		if ids[s.next] == 0 {
			continue
		}
		held, err := namespace.Hold(t.Task, &s.ask, ids[s.next], s.view.Job.Name())
		if err != nil {
			return err
		}
		s.holds[s.next] = held.Ticket
		if err := mayJoin(s.credentials, s.next, held.Namespace); err != nil {
			return err
		}
		s.add(s.next, held)
	}
	if id := ids[cred.MountKind]; id != 0 {
		if err := s.resettling.Join(t.Task, s.view, id); err != nil {
			return err
		}
	}
	return s.resettle(t.Task)
}

func mayJoin(by *cred.Credentials, kind cred.NamespaceKind, to cred.Namespace) error {
	switch {
	case kind == cred.UserKind && by.Users().Is(to.Owner):
		return abi.EINVAL
	case !by.CapableIn(to.Owner, abi.CAP_SYS_ADMIN), kind != cred.UserKind && !by.CapableWithin(abi.CAP_SYS_ADMIN),
		kind == cred.MountKind && !by.CapableWithin(abi.CAP_SYS_CHROOT):
		return abi.EPERM
	case kind == cred.PIDKind && !to.PIDs.IsWithin(by.PIDs()):
		return abi.EINVAL
	}
	return nil
}

// Enter takes the thread's own process through, at its home. It may return ErrWait.
func (s *Passage) Enter(t *Thread) error {
	if p := t.Process; s.closing == nil {
		err := p.edit(t.Task, func(a *Attributes) error {
			s.closing, t.Credentials = new(caps.Closing), s.credentials
			s.apply(p, a, func(old caps.Ticket) { s.closing.Add(t.Task.Node, old) })
			return nil
		})
		if err != nil {
			return err
		}
	}
	return s.closing.Wait(t.Task)
}

// apply uses the passage up, and has release do so with the tickets that it replaces.
func (s *Passage) apply(p *Process, a *Attributes, release func(caps.Ticket)) {
	replace := func(hold, next *caps.Ticket) {
		if hold.Cap != (caps.Cap{}) {
			release(*hold)
		}
		*hold, *next = *next, caps.Ticket{}
	}
	d := &p.directories
	if a.Credentials = s.credentials; d.namespaces == nil {
		d.namespaces = new(namespaceHolds)
	}
	for kind := range cred.NamespaceKinds {
		if s.flags&kind.Flag() != 0 {
			replace(&d.namespaces[kind], &s.holds[kind])
		}
	}
	if s.cwd != nil {
		a.FS.SetCwd(s.cwd)
		replace(&d.cwd, &s.cwd.Hold)
	}
	if s.root != nil {
		a.FS.SetRoot(s.root)
		replace(&d.root, &s.root.Hold)
	}
}

// Abandon gives up what has not been used.
func (s *Passage) Abandon(n *node.Node) {
	tickets := s.holds[:]
	for _, dir := range []*fs.Entered{s.cwd, s.root} {
		if dir != nil {
			tickets = append(tickets, dir.Hold)
		}
	}
	for _, ticket := range tickets {
		if ticket.Cap != (caps.Cap{}) {
			ticket.Drop(n)
		}
	}
	*s = Passage{}
}
