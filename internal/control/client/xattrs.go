package client

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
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
		if !strings.HasPrefix(key, "user.") {
			st.loseXattr(name, key)
		} else if err := unix.Fremovexattr(fd, key); err != nil && err != unix.ENODATA { // an earlier client may have removed it
			st.loseXattr(name, key)
		}
	}
}

// mergeXattrs gives a staged file those of the user's attributes that the host has set or removed since the file which it replaces
// was taken in. It reports false if the job has changed one of them too, or if one cannot be set.
func mergeXattrs(staged, old string, taken, left image.Xattrs) bool {
	was, jobs, hosts := maps.Collect(taken.All()), maps.Collect(left.All()), hostfile.Xattrs(old)
	same := func(a, b map[string]string, key string) bool {
		x, inA := a[key]
		y, inB := b[key]
		return x == y && inA == inB
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(hosts)) {
		if !strings.HasPrefix(key, "user.") || same(was, hosts, key) || same(jobs, hosts, key) {
			continue
		}
		if !same(was, jobs, key) {
			return false
		}
		if value, set := hosts[key]; set {
			if unix.Lsetxattr(staged, key, []byte(value), 0) != nil {
				return false
			}
		} else if _, err := unix.Lgetxattr(old, key, nil); err == unix.ENODATA { // or else it only could not be read
			_ = unix.Lremovexattr(staged, key) // another of its names may have come first
		}
	}
	return true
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
