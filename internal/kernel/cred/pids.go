package cred

import "rookery/internal/abi"

// A PIDNamespace never changes. nil stands for the first, whose numbers are the chip's own pids.
type PIDNamespace struct {
	ID     NamespaceID
	Owner  *UserNamespace
	Parent *PIDNamespace
}

// Name is its ID, or 0 for the first.
func (p *PIDNamespace) Name() NamespaceID {
	if p == nil {
		return 0
	}
	return p.ID
}

// Lineage lists those that number its threads, but for the first. It begins with the outermost.
func (p *PIDNamespace) Lineage() []NamespaceID {
	if p == nil {
		return nil
	}
	return append(p.Parent.Lineage(), p.ID)
}

// IsWithin reports whether it is another, or was made beneath that.
func (p *PIDNamespace) IsWithin(other *PIDNamespace) bool {
	return p.Name() == other.Name() || p != nil && p.Parent.IsWithin(other)
}

// PIDs returns the PID namespace that the thread is in. It never leaves that. Namespace has the one for its children.
func (c *Credentials) PIDs() *PIDNamespace {
	if c == nil {
		return nil
	}
	return c.BornIn
}

// BearsAbroad reports whether the thread's children will be in another PID namespace than its own.
func (c *Credentials) BearsAbroad() bool { return c.Namespace(PIDKind).ID != c.PIDs().Name() }

// OfChild returns those of a process that the thread makes.
func (c *Credentials) OfChild() *Credentials {
	if !c.BearsAbroad() {
		return c
	}
	next := c.Get()
	next.BornIn = c.Namespace(PIDKind).PIDs
	return next.freeze()
}

// NewPIDs returns a PID namespace within the thread's.
func (c *Credentials) NewPIDs(id NamespaceID) (Namespace, error) {
	const deepest = 32
	if c.BearsAbroad() {
		return Namespace{}, abi.EINVAL
	} else if len(c.PIDs().Lineage()) >= deepest {
		return Namespace{}, abi.ENOSPC
	}
	return Namespace{ID: id, Owner: c.Users(), PIDs: &PIDNamespace{id, c.Users(), c.PIDs()}}, nil
}

// HasUnshared reports whether the thread has left any namespace in which its job began, given that one for pids.
func (c *Credentials) HasUnshared(pids NamespaceID) bool {
	return c.Namespace(PIDKind).ID != pids || c.In(PIDKind, Namespace{}).Get().Namespaces != nil
}

// AdministersPIDs reports whether the thread has power over the PID namespace that it is in.
func (c *Credentials) AdministersPIDs() bool {
	if p := c.PIDs(); p != nil {
		return c.CapableIn(p.Owner, abi.CAP_SYS_ADMIN)
	}
	return c.Capable(abi.CAP_SYS_ADMIN)
}
