package cred

import "rookery/internal/abi"

// What a thread may do to a file.

// A File is as much of one as decides that. Its Mode has the type too.
type File struct {
	Mode uint32
	Owner
}

// FileOf picks it out of what stat gives.
func FileOf(st *abi.Stat) File { return File{st.Mode, Owner{st.UID, st.GID}} }

func (f File) isDirectory() bool { return f.Mode&abi.S_IFMT == abi.S_IFDIR }

// setsGroup is false of a file that has the bit but that its group cannot execute, which once meant mandatory locking.
func (f File) setsGroup() bool { return f.Mode&abi.S_ISGID != 0 && f.Mode&0o010 != 0 }

// Permit returns EACCES unless the thread may have an access, which is made of R_OK, W_OK and X_OK.
func (c *Credentials) Permit(f File, access uint32) error {
	allowed := f.Mode
	if c.Owner().UID == f.UID {
		allowed >>= 6
	} else if c.InGroup(f.GID) {
		allowed >>= 3
	}
	reads := access == abi.R_OK || f.isDirectory() && access&abi.W_OK == 0
	switch {
	case access&^allowed == 0:
	case reads && c.capableOver(f.Owner, abi.CAP_DAC_READ_SEARCH):
	case c.capableOver(f.Owner, abi.CAP_DAC_OVERRIDE) && (f.isDirectory() || access&abi.X_OK == 0 || f.Mode&0o111 != 0):
	default:
		return abi.EACCES
	}
	return nil
}

// Owns reports whether the thread may do what only a file's owner may.
func (c *Credentials) Owns(f File) bool {
	return c.CapableWithin(abi.CAP_FOWNER) && (c.Users() == nil || c.Users().inside(UserIDs, f.UID) != NoID) || c.User.FS == f.UID
}

// MayLink is Linux's rule under protected_hardlinks, which every distribution sets.
func (c *Credentials) MayLink(f File) bool {
	harmless := f.Mode&(abi.S_IFMT|abi.S_ISUID) == abi.S_IFREG && !f.setsGroup()
	return c.Owns(f) || harmless && c.Permit(f, abi.R_OK|abi.W_OK) == nil
}

// BoundBySticky reports whether the thread may remove only its own files from a directory.
func (c *Credentials) BoundBySticky(dir File) bool { return dir.Mode&abi.S_ISVTX != 0 && !c.Owns(dir) }

// MaySetGroupBit reports whether the thread may leave the set-group-id bit on a file of a group.
func (c *Credentials) MaySetGroupBit(gid uint32) bool {
	return c.capableOver(Owner{c.Owner().UID, gid}, abi.CAP_FSETID) || c.InGroup(gid)
}

// Chmod returns the file with another mode.
func (c *Credentials) Chmod(f File, mode uint32) (File, error) {
	if !c.Owns(f) {
		return f, abi.EPERM
	}
	if !c.MaySetGroupBit(f.GID) {
		mode &^= abi.S_ISGID
	}
	f.Mode = f.Mode&abi.S_IFMT | mode&0o7777
	return f, nil
}

// Chown returns the file with another owner. Either id may be NoID.
func (c *Credentials) Chown(f File, to Owner) (File, error) {
	next := File{f.Mode, Owner{Choose(to.UID, f.UID), Choose(to.GID, f.GID)}}
	if !f.isDirectory() {
		next.Mode = c.withoutSetID(f)
	}
	if next.Mode != f.Mode && !c.MaySetGroupBit(next.GID) { // as in a chmod
		next.Mode &^= abi.S_ISGID
	}
	mayKeep := c.Owner().UID == f.UID && next.UID == f.UID && (next.GID == f.GID || c.InGroup(next.GID))
	if to != (Owner{NoID, NoID}) && !mayKeep && !c.capableOver(f.Owner, abi.CAP_CHOWN) || next.Mode != f.Mode && !c.Owns(f) {
		return f, abi.EPERM
	}
	return next, nil
}

// ModeAfterWrite returns the mode of a regular file whose content the thread has changed.
func (c *Credentials) ModeAfterWrite(f File) uint32 {
	if c.Capable(abi.CAP_FSETID) {
		return f.Mode
	}
	return c.withoutSetID(f)
}

func (c *Credentials) withoutSetID(f File) uint32 {
	if f.setsGroup() || !c.MaySetGroupBit(f.GID) {
		f.Mode &^= abi.S_ISGID
	}
	return f.Mode &^ abi.S_ISUID
}

// OpenAccess is the access that an open with these flags needs.
func OpenAccess(flags uint32) uint32 {
	access := [...]uint32{abi.R_OK, abi.W_OK, abi.R_OK | abi.W_OK, abi.R_OK | abi.W_OK}[flags&abi.O_ACCMODE]
	if flags&abi.O_TRUNC != 0 {
		access |= abi.W_OK
	}
	return access
}
