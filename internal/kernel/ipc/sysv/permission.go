package sysv

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
)

// Each request brings its caller's credentials, and the object's home checks them in the step that serves it.

// permit refuses an access, which is made of R_OK, W_OK and X_OK. The object's maker counts as an owner for good.
func (h *header) permit(by *cred.Credentials, access uint32) error {
	if h.namespace != namespaceOf(by) {
		return abi.EINVAL
	}
	allowed := h.perm.Mode
	if h.belongsTo(by) {
		allowed >>= 6
	} else if by.InGroup(h.perm.GID) || by.InGroup(h.perm.CGID) {
		allowed >>= 3
	}
	if access&^allowed != 0 && !by.CapableIn(by.Namespace(cred.IPCKind).Owner, abi.CAP_IPC_OWNER) {
		return abi.EACCES
	}
	return nil
}

func (h *header) belongsTo(by *cred.Credentials) bool {
	uid := by.Acting().UID
	return uid == h.perm.UID || uid == h.perm.CUID
}

// requireOwner refuses all but an owner, and a thread that has a capability.
func (h *header) requireOwner(by *cred.Credentials, capability int) error {
	if !h.belongsTo(by) && !by.CapableIn(by.Namespace(cred.IPCKind).Owner, capability) {
		return abi.EPERM
	}
	return nil
}

// accessOf is what the mode in the flags of a get asks for.
func accessOf(flags uint32) uint32 { return (flags>>6 | flags>>3 | flags) & 7 }

func readOrWrite(writes bool) uint32 {
	if writes {
		return abi.W_OK
	}
	return abi.R_OK
}
