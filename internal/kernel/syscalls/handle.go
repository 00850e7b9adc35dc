package syscalls

import "rookery/internal/abi"

func init() {
	declare(
		Syscall{Name: "name_to_handle_at", Run: sysNameToHandle, Gap: "the handle tells files apart, and opens none"},
		Syscall{Name: "open_by_handle_at", Run: func(*Call) (uint64, error) { return 0, abi.EPERM }, Gap: "a forged handle could reach another job's files: EPERM"},
	)
}

type handleState struct {
	path pathArgument
	stat *abi.Stat
}

var handleOf = stateOf[handleState]()

// sysNameToHandle gives the inode's number, which no other file of its volume ever has.
func sysNameToHandle(c *Call) (uint64, error) {
	const onlyIdentify, largestHandle, ino64, invalid = 0x200, 128, 0x81, 0xff
	s, flags := handleOf(c), c.Int(4)
	if flags&^(abi.AT_SYMLINK_FOLLOW|abi.AT_EMPTY_PATH|onlyIdentify) != 0 {
		return 0, abi.EINVAL
	} else if flags&abi.AT_SYMLINK_FOLLOW == 0 {
		flags |= abi.AT_SYMLINK_NOFOLLOW
	}
	if s.stat == nil {
		if err := s.path.load(c, c.Int(0), c.Args[1], flags); err != nil {
			return 0, err
		}
		stat, err := s.path.Stat(c.Task)
		if err != nil {
			return 0, err
		}
		s.stat = &stat
	}
	var room uint32
	handle := struct {
		Bytes, Type uint32
		Inode       uint64
		Generation  uint32
	}{Bytes: 12, Type: ino64, Inode: c.Thread.Process.ShowInode(s.stat.Ino, s.stat.Mode)}
	if err := c.Load(c.Args[2], &room); err != nil {
		return 0, err
	} else if room > largestHandle {
		return 0, abi.EINVAL
	}
	c.Store(c.Args[3], s.path.MountID(s.stat))
	if room < handle.Bytes {
		c.Store(c.Args[2], []uint32{handle.Bytes, invalid})
		return 0, abi.EOVERFLOW
	}
	c.Store(c.Args[2], handle)
	return 0, nil
}
