package cred

import (
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
)

// How a thread changes its own capabilities, and what exec makes of them.

// WithSets is capset.
func (c *Credentials) WithSets(effective, permitted, inheritable Set) (*Credentials, error) {
	next := c.Get()
	mayInherit := next.Bounding
	if !c.CapableWithin(abi.CAP_SETPCAP) {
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
	if !c.CapableWithin(abi.CAP_SETPCAP) {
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
	if bits&^(securebits|locks) != 0 || !c.CapableWithin(abi.CAP_SETPCAP) {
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

// FileCapabilities is the extended attribute that gives a program capabilities.
const FileCapabilities = "security.capability"

// Granted is its value. The zero Granted is that of a file which has none.
type Granted struct {
	Permitted, Inheritable Set
	Present, Effective     bool
}

// ParseGranted reads revision 2 or 3. The latter counts only if it is for the root of the whole machine.
func ParseGranted(value []byte) (g Granted, valid bool) {
	const second, third, effective = 2 << 24, 3 << 24, 1
	var words [6]uint32
	_, _ = binary.Decode(slices.Concat(value, make([]byte, 24)), binary.LittleEndian, &words)
	revision := words[0] &^ effective
	if valid = revision == second && len(value) == 20 || revision == third && len(value) == 24; !valid || words[5] != 0 {
		return g, valid
	}
	set := func(i int) Set { return (Set(words[i]) | Set(words[i+2])<<32) & All }
	return Granted{set(1), set(2), true, words[0]&effective != 0}, true
}

// Exec returns those with which a program starts, and whether it must distrust its environment (AT_SECURE).
// It refuses a program that takes for granted a capability which it would not get.
func (c *Credentials) Exec(program File, granted Granted, noNewPrivileges bool) (_ *Credentials, secure bool, _ error) {
	if noNewPrivileges || !c.Users().Knows(program.Owner) {
		program.Mode = 0
	}
	if c == nil && program.Mode&(abi.S_ISUID|abi.S_ISGID) == 0 {
		return nil, false, nil
	}
	old := c.Get()
	next, root := old, c.Users().root()
	if program.Mode&abi.S_ISUID != 0 {
		next.User.Effective = program.UID
	}
	if program.setsGroup() {
		next.Group.Effective = program.GID
	}
	next.Permitted = granted.Permitted&old.Bounding | granted.Inheritable&old.Inheritable
	effective := granted.Effective
	if effective && granted.Permitted&^next.Permitted != 0 {
		return c, false, abi.EPERM
	}
	// A program that is both set-uid to root and has capabilities gives other users only those.
	if old.Securebits&abi.SECBIT_NOROOT == 0 && (old.User.Real == root || next.User.Effective == root && !granted.Present) {
		next.Permitted, effective = old.Bounding|old.Inheritable, effective || next.User.Effective == root
	}
	setID := next.User.Effective != old.User.Real || next.Group.Effective != old.Group.Real
	if noNewPrivileges && (setID || next.Permitted&^old.Permitted != 0) {
		next.User.Effective, next.Group.Effective = old.User.Real, old.Group.Real
		next.Permitted &= old.Permitted
	}
	if setID || granted.Present {
		next.Ambient = 0
	}
	next.User, next.Group = next.User.with(NoID, NoID, next.User.Effective), next.Group.with(NoID, NoID, next.Group.Effective)
	next.Permitted |= next.Ambient
	next.Effective = next.Ambient
	if effective {
		next.Effective = next.Permitted
	}
	next.Securebits &^= abi.SECBIT_KEEP_CAPS
	return next.freeze(), setID || old.User.Real != root && (effective || next.Permitted != next.Ambient), nil
}
