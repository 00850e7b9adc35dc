package hostfile

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
)

func mountOverlay(t *testing.T) string {
	need.Root(t, "to mount an overlay")
	dir := t.TempDir()
	if err := unix.Mount("none", dir, "overlay", 0, "lowerdir="+t.TempDir()+",upperdir="+t.TempDir()+",workdir="+t.TempDir()); err != nil {
		t.Skipf("this host mounts no overlay there: %v", err)
	}
	t.Cleanup(func() {
		if err := unix.Unmount(dir, unix.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
	return dir
}

func TestAStoreOnOverlayfsIsReportedThoughItWasHidden(t *testing.T) {
	for name, c := range map[string]struct {
		flips              int
		backdated, renamed bool
	}{
		"undone":            {flips: 2},
		"its time put back": {flips: 1, backdated: true},
		"only renamed":      {renamed: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRottingFileIn(t, mountOverlay(t), leastCanary)
			older, err := unix.Mmap(int(r.file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			r.must(err)
			defer func() { r.must(unix.Munmap(older)) }()
			if !WriteBack(int(r.file.Fd())) {
				t.Skip("a file on this overlay would be copied")
			}
			older[0] = r.Mapping[0] // so that the next store would need no fault
			before, err := r.file.Stat()
			r.must(err)
			r.SetFile(int(r.file.Fd()))
			r.Start()
			CheckWatched()
			for range c.flips {
				older[0] = r.Mapping[0] ^ 1
			}
			if c.backdated {
				r.must(os.Chtimes(r.file.Name(), time.Time{}, before.ModTime()))
			}
			if c.renamed {
				r.must(os.Rename(r.file.Name(), r.file.Name()+"2"))
			}
			if CheckWatched(); r.damaged != (c.flips > 0) {
				t.Errorf("it is reported: %v", r.damaged)
			}
		})
	}
}
