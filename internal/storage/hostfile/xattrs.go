package hostfile

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// largestXattr is Linux's bound on a value, and on a list of names.
const largestXattr = 64 << 10

// Xattrs returns the wanted extended attributes of a file, by their names. It follows no link at the end of path.
// A file system that keeps none gives none. Any other failure is an error, since the file may well have some.
func Xattrs(path string, wanted func(name string) bool) (map[string]string, error) {
	return xattrs(path, wanted, unix.Llistxattr, unix.Lgetxattr)
}

// XattrsOf is Xattrs for an open file.
func XattrsOf(fd int, wanted func(name string) bool) (map[string]string, error) {
	return xattrs(fd, wanted, unix.Flistxattr, unix.Fgetxattr)
}

func xattrs[File any](file File, wanted func(string) bool, list func(File, []byte) (int, error), get func(File, string, []byte) (int, error)) (map[string]string, error) {
	size, err := list(file, nil)
	if err == unix.EOPNOTSUPP || err == unix.ENOSYS || err == nil && size == 0 {
		return nil, nil
	}
	buf := make([]byte, largestXattr)
	if err == nil {
		size, err = list(file, buf)
	}
	if err != nil {
		return nil, fmt.Errorf("listing its extended attributes: %w", err)
	}
	values := map[string]string{}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if name == "" || !wanted(name) {
			continue
		}
		switch size, err := get(file, name, buf); err {
		case nil:
			values[name] = string(buf[:size])
		case unix.ENODATA: // it has just been removed
		default:
			return nil, fmt.Errorf("reading its attribute %s: %w", name, err)
		}
	}
	return values, nil
}
