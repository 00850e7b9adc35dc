package chip

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// imageReceipt has the time at which the store last had all of the image.
func (f Files) imageReceipt() string { return f.Path("image-whole") }

// CheckImageIsWhole fails if the store has lost any of the image and cannot make it again, since a kernel would halt for that. Where
// there are other hosts, it fails only if they all say that they have lost it too.
func (f Files) CheckImageIsWhole() error {
	if f.IsOutside() {
		return f.askAboutImage()
	} else if f.temporary {
		return nil
	}
	receipt, began := f.imageReceipt(), time.Now()
	if info, err := os.Stat(receipt); err == nil && info.ModTime().Before(began) && !f.Store.ChangedSince(info.ModTime()) {
		return nil
	}
	if _, err := store.Open(string(f.Store)); err != nil { // which makes one that has gone
		return err
	}
	if !f.Store.IsWhole(f.Image) {
		if err := f.BringImage(context.Background(), f.Image); err == nil || len(f.Hosts) > 1 && !errors.Is(err, errNoCopy) {
			return nil
		}
		if !f.Store.Remake(f.ImageName, f.Image) && !f.havePutBack(f.Image) {
			return fmt.Errorf("the store %s has lost all or part of the chip's image %q: restore the store, or import the same image again", f.Store, f.ImageName)
		}
	}
	if hostfile.Touch(receipt) != nil || os.Chtimes(receipt, began, began) != nil {
		os.Remove(receipt) // it only saves time
	}
	return nil
}

// askAboutImage is CheckImageIsWhole from outside. If no host answers, the job waits for the chip like any other.
func (f Files) askAboutImage() (lost error) {
	_ = f.onAnyHost(func(host int) error {
		o, err := f.askRPCServer(context.Background(), host, rpc{Verb: checkImage})
		if o.ImageLost != "" {
			lost = fmt.Errorf("host %s: %s", f.HostName(host), o.ImageLost)
		}
		return err
	})
	return lost
}

// remakeImage is for a replay, which would otherwise stop for want of an image that `up` would have made again.
// If that cannot be done, the replay finds the files elsewhere, or says which it lacks.
func (f Files) remakeImage() {
	if _, err := store.Open(string(f.Store)); err == nil && !f.IsOutside() && !f.Store.IsWhole(f.Image) {
		f.Store.Remake(f.ImageName, f.Image)
	}
}

// BringImage makes sure that this machine's store has all of the chip's image, or of a job's, until this process ends.
func (f Files) BringImage(ctx context.Context, tree image.Hash) error {
	f.holding = &holding{Hold: f.Store.HoldForProcess()}
	defer f.hold().Release()
	return f.pullTree(ctx, tree, max(f.Here, f.Entry))
}

// TakeImage puts what the argument of --image stands for in the user's store into the chip's, on this machine.
func (f Files) TakeImage(nameOrDir string) (image.Hash, error) {
	own, err := store.Default()
	if err != nil {
		return image.Hash{}, err
	}
	h, err := own.Resolve(nameOrDir)
	if err != nil && nameOrDir == f.ImageName {
		return f.Image, nil
	} else if err != nil || own == f.Store {
		return h, err
	}
	files, err := own.Files(h)
	if err != nil {
		return h, err
	}
	f.Store.KeepWhileRunning(files...)
	return h, own.CopyTo(f.Store, files)
}

// CheckImage fails if the argument of --image stands for another image than the chip's, in the user's store.
func (f Files) CheckImage(nameOrDir string) error {
	own, err := store.Default()
	if err != nil {
		return err
	}
	switch h, err := own.Resolve(nameOrDir); {
	case err == nil && own.IsOrNames(h, f.Image), err != nil && nameOrDir == f.ImageName:
		return nil
	case nameOrDir == f.ImageName:
		return fmt.Errorf("the chip in %s has the image %q as it was when the chip was made, and that is another now", f.State, f.ImageName)
	}
	return fmt.Errorf("the chip in %s has the image %q", f.State, f.ImageName)
}
