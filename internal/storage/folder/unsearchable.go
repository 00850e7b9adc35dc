package folder

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// bareNames are those of a Listing that HasBareNames. It fails unless the user may read the directory and not search it.
func (s *server) bareNames(dir file) (entries []foldermsg.Entry, _ error) {
	if refused, _, err := denied(dir.fd, "", dir.status); err != nil || refused&unix.X_OK == 0 {
		return nil, unix.EACCES
	}
	r, err := dir.reopen(unix.O_RDONLY | unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	const lengthAt, typeAt, nameAt = 16, 18, 19 // in a linux_dirent64, which begins with the inode's number
	for buf := make([]byte, 32<<10); ; {
		size, err := retryFor(func() (int, error) { return unix.Getdents(int(r.Fd()), buf) })
		if err != nil {
			return nil, err
		} else if size == 0 {
			slices.SortFunc(entries, func(a, b foldermsg.Entry) int { return strings.Compare(a.Name, b.Name) })
			return entries, nil
		}
		for rest := buf[:size]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[lengthAt:]):] {
			st := status{id: foldermsg.FileID{Device: dir.id.Device, Inode: binary.NativeEndian.Uint64(rest)}, mode: uint32(rest[typeAt]) << 12}
			if !st.exists() { // the file system gives no types
				return nil, unix.EACCES
			}
			if name := unix.ByteSliceToString(rest[nameAt:]); isName(name) && !slices.Contains(s.guard.hidden[dir.dirID()], name) {
				entries = append(entries, foldermsg.Entry{Name: name, Stat: foldermsg.Stat{ID: st.id, Mode: st.mode}})
			}
		}
	}
}
