package syscalls

import "rookery/internal/abi"

// seesSysroot reports whether qemu-user looks for a call's path in the sysroot first. It gives all other paths to the host as they are.
func seesSysroot(number uint64) bool {
	switch abi.SyscallNames[number] {
	case "openat", "openat2", "newfstatat", "readlinkat", "statfs", "utimensat", "inotify_add_watch", "name_to_handle_at", "acct":
		return true
	}
	return false
}
