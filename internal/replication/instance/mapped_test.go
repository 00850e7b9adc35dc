package instance

import (
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/wait"
)

func TestMappedFilesOfAStoreInMemoryAreCounted(t *testing.T) {
	const size = 64 << 20
	g := NewGauge(Config{Chip: Chip{State: t.TempDir(), Kernels: 1}, Memory: 1 << 30}, false)
	defer g.close()
	if g.CountFilesOf("/dev/shm"); !g.mapped.areMemory {
		t.Skip("/dev/shm is no tmpfs")
	}
	pages, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON|unix.MAP_POPULATE) // which is a file of tmpfs
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(pages)
	g.update()
	if err := wait.Until(t.Context(), func() bool { return g.mapped.asked.Load() == 0 }); err != nil {
		t.Fatal(err)
	}
	if mapped, held := g.mapped.bytes.Load(), g.tell(0); mapped < size || held < mapped {
		t.Errorf("of %d MiB, %d are found, and the process is said to hold %d", size>>20, mapped>>20, held>>20)
	}
}
