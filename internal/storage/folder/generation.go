package folder

import (
	"hash/crc32"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// generationOf is zero unless a file's id has no time of birth, and Linux has a lasting handle for it.
func (s *server) generationOf(p place, st status) foldermsg.Generation {
	if st.id.Birth != 0 {
		return 0
	}
	sum, _ := s.systems.of(st).handleSum(p.dir.fd, p.name)
	if sum == 0 {
		return 0
	}
	return foldermsg.Generation(st.id.Inode<<32 | uint64(sum))
}

// handleSum is a hash of a file's handle, which holds its inode's generation. It is zero if Linux gives none.
func (on system) handleSum(dir int, name string) (uint32, error) {
	const onlyToCompare = 0x200 // AT_HANDLE_FID, without which overlayfs gives none
	flags := unix.AT_EMPTY_PATH
	if !on.local {
		return 0, nil
	} else if on.layered {
		flags |= onlyToCompare
	}
	switch handle, _, err := unix.NameToHandleAt(dir, name, flags); err {
	case nil:
		return crc32.ChecksumIEEE(handle.Bytes()), nil
	case unix.EOPNOTSUPP, unix.EINVAL, unix.ENOSYS, unix.EPERM, unix.EOVERFLOW:
		return 0, nil
	default:
		return 0, err
	}
}

// isAnother reports whether what has a file's id and some generation has only taken its inode, or had it before.
func (r *replay) isAnother(f *replayedFile, found foldermsg.Generation) bool {
	return found != 0 && found != f.generation && (f.generation != 0 || r.generations[found])
}
