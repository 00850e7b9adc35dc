package folder

import (
	"hash/crc32"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// generationOf is zero unless a file's id has no time of birth, and Linux has a lasting handle for it.
func (s *server) generationOf(p place, st status) foldermsg.Generation {
	const onlyToCompare = 0x200 // AT_HANDLE_FID, without which overlayfs gives none
	on, flags := s.systems.of(st), 0
	if st.id.Birth != 0 || !on.local {
		return 0
	} else if on.layered {
		flags = onlyToCompare
	}
	handle, _, err := unix.NameToHandleAt(p.dir.fd, p.name, flags)
	if err != nil {
		return 0
	}
	return foldermsg.Generation(st.id.Inode<<32 | uint64(crc32.ChecksumIEEE(handle.Bytes())))
}

// isAnother reports whether what has a file's id and some generation has only taken its inode, or had it before.
func (r *replay) isAnother(f *replayedFile, found foldermsg.Generation) bool {
	return found != 0 && found != f.generation && (f.generation != 0 || r.generations[found])
}
