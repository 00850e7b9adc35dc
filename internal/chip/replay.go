package chip

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"rookery/internal/instance"
	"rookery/internal/replica"
)

// bundlePrefix starts the names of the files that a halted kernel leaves in its instance's folder.
const bundlePrefix = "halted."

// A Bundle is the checkpoint and log of a kernel that halted.
type Bundle struct{ Instance, Kernel int }

func bundles(state string) (list []Bundle) {
	reports, _ := fs.Glob(os.DirFS(state), "instances/*/"+bundlePrefix+"k*.txt")
	for _, name := range reports {
		var b Bundle
		if _, err := fmt.Sscanf(name, "instances/%d/"+bundlePrefix+"k%d", &b.Instance, &b.Kernel); err == nil {
			list = append(list, b)
		}
	}
	return list
}

// Bundles lists what halted kernels have left.
func (c *Chip) Bundles() []Bundle { return bundles(c.State) }

// FetchBundles brings those of all hosts to a machine that is none.
func (c *Chip) FetchBundles(ctx context.Context) (err error) {
	for _, host := range c.Layout().Members() {
		if c.IsOutside() {
			err = errors.Join(err, c.gather(ctx, host, bundlePrefix, c.State))
		}
	}
	return err
}

// Replay executes a bundle in this process. The failure is the panic or divergence that it meets, and err says why it could not begin.
func (c *Chip) Replay(b Bundle) (failure, err error) {
	c.remakeImage()
	switch err = instance.Replay(c.Instances(), b.Instance, b.Kernel, c.factory()); {
	case !errors.Is(err, replica.ErrBadBundle):
		return err, nil
	case c.Build != build(): // a format that is not known looks like damage
		return nil, fmt.Errorf("the bundle of kernel %d was written by another build of rookery, and this one cannot read it: replay it with that build", b.Kernel)
	}
	return nil, err
}
