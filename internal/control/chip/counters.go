package chip

import (
	"cmp"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// Counters are those of both layers. docs/interface.md defines them.
type Counters struct {
	machine.Counters
	Commits   uint64 `json:"commits"`
	Takeovers uint64 `json:"takeovers"`
}

// ChipWide names the counters that no job can be charged for: one message or commit may serve many. Where they are
// given for a job, they are the whole chip's while it ran, and must be labelled so.
var ChipWide = []string{
	"page_transfers", "messages", "messages_memory", "messages_files", "messages_descriptors", "messages_processes",
	"messages_placement", "messages_communication", "messages_other", "commits", "takeovers",
}

func (c *Counters) fields() []*uint64 {
	return []*uint64{
		&c.Instructions, &c.StateChanges, &c.CrossKernelChanges, &c.Migrations, &c.PageTransfers,
		&c.Messages, &c.UnknownCalls, &c.Commits, &c.Takeovers,
		&c.Memory, &c.Files, &c.Descriptors, &c.Processes, &c.Placement, &c.Communication, &c.Other,
	}
}

// Plus returns the sum.
func (c Counters) Plus(other Counters) Counters {
	sum := c.fields()
	for i, x := range other.fields() {
		*sum[i] += *x
	}
	return c
}

// Since returns what has been added to earlier.
func (c Counters) Since(earlier Counters) Counters {
	rest := c.fields()
	for i, x := range earlier.fields() {
		*rest[i] -= min(*rest[i], *x)
	}
	return c
}

// Since adds up what the kernels have done since an earlier status, or for the zero Status since the
// chip was made. It leaves out a kernel that was Leaderless in the earlier, where its counts may have been old.
func (s Status) Since(earlier Status) (sum Counters) {
	for id, k := range s.Kernels {
		if earlier.Kernels == nil {
			sum = sum.Plus(k.Counters)
		} else if was := earlier.Kernels[id]; was.State != Leaderless {
			sum = sum.Plus(k.Counters.Since(was.Counters))
		}
	}
	return sum
}

// highestFile holds the greatest counts that each kernel has been seen with. It is only a memory of what
// was shown: it is not synced, and a status does without it.
const highestFile = "counters"

// keepFromFalling raises each count to the greatest that any earlier status has shown. Only a leader
// executes, so nobody has a kernel's counts while it is leaderless, and they start again from a checkpoint
// while it is replayed. The replay always gets as far as what was shown, unless the chip has been put back to a backup.
// The file of a machine outside is not put back with it. So each kernel's counts start afresh there when it is first seen running in an era.
func (c *Chip) keepFromFalling(kernels []KernelStatus) {
	f, err := hostfile.OpenRegular(filepath.Join(c.State, highestFile), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return
	}
	defer f.Close()
	var counts []*uint64
	for id := range kernels {
		counts = append(counts, kernels[id].fields()...)
	}
	// A status must answer even if another has been stopped, so they share the counts and take no lock.
	size := 8 * (len(counts) + len(kernels))
	if f.Truncate(int64(size)) != nil {
		return
	}
	shared, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return
	}
	defer unix.Munmap(shared)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }() // a store faults if the disk is full
	word := func(i int) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&shared[8*i])) }
	era := c.era()
	for id, k := range kernels {
		if seen := word(len(counts) + id); k.State == instance.Running && seen.Load() != era {
			for i, count := range k.fields() {
				word(id*len(k.fields()) + i).Store(*count)
			}
			seen.Store(era)
		}
	}
	for i, count := range counts {
		highest := word(i)
		for was := highest.Load(); was < *count && !highest.CompareAndSwap(was, *count); {
			was = highest.Load()
		}
		*count = highest.Load()
	}
}

// era changes, as seen from outside, whenever the chip may have been put back. That takes a new start of all hosts, which
// they mark (history.go) if they are enough to make decrees.
func (c *Chip) era() uint64 {
	if !c.IsOutside() {
		return 0
	}
	name := ""
	if len(c.Hosts) < replica.LeastHosts {
		name = c.entryProcess
	}
	for _, d := range c.Membership().Decrees() {
		name = cmp.Or(d.Mark, name)
	}
	return uint64(crc32.ChecksumIEEE([]byte(name)))
}
