package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// guardedFile puts a file that anybody may overwrite in a new store.
func guardedFile(t *testing.T) (s Store, disk *Disk, h image.Hash, content []byte) {
	s, content = must(Open(t.TempDir())), bytes.Repeat([]byte("right"), checkedEachTime)
	h, disk = must(s.Put(content)), s.Disk()
	disk.mappings = new(atomic.Int64) // the stories may have used up the process's
	disk.Guard()
	check(t, os.Chmod(s.object(h), 0o600))
	return s, disk, h, content
}

func skipWithoutLeases(t *testing.T) {
	path := t.TempDir() + "/file"
	check(t, os.WriteFile(path, nil, 0o600))
	f := must(os.Open(path))
	defer f.Close()
	if !lease(int(f.Fd())) {
		t.Skip("the file system gives no leases")
	}
}

func TestAGuardedDiskShowsNoOverwrite(t *testing.T) {
	skipWithoutLeases(t)
	for _, how := range []string{"overwritten", "cut", "overwritten by another name", "overwritten in a store that takes nothing"} {
		s, disk, h, want := guardedFile(t)
		disk.Hold(h)
		data, path := disk.Content(h), s.object(h)
		twin, err := unix.MremapPtr(unsafe.Pointer(&data[image.PageSize]), 0, nil, image.PageSize, unix.MREMAP_MAYMOVE) // as in a core's window
		check(t, err)
		switch how {
		case "overwritten by another name":
			path = t.TempDir() + "/moved"
			check(t, os.Rename(s.object(h), path))
		case "overwritten in a store that takes nothing":
			check(t, os.Remove(s.Scratch()))
		}
		for range 2 { // the file that takes its place is guarded too
			check(t, os.Chmod(path, 0o600))
			if how == "cut" {
				check(t, os.Truncate(path, 1))
			} else {
				check(t, os.WriteFile(path, make([]byte, len(want)), 0))
			}
			if !copyIfWhole(make([]byte, len(data)), data, h) || !bytes.Equal(unsafe.Slice((*byte)(twin), image.PageSize), want[image.PageSize:][:image.PageSize]) {
				t.Fatalf("a file that was %s has changed under its reader", how)
			}
		}
		if _, err := s.Disk().Read(h); err != nil && (how == "overwritten" || how == "cut") {
			t.Errorf("the store has lost a file that was %s: %v", how, err)
		}
	}
}

func TestAGuardedDiskCopiesAFileThatHasAWriter(t *testing.T) {
	s, disk, h, want := guardedFile(t)
	writer := must(os.OpenFile(s.object(h), os.O_WRONLY, 0))
	defer writer.Close()
	data := disk.Content(h)
	if must(writer.WriteString("wrong")); !bytes.Equal(data, want) {
		t.Errorf("it begins with %q", data[:5])
	}
}

// A lease lapses while its holder is stopped. To give it up does the same, and sends no signal.
func TestADiskVouchesForNothingOnceALeaseHasLapsed(t *testing.T) {
	skipWithoutLeases(t)
	const variable = "ROOKERY_TEST_LAPSE"
	if os.Getenv(variable) != "" {
		s, disk, h, _ := guardedFile(t)
		disk.Content(h)
		for fd := range disk.guard.leases {
			must(unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK))
		}
		check(t, os.WriteFile(s.object(h), []byte("wrong"), 0))
		disk.guard.started = disk.guard.started.Add(-time.Minute)
		disk.Vouch()
		fmt.Println("vouched")
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1", "TMPDIR="+t.TempDir())
	if said, err := child.CombinedOutput(); err == nil || !bytes.Contains(said, []byte("cannot be trusted")) || bytes.Contains(said, []byte("vouched")) {
		t.Errorf("it ended with %v:\n%s", err, said)
	}
}

func TestAnOpenTreeShowsNoOverwrite(t *testing.T) {
	s := must(Open(t.TempDir()))
	_, h := stampedFolder(t, s, "one")
	tree, index := must(s.Disk().OpenTree(h)), must(os.ReadFile(s.object(h)))
	want := tree.Content(1)
	check(t, errors.Join(os.Chmod(s.object(h), 0o600), os.WriteFile(s.object(h), make([]byte, len(index)), 0)))
	if got := tree.Content(1); got != want || want == (image.Hash{}) {
		t.Errorf("a file's content was %v, and is %v", want, got)
	}
}

func TestAGuardedDiskKeepsToItsShareOfDescriptors(t *testing.T) {
	defer func(was func() int64) { mostLeases = was }(mostLeases)
	mostLeases = func() int64 { return 4 }
	s, disk, _, _ := guardedFile(t)
	before := len(must(os.ReadDir("/proc/self/fd")))
	for i := range 40 {
		if want := bytes.Repeat([]byte{byte(i)}, smallFile+i%2); !bytes.Equal(disk.Content(must(s.Put(want))), want) {
			t.Errorf("file %d is wrong", i)
		}
	}
	if more := len(must(os.ReadDir("/proc/self/fd"))) - before; more > 4+1 { // and that of the newest chunk
		t.Errorf("it holds %d descriptors", more)
	}
}
