package chip

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// Temporary starts a chip that lasts until Close, or until this process ends. Its durability is
// "crash" unless opts says otherwise. It takes work at once; Ready tells when all of it is up.
func Temporary(opts Options) (*Chip, error) {
	if len(opts.Description.Hosts) > 0 {
		return nil, errHasHosts
	}
	c, err := plan(filepath.Join(os.TempDir(), "rookery-"+rand.Text()[:12]), opts, hostnet.Crash)
	if err != nil {
		return nil, err
	}
	if err := hostfile.CheckPrivate(c.State); errors.Is(err, hostfile.ErrNotPrivate) {
		return nil, fmt.Errorf("the chip's state: %w; TMPDIR says where it goes", err)
	}
	c.Fleeting, c.OwnerServes = true, !opts.FolderServer
	// The supervisor comes before the folder, so there is no moment at which nobody would remove it.
	if c.owner, err = supervisor.NewOwner(&c.Dir, process.TemporaryFlag, process.FirstFlag); err != nil {
		return nil, err
	}
	if err = os.Mkdir(c.State, 0o700); err == nil {
		err = c.create()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("making the chip's state: %w; set TMPDIR to a folder with room", err)
	}
	c.owner.Proceed()
	return c, nil
}

// IsTemporary reports whether the chip ends with this process.
func (c *Chip) IsTemporary() bool { return c.owner != nil && c.owner.IsTemporary() }

// Close kills the instances that this process owns, and returns when they are gone. A temporary chip's state
// goes with them. It does nothing to a chip from New or Open.
func (c *Chip) Close() {
	if c.owner != nil {
		c.owner.Close()
	}
}

// IsFresh reports, once, that this process has just started the chip, and that its later instances
// may still be starting.
func (c *Chip) IsFresh() bool { return c.IsTemporary() && c.owner.IsFresh() }
