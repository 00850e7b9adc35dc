// Package instance is the Linux process around the survival layer: an event loop, sockets, a disk
// and a clock. It also holds the other end of those sockets, for programs outside the chip:
// Attach, Query and SetFaults.
package instance

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/tuning"
)

// Durability says what an entry must survive before a replica acknowledges it.
type Durability string

const (
	// Power syncs every entry: it survives the loss of power on all hosts.
	Power Durability = "power"
	// Crash only writes it: it survives the end of every process, but not a reboot.
	Crash Durability = "crash"
)

// Check fails for what is no durability.
func (d Durability) Check() error {
	if d != Power && d != Crash {
		return fmt.Errorf("durability is %q, and must be %q or %q", d, Power, Crash)
	}
	return nil
}

// Chip is what every instance and every client must agree on. It can be kept as JSON.
type Chip struct {
	// State is an existing folder, of any length of name. It holds a folder for each instance of
	// this host, their sockets (under "sockets"), the marks of birth.go ("unborn"), and the faults in force ("faults.json").
	State string `json:"state"`
	// Kernels is the number of kernels. From three up, logs are replicated.
	Kernels    int        `json:"kernels"`
	Durability Durability `json:"durability"`
	// Failures and Weights are those of the first Layout.
	Failures int             `json:"failures,omitempty"`
	Weights  replica.Weights `json:"weights,omitempty"`

	// Hosts has the address of each host's ServeHost, or is empty if all instances are on this one.
	Hosts []string `json:"hosts,omitempty"`
	// Moves has, by host, addresses that take the place of the membership's.
	Moves map[int]Move `json:"moves,omitempty"`
	// Here is this machine's place in Hosts, or Outside. Each host has a State of its own.
	Here int `json:"here,omitempty"`
	// Entry is a host that a client Outside has been able to reach.
	Entry int `json:"-"`
	// EntryAddress is the one by which it was reached, which may not be the one that the other hosts use.
	EntryAddress string `json:"-"`
	// Key is a secret from NewKey, and Build names the program. A host refuses whoever has another.
	Key   []byte `json:"key,omitempty"`
	Build string `json:"build,omitempty"`
	// Identity tells this chip from an earlier one that had the same key. A host lets nobody with
	// another reach its instances.
	Identity string `json:"identity,omitempty"`
	// Birth does that for a chip that has no hosts.
	Birth string `json:"birth,omitempty"`

	membership *members.Membership // nil unless the chip is from Current, and its hosts can change
}

// Outside is the Here of a client that is on none of the hosts.
const Outside = -1

// Size counts the instances: one for each kernel, and then the keepers.
func (c Chip) Size() int { return c.Layout().Instances() }

// HostOf returns the place in Hosts of the host that runs instance id.
func (c Chip) HostOf(id int) int { return c.Layout().HostOf(id) }

// IsLocal reports whether instance id runs on this machine.
func (c Chip) IsLocal(id int) bool {
	return len(c.Hosts) == 0 || id == theExchange || c.HostOf(id) == c.Here
}

// Dir is the disk of instance id. Serve makes it if it is missing. To wipe a dead instance,
// remove it.
func (c Chip) Dir(id int) string {
	return filepath.Join(c.State, "instances", strconv.Itoa(id))
}

// Config describes one instance.
type Config struct {
	Chip Chip `json:"chip"`
	ID   int  `json:"id"`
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

// Layout says where the logs are kept.
func (c Chip) Layout() replica.Layout {
	if c.membership != nil {
		return c.membership.Layout()
	}
	return c.firstLayout(len(c.Hosts))
}

func (c Chip) firstLayout(founders int) replica.Layout {
	return replica.Layout{Kernels: c.Kernels, Hosts: founders, Failures: c.Failures}.Weighted(c.Weights)
}

// name is replica.Config's Chip.
func (c Chip) name() string { return cmp.Or(c.Identity, c.Birth) }

// Mode is replica.Config's.
func (c Chip) Mode() commit.Mode {
	switch {
	case c.Durability != Power:
		return commit.Unsynced
	case len(c.Hosts) > 1:
		return commit.SyncBeforeMail
	}
	return commit.SyncBeforeOutput
}

const bootFile = "/proc/sys/kernel/random/boot_id"

// Boot is replica.Config's.
func (c Chip) Boot() (string, error) {
	if c.Mode().SavesBySync() {
		return "", nil
	}
	id, err := os.ReadFile(bootFile)
	if id = bytes.TrimSpace(id); err != nil || len(id) == 0 {
		return "", fmt.Errorf("cannot tell one boot of this host from the next by %s: %v", bootFile, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	acted, err := os.ReadFile(filepath.Join(c.State, outages))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return fmt.Sprintf("%s/%d", id, len(acted)), nil
}
