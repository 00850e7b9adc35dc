package hostfile

import (
	"strings"

	"golang.org/x/sys/unix"
)

// largestXattr is Linux's bound on a value, and on a list of names.
const largestXattr = 64 << 10

// Xattrs returns those extended attributes of a file that can be read, by their names. It follows no link at the end of path.
func Xattrs(path string) map[string]string { return xattrs(path, unix.Llistxattr, unix.Lgetxattr) }

// XattrsOf is Xattrs for an open file.
func XattrsOf(fd int) map[string]string { return xattrs(fd, unix.Flistxattr, unix.Fgetxattr) }

func xattrs[File any](file File, list func(File, []byte) (int, error), get func(File, string, []byte) (int, error)) map[string]string {
	if size, err := list(file, nil); err != nil || size == 0 {
		return nil
	}
	buf := make([]byte, largestXattr)
	size, err := list(file, buf)
	if err != nil {
		return nil
	}
	values := map[string]string{}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if size, err := get(file, name, buf); err == nil {
			values[name] = string(buf[:size])
		}
	}
	return values
}
