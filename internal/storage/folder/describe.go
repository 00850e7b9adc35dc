package folder

import (
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// describe completes the status of a name in a directory. The name "" is dir itself, of any type.
func (s *server) describe(dir int, name string, st status) (_ foldermsg.Stat, err error) {
	described := foldermsg.Stat{
		ID: s.chipID(st), Version: s.versionOf(st), Silence: s.silenceOf(st), Mode: st.mode, Links: st.links, Size: st.size(),
		Atime: s.clock.toChip(st.atime), Mtime: s.clock.toChip(st.version.Mtime), Ctime: s.clock.momentToChip(st.version.Ctime),
		Shift: s.clock.shiftOf(st.version.Mtime), Far: st.far, Foreign: st.uid != self().uid && !self().privileged,
		Device: s.shownDevice(st), Rdev: st.rdev,
	}
	if st.isRegular() {
		described.Holes = st.holes()
	}
	if st.isSymlink() {
		described.Target, err = readLink(dir, name)
		return described, err
	}
	described.Denied, described.ReadOnly, err = denied(dir, name, st)
	if st.isRegular() {
		s.giveTraits(&described, st)
	}
	if st.uid == self().uid && !self().privileged && s.systems.of(st).keepsModes { // it may have been widened just then
		described.Denied |= uint8(^st.mode >> 6 & (unix.R_OK | unix.W_OK))
	}
	if err != nil || !st.isRegular() && !st.isDir() {
		return described, err
	}
	var values map[string]string
	if name == "" {
		values, err = userXattrs(pathOf(dir), unix.Listxattr, unix.Getxattr)
	} else {
		values, err = userXattrs(hostfile.At(dir, name), unix.Llistxattr, unix.Lgetxattr)
	}
	described.Xattrs = image.MakeXattrs(values)
	return described, err
}

// denied asks the host, since modes do not tell of ACLs, read-only mounts, or a file server that does not trust root.
func denied(dir int, name string, st status) (refused uint8, readOnly bool, _ error) {
	flags := unix.AT_EACCESS | unix.AT_SYMLINK_NOFOLLOW
	if name == "" {
		dir, name, flags = unix.AT_FDCWD, pathOf(dir), unix.AT_EACCESS
	}
	ask := func(rights uint8) error {
		return retry(func() error { return unix.Faccessat(dir, name, uint32(rights), flags) })
	}
	if !st.isDir() && st.mode&0o111 == 0 {
		refused = unix.X_OK
	}
	if st.immutable { // package unix takes Linux's EPERM for a sandbox's, and then goes by the mode
		refused |= unix.W_OK | foldermsg.Immutable
	}
	if ask((unix.R_OK|unix.W_OK|unix.X_OK)&^refused) == nil {
		return refused, readOnly, nil
	}
	for _, right := range []uint8{unix.R_OK, unix.W_OK, unix.X_OK} {
		switch err := ask(right); err {
		case nil, unix.ETXTBSY:
		case unix.EACCES, unix.EPERM, unix.EROFS:
			refused, readOnly = refused|right, readOnly || err == unix.EROFS
		default:
			return 0, false, err
		}
	}
	return refused, readOnly, nil
}

// largestXattr is Linux's bound on a value, and on a list of names.
const largestXattr = 64 << 10

// userXattrs reads a file's attributes in the namespace "user". A file that the user may not read shows none.
func userXattrs(path string, list func(string, []byte) (int, error), get func(string, string, []byte) (int, error)) (map[string]string, error) {
	size, err := retryFor(func() (int, error) { return list(path, nil) })
	if err == unix.EOPNOTSUPP || err == unix.ENOSYS || err == unix.EACCES || err == nil && size == 0 {
		return nil, nil
	}
	buf := make([]byte, largestXattr)
	size, err = retryFor(func() (int, error) { return list(path, buf) })
	if err != nil {
		return nil, err
	}
	values := map[string]string{}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if !strings.HasPrefix(name, "user.") {
			continue
		}
		size, err := retryFor(func() (int, error) { return get(path, name, buf) })
		switch err {
		case nil:
			values[name] = string(buf[:size])
		case unix.ENODATA, unix.EACCES:
		default:
			return nil, err
		}
	}
	return values, nil
}
