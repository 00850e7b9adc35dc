//go:build !amd64

package folder

import "golang.org/x/sys/unix"

func startDeputy(**step) int { return -int(unix.ENOSYS) }
