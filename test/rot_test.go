package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/storage/store"
)

// rotSectors changes a text in the image of a mounted disk, where Linux does not see it happen.
func rotSectors(t *testing.T, disk, diskImage, right, wrong string) {
	f := must(os.OpenFile(diskImage, os.O_RDWR, 0))(t)
	defer f.Close()
	onHost(t, disk, "sync -f .")
	found := false
	for start, err := f.Seek(0, unix.SEEK_DATA); err == nil; start, err = f.Seek(start, unix.SEEK_DATA) {
		data := make([]byte, must(f.Seek(start, unix.SEEK_HOLE))(t)-start)
		must(f.ReadAt(data, start))(t)
		if at := bytes.Index(data, []byte(right)); at >= 0 {
			must(f.WriteAt([]byte(wrong), start+int64(at)))(t)
			found = true
		}
		start += int64(len(data))
	}
	if !found {
		t.Fatalf("%q is not on the disk", right)
	}
}

// evict has Linux drop a file from memory, as it would for want of that, although a process has it mapped.
func evict(t *testing.T, pid int, path string) {
	process := must(unix.PidfdOpen(pid, 0))(t)
	defer unix.Close(process)
	for line := range strings.Lines(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid)))(t))) {
		var start, end uintptr
		must(fmt.Sscanf(line, "%x-%x", &start, &end))(t)
		if strings.HasSuffix(line, path+"\n") {
			unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&[2]uintptr{start, end - start})), 1, unix.MADV_PAGEOUT, 0, 0)
		}
	}
	f := must(os.Open(path))(t)
	defer f.Close()
	must(0, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))(t)
}

func TestAGuestNeverReadsRotInAFileThatIsInUse(t *testing.T) {
	t.Parallel()
	program := compile(t, crossCompiler, "testdata/rereader.c")
	for _, way := range []string{"read", "mapped", "rewritten"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			disk, diskImage := ownDisk(t)
			home, root, line := disk+"/store", smallImage(t), "right "+rand.Text()+"\n"
			content := line + strings.Repeat(".", 4<<20)
			must(0, os.WriteFile(root+"/source", []byte(content), 0o644))(t)
			chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "1", "--image", root)
			// One large write gives the file large folios, which Linux evicts on request even if one process maps them twice.
			must(0, os.WriteFile(disk+"/copy", []byte(content), 0o400))(t)
			must(0, os.Rename(disk+"/copy", objectIn(home, content)))(t)
			args := []string{program, way, "/source"}
			if way == "rewritten" {
				args = []string{"--dir", root, program, way, "source"}
			}
			s := begin(t, on(t, chip, "exec", args...))
			s.await(line)
			if !eventually(func() bool { return isThere(objectIn(chip.State+"/files", content)) }) {
				t.Fatal("the file gets no second copy")
			}
			rotSectors(t, disk, diskImage, line, "wrong")
			pid, object := status(t, chip).Instances[0].PID, objectIn(home, content)
			for tries := 0; !bytes.HasPrefix(must(os.ReadFile(object))(t), []byte("wrong")); tries++ {
				if tries == 100 { // it passes over a page that is busy
					t.Skip("this Linux does not evict a page on request if it is mapped twice")
				}
				evict(t, pid, object)
			}
			s.enter("\n")
			s.await(line + line)
			s.stdin.Close()
			expect(t, "the output", s.ends(0), line+line)
		})
	}
}

// A lease there overlooks a mapping whose descriptor has been closed.
func TestAGuestNeverReadsAStoreThroughAnOlderMappingOnOverlayfs(t *testing.T) {
	t.Parallel()
	s, line, page := rereadOnOverlay(t)
	copy(page, "wrong")
	s.enter("\n")
	s.stdin.Close()
	expect(t, "the output", s.ends(0), line+line)
}

// Whether the guest has read the store cannot be known. So it is replayed with a new file, which the writer does not have.
func TestAGuestNeverReadsAStoreThatIsUndoneOnOverlayfs(t *testing.T) {
	t.Parallel()
	const reads = 50
	s, line, page := rereadOnOverlay(t)
	var done atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer done.Store(true)
	writer.Go(func() {
		for ; !done.Load(); time.Sleep(10 * time.Microsecond) { // so that most checks find the file right
			for i := range 2000 {
				copy(page, [...]string{"wrong", "right"}[i%2])
			}
		}
	})
	for i := 2; i <= reads; i++ {
		s.enter("\n")
		s.await(strings.Repeat(line, i))
	}
	s.stdin.Close()
	expect(t, "the output", s.ends(0), strings.Repeat(line, reads))
}

// rereadOnOverlay starts a guest that has printed a line of a mapped file once. It returns a writable mapping of that line.
func rereadOnOverlay(t *testing.T) (s *session, line string, page []byte) {
	need.Root(t, "to mount an overlay")
	program, dir := compile(t, crossCompiler, "testdata/rereader.c"), t.TempDir()
	onHost(t, dir, "mkdir lower upper work merged")
	if err := syscall.Mount("none", dir+"/merged", "overlay", 0, "lowerdir="+dir+"/lower,upperdir="+dir+"/upper,workdir="+dir+"/work"); err != nil {
		t.Skipf("this host mounts no overlay there: %v", err)
	}
	t.Cleanup(func() { must(0, syscall.Unmount(dir+"/merged", syscall.MNT_DETACH))(t) })
	home, root, line := dir+"/merged/store", smallImage(t), "right "+rand.Text()+"\n"
	content := line + strings.Repeat(".", 100<<10)
	must(0, os.WriteFile(root+"/source", []byte(content), 0o644))(t)
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "1", "--image", root)
	file := must(os.OpenFile(objectIn(home, content), os.O_RDWR, 0))(t)
	page = must(syscall.Mmap(int(file.Fd()), 0, len(line), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))(t)
	t.Cleanup(func() { must(0, syscall.Munmap(page))(t) })
	copy(page, "right") // so that the next store would need no fault
	file.Close()
	s = begin(t, on(t, chip, "exec", program, "mapped", "/source"))
	s.await(line)
	if !eventually(func() bool { return isThere(objectIn(chip.State+"/files", content)) }) {
		t.Fatal("the file gets no second copy")
	}
	return s, line, page
}
