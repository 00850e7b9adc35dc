package client

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
)

// withInnerMount returns a job's folder of nobody's, which has a small file system at d.
func withInnerMount(t *testing.T, script string) (dir string) {
	return asNobody(t, func(root string) {
		shell(t, root, "mkdir -p job/d")
		if err := syscall.Mount("tmpfs", root+"/job/d", "tmpfs", 0, "size=1m,mode=755"); err != nil {
			t.Skip("mounting: ", err)
		}
		t.Cleanup(func() { check(t, syscall.Unmount(root+"/job/d", syscall.MNT_DETACH)) })
		shell(t, root+"/job", script+"; chown -R 65534 .")
	}) + "/job"
}

// Linux refuses a rename into a subvolume of btrfs, or a directory with a quota, though they are on the same mount.
// Here a mount stands for one, and the installer is not let know.
func TestFilesComeBackAcrossABorderWithinAMount(t *testing.T) {
	dir := withInnerMount(t, "for f in old both gone; do echo 0 >d/$f; done")
	disk, base := takeInFolder(t, dir)
	check(t, syscall.Truncate(dir+"/d/both", 0))
	st, err := newStaging(dir, disk)
	check(t, err)
	stageAll(t, st, "top=1 d/old=1 d/both=1 -d/gone d/e/ d/e/new=1 d/l->old")
	check(t, st.add(message.Change{Path: "d/same", Mode: image.Regular | 0o644, Size: 1, Link: "d/old"}))
	check(t, st.add(message.Change{Path: "d/shut", Mode: image.Regular | 0o200}))
	check(t, st.sync())
	in, err := newInstaller(st, base, newLimits(nil, nil))
	check(t, err)
	d, err := in.dirs.reach("d", false)
	check(t, err)
	in.dirs.mount = mountOf(d)
	installAll([]*installer{in})
	notes, err := in.notes, errors.Join(in.failures...)
	want := "d/ d/both= d/both.rookery=1 d/e/ d/e/new=1 d/l->old d/old=1 d/same=1 d/shut/ top=1" // a listing cannot read d/shut
	if got := listing(t, dir); got != want || len(notes) != 1 || len(st.copyNotes()) > 0 || err != nil {
		t.Fatalf("got %q with %q, %q and %v, want %q with one note", got, notes, st.copyNotes(), err, want)
	}
	shell(t, dir, "test d/old -ef d/same; test $(stat -c %a d/shut) = 200")
}

func TestACopyThatDoesNotFitAnInnerMountIsRemoved(t *testing.T) {
	dir := withInnerMount(t, ":")
	disk, base := takeInFolder(t, dir)
	st, err := newStaging(dir, disk)
	check(t, err)
	defer st.discard()
	stageAll(t, st, "d/large="+strings.Repeat("x", 2<<20))
	check(t, st.sync())
	if _, err := st.install(base); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it ends with %v", err)
	}
	if got := listing(t, dir+"/d"); got != "" {
		t.Errorf("it leaves %.50q", got)
	}
}
