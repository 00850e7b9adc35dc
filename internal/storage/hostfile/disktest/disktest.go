// Package disktest gives a test a disk that it can fill.
package disktest

import (
	"os"
	"os/exec"
	"testing"
)

const variable = "ROOKERY_TEST_DISK"

// Small runs the calling test again, in a process that has a disk of some size, and returns "". There it returns the disk.
func Small(t *testing.T, size string) string {
	if dir := os.Getenv(variable); dir != "" {
		return dir
	}
	dir := t.TempDir()
	if err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "none", dir).Run(); err != nil {
		t.Skipf("this host has no user namespaces to mount in: %v", err)
	}
	cmd := exec.Command("unshare", "-Urm", "sh", "-ec", `mount -t tmpfs -o mode=700,size=$0 none "$`+variable+`"; exec "$@"`,
		size, os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"="+dir)
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
	return ""
}
