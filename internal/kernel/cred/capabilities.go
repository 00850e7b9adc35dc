package cred

import "rookery/internal/abi"

// How a thread changes its own capabilities, and what exec makes of them.

// WithSets is capset.
func (c *Credentials) WithSets(effective, permitted, inheritable Set) (*Credentials, error) {
	next := c.Get()
	mayInherit := next.Bounding
	if !c.Capable(abi.CAP_SETPCAP) {
		mayInherit &= next.Permitted
	}
	if permitted&^next.Permitted|effective&^permitted|inheritable&^(next.Inheritable|mayInherit) != 0 {
		return c, abi.EPERM
	}
	next.Effective, next.Permitted, next.Inheritable = effective, permitted, inheritable
	next.Ambient &= permitted & inheritable
	return next.freeze(), nil
}

// WithoutBound is PR_CAPBSET_DROP.
func (c *Credentials) WithoutBound(capability uint64) (*Credentials, error) {
	if !c.Capable(abi.CAP_SETPCAP) {
		return c, abi.EPERM
	} else if capability > abi.CAP_LAST_CAP {
		return c, abi.EINVAL
	}
	next := c.Get()
	next.Bounding &^= 1 << capability
	return next.freeze(), nil
}

// WithAmbient raises some ambient capabilities, and lowers others.
func (c *Credentials) WithAmbient(raise, lower Set) (*Credentials, error) {
	next := c.Get()
	if raise&^(next.Permitted&next.Inheritable) != 0 || raise != 0 && next.Securebits&abi.SECBIT_NO_CAP_AMBIENT_RAISE != 0 {
		return c, abi.EPERM
	}
	next.Ambient = next.Ambient&^lower | raise
	return next.freeze(), nil
}

// Each of the securebits is followed by one that locks it.
const (
	securebits = abi.SECBIT_NOROOT | abi.SECBIT_NO_SETUID_FIXUP | abi.SECBIT_KEEP_CAPS | abi.SECBIT_NO_CAP_AMBIENT_RAISE
	locks      = securebits << 1
)

// WithSecurebits is PR_SET_SECUREBITS.
func (c *Credentials) WithSecurebits(bits uint64) (*Credentials, error) {
	if bits&^(securebits|locks) != 0 || !c.Capable(abi.CAP_SETPCAP) {
		return c, abi.EPERM
	}
	return c.withBits(uint32(bits))
}

// WithKeepCaps is PR_SET_KEEPCAPS.
func (c *Credentials) WithKeepCaps(keep bool) (*Credentials, error) {
	bits := c.Get().Securebits &^ abi.SECBIT_KEEP_CAPS
	if bits&(abi.SECBIT_KEEP_CAPS<<1) != 0 {
		return c, abi.EPERM
	} else if keep {
		bits |= abi.SECBIT_KEEP_CAPS
	}
	return c.withBits(bits)
}

func (c *Credentials) withBits(bits uint32) (*Credentials, error) {
	next := c.Get()
	if locked := next.Securebits & locks; (bits^next.Securebits)&(locked|locked>>1) != 0 {
		return c, abi.EPERM
	}
	next.Securebits = bits
	return next.freeze(), nil
}

// Exec returns those with which a program starts, and whether it must distrust its environment (AT_SECURE).
// A file has no capabilities of its own, as on a volume whose attribute security.capability means nothing.
func (c *Credentials) Exec(program File, noNewPrivileges bool) (_ *Credentials, secure bool) {
	if noNewPrivileges {
		program.Mode = 0
	}
	if c == nil && program.Mode&(abi.S_ISUID|abi.S_ISGID) == 0 {
		return nil, false
	}
	old := c.Get()
	next := old
	if program.Mode&abi.S_ISUID != 0 {
		next.User.Effective = program.UID
	}
	if program.setsGroup() {
		next.Group.Effective = program.GID
	}
	asRoot := old.Securebits&abi.SECBIT_NOROOT == 0
	next.Permitted = 0
	if asRoot && (next.User.Effective == 0 || next.User.Real == 0) {
		next.Permitted = old.Bounding | old.Inheritable
	}
	secure = next.User.Effective != old.User.Real || next.Group.Effective != old.Group.Real
	effective := asRoot && next.User.Effective == 0
	if noNewPrivileges && (secure || next.Permitted&^old.Permitted != 0) {
		next.User.Effective, next.Group.Effective = old.User.Real, old.Group.Real
		next.Permitted &= old.Permitted
	}
	if secure {
		next.Ambient = 0
	}
	next.User, next.Group = next.User.with(NoID, NoID, next.User.Effective), next.Group.with(NoID, NoID, next.Group.Effective)
	next.Permitted |= next.Ambient
	next.Effective = next.Ambient
	if effective {
		next.Effective = next.Permitted
	}
	next.Securebits &^= abi.SECBIT_KEEP_CAPS
	return next.freeze(), secure
}
