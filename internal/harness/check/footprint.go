package check

import (
	"fmt"
	"os"
	"time"

	"rookery/internal/harness/rig"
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
	var memory, disk int64
	for _, in := range b.chip.Status(b.ctx).All() {
		// What cannot be read has just gone, and weighs nothing.
		open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", in.PID))
		memory, f.OpenFiles = memory+rig.Resident(in.PID), f.OpenFiles+len(open)
		paths, _ := rig.FilesIn(in.Dir)
		for _, path := range paths {
			if info, err := os.Stat(in.Dir + path); err == nil {
				disk += info.Size()
			}
		}
	}
	f.MemoryMiB, f.DiskMiB = memory>>20, disk>>20
	b.say("the chip takes %d MiB of memory, %d MiB of disk and %d open files", f.MemoryMiB, f.DiskMiB, f.OpenFiles)
	b.record(func(h *History) { h.Footprints = append(h.Footprints, f) })
}
