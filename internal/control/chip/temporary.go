package chip

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
)

// Temporary starts a chip that lasts until Close, or until this process ends. Its durability is
// "crash" unless opts says otherwise. It takes work at once; Ready tells when all of it is up.
func Temporary(opts Options) (*Chip, error) {
	if len(opts.Description.Hosts) > 0 {
		return nil, errHasHosts
	}
	c, err := plan(filepath.Join(os.TempDir(), "rookery-"+rand.Text()[:12]), opts, instance.Crash)
	if err != nil {
		return nil, err
	}
	if err := hostfile.CheckPrivate(c.State); errors.Is(err, hostfile.ErrNotPrivate) {
		return nil, fmt.Errorf("the chip's state: %w; TMPDIR says where it goes", err)
	}
	c.Fleeting, c.OwnerServes = true, !opts.FolderServer
	// The supervisor comes before the folder, so there is no moment at which nobody would remove it.
	if c.owner, err = newOwner(c.State, temporaryFlag, firstFlag); err != nil {
		return nil, err
	}
	if err = os.Mkdir(c.State, 0o700); err == nil {
		err = c.create()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("making the chip's state: %w; set TMPDIR to a folder with room", err)
	}
	c.owner.proceed()
	return c, nil
}

// IsTemporary reports whether the chip ends with this process.
func (c *Chip) IsTemporary() bool { return c.owner != nil && c.owner.tie == temporaryFlag }

// removeState removes a temporary chip's folder. If a kernel has halted, which is a bug of Rookery's,
// it keeps just what `rookery replay` needs.
func removeState(state string) error {
	if len(bundles(state)) == 0 {
		c, err := readDescription(state, "chip.json")
		if err == nil { // or else the chip never ran a job
			_ = os.RemoveAll(string(c.Store.Private(state))) // what stays goes with the next prune
			c.Store.Release(c.path("uses-store"))
		}
		return os.RemoveAll(state)
	}
	var all []string
	err := filepath.WalkDir(state, func(path string, _ fs.DirEntry, err error) error {
		if name := filepath.Base(path); name != "chip.json" && !strings.HasPrefix(name, bundlePrefix) {
			all = append(all, path)
		}
		return err
	})
	for _, path := range slices.Backward(all) {
		os.Remove(path) // which spares the folders that hold a bundle
	}
	return err
}

// IsFresh reports, once, that this process has just started the chip, and that its later instances
// may still be starting.
func (c *Chip) IsFresh() bool { return c.IsTemporary() && !c.owner.used.Swap(true) }
