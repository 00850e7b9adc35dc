package hostnet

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

	// Hosts has the address of each host's Serve, or is empty if all instances are on this one.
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
	return len(c.Hosts) == 0 || id == TheExchange || c.HostOf(id) == c.Here
}

// Dir is the disk of instance id. Serve makes it if it is missing. To wipe a dead instance,
// remove it.
func (c Chip) Dir(id int) string {
	return filepath.Join(c.State, "instances", strconv.Itoa(id))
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

// Name is replica.Config's Chip.
func (c Chip) Name() string { return cmp.Or(c.Identity, c.Birth) }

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

// Outages is a file of the state folder that counts the losses of power that were acted out, each of which is another boot.
const Outages = "outages"

// Boot is replica.Config's.
func (c Chip) Boot() (string, error) {
	if c.Mode().SavesBySync() {
		return "", nil
	}
	id, err := os.ReadFile(bootFile)
	if id = bytes.TrimSpace(id); err != nil || len(id) == 0 {
		return "", fmt.Errorf("cannot tell one boot of this host from the next by %s: %v", bootFile, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	acted, err := os.ReadFile(filepath.Join(c.State, Outages))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return fmt.Sprintf("%s/%d", id, len(acted)), nil
}
