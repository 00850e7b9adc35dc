package chip

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/machine"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
)

// HostUsage is what one host has for the chip, in bytes. Its Memory is what guests may use. That and what they use are zero
// unless all its kernels have told theirs.
type HostUsage struct {
	// Host is empty for a chip on one machine.
	Host        string `json:"host,omitempty"`
	Memory      uint64 `json:"memory_bytes"`
	MemoryUsed  uint64 `json:"memory_used_bytes"`
	MemoryFiles uint64 `json:"memory_files_bytes"`
	MemoryFull  bool   `json:"memory_full"`
	DiskUsage
}

// MarshalJSON gives null for the sizes that are not known.
func (h HostUsage) MarshalJSON() ([]byte, error) {
	type plain HostUsage
	partOf := func(whole, bytes uint64) *uint64 {
		if whole == 0 {
			return nil
		}
		return &bytes
	}
	return json.Marshal(struct {
		plain
		Memory      *uint64 `json:"memory_bytes"`
		MemoryUsed  *uint64 `json:"memory_used_bytes"`
		MemoryFiles *uint64 `json:"memory_files_bytes"`
		Disk        *uint64 `json:"disk_bytes"`
		DiskFree    *uint64 `json:"disk_free_bytes"`
	}{plain(h), partOf(h.Memory, h.Memory), partOf(h.Memory, h.MemoryUsed), partOf(h.Memory, h.MemoryFiles), partOf(h.Disk, h.Disk), partOf(h.Disk, h.DiskFree)})
}

// DiskUsage describes the disk of a state folder. It is zero if the host has not answered.
type DiskUsage struct {
	Disk     uint64 `json:"disk_bytes"`
	DiskFree uint64 `json:"disk_free_bytes"`
	DiskFull bool   `json:"disk_full"`
}

// JobCounts counts the jobs that have not ended, queued or not, and those that wait to be collected.
type JobCounts struct {
	Unfinished int `json:"unfinished"`
	Finished   int `json:"finished"`
}

func (c *Chip) diskUsage() DiskUsage {
	var st unix.Statfs_t
	if unix.Statfs(c.State, &st) != nil || st.Blocks == 0 {
		return DiskUsage{}
	}
	free := hostfile.Free(&st)
	const plenty = 1 << 30 // which spares the listing of every instance's folder
	return DiskUsage{hostfile.BytesIn(&st, st.Blocks), free, free < plenty && free < uint64(instance.Reserve(c.Instances()))}
}

// addUsage fills in what the kernels and the hosts have told of their room.
func (c *Chip) addUsage(s *Status, kernels []instance.KernelStatus) {
	layout, hosts := c.Layout(), map[int]*HostUsage{}
	for _, inst := range s.All() {
		host := layout.HostOf(inst.ID)
		if hosts[host] == nil {
			hosts[host] = &HostUsage{Host: inst.Host, DiskUsage: inst.disk}
		}
		hosts[host].DiskFull = hosts[host].DiskFull || inst.waitsForRoom
	}
	var refusing []int
	var jobs JobCounts
	var queued machine.Queued
	untold := map[int]bool{} // the hosts that have a kernel of which nothing is known, or only what is old
	for id, k := range kernels {
		u, host := k.Usage, layout.HostOf(id)
		if runsOn := s.Kernels[id].Instance; runsOn >= 0 {
			host = layout.HostOf(runsOn)
		}
		if k.State != instance.Running && k.State != instance.Waiting || u == (machine.Usage{}) {
			untold[host] = true
		}
		jobs.Unfinished, jobs.Finished = jobs.Unfinished+u.Jobs-u.Finished, jobs.Finished+u.Finished
		queued.ForCores, queued.ForMemory = queued.ForCores+k.Wait.Queued.ForCores, queued.ForMemory+k.Wait.Queued.ForMemory
		if u.Finished >= message.MostFinished {
			refusing = append(refusing, id)
		}
		if h := hosts[host]; h != nil {
			h.Memory, h.MemoryUsed, h.MemoryFiles, h.DiskFull = h.Memory+u.Share, h.MemoryUsed+u.Memory, h.MemoryFiles+u.Files, h.DiskFull || u.DiskFull
		}
	}
	if len(untold) == 0 {
		s.Jobs, s.Queued = &jobs, &queued
	}
	s.Warnings = []string{}
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		h := hosts[host]
		h.MemoryFull = h.MemoryUsed > h.Memory/10*7 // with what lenders keep, writes can fail from three quarters on
		if s.Warnings = append(s.Warnings, h.warnings()...); untold[host] {
			h.Memory, h.MemoryUsed, h.MemoryFiles = 0, 0, 0
		}
		s.Usage = append(s.Usage, *h)
	}
	if len(refusing) > 0 {
		s.Warnings = append(s.Warnings, fmt.Sprintf("kernels %s are full of finished jobs, and refuse new ones: use `rookery attach` or `rookery kill --discard`", spans(refusing)))
	}
}

func (h HostUsage) warnings() (lines []string) {
	whose := "the chip's"
	if h.Host != "" {
		whose = fmt.Sprintf("host %s's", h.Host)
	}
	if h.MemoryFull {
		lines = append(lines, fmt.Sprintf("%s memory is %d%% full, so writes may fail and processes be killed: end jobs, or remove files, as from /dev/shm", whose, 100*h.MemoryUsed/max(h.Memory, 1)))
	}
	if h.DiskFull {
		lines = append(lines, fmt.Sprintf("%s disk is too full for more files, with %d MiB free: see `rookery df`", whose, h.DiskFree>>20))
	}
	return lines
}
