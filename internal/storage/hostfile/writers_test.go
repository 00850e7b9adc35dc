package hostfile

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAskWritersSeesDescriptorsAndMappings(t *testing.T) {
	name := t.TempDir() + "/a"
	if err := os.WriteFile(name, []byte("a"), 0o600); err != nil {
		t.Fatal(err)
	}
	open := func(flags int) int {
		fd, err := unix.Open(name, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		return fd
	}
	r := open(unix.O_RDONLY)
	defer unix.Close(r)
	if AskWriters(r) != NoWriter {
		t.Skip("this file system does not tell of all writers")
	}
	w := open(unix.O_RDWR)
	if got := AskWriters(r); got != SomeWriter {
		t.Errorf("with a descriptor it gives %d", got)
	}
	mapped, err := unix.Mmap(w, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
	if unix.Close(w); err != nil {
		t.Fatal(err)
	}
	if got := AskWriters(r); got != SomeWriter {
		t.Errorf("with only a mapping it gives %d", got)
	}
	if err := unix.Munmap(mapped); err != nil {
		t.Fatal(err)
	}
}
