package chip

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rookery/internal/hostfile"
	"rookery/internal/machine"
)

// Counters are those of both layers. docs/interface.md defines them.
type Counters struct {
	machine.Counters
	Commits   uint64 `json:"commits"`
	Takeovers uint64 `json:"takeovers"`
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
// while it is replayed. The replay always gets as far as what was shown.
func (c *Chip) keepFromFalling(kernels []KernelStatus) {
	f, err := hostfile.OpenRegular(filepath.Join(c.State, highestFile), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return
	}
	defer f.Close()
	// The holder may have been stopped, and a status must answer. So without the lock it only reads.
	locked := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
	var counts []*uint64
	for id := range kernels {
		counts = append(counts, kernels[id].fields()...)
	}
	highest, risen := make([]byte, 8*len(counts)), false
	_, _ = f.ReadAt(highest, 0) // what is missing is zero
	for i, count := range counts {
		was := binary.LittleEndian.Uint64(highest[8*i:])
		risen, *count = risen || *count > was, max(*count, was)
		binary.LittleEndian.PutUint64(highest[8*i:], *count)
	}
	if locked && risen {
		_, _ = f.WriteAt(highest, 0)
	}
}
