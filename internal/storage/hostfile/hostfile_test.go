package hostfile

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANameIsSyncedInADirectoryThatCannotBeListed(t *testing.T) {
	dir := t.TempDir()
	if err := os.Chmod(dir, 0o300); err != nil {
		t.Fatal(err)
	}
	defer os.Chmod(dir, 0o700)
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread ends with the goroutine, having dropped its capabilities
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		if err == nil {
			err = Write(filepath.Join(dir, "name"), []byte("x"))
		}
		done <- err
	}()
	if err := <-done; err != nil {
		t.Error(err)
	}
}
