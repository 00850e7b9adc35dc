package hostfile

import (
	"strings"

	"golang.org/x/sys/unix"
)

// largestXattr is Linux's bound on a value, and on a list of names.
const largestXattr = 64 << 10

// Xattrs returns those extended attributes of a file that can be read, by their names. It follows no link at the end of path.
func Xattrs(path string) map[string]string {
	if size, err := unix.Llistxattr(path, nil); err != nil || size == 0 {
		return nil
	}
	buf := make([]byte, largestXattr)
	size, err := unix.Llistxattr(path, buf)
	if err != nil {
		return nil
	}
	values := map[string]string{}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if size, err := unix.Lgetxattr(path, name, buf); err == nil {
			values[name] = string(buf[:size])
		}
	}
	return values
}
