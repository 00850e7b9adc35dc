package chip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"rookery/internal/parallel"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/image"
	"rookery/internal/storage/sieve"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

var errNotAllRunning = errors.New("not all kernels are running")

// hostCensus is a host's part in one.
type hostCensus struct {
	chip      *Chip
	review    *store.Review
	instances []party
	// claimed are the files that this host had for the chip, and listed those that any had.
	claimed, listed store.Needs
	// noted are the trees that it answered for (stock.go), and stocked all that they consist of.
	noted   []image.Hash
	stocked store.Needs
}

func (c *Chip) takePartAsHost(ctx context.Context, conn io.ReadWriter) {
	h := &hostCensus{chip: c}
	takePart(ctx, conn, h.do)
	h.end()
}

func (h *hostCensus) end() {
	if h.review != nil {
		os.Remove(h.chip.sieveFile())
		h.review.Close()
	}
}

// sieveFile has what the host's instances are to look for, and at last what they are to forget.
func (c *Chip) sieveFile() string { return c.Path("sieve") }

func (h *hostCensus) do(ctx context.Context, step censusMessage) (answer censusMessage, err error) {
	c := h.chip
	switch {
	case step.Step == rest:
		if err = h.meetInstances(ctx); err != nil {
			return answer, err
		}
	case step.Version != c.Layout().Version():
		return answer, errors.New("the chip's hosts are changing")
	case (h.review == nil) != (step.Step == listFiles):
		return answer, fmt.Errorf("a census cannot %s now", step.Step)
	case (step.Step == awaitFirst || step.Step == awaitSecond) && len(step.Checkpoints) < c.Kernels():
		return answer, errNotAllRunning
	}
	switch step.Step {
	case listFiles:
		answer.Files, err = h.begin(ctx)
	case saveFirst:
		return h.saveFirst(step.Files)
	case stopStocking:
		c.stopStocking(ctx)
	case dropRest:
		var dropped store.Needs
		if dropped, err = h.dropRest(ctx, step.Files); err == nil {
			answer.Freed, _ = c.Store.Trim(dropped) // what others keep it from removing goes later, and `image prune` says why
		}
	default:
		return askAll(h.instances, step)
	}
	return answer, err
}

// begin returns the files that are to be looked for.
func (h *hostCensus) begin(ctx context.Context) (store.Needs, error) {
	c := h.chip
	claim, err := c.StoreClaim()
	if err = errors.Join(err, h.meetInstances(ctx)); err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	_ = wait.Until(brief, func() bool { // err tells
		h.review, err = claim.Review()
		return err != store.ErrUnderReview
	})
	if err != nil {
		return nil, err
	}
	if h.claimed, err = h.review.Claimed(); err != nil {
		return nil, err
	}
	// A chip that has been put back to a backup may need what the claim has given up since. One that has no claim may need anything.
	spares, err := store.Store(c.Spare()).Objects()
	h.claimed.AddTrees(slices.DeleteFunc(spares, h.claimed.Has)...)
	if !claim.IsKnown() {
		all, unlisted := c.Store.Objects()
		h.claimed.AddTrees(all...)
		err = errors.Join(err, unlisted)
	}
	h.stocked = store.Needs{}
	ofImage, unread := store.Needs{}, error(nil)
	h.noted, unread = c.ReadNotes()
	h.stocked.AddTrees(h.noted...)
	ofImage.AddTrees(c.Image)
	err = errors.Join(err, unread, c.Store.Unfold(h.claimed), c.Store.Unfold(h.stocked), c.Store.Unfold(ofImage), c.forgetRoots())
	h.claimed.Add(h.stocked)
	return h.claimed.Without(ofImage), err
}

func (h *hostCensus) meetInstances(ctx context.Context) error {
	ids := h.chip.Local()
	h.instances = make([]party, len(ids))
	return parallel.Each(len(ids), len(ids), func(i int) error {
		conn, err := instance.CallForCensus(ctx, h.chip.Instances(), ids[i])
		if err == nil {
			h.instances[i], err = meet(ctx, fmt.Sprint("instance ", ids[i]), conn)
		}
		return err
	})
}

func (h *hostCensus) saveFirst(listed store.Needs) (censusMessage, error) {
	h.listed = listed
	answer, err := h.askInstancesAbout(listed, saveFirst)
	if err == nil {
		answer.Files, err = h.review.Held()
	}
	return answer, err
}

func (h *hostCensus) writeSieve(files store.Needs) error {
	return replaceFile(h.chip.sieveFile(), string(sieve.Of(maps.Keys(files))))
}

func (h *hostCensus) askInstancesAbout(files store.Needs, step censusStep) (censusMessage, error) {
	if err := h.writeSieve(files); err != nil {
		return censusMessage{}, err
	}
	return askAll(h.instances, censusMessage{Step: step})
}

// dropRest is given what has been found or held on any host. If it is cut short, the next census finds what is left.
func (h *hostCensus) dropRest(ctx context.Context, found store.Needs) (dropped store.Needs, _ error) {
	c, r, needed := h.chip, h.review, store.Needs{}
	needed.Add(found)
	needed.AddTrees(c.Image)
	// Only its index tells which files a tree needs. A tree that is only held has yet to be given to the chip, and may be refused.
	err := c.Files().pullFiles(ctx, c.Store, append(needed.Where(h.listed.Has).Trees(), c.Image), c.Others(c.Here))
	held, unread := r.Held()
	needed.Add(held.Where(h.claimed.Has))
	if err = errors.Join(err, unread, c.Store.Unfold(needed)); err == nil {
		err = h.noteAnew(needed)
	}
	if err != nil {
		return nil, err
	}
	h.claimed.Add(h.listed)
	dropped = h.claimed.Without(needed)
	if _, err := h.askInstancesAbout(dropped, dropRest); err != nil { // first, or they would put them back
		return nil, err
	}
	err = errors.Join(
		r.RemoveFrom(c.Path("trees"), slices.DeleteFunc(h.noted, needed.Has)),
		r.RemoveSpares(c.Spare(), slices.Collect(maps.Keys(dropped))),
		r.RemoveLinks(c.UsesStore(), needed),
	)
	if err == nil {
		err = errors.Join(r.Keep(needed, c.Image), c.ClaimStore())
	}
	return dropped, err
}

// noteAnew lists again the needed files of those noted trees that are not needed themselves, and adds the new lists to what is.
func (h *hostCensus) noteAnew(needed store.Needs) error {
	c, covered := h.chip.Holding(), store.Needs{}
	defer c.Release()
	covered.AddTrees(slices.DeleteFunc(slices.Clone(h.noted), func(tree image.Hash) bool { return !needed.Has(tree) })...)
	if err := c.Store.Unfold(covered); err != nil {
		return err
	}
	loose := c.Store.Describe(h.stocked.Where(needed.Has).Without(covered))
	if len(loose) == 0 {
		return nil
	}
	lists, err := store.ForFolders{Store: c.Store, Hold: c.Files().hold()}.PutLists(loose)
	if needed.AddTrees(lists...); err != nil {
		return err
	}
	return c.Files().holdTrees(lists)
}
