package chip

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
)

func TestCountsDoNotFallAmongManyStatuses(t *testing.T) {
	c := &Chip{State: t.TempDir()}
	show := func(commits uint64) uint64 {
		kernels := []KernelStatus{{Counters: Counters{Commits: commits}}}
		c.keepFromFalling(kernels)
		return kernels[0].Commits
	}
	stopped, err := os.Create(filepath.Join(c.State, highestFile))
	if err != nil {
		t.Fatal(err)
	}
	defer stopped.Close()
	_ = unix.Flock(int(stopped.Fd()), unix.LOCK_EX) // nothing that another holds may matter
	_ = parallel.Each(200, 8, func(i int) error {
		if shown, later := show(uint64(i)), show(0); later < shown {
			t.Errorf("a count fell from %d to %d", shown, later)
		}
		return nil
	})
}
