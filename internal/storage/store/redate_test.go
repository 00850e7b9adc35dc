package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The test's own file system is first taken for what it is, then for one like sshfs, which has whole seconds, and then for another kind of FUSE.
func TestALinkIsNotDatedBackWhereItsTargetMayBe(t *testing.T) {
	defer func(was int64) { datesTargets = was }(datesTargets)
	for _, c := range []struct {
		fuse bool
		nsec int64
	}{{false, 0}, {true, 0}, {true, 5e8}} {
		var fs unix.Statfs_t
		var st unix.Stat_t
		dir, err := filepath.EvalSymlinks(t.TempDir())
		if err := errors.Join(err, os.Symlink("source", dir+"/l"), hostfile.SetMtime(unix.AT_FDCWD, dir+"/l", unix.Timespec{Sec: 15e8, Nsec: c.nsec}),
			unix.Lstat(dir+"/l", &st), unix.Statfs(dir, &fs)); err != nil {
			t.Fatal(err)
		}
		likeSSHFS := c.fuse && st.Mtim.Nsec == 0
		if datesTargets = -1; c.fuse {
			datesTargets = fs.Type
		}
		link := &file{top: dir, found: &found{path: "./l", stamp: stampOf(&st), entry: image.Entry{Mode: image.Symlink | 0o777}}}
		link.redate(1e18)
		if err := unix.Lstat(dir+"/l", &st); err != nil || (st.Mtim.Nano() == 1e18) == likeSSHFS {
			t.Errorf("like sshfs: %v. The link has the time %d, with %v", likeSSHFS, st.Mtim.Nano(), err)
		}
	}
}
