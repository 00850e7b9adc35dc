package instance

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The files of a store on tmpfs are memory that Linux cannot take back, and instances map the programs and translations there.
// Only a walk of all its pages tells a process its part of them. So that is made in the background, after the process has been busy.

type mappedFiles struct {
	areMemory bool
	bytes     atomic.Int64
	// asked counts the wishes for a walk. Whoever makes the first does the walking, until there are none.
	asked atomic.Int64
}

// CountFilesOf has the mapped files of a folder counted too, if that is in memory. It comes before any other use of the gauge.
func (g *Gauge) CountFilesOf(dir string) {
	if g != nil {
		var disk unix.Statfs_t
		g.mapped.areMemory = unix.Statfs(dir, &disk) == nil && isMemory(&disk)
	}
}

func isMemory(disk *unix.Statfs_t) bool {
	return disk.Type == unix.TMPFS_MAGIC || disk.Type == unix.RAMFS_MAGIC
}

// recountMapped returns at once. Walks take at most a twentieth of the time.
func (g *Gauge) recountMapped() {
	const leastPause, restShare = 50 * time.Millisecond, 20
	if m := &g.mapped; m.areMemory && m.asked.Add(1) == 1 {
		go func() {
			for asked := int64(1); asked > 0; asked = m.asked.Add(-asked) {
				began, bytes := time.Now(), sharedMemory()
				if !g.interpreted {
					bytes -= g.frames.Load()
				}
				m.bytes.Store(max(0, bytes))
				g.read(g.frames.Load())
				time.Sleep(min(max(leastPause, restShare*time.Since(began)), time.Second))
			}
		}()
	}
}

// sharedMemory is this process's part of the files in memory that it has mapped, or 0 if Linux does not say.
func sharedMemory() int64 {
	text, _ := os.ReadFile("/proc/self/smaps_rollup")
	_, rest, _ := strings.Cut(string(text), "Pss_Shmem:")
	var kib int64
	_, _ = fmt.Sscan(rest, &kib)
	return kib << 10
}
