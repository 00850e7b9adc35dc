package hostfile

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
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
	return newRottingFileIn(t, t.TempDir(), size)
}

func newRottingFileIn(t *testing.T, dir string, size int) *rottingFile {
	content := make([]byte, size)
	rand.Read(content)
	r := &rottingFile{t: t}
	var err error
	r.file, err = os.Create(filepath.Join(dir, "file"))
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

func TestRotIsReportedThoughItWasEvictedAgain(t *testing.T) {
	for _, size := range []int{100, leastCanary, 5<<20 + 17} {
		for _, offset := range []int{0, size / 2, size - 1} {
			r := newRottingFile(t, size)
			r.Start()
			right := r.Mapping[offset]
			for _, flipped := range []byte{0, 1} {
				r.evict(offset, flipped)
				wrong := r.Mapping[offset] != right
				r.evict(offset, 0)
				CheckWatched()
				if wrong != (flipped != 0) || r.damaged != wrong {
					t.Fatalf("byte %d of %d, flipped by %d: it read wrong: %v; it is reported: %v", offset, size, flipped, wrong, r.damaged)
				}
			}
			r.Stop()
		}
	}
}

func TestBeyondTheLimitOnlyCachedPagesAreChecked(t *testing.T) {
	const size = 1 << 20
	LimitReadBack(size)
	defer LimitReadBack(mostReadBack)
	first, second := newRottingFile(t, size), newRottingFile(t, size)
	first.Start()
	second.Start()
	if !first.readsBack || second.readsBack {
		t.Fatalf("there is room for one; read back: %v and %v", first.readsBack, second.readsBack)
	}
	right := second.Mapping[5]
	second.evict(5, 1)
	wrong := second.Mapping[5] != right
	CheckWatched()
	if !wrong || !second.damaged {
		t.Errorf("it reads wrong: %v; it is reported: %v", wrong, second.damaged)
	}
	first.Stop()
	second.damaged = false
	second.evict(5, 0)
	if second.Stop(); !second.damaged {
		t.Error("it has not been given the room that the first has left")
	}
}

func TestACopyIsJudgedByItsOwnBytes(t *testing.T) {
	content := make([]byte, 3*SumBlock+17)
	rand.Read(content)
	sums, edges := SumsOf(7, content), []int{0, 1, SumBlock - 1, SumBlock, SumBlock + 1, 3 * SumBlock, len(content)}
	for i, start := range edges {
		for _, end := range edges[i+1:] {
			for _, flipped := range []byte{0, 1} {
				copied := slices.Clone(content[start:end])
				copied[len(copied)-1] ^= flipped
				if right := sums.MatchCopy(copied, content, start); right != (flipped == 0) {
					t.Errorf("bytes %d to %d, flipped by %d, match: %v", start, end, flipped, right)
				}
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
