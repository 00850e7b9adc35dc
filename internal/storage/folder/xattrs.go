package folder

import (
	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The chip takes a file's extended attributes with each new version. One that the host sets before the disk's clock has ticked leaves the version alone.
//
// Invariant: server.xattrs has those that the chip was last told of, or has set, for each file that has any.

func (s *server) noteXattrs(id foldermsg.FileID, all image.Xattrs) {
	if all == "" {
		delete(s.xattrs, id)
	} else {
		s.xattrs[id] = all
	}
}

// compareXattrs gives a file another version if only they have changed.
func (s *server) compareXattrs(d *directory, dir file, name string, st status) {
	told, id := d.told[name], s.chipID(st)
	if told.id != id || told.version != s.versionOf(st) && told.version != (foldermsg.Version{}) ||
		!st.isRegular() && !st.isDir() || st.mode&0o400 == 0 || !isCoarse(st.version) && hasRested(st.version) {
		return
	}
	values, err := userXattrs(hostfile.At(dir.fd, name), unix.Llistxattr, unix.Lgetxattr)
	if err != nil || image.MakeXattrs(values) == s.xattrs[id] {
		return
	}
	c := s.copies[st.id]
	if c.version != st.version {
		c = fileCopy{version: st.version, unseen: c.unseen}
	}
	c.silentChanges++
	s.copies[st.id] = c
}
