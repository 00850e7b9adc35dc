// Package instance is the Linux process around the survival layer: an event loop, sockets, a disk
// and a clock. It also holds the other end of those sockets, for programs outside the chip:
// Attach, Query and SetFaults.
package instance

import (
	"fmt"
	"os"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/tuning"
)

// Config describes one instance.
type Config struct {
	Chip hostnet.Chip `json:"chip"`
	ID   int          `json:"id"`
	// First is set for the very first process of this instance in the life of the chip, and never
	// again: not after a crash, however early, nor after a wipe. Such a process votes at once, which
	// is safe only if no other has ever spoken in its name.
	First bool `json:"first"`
	// Arrived is replica.Config's. Like First, it is given to one process only.
	Arrived int `json:"arrived,omitempty"`
	// Memo is replica.Config's.
	Memo replica.Memo `json:"-"`
	// Relapses counts the processes just before this one that each ended soon, to be started again.
	Relapses int `json:"relapses,omitempty"`
	// Memory is the bytes that this host has for the whole chip, or 0 if they are not known.
	Memory int64 `json:"memory,omitempty"`
	// SetAside is the part of that which files of the chip may take, and no process tells of.
	SetAside int64
	// Gauge, if it is set, counts this process against that. Overflow is then where the frames of its machines go that do not fit.
	Gauge    *Gauge    `json:"-"`
	Overflow *Overflow `json:"-"`
	// Switches is replica.Config's.
	Switches *tuning.Board `json:"-"`
	// CoreMemory is the memory of the chip's largest core, or 0 if it is not known.
	CoreMemory int64 `json:"core_memory,omitempty"`
	// StartRescuer starts a process that gives conn to ServeRescues. It is for a Mode with flushes.
	StartRescuer func(conn *os.File) (kill func(), err error) `json:"-"`
	// MadeFile, if it is set, is called for each new file of the disk, before anything is written to that.
	MadeFile func() `json:"-"`
	// Census, if it is set, talks to one who has used CallForCensus.
	Census func(caller *os.File, on OnNode) `json:"-"`
	// PutBack, if it is set, answers AskToPutBack. It may take long. held says that it has the file, and the store could not take that.
	PutBack func(file [32]byte) (held bool) `json:"-"`
	// KeepSpares, if it is set, answers AskToKeepSpares. It may take long.
	KeepSpares func() error `json:"-"`
	// LostFile, if it is set, describes a file that a machine waits for and of which no copy is left, or returns nil.
	LostFile func() error `json:"-"`
}

func (c Config) check() error {
	if !c.Chip.Layout().Exists(c.ID) {
		return fmt.Errorf("a chip of %d kernels has no such instance", c.Chip.Kernels)
	}
	if !c.Chip.IsLocal(c.ID) {
		return fmt.Errorf("it belongs on the host at %s", c.Chip.Hosts[c.Chip.HostOf(c.ID)])
	}
	return c.Chip.Durability.Check()
}
