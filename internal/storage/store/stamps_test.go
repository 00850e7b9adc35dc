package store

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/wait"
)

// awaitSettled returns once the store would trust the stamps of all that is in a folder.
func awaitSettled(t testing.TB, dir string) {
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		var st unix.Stat_t
		if err := errors.Join(err, unix.Lstat(path, &st)); err != nil {
			return err
		}
		return wait.Until(t.Context(), func() bool { return stampOf(&st).settled(time.Now()) })
	}))
}

func TestAnotherImageOfAFileSystemInTheSamePlaceIsRead(t *testing.T) {
	need.Root(t, "to mount a loop device")
	need.Programs(t, "mksquashfs")
	// The test runs again in a mount namespace of its own. Otherwise one that another test makes would copy its mount, and keep the device busy.
	const inside = "ROOKERY_TEST_OWN_MOUNTS"
	if os.Getenv(inside) == "" {
		if exec.Command("unshare", "--mount", "true").Run() != nil {
			t.Skip("needs a mount namespace")
		}
		again := exec.Command("unshare", "--mount", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1")
		said, err := again.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		if strings.Contains(string(said), "--- SKIP") {
			t.Skipf("%s", said)
		}
		return
	}
	s, work := must(Open(t.TempDir())), t.TempDir()
	sh := func(script string) (string, error) {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir = work
		out, err := cmd.CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	// One device holds each image in turn.
	device, err := sh("mkdir sdk v; truncate -s 1M disk; losetup --show -f disk")
	if err != nil {
		t.Skip(device)
	}
	defer sh("losetup -d " + device)
	for _, version := range []string{"1", "2"} {
		must(sh("printf " + version + " >v/h; chmod 600 v/h; SOURCE_DATE_EPOCH=1700000000 mksquashfs v image -noappend; dd if=image of=" + device + " conv=fsync"))
		if said, err := sh("mount -t squashfs -o ro " + device + " sdk"); err != nil {
			t.Skip(said)
		}
		h, err := s.TakeInImage(work + "/sdk")
		must(sh("umount -l sdk"))
		if check(t, err); describe(s, h) != "h 100600 "+version {
			t.Errorf("version %s was taken in as %q", version, describe(s, h))
		}
	}
}
