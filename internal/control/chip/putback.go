package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"rookery/internal/parallel"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// An instance still has each file that it has read (store/putback.go). So it puts back whatever of those the store loses: when
// a process of any host wants one, soon after the loss, and before it ends.
//
// Invariant: a file that a kernel has used is lost only if every instance that has read it is killed within seconds of the loss.

// noInstance is the asker in a process that is none.
const noInstance = -1

// fetchFromInstances is for a file that no store has. It fails with store.ErrNotYet while an instance may still bring it back.
func (f Files) fetchFromInstances(h image.Hash, into store.Receiver, asker int) error {
	instance.Await(fmt.Sprintf("file %v, which the store has lost and an instance may still have", h))
	defer instance.Await("")
	doubt := f.askInstancesFor(h, slices.DeleteFunc(f.Local(), func(id int) bool { return id == asker }))
	if !f.Store.Has(h) {
		hosts := f.sources()
		doubts := make([]error, len(hosts))
		_ = parallel.Each(len(hosts), len(hosts), func(i int) error {
			_, doubts[i] = f.askRPCServer(context.Background(), hosts[i], rpc{Verb: putBack, Hashes: []image.Hash{h}})
			return nil
		})
		doubt = errors.Join(doubt, errors.Join(doubts...))
	}
	if f.Store.Has(h) {
		return f.Store.CopyTo(into, []image.Hash{h})
	}
	err := f.fetch(h, into)
	if errors.Is(err, errNoCopy) && doubt != nil {
		return fmt.Errorf("%w: %w", store.ErrNotYet, doubt)
	}
	return err
}

// havePutBack has this host's instances put back all that the store lacks of a tree, and reports whether they could.
func (f Files) havePutBack(tree image.Hash) bool {
	isLost := func(h image.Hash) bool {
		return !f.Store.Has(h) && (f.askInstancesFor(h, f.Local()) != nil || !f.Store.Has(h))
	}
	if isLost(tree) {
		return false
	}
	files, err := f.Store.Contents(tree)
	return err == nil && !slices.ContainsFunc(files, isLost)
}

// askInstancesFor has some of this host's instances put a file back. If it fails, one that has not done so may yet.
func (f Files) askInstancesFor(h image.Hash, ids []int) error {
	ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
	defer cancel()
	const atOnce = 8 // each may write a copy of its own
	doubts := make([]error, len(ids))
	_ = parallel.Each(len(ids), atOnce, func(i int) error {
		if doubts[i] = instance.AskToPutBack(ctx, f.Instances(), ids[i], h); f.Store.Has(h) {
			cancel()
		}
		return ctx.Err()
	})
	if f.Store.Has(h) {
		return nil
	}
	return cmp.Or(cmp.Or(doubts...), ctx.Err())
}

// keepStored is an instance's watch over the files that it has read.
func (f Files) keepStored(ctx context.Context, disk *store.Disk) {
	const (
		lookEvery = 2500 * time.Millisecond
		// restShare keeps hundreds of instances that have read much from taking much of the host's time.
		restShare = 1000
	)
	// No call can fail for want of the image's index, so a kernel would halt. Hence it is read before any kernel wants it.
	disk.Hold(f.Image)
	var whole time.Time // when the store last had them all
	var lost []image.Hash
	for rest := lookEvery; wait.Sleep(ctx, rest); {
		if rest = lookEvery; !f.Store.ChangedSince(whole) {
			continue
		}
		if f.putBack(disk, lost...) != nil { // only now, since whoever was emptying the store would have stumbled over them
			rest = time.Minute
		}
		began := time.Now()
		if lost, whole = disk.Unstored(), (time.Time{}); len(lost) == 0 {
			whole, rest = began, max(rest, min(restShare*time.Since(began), 4*lookEvery))
		}
	}
}

// keepSpares gives each file that an instance has read a second copy in the state folder, within seconds. A replay cannot do without
// those files, and the store has only one copy of the image's. It returns when ctx is done and it has tried once more.
func (f Files) keepSpares(ctx context.Context, disk *store.Disk) {
	// All are gone through again now and then, since spares that nobody has wanted for long make way for others.
	const lookEvery, renewEvery = 2500 * time.Millisecond, 10 * time.Minute
	kept, renewed := 0, time.Now()
	for running := !f.Fleeting; running; {
		running = wait.Sleep(ctx, lookEvery)
		if time.Since(renewed) > renewEvery {
			kept, renewed = 0, time.Now()
		}
		used, next := disk.UsedSince(kept)
		if len(used) == 0 || !f.needsSpares() {
			continue
		}
		err := f.Spare().KeepUsed(f.Store, used)
		if err != nil {
			log.Print(err)
		}
		kept = next
	}
}

// keepSparesNow does at once, for all that an instance has read, what keepStored and keepSpares do in time. But it evicts no spare.
func (f Files) keepSparesNow(disk *store.Disk) error {
	if err := f.putBack(disk, disk.Unstored()...); errors.Is(err, store.ErrCannotKeep) { // or else its own copy is damaged too
		return err
	}
	if f.Fleeting || !f.needsSpares() {
		return nil
	}
	used, _ := disk.UsedSince(0)
	return f.Spare().Refill(f.Store, used)
}

// needsSpares is false for one of several hosts until that has made spares of its jobs' files.
func (f Files) needsSpares() bool {
	_, err := os.Stat(string(f.Spare()))
	return len(f.Hosts) < 2 || err == nil
}

func (f Files) putBack(disk *store.Disk, files ...image.Hash) error {
	if len(files) == 0 {
		return nil
	}
	err := disk.PutBack(f.ForFolders().Reserved, files...)
	if err != nil {
		log.Print(err)
	}
	return err
}
