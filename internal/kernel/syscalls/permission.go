package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
)

// permit checks a path argument for a thread that lacks CAP_DAC_OVERRIDE or CAP_FOWNER, and keeps its progress in check.
func (c *Call) permit(check **fs.Permission, dirfd int, path string, addr uint64, flags int) error {
	mayAll, onlyOwn := c.Thread.Capable(abi.CAP_DAC_OVERRIDE), !c.Thread.Capable(abi.CAP_FOWNER)
	if mayAll && !onlyOwn {
		return nil
	}
	if *check == nil {
		caller, err := c.Caller()
		if err != nil {
			return err
		}
		need, last := c.needs(addr)
		need.MayRead, need.Path = c.Thread.Capable(abi.CAP_DAC_READ_SEARCH), fs.NewPath(caller, dirfd, path, flags|last)
		need.MayAll, need.OnlyOwn = mayAll, onlyOwn
		*check = &need
	}
	return (*check).Step(c.Task)
}

// needs says what the call needs of the path at addr, and whether it follows a link at the end.
func (c *Call) needs(addr uint64) (_ fs.Permission, flags int) {
	switch name := table[c.Number].Name; name {
	case "openat":
		return openNeeds(uint32(c.Args[2]))
	case "faccessat", "faccessat2":
		return fs.Permission{OfFile: uint32(c.Args[2])}, 0
	case "chdir", "fchdir", "chroot", "execve", "execveat":
		return fs.Permission{OfFile: abi.X_OK}, 0
	case "truncate", "setxattr", "lsetxattr", "fsetxattr", "removexattr", "lremovexattr", "fremovexattr":
		return fs.Permission{OfFile: abi.W_OK}, 0
	case "connect", "sendto", "sendmsg", "sendmmsg":
		return fs.Permission{OfFile: abi.W_OK}, 0
	case "inotify_add_watch", "getxattr", "lgetxattr", "fgetxattr":
		return fs.Permission{OfFile: abi.R_OK}, 0
	case "mkdirat", "mknodat", "symlinkat", "linkat", "bind":
		if name != "linkat" || addr == c.Args[3] {
			return fs.Permission{OfNew: abi.W_OK}, abi.AT_SYMLINK_NOFOLLOW
		}
	case "unlinkat", "renameat2":
		isTarget := name == "renameat2" && addr == c.Args[3]
		removes := !isTarget || c.Args[4]&abi.RENAME_NOREPLACE == 0
		return fs.Permission{OfOld: abi.W_OK * uint32(truth(removes)), OfNew: abi.W_OK * uint32(truth(isTarget))}, abi.AT_SYMLINK_NOFOLLOW
	}
	return fs.Permission{}, 0
}

func openNeeds(open uint32) (need fs.Permission, flags int) {
	const exclusive = abi.O_CREAT | abi.O_EXCL
	if open&abi.O_NOFOLLOW != 0 || open&exclusive == exclusive {
		flags = abi.AT_SYMLINK_NOFOLLOW
	}
	switch {
	case open&abi.O_PATH != 0:
		return need, flags
	case open&abi.O_TMPFILE == abi.O_TMPFILE:
		return fs.Permission{OfFile: abi.W_OK | abi.X_OK}, flags
	case open&exclusive != exclusive:
		need.OfFile = [...]uint32{abi.R_OK, abi.W_OK, abi.R_OK | abi.W_OK, abi.R_OK | abi.W_OK}[open&abi.O_ACCMODE]
		need.OfFile |= abi.W_OK * uint32(truth(open&abi.O_TRUNC != 0))
	}
	need.OfNew = abi.W_OK * uint32(truth(open&abi.O_CREAT != 0))
	return need, flags
}
