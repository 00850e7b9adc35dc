package store

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAnotherImageOfAFileSystemInTheSamePlaceIsRead(t *testing.T) {
	s, work := must(Open(t.TempDir())), t.TempDir()
	sh := func(script string) (string, error) {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir = work
		out, err := cmd.CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	if _, err := exec.LookPath("mksquashfs"); err != nil || os.Getuid() != 0 {
		t.Skip("it needs root and mksquashfs")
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
