package proc

import "rookery/internal/abi"

// Privileges are a thread's sets of Linux's capabilities, which have nothing to do with those of package caps.
type Privileges struct{ Effective, Permitted, Inheritable, Bounding uint64 }

// AllPrivileges is the set of all that there are.
const AllPrivileges = 1<<(abi.CAP_LAST_CAP+1) - 1

// Privileges returns the thread's sets.
func (s *Settings) Privileges() Privileges {
	if s.privileges == nil {
		return Privileges{AllPrivileges, AllPrivileges, 0, AllPrivileges}
	}
	return *s.privileges
}

// SetPrivileges replaces them, and checks nothing.
func (s *Settings) SetPrivileges(p Privileges) { s.privileges = &p }

// Capable reports whether a capability is in the effective set.
func (s *Settings) Capable(capability int) bool {
	return s.privileges == nil || s.privileges.Effective>>capability&1 != 0
}

// regainPrivileges is for exec, which gives root back all that its bounding and inheritable sets allow.
func (s *Settings) regainPrivileges() {
	if s.privileges == nil {
		return
	}
	p := *s.privileges
	regained := p.Bounding | p.Inheritable
	if s.NoNewPrivileges {
		regained &= p.Permitted
	}
	p.Effective, p.Permitted = regained, regained
	s.SetPrivileges(p)
}
