package client

import (
	"cmp"
	"encoding/binary"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The chip knows a file's mode, but not the owner, group and ACL that it has on the host, and a mode means nothing without
// those. So a staged file gets the ones of the file that it was, or that it replaces; and a new one, those that its directory
// gives. Where the host refuses, the group loses its rights.
//
// Invariant: nobody can use a file who could not if the job had run on the host.

const (
	accessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
)

// access is what decides, with its mode, who may use a file.
type access struct {
	uid, gid int // -1 for those that a new file gets anyway
	acl      string
	// These are what a directory passes on.
	defaultACL string
	setGID     bool
}

var plainAccess = access{uid: -1, gid: -1}

// readAccess is ok if what is at a path is of the given type.
func readAccess(path string, kind image.Mode) (a access, ok bool) {
	var st unix.Stat_t
	if unix.Lstat(path, &st) != nil || image.Mode(st.Mode).Type() != kind {
		return plainAccess, false
	}
	values := hostfile.Xattrs(path)
	return access{int(st.Uid), int(st.Gid), values[accessACL], values[defaultACL], st.Mode&unix.S_ISGID != 0}, true
}

// passOn returns the access of something new in a directory, and as much of a mode as it may have there.
func (dir access) passOn(mode image.Mode) (access, image.Mode) {
	a := access{uid: -1, gid: -1, acl: dir.defaultACL, defaultACL: dir.defaultACL, setGID: dir.setGID}
	if dir.setGID {
		a.gid = dir.gid
	}
	if dir.defaultACL == "" || mode.Type() == image.Symlink {
		return a, mode
	}
	const version, entrySize, group, mask, other = 4, 8, 0x04, 0x10, 0x20
	rights := map[uint16]image.Mode{}
	for e := []byte(dir.defaultACL)[version:]; len(e) >= entrySize; e = e[entrySize:] {
		rights[binary.LittleEndian.Uint16(e)] = image.Mode(binary.LittleEndian.Uint16(e[2:]))
	}
	groupRights, masked := rights[mask]
	if !masked {
		groupRights = rights[group]
	}
	return a, mode & (^image.Mode(0o077) | groupRights<<3 | rights[other])
}

// give gives a to what is at a path, and returns as much of a mode as is then safe. The caller must set that.
func (a access) give(path string, mode image.Mode) image.Mode {
	now, _ := readAccess(path, mode.Type())
	if a.uid >= 0 && a.uid != now.uid {
		_ = unix.Lchown(path, a.uid, -1) // only root may, and otherwise it is the user's, who could replace it
	}
	var refused error
	if a.gid >= 0 && a.gid != now.gid {
		refused = unix.Lchown(path, -1, a.gid)
	}
	if mode.Type() == image.Symlink {
		return mode
	}
	if refused = cmp.Or(refused, setACL(path, accessACL, now.acl, a.acl)); mode.Type() == image.Dir {
		refused = cmp.Or(refused, setACL(path, defaultACL, now.defaultACL, a.defaultACL))
	}
	if refused != nil { // the group's bits would be for other people than they were meant for
		return mode &^ (0o070 &^ (mode << 3))
	}
	return mode
}

func setACL(path, name, now, wanted string) error {
	switch wanted {
	case now:
		return nil
	case "":
		return unix.Lremovexattr(path, name)
	}
	return unix.Lsetxattr(path, name, []byte(wanted), 0)
}

// passNothingOn keeps a new staging folder from giving its files what it has from the top of the job's folder.
func passNothingOn(folder *os.File) {
	// A file system that refuses these has no such things to pass on.
	_ = unix.Fremovexattr(int(folder.Fd()), defaultACL)
	_ = folder.Chmod(0o700)
}

// hostAccess is readAccess for a path of the job's.
func (st *staging) hostAccess(name string, kind image.Mode) (access, bool) {
	dir, err := hostfile.OpenBeneath(st.topDir, parentOf(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return plainAccess, false
	}
	defer dir.Close()
	return readAccess(at(dir, path.Base(name)), kind)
}

// takeAccess gives the staged files their access, and notes that of the directories which the job has moved. It comes
// before anything on the host has left its name.
func (st *staging) takeAccess(base *image.Tree) error {
	if err := st.closeFile(); err != nil {
		return err
	}
	dirs := map[string]access{}
	var ofDirectory func(dir string) access
	ofDirectory = func(dir string) access {
		a, known := dirs[dir]
		if !known {
			if a, known = st.hostAccess(dir, image.Dir); !known && dir != "" {
				a, _ = ofDirectory(parentOf(dir)).passOn(image.Dir)
			}
			dirs[dir] = a
		}
		return a
	}
	st.moved = map[string]access{}
	for i := range st.changes {
		c := &st.changes[i]
		if c.Mode == 0 || c.Path == "" || st.isFollowed(i) {
			continue
		}
		first := *c // of its names
		if c.Link != "" {
			first = st.changes[st.indexes[c.Link]]
		}
		a, old, mode := plainAccess, false, c.Mode
		if was := cmp.Or(first.Origin, first.Path); inTree(base, was) {
			a, old = st.hostAccess(was, c.Mode.Type())
		}
		if !old {
			a, mode = ofDirectory(parentOf(first.Path)).passOn(c.Mode)
		}
		if c.Mode.Type() == image.Dir {
			if c.Mode = mode; old && c.Origin != "" {
				st.moved[c.Path], dirs[c.Path] = a, a
			}
			continue
		}
		if mode = a.give(st.path(i), mode); c.Mode.Type() == image.Regular && (mode != c.Mode || a.acl != "") {
			if err := unix.Chmod(st.path(i), hostPerm(mode)|0o400); err != nil {
				return &os.PathError{Op: "chmod", Path: c.Path, Err: err}
			}
		}
		c.Mode = mode
	}
	return nil
}

func inTree(tree *image.Tree, name string) bool {
	_, is := tree.Find(name)
	return is
}
