package chip

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/kernel"
	"rookery/internal/release"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A Bundle is the checkpoint and log of a kernel that halted.
type Bundle struct {
	Instance, Kernel int
	state            string // the folder that has it
}

func bundles(state string) (list []Bundle) {
	for _, name := range statedir.HaltReports(state) {
		b := Bundle{state: state}
		if _, err := fmt.Sscanf(name, "instances/%d/"+statedir.BundlePrefix+"k%d", &b.Instance, &b.Kernel); err == nil {
			list = append(list, b)
		}
	}
	return list
}

// Bundles lists what halted kernels have left on this host.
func (c *Chip) Bundles() []Bundle { return bundles(c.State) }

// AllBundles is Bundles, and also copies those of the other members into a folder. missed says which of them gave nothing.
func (c *Chip) AllBundles(ctx context.Context, into string) (all []Bundle, missed error) {
	for _, host := range c.Layout().Members() {
		if host != c.Here {
			missed = errors.Join(missed, c.gather(ctx, host, statedir.BundlePrefix, into))
		}
	}
	return append(c.Bundles(), bundles(into)...), missed
}

// Replay executes a bundle in this process. The failure is the panic or divergence that it meets, and err says why it could not be done.
// Unlike a kernel, it does not wait for a file that only a host which is away, or an instance which is paused, may have.
func (c *Chip) Replay(b Bundle) (failure, err error) {
	c.Files().remakeImage()
	chip, disk := c.Instances(), c.Files().impatientDisk()
	chip.State = b.state
	var away atomic.Pointer[error]
	fetch := disk.Fetch
	disk.Fetch = func(h image.Hash, into store.Receiver) error {
		err := fetch(h, into)
		if isUnreachable(err) || errors.Is(err, store.ErrNotYet) {
			away.Store(new(fmt.Errorf("kernel %d cannot be replayed without file %v, so try again when all who may have it answer: %w", b.Kernel, h, err)))
		}
		return err
	}
	switch err = instance.Replay(chip, b.Instance, b.Kernel, c.factoryOn(disk, kernel.Host{})); {
	case away.Load() != nil: // what the kernel has done without the file is not what it did
		return nil, *away.Load()
	case !errors.Is(err, replica.ErrBadBundle):
		return err, nil
	case !release.Shares(c.Build): // a format that is not known looks like damage
		return nil, fmt.Errorf("the bundle of kernel %d was written by another build of rookery, and this one cannot read it: replay it with that build", b.Kernel)
	}
	return nil, err
}
