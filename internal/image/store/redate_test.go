package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/image"
)

// The test's own file system is first taken for what it is, and then for one like sshfs.
func TestALinkIsNotDatedBackWhereItsTargetMayBe(t *testing.T) {
	defer func(was int64) { datesTargets = was }(datesTargets)
	for _, likeSSHFS := range []bool{false, true} {
		var fs unix.Statfs_t
		var st unix.Stat_t
		dir, err := filepath.EvalSymlinks(t.TempDir())
		if err := errors.Join(err, os.Symlink("source", dir+"/l"), unix.Lstat(dir+"/l", &st), unix.Statfs(dir, &fs)); err != nil {
			t.Fatal(err)
		}
		if datesTargets = -1; likeSSHFS {
			datesTargets = fs.Type
		}
		link := &file{top: dir, found: &found{path: "./l", stamp: stampOf(&st), entry: image.Entry{Mode: image.Symlink | 0o777}}}
		link.redate(1e18)
		if err := unix.Lstat(dir+"/l", &st); err != nil || (st.Mtim.Nano() == 1e18) == likeSSHFS {
			t.Errorf("like sshfs: %v. The link has the time %d, with %v", likeSSHFS, st.Mtim.Nano(), err)
		}
	}
}
