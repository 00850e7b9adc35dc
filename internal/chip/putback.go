package chip

import (
	"context"
	"log"
	"slices"
	"time"

	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/instance"
	"rookery/internal/parallel"
)

// An instance still has each file that it has read (store/putback.go). So it puts back whatever of those the store loses: when
// another process wants one, soon after the loss, and before it ends.
//
// Invariant: a file that a kernel has used is lost only if every instance that has read it is killed within seconds of the loss.

// noInstance is the asker in a process that is none.
const noInstance = -1

// askInstancesFor reports whether the store has a file, once this host's other instances have been asked for it.
func (c *Chip) askInstancesFor(h image.Hash, asker int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
	defer cancel()
	const atOnce = 8 // each may write a copy of its own
	others := slices.DeleteFunc(c.local(), func(id int) bool { return id == asker })
	_ = parallel.Each(len(others), atOnce, func(i int) error {
		if instance.AskToPutBack(ctx, c.Instances(), others[i], h) == nil && c.Store.Has(h) {
			cancel()
		}
		return ctx.Err()
	})
	return c.Store.Has(h)
}

// keepStored is an instance's watch over the files that it has read.
func (c *Chip) keepStored(ctx context.Context, disk *store.Disk) {
	const (
		lookEvery = 2500 * time.Millisecond
		// restShare keeps hundreds of instances that have read much from taking much of the host's time.
		restShare = 1000
	)
	var whole time.Time // when the store last had them all
	var lost []image.Hash
	for rest := lookEvery; sleep(ctx, rest); {
		if rest = lookEvery; !c.Store.ChangedSince(whole) {
			continue
		}
		if !c.putBack(disk, lost...) { // only now, since whoever was emptying the store would have stumbled over them
			rest = time.Minute
		}
		began := time.Now()
		if lost, whole = disk.Unstored(), (time.Time{}); len(lost) == 0 {
			whole, rest = began, max(rest, min(restShare*time.Since(began), 4*lookEvery))
		}
	}
}

func (c *Chip) putBack(disk *store.Disk, files ...image.Hash) (ok bool) {
	if len(files) == 0 {
		return true
	}
	err := disk.PutBack(c.ForFolders().Reserved, files...)
	if err != nil {
		log.Print(err)
	}
	return err == nil
}
