package hostfile

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A rotting file is mapped and watched. The tests are not parallel, since they share the process's watches.
type rottingFile struct {
	Watch
	t       *testing.T
	file    *os.File
	damaged bool
}

func newRottingFile(t *testing.T, size int) *rottingFile {
	content := make([]byte, size)
	rand.Read(content)
	r := &rottingFile{t: t}
	var err error
	r.file, err = os.Create(filepath.Join(t.TempDir(), "file"))
	r.must(err)
	var system unix.Statfs_t
	r.must(unix.Fstatfs(int(r.file.Fd()), &system))
	if system.Type == unix.TMPFS_MAGIC {
		t.Skip("the file would be in memory")
	}
	_, err = r.file.Write(content)
	r.must(err)
	r.Mapping, err = unix.Mmap(int(r.file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	r.must(err)
	r.Sums, r.Damaged = SumsOf(7, content), func() { r.damaged = true }
	t.Cleanup(func() {
		r.Stop()
		r.must(unix.Munmap(r.Mapping))
		r.file.Close()
	})
	return r
}

func (r *rottingFile) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// evict does what Linux does when it is short of memory. The byte at an offset has some bits flipped on the disk.
func (r *rottingFile) evict(offset int, flipped byte) {
	_, err := r.file.WriteAt([]byte{r.Mapping[offset] ^ flipped}, int64(offset))
	r.must(err)
	r.must(r.file.Sync())
	r.must(unix.Madvise(r.Mapping, unix.MADV_DONTNEED))
	if r.canary != nil {
		r.must(unix.Madvise(r.canary, unix.MADV_DONTNEED))
	}
	r.must(unix.Fadvise(int(r.file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func TestRotIsReportedOnceItHasBeenRead(t *testing.T) {
	for _, size := range []int{100, leastCanary, 5<<20 + 17} {
		for _, offset := range []int{0, size / 2, size - 1} {
			for _, anotherReadsFirst := range []bool{false, true} {
				r := newRottingFile(t, size)
				r.Start()
				right := r.Mapping[offset]
				for _, flipped := range []byte{0, 0, 1} {
					r.evict(offset, flipped)
					CheckWatched() // which finds the file gone, and must not forget that
					if anotherReadsFirst {
						_, err := os.ReadFile(r.file.Name())
						r.must(err)
					}
					wrong := r.Mapping[offset] != right
					CheckWatched()
					if wrong != (flipped != 0) || r.damaged != wrong {
						t.Fatalf("byte %d of %d, flipped by %d: it reads wrong: %v; it is reported: %v", offset, size, flipped, wrong, r.damaged)
					}
				}
				r.Stop()
			}
		}
	}
}

func TestAFileThatRotsWhileItIsNotInUseIsCheckedAtItsNextUse(t *testing.T) {
	r := newRottingFile(t, 1<<20)
	r.InUse = func() bool { return false }
	r.Start()
	for range mostUnusedChecks + 1 {
		watched.Lock()
		r.checkOrExpire(mostUnusedChecks)
		watched.Unlock()
	}
	if r.canary != nil {
		t.Fatal("it is still watched")
	}
	right := r.Mapping[5]
	r.evict(5, 1)
	r.Start()
	wrong := r.Mapping[5] != right
	CheckWatched()
	if !wrong || !r.damaged {
		t.Errorf("it reads wrong: %v; it is reported: %v", wrong, r.damaged)
	}
}

func TestAFileIsWatchedOnlyIfItsWholeSumIsRight(t *testing.T) {
	r := newRottingFile(t, 1<<20)
	whole := r.Sums.Whole()
	if r.StartIfSumIs(7, whole+1) || r.canary != nil || !r.StartIfSumIs(7, whole) {
		t.Error("the checksum does not decide")
	}
}
