package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"

	"rookery/internal/parallel"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// A copy of a file of a job or of the image is checked when it is used, and most never are. So `up` has each host read its own back, as the instances do their logs.

// verifyCopies is for a chip that is ready. Like Ready, it waits for as long as a fault lasts.
func (c *Chip) verifyCopies(ctx context.Context) error { return c.whenReachable(ctx, mendCopies) }

// whenReachable has every host do a check of the chip's files, and waits for those that are away.
func (c *Chip) whenReachable(ctx context.Context, check verb) (err error) {
	stopped := wait.Until(ctx, func() bool {
		if err = c.everywhere(ctx, check, c.All()); !isUnreachable(err) {
			return true
		}
		err = c.Ready(ctx)
		return err != nil
	})
	if stopped != nil {
		return fmt.Errorf("the chip runs, but its jobs' files have not all been read back: %w", stopped)
	}
	return err
}

// mendCopies returns when each file that this host has for the chip is sound in its store. Each also has a sound spare, as far as there is
// room for those, unless it is of the image and unused. A job's file of which no copy is left fails only that job, which may have ended.
func (f Files) mendCopies(ctx context.Context) error {
	spares, err := store.Store(f.Spare()).Objects()
	files, unread := f.answeredFor()
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	files.AddTrees(append(slices.DeleteFunc(slices.Clone(spares), files.Has), f.Image)...)
	trees := store.Needs{}
	trees.AddTrees(files.Trees()...)
	f.hold().Trees(trees.All()...) // against a census, and for a claim that has gone with the store
	f.hold().Files(files.Without(trees).All()...)

	_, err = f.mend(ctx, []image.Hash{f.Image})
	single := store.Needs{} // the image's files that have no spare
	single.AddTrees(f.Image)
	if err = cmp.Or(err, f.Store.Unfold(single)); err != nil {
		return err
	}
	for _, h := range append(spares, f.Image) {
		delete(single, h)
	}
	damaged, err := f.mend(ctx, trees.Without(single).All()) // first, since they name the rest
	err = cmp.Or(err, f.Store.Unfold(files))
	more, failure := f.mend(ctx, files.Without(trees).Without(single).All())
	err = cmp.Or(err, failure)
	beyondRepair, failure := f.mendInPlace(ctx, single.All())
	if err = cmp.Or(err, failure); err != nil {
		return err
	}
	if err := f.CheckImageIsWhole(); err != nil {
		return err
	}
	if err := f.refillSpares(files, spares); err != nil {
		return err
	}
	if lost := f.Store.Lacking(append(damaged, more...)); len(lost) > 0 {
		log.Printf("a job's file was damaged: %v %v", errNoCopy, lost[0])
	}
	if len(beyondRepair) > 0 { // an instance that tried to copy one would remove it
		return fmt.Errorf("the chip runs, but %s of its image %q is damaged in the store %s, and no good copy was found: restore the store, or import the same image again",
			f.Store.PathIn(f.Image, beyondRepair[0]), f.ImageName, f.Store)
	}
	ids := f.Local()
	const atOnce = 8
	return parallel.Each(len(ids), atOnce, func(i int) error { return instance.AskToKeepSpares(ctx, f.Instances(), ids[i]) })
}

// answeredFor returns the jobs' trees and files that this host must have. The claim of one of several also has those of refused jobs.
func (f Files) answeredFor() (store.Needs, error) {
	if len(f.Hosts) > 1 || f.temporary {
		noted := store.Needs{}
		trees, err := f.ReadNotes()
		noted.AddTrees(trees...)
		return noted, err
	}
	claim, err := f.StoreClaim()
	if err != nil {
		return nil, err
	}
	return claim.Listed()
}

// mend removes the damaged copies of some files, and gives the store those that it lacks and anybody has. It returns the former.
func (f Files) mend(ctx context.Context, files []image.Hash) (damaged []image.Hash, err error) {
	inSpares, ofSpares := store.Store(f.Spare()).RemoveDamaged(files)
	inStore, ofStore := f.Store.RemoveDamaged(files)
	return append(inSpares, inStore...), errors.Join(ofSpares, ofStore, f.pullAny(ctx, f.Store, files))
}

// mendInPlace is mend for files of the image. It returns those that are still damaged.
//
// Invariant: none goes until a good copy is at hand. A damaged one fails only its readers, but a missing one bars every job, and `export`.
func (f Files) mendInPlace(ctx context.Context, files []image.Hash) ([]image.Hash, error) {
	mender := store.Mender(f.Store)
	damaged, err := f.Store.FindDamaged(files)
	err = errors.Join(err, f.pullAny(ctx, f.Store, files), f.pullAny(ctx, mender, damaged))
	if damaged = mender.Lacking(damaged); len(damaged) > 0 {
		if filepath.IsAbs(f.ImageName) {
			_, _ = f.Store.ImportImage(f.ImageName) // the folder may have gone
		}
		f.Store.Remake(f.ImageName, f.Image)
	}
	return mender.Lacking(damaged), err
}

// pullAny gives the store those of some files that it lacks and anybody has.
func (f Files) pullAny(ctx context.Context, into store.Receiver, files []image.Hash) (err error) {
	if lacking := into.Lacking(files); len(lacking) > 0 {
		if err = f.pullFiles(ctx, into, lacking, f.Others(f.Here)); err == nil || errors.Is(err, errNoCopy) {
			err = f.Store.Sync()
		}
	}
	return err
}

// refillSpares makes the spares of those files that are not the image's, and those that there have been.
func (f Files) refillSpares(files store.Needs, former []image.Hash) error {
	ofImage := store.Needs{}
	ofImage.AddTrees(f.Image)
	if err := f.Store.Unfold(ofImage); err != nil {
		return err
	}
	wanted := files.Without(ofImage)
	wanted.AddTrees(former...)
	return f.Spare().Refill(f.Store, wanted.All())
}
