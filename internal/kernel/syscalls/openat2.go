package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
)

func init() {
	declare(Syscall{Name: "openat2", Run: sysOpenat, Restate: restateOpenat2, Changes: true})
}

const numberOpenat = 56

// restateOpenat2 leaves an openat, whose walk is confined.
func restateOpenat2(c *Call) error {
	const knownFlags, pathFlags = 0o37777703, abi.O_PATH | abi.O_DIRECTORY | abi.O_NOFOLLOW | abi.O_CLOEXEC
	const makes, scopes = abi.O_CREAT | abi.O_TMPFILE&^abi.O_DIRECTORY, abi.RESOLVE_BENEATH | abi.RESOLVE_IN_ROOT
	var how struct{ Flags, Mode, Resolve uint64 }
	switch err := c.loadExtensible(c.Args[2], c.Args[3], uint64(binary.Size(how)), &how); {
	case err != nil:
		return err
	case how.Flags&^knownFlags != 0, how.Flags&abi.O_PATH != 0 && how.Flags&^pathFlags != 0,
		how.Mode&^0o7777 != 0, how.Mode != 0 && how.Flags&makes == 0, how.Resolve >= 2*abi.RESOLVE_CACHED, how.Resolve&scopes == scopes:
		return abi.EINVAL
	case how.Resolve&abi.RESOLVE_CACHED != 0 && how.Flags&(makes|abi.O_TRUNC) != 0:
		return abi.EAGAIN
	}
	c.Number, c.Args[2], c.Args[3], c.resolve = numberOpenat, how.Flags, how.Mode, uint8(how.Resolve)
	return nil
}
