package check

import (
	"fmt"
	"os"
	"strings"
	"time"

	"rookery/internal/rig"
)

// Footprint is what a whole chip took of its host at some time.
type Footprint struct {
	Seconds   float64 `json:"seconds"`
	MemoryMiB int64   `json:"memory_mib"`
	DiskMiB   int64   `json:"disk_mib"`
	OpenFiles int     `json:"open_files"`
}

// weigh notes the chip's footprint about once a minute, so that a long run shows what is never given back.
// Restarts would hide a leak of an instance's, and not one of a kernel's, whose state outlives them.
func (b *breaker) weigh() {
	if b.now() < b.weighAt {
		return
	}
	b.weighAt = b.now() + time.Minute
	f := Footprint{Seconds: b.now().Round(time.Second).Seconds()}
	for _, in := range b.chip.Status(b.ctx).Instances {
		// What cannot be read has just gone, and weighs nothing.
		rollup, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", in.PID))
		_, rest, _ := strings.Cut(string(rollup), "\nPss:")
		var kib int64
		_, _ = fmt.Sscan(rest, &kib)
		open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", in.PID))
		f.MemoryMiB, f.OpenFiles = f.MemoryMiB+kib, f.OpenFiles+len(open)
		paths, _ := rig.FilesIn(in.Dir)
		for _, path := range paths {
			if info, err := os.Stat(in.Dir + path); err == nil {
				f.DiskMiB += info.Size()
			}
		}
	}
	f.MemoryMiB, f.DiskMiB = f.MemoryMiB>>10, f.DiskMiB>>20
	b.say("the chip takes %d MiB of memory, %d MiB of disk and %d open files", f.MemoryMiB, f.DiskMiB, f.OpenFiles)
	b.record(func(h *History) { h.Footprints = append(h.Footprints, f) })
}
