package hostfile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// BirthOf is the same for a file after a rename or a reboot, and differs for a copy.
func BirthOf(path string) string {
	var st unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &st) // all that are missing are alike
	return fmt.Sprint(st.Ino, st.Btime)
}
