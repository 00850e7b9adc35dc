package bench

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// use is a series of readings of the bytes that a run takes of the host.
type use struct{ memory, disk []int64 }

// watchUse reads the host's memory above idle, and the size of a folder unless that is "", until stop is called.
func watchUse(idle int64, dir string) (stop func() use) {
	const gap = 500 * time.Millisecond
	result := make(chan use)
	stopped := make(chan struct{})
	go func() {
		var u use
		for {
			if u.memory = append(u.memory, hostMemoryInUse()-idle); dir != "" {
				u.disk = append(u.disk, diskInUse(dir))
			}
			select {
			case <-time.After(gap):
			case <-stopped:
				result <- u
				return
			}
		}
	}()
	return func() use {
		close(stopped)
		return <-result
	}
}

func (s *session) addUse(phase string, u use) {
	s.add(phase, "peak memory", float64(slices.Max(u.memory)>>20), "MiB")
	if len(u.disk) > 1 {
		half := len(u.disk) / 2
		s.add(phase, "peak disk, first half", float64(slices.Max(u.disk[:half])>>20), "MiB")
		s.add(phase, "peak disk, second half", float64(slices.Max(u.disk[half:])>>20), "MiB")
	}
}

// hostMemoryInUse is what the whole host holds and could not drop. Adding up processes would miss pages of memory files
// that are not mapped, and sockets, and with hundreds of large processes it would take a core.
func hostMemoryInUse() (bytes int64) {
	text, _ := os.ReadFile("/proc/meminfo")
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); slices.Contains([]string{"AnonPages:", "Shmem:", "PageTables:", "SUnreclaim:", "KernelStack:"}, fields[0]) {
			kib, _ := strconv.ParseInt(fields[1], 10, 64)
			bytes += kib << 10
		}
	}
	return bytes
}

func diskInUse(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go meanwhile
		var st syscall.Stat_t
		if syscall.Lstat(path, &st) == nil {
			bytes += st.Blocks * 512
		}
		return nil
	})
	return bytes
}
