package client

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/image"
)

// Only a user's own extended attributes come back. The others would let a guest grant a program the host's privileges.

// setXattrs gives an open file the attributes that the job left it, in the place of those that it was taken in with.
// Any that cannot be set are counted for the user.
func (st *staging) setXattrs(fd int, name string, taken, left image.Xattrs) {
	if taken == left {
		return
	}
	old := maps.Collect(taken.All())
	for key, value := range left.All() {
		oldValue, had := old[key]
		delete(old, key)
		if had && oldValue == value {
			continue
		}
		if !strings.HasPrefix(key, "user.") || unix.Fsetxattr(fd, key, []byte(value), 0) != nil {
			st.loseXattr(name, key)
		}
	}
	for key := range old {
		if !strings.HasPrefix(key, "user.") || unix.Fremovexattr(fd, key) != nil {
			st.loseXattr(name, key)
		}
	}
}

func (st *staging) loseXattr(name, key string) {
	st.lostXattrs = append(st.lostXattrs, fmt.Sprintf("%s of %s", key, filepath.Join(st.top, name)))
}

// xattrNotes tells of the attributes that were not set.
func (st *staging) xattrNotes() []string {
	if len(st.lostXattrs) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the extended attribute %s was not copied back (attributes left out: %d): only those named user.* are, "+
		"where the host's file system has room for them", st.lostXattrs[0], len(st.lostXattrs))}
}
