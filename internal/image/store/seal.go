package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/image"
)

// A history belongs to one store. Another knows only that a file's ctime has moved, and not whether that was an edit of a
// source or an old output that was put back. Those need opposite times, so it tells the user. To speak only when
// there is cause, it goes by the seal: an extended attribute that each job with outputs leaves on its folder.

const sealName = "user.rookery.job"

type seal struct {
	store, folder uint64 // the store's identity, and the folder's inode
	// By the host's clock, the job was given its files at taken, and its outputs took their places from copying to copied.
	taken, copying, copied int64
}

const sealFormat = "%x %d %d %d %d"

// coarseTick is how far a file system's clock may be behind the host's.
const coarseTick = 10 * time.Millisecond

// identity tells a store from any other, and from an earlier one at its path.
func (s Store) identity() uint64 {
	var st unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, s.path("histories"), 0, unix.STATX_INO|unix.STATX_BTIME, &st) // it was made by Open
	return xxh3.HashString(fmt.Sprint(s, st.Ino, st.Btime))
}

// Seal notes on dir that a job which took it in at one time has been putting its outputs there since another.
func (s Store) Seal(dir string, taken, copying time.Time) {
	var st unix.Stat_t
	if unix.Stat(dir, &st) == nil {
		text := fmt.Appendf(nil, sealFormat, s.identity(), st.Ino, taken.UnixNano(), copying.Add(-coarseTick).UnixNano(), time.Now().UnixNano())
		_ = unix.Setxattr(dir, sealName, text, 0) // without a seal, the next store is only more suspicious
	}
}

// doubt returns, for the user, why the order of the folder's times may hide an edit, or "".
// known says that the store has a history of the folder, and inherited that this is the one of its original.
func (s Store) doubt(sc *scan, known, inherited bool) string {
	var text [128]byte
	var last seal
	size, err := unix.Getxattr(sc.top, sealName, text[:])
	if err == nil {
		_, err = fmt.Sscanf(string(text[:size]), sealFormat, &last.store, &last.folder, &last.taken, &last.copying, &last.copied)
	}
	var name string
	switch {
	case err == unix.EOPNOTSUPP && !known:
		name = setBackPastAnother(sc.found)
	case err != nil || last.store == s.identity() && (known || inherited):
	case last.folder == sc.found[0].stamp.number:
		name = last.setBackSince(sc.found)
	case !known:
		return "the folder is a copy of one that was built through another store, so an edit that was given an old time cannot be seen"
	}
	if name == "" {
		return ""
	}
	return fmt.Sprintf("%s was changed after a build that this store has not seen, and has an older time than that build's outputs", strings.TrimPrefix(name, "./"))
}

// setBackSince names a file that has changed since the job was given it, and looks older than what the job left.
func (l seal) setBackSince(files []found) string {
	var newestOutput int64
	isOutput := func(f found) bool { return f.stamp.ctime >= l.copying && f.stamp.ctime <= l.copied }
	for _, f := range files {
		if isOutput(f) && f.entry.Mode.Type() != image.Dir {
			newestOutput = max(newestOutput, f.stamp.mtime)
		}
	}
	for _, f := range files {
		if !isOutput(f) && f.entry.Mode.Type() != image.Dir && f.stamp.ctime > l.taken && f.stamp.mtime <= newestOutput {
			return f.path
		}
	}
	return ""
}

// setBackPastAnother is for a file system that holds no seal. It names a file that has changed after another was
// written, and looks older than that.
func setBackPastAnother(files []found) string {
	var written []stamp
	for _, f := range files {
		if f.entry.Mode.Type() != image.Dir && f.stamp.ctime-f.stamp.mtime < setByClock {
			written = append(written, f.stamp)
		}
	}
	slices.SortFunc(written, func(a, b stamp) int { return cmp.Compare(a.mtime, b.mtime) })
	for _, f := range files {
		next, _ := slices.BinarySearchFunc(written, f.stamp.mtime+1, func(s stamp, t int64) int { return cmp.Compare(s.mtime, t) })
		if f.entry.Mode.Type() != image.Dir && f.stamp.ctime-f.stamp.mtime >= setByClock && next < len(written) && written[next].ctime < f.stamp.ctime {
			return f.path
		}
	}
	return ""
}
