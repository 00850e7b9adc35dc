package socket

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
)

// An Identity is a struct ucred: who is at the other end of a unix socket, or has sent a message.
type Identity struct {
	PID int32
	cred.Owner
	groups string // of one that is Acting, as 32-bit words
}

// IdentitySize is its length for a guest.
const IdentitySize = 12

// Acting is what a peer is told of a thread that connects or listens.
func Acting(pid int32, by *cred.Credentials) Identity {
	groups, _ := binary.Append(nil, le, by.Get().Groups)
	return Identity{pid, by.Acting(), string(groups)}
}

// Sending is what goes with a thread's messages, unless it claims something else.
func Sending(pid int32, by *cred.Credentials) Identity { return Identity{PID: pid, Owner: by.Real()} }

// Claim reads the body of SCM_CREDENTIALS, and refuses what the sender is not and could not become.
func Claim(body []byte, pid int32, by *cred.Credentials) (claim Identity, err error) {
	claim = ParseIdentity(body)
	claim.Owner, err = by.Users().TakeOwner(claim.Owner)
	switch own := by.Get(); {
	case err != nil, len(body) != IdentitySize, claim.UID == cred.NoID, claim.GID == cred.NoID:
		return claim, abi.EINVAL
	case claim.PID != pid && !by.AdministersPIDs(),
		!own.User.Has(claim.UID) && !by.CapableWithin(abi.CAP_SETUID), !own.Group.Has(claim.GID) && !by.CapableWithin(abi.CAP_SETGID):
		return claim, abi.EPERM
	case claim.PID <= 0:
		return claim, abi.ESRCH
	}
	return claim, nil
}

// ParseIdentity is the reverse of Bytes.
func ParseIdentity(b []byte) (id Identity) {
	if len(b) >= IdentitySize {
		id.PID, id.UID, id.GID = int32(le.Uint32(b)), le.Uint32(b[4:]), le.Uint32(b[8:])
	}
	return id
}

// ShownIn returns it with the ids of a user namespace.
func (id Identity) ShownIn(users *cred.UserNamespace) Identity {
	return Identity{PID: id.PID, Owner: users.ShowOwner(id.Owner)}
}

// Bytes lays it out for a guest.
func (id Identity) Bytes() []byte { return appendWords(nil, int(id.PID), int(id.UID), int(id.GID)) }

// groupsIn is SO_PEERGROUPS.
func (id Identity) groupsIn(users *cred.UserNamespace) []byte {
	groups := make([]uint32, len(id.groups)/4)
	_, _ = binary.Decode([]byte(id.groups), le, groups)
	b, _ := binary.Append(nil, le, users.ShowGroups(groups))
	return b
}
