package cred

import "rookery/internal/abi"

// What a thread may do to another.

// OfTenant is for a job's first process.
func (c *Credentials) OfTenant(tenant uint64) *Credentials {
	next := c.Get()
	next.Tenant = tenant
	return next.freeze()
}

// HasTenant reports whether the thread is kept from those of some other jobs.
func (c *Credentials) HasTenant() bool { return c != nil && c.Tenant != 0 }

// Reaches reports whether any of the other rules can apply.
func (c *Credentials) Reaches(target *Credentials) bool {
	return !c.HasTenant() || target != nil && c.Tenant == target.Tenant
}

// MaySignal is the rule of kill(2), but for SIGCONT within a session.
func (c *Credentials) MaySignal(target *Credentials) bool {
	if !c.Reaches(target) || c.CapableIn(target.Users(), abi.CAP_KILL) {
		return c.Reaches(target)
	}
	t := target.Get().User
	return c.User.Real == t.Real || c.User.Real == t.Saved || c.User.Effective == t.Real || c.User.Effective == t.Saved
}

// MayTune reports whether the thread may change how the target is scheduled.
func (c *Credentials) MayTune(target *Credentials) bool {
	if !c.Reaches(target) || c.CapableIn(target.Users(), abi.CAP_SYS_NICE) {
		return c.Reaches(target)
	}
	t := target.Get()
	return (c.User.Effective == t.User.Real || c.User.Effective == t.User.Effective) && t.Permitted&^c.Permitted == 0
}

// MayLimit reports whether the thread may read and set the limits of another process.
func (c *Credentials) MayLimit(target *Credentials) bool {
	return c.Reaches(target) && (c.CapableIn(target.Users(), abi.CAP_SYS_RESOURCE) || target.isOnly(c.Real()))
}

// MayInspect reports whether the thread may look into another process, as a debugger would.
func (c *Credentials) MayInspect(target *Credentials, dumpable bool) bool {
	if !c.Reaches(target) {
		return false
	}
	return c.CapableIn(target.Users(), abi.CAP_SYS_PTRACE) ||
		dumpable && c.Users().Is(target.Users()) && target.isOnly(c.Owner()) && target.Get().Permitted&^c.Effective == 0
}

// isOnly reports whether the thread cannot become anybody else without privilege.
func (c *Credentials) isOnly(who Owner) bool {
	t := c.Get()
	t.User.FS, t.Group.FS = who.UID, who.GID
	return t.User == same(who.UID) && t.Group == same(who.GID)
}

// ForTracing is c as ptrace judges it: by its real ids.
func (c *Credentials) ForTracing() *Credentials {
	real := c.Get()
	real.User.FS, real.Group.FS = real.User.Real, real.Group.Real
	return real.freeze()
}
