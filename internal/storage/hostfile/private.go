package hostfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Whoever can write in a state folder or a store can act as its user: a link there leads a write to any file, a socket
// takes a job, and a translation is run as it is. So those are used only if they are private: they belong to this
// user, and nobody else but root can change them, or what their path leads to.

// ErrNotPrivate is in every error that refuses a file for that reason.
var ErrNotPrivate = errors.New("another user could act as you through it")

// CheckPrivate fails unless what is at a path is private, and so is each of the names in it that exists.
// If the path leads nowhere, but is safe as far as it goes, the error is fs.ErrNotExist.
func CheckPrivate(path string, names ...string) error {
	real, err := resolve(path)
	if err != nil {
		return err
	}
	if err := checkFile(real, isSelf); err != nil {
		return err
	}
	for _, name := range names {
		name = filepath.Join(real, name)
		err := checkFile(name, isSelf)
		if info, absent := os.Lstat(name); err == nil && absent == nil && info.Mode().Type() == fs.ModeSymlink {
			err = CheckPrivate(name) // the user has moved a part to another disk
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// MakePrivate is CheckPrivate for a folder that is made if it is missing.
func MakePrivate(dir string, names ...string) error {
	if err := CheckPrivate(dir, names...); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return CheckPrivate(dir, names...) // somebody else may have been quicker
}

// CheckContents fails unless all that is below a private folder is private too. It finds what was planted while
// the folder was still open to others.
func CheckContents(dir string) error {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil // there is nothing in it
	}
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return nil // it has gone, or is the user's own and closed, like lost+found to anybody but root
		}
		err = checkFile(path, isSelfOrRoot)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// CheckSecret is CheckPrivate for a file that no other user may read either. It is never written, and so may be root's.
func CheckSecret(path string) error {
	real, err := resolve(path)
	if err != nil {
		return err
	}
	var st unix.Stat_t
	if err := cmp.Or(checkFile(real, isSelfOrRoot), lstat(real, &st)); err != nil {
		return err
	}
	if grantsOthers(real, &st, unix.S_IROTH) && reachable(filepath.Dir(real)) {
		return fmt.Errorf("%s can be read by others, so %w: remove it on every host to have a new one made, "+
			"or run `chmod 600 %[1]s` if you are sure that nobody has read it", path, ErrNotPrivate)
	}
	return nil
}

// resolve follows a path as Linux would, and fails at the first step that another user could redirect.
func resolve(path string) (real string, err error) {
	if !filepath.IsAbs(path) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = here + "/" + path
	}
	return follow("/", path, func(real, next string) error {
		var dir, st unix.Stat_t
		if err := lstat(real, &dir); err != nil {
			return err
		}
		// In a sticky folder, such as /tmp, others can add names, but not take away those of another owner.
		if dir.Mode&unix.S_ISVTX == 0 && openToOthers(real, &dir) && reachable(real) {
			return writableError(real)
		}
		if err := lstat(next, &st); err != nil {
			return err
		}
		if !isSelfOrRoot(st.Uid) && reachable(real) {
			return ownerError(next, st.Uid)
		}
		return nil
	})
}

// reachable reports whether other users can get into a folder, whose path has no links. Below one that they
// cannot enter, modes do not matter.
func reachable(dir string) bool {
	for ; dir != "/"; dir = filepath.Dir(dir) {
		var st unix.Stat_t
		if lstat(dir, &st) == nil && isSelfOrRoot(st.Uid) && st.Mode&0o011 == 0 {
			return false
		}
	}
	return true
}

func checkFile(path string, mayOwn func(uid uint32) bool) error {
	var st unix.Stat_t
	switch err := lstat(path, &st); {
	case err != nil:
		return err
	case !mayOwn(st.Uid):
		return ownerError(path, st.Uid)
	case st.Mode&unix.S_IFMT != unix.S_IFLNK && openToOthers(path, &st) && !mountedOutOfReach(path, &st):
		return writableError(path)
	}
	return nil
}

// mountedOutOfReach reports whether path is the top of a file system that other users cannot get to. A tmpfs is open
// to all unless it is told otherwise, and was so only since it was mounted there.
func mountedOutOfReach(path string, st *unix.Stat_t) bool {
	var parent unix.Stat_t
	return lstat(filepath.Dir(path), &parent) == nil && parent.Dev != st.Dev && !reachable(filepath.Dir(path))
}

func lstat(path string, st *unix.Stat_t) error {
	for {
		switch err := unix.Lstat(path, st); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func isSelf(uid uint32) bool { return uid == uint32(os.Geteuid()) }

// isSelfOrRoot also counts the owner of "/", which is how root appears from inside a user namespace.
func isSelfOrRoot(uid uint32) bool {
	var top unix.Stat_t
	return isSelf(uid) || uid == 0 || unix.Stat("/", &top) == nil && uid == top.Uid
}

// openToOthers reports whether a file's mode lets anybody write it but its owner and this user.
func openToOthers(path string, st *unix.Stat_t) bool { return grantsOthers(path, st, unix.S_IWOTH) }

// grantsOthers is openToOthers for any right, given as its bit for others.
func grantsOthers(path string, st *unix.Stat_t, right uint32) bool {
	if group := right << 3; st.Mode&(group|right) != group {
		return st.Mode&right != 0
	}
	// With an access control list, the group's bits stand for all the users and groups that it names.
	_, noList := unix.Lgetxattr(path, "system.posix_acl_access", nil)
	return noList == nil || strconv.Itoa(int(st.Gid)) != ownGroup()
}

// ownGroup is the id of the group that has only this user in it, or "". Debian and Fedora give each user such a
// group, with a umask that lets it write.
var ownGroup = sync.OnceValue(func() string {
	me, err := user.LookupId(strconv.Itoa(os.Geteuid()))
	if err != nil {
		return ""
	}
	groups, _ := os.ReadFile("/etc/group") // without these, no group is trusted
	users, _ := os.ReadFile("/etc/passwd")
	if isAloneInGroup(me, string(users), string(groups)) {
		return me.Gid
	}
	return ""
})

// isAloneInGroup takes the texts of /etc/passwd and /etc/group. The second never lists those whose primary group it is.
func isAloneInGroup(me *user.User, users, groups string) (alone bool) {
	for line := range strings.Lines(groups) {
		f := strings.Split(strings.TrimSpace(line), ":") // name, password, id and members
		if len(f) != 4 || f[2] != me.Gid {
			continue
		}
		if f[3] != "" && f[3] != me.Username {
			return false
		}
		alone = alone || f[0] == me.Username
	}
	for line := range strings.Lines(users) {
		f := strings.Split(line, ":") // name, password, id and group
		if len(f) > 3 && f[3] == me.Gid && f[2] != me.Uid && f[2] != "0" {
			return false
		}
	}
	return alone && users != ""
}

func ownerError(path string, uid uint32) error {
	name := strconv.Itoa(int(uid))
	if owner, err := user.LookupId(name); err == nil {
		name = owner.Username
	}
	return fmt.Errorf("%s belongs to %s, so %w: use a path of your own, such as one in your home folder, or run rookery as that user",
		path, name, ErrNotPrivate)
}

func writableError(path string) error {
	return fmt.Errorf("%s can be written by others, so %w: run `chmod go-w %[1]s`, or use a path in your home folder", path, ErrNotPrivate)
}
