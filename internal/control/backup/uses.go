package backup

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
)

// Up to release 0.3.0 a job went on while its folder was out of reach, and may have used what the host had already changed.
// The archives of those releases say what it used, and its client checks that.

// checkUse comes before any of the job's changes is made.
func (c *collector) checkUse(u *archive.Use) error {
	if c.used == nil {
		top, _, _, err := c.openTop()
		if err != nil {
			return err
		}
		defer top.Close()
		if c.used, err = os.OpenRoot(hostfile.At(int(top.Fd()), ".")); err != nil {
			return err
		}
	}
	if c.renames == nil {
		c.renames = &renames{byFolder: map[string][]*archive.Change{}}
		if err := peekAtImported(c.ctx, c.chip, message.JobID(c.listing.Id), c.renames); err != nil {
			return err
		}
	}
	f := c.folders[len(c.folders)-1]
	if onHost := c.renames.undo(f, string(u.Path)); wasStale(c.used, onHost, u) {
		name := path.Join(string(f.HostPath), onHost)
		c.conflicted = true
		c.notes = withNote(c.notes, fmt.Sprintf("%q was changed on the host while the folder was out of the job's reach, "+
			"and the job went by what was there before: touch it, and run the job again", name))
	}
	return nil
}

// wasStale reports whether the host had changed something before the job last used it.
func wasStale(top *os.Root, name string, u *archive.Use) bool {
	seen := u.Seen
	now, err := top.Lstat(name)
	if err != nil {
		for err != nil && name != "." { // it went no later than the last change of the directory that is left
			name = path.Dir(name)
			now, err = top.Lstat(name)
		}
		return err == nil && seen != nil && u.Since < ctimeOf(now) && ctimeOf(now) < u.Until
	}
	switch changed := ctimeOf(now); {
	case changed >= u.Until: // which hides any earlier change, unless that has made the file
		born := birthOf(top, name)
		return u.Since < born && born < u.Until && (seen == nil || seen.Id.GetInode() != now.Sys().(*syscall.Stat_t).Ino)
	case seen == nil || seen.Ctime == 0:
		return changed > u.Since && (u.Listed || seen.Type() != abi.S_IFDIR)
	case seen.Type() == abi.S_IFDIR && now.IsDir():
		return u.Listed && now.ModTime().UnixNano() != seen.Mtime
	}
	return now.Size() != seen.Size || now.ModTime().UnixNano() != seen.Mtime || now.Sys().(*syscall.Stat_t).Ino != seen.Id.GetInode() && ctimeOf(now) > u.Since
}

func ctimeOf(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

// birthOf is 0 if the file system does not say.
func birthOf(top *os.Root, name string) int64 {
	dir, err := top.Open(path.Dir(name))
	if err != nil {
		return 0
	}
	defer dir.Close()
	var st unix.Statx_t
	if unix.Statx(int(dir.Fd()), path.Base(name), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &st) != nil || st.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return st.Btime.Sec*1e9 + int64(st.Btime.Nsec)
}
