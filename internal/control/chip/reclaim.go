package chip

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// One of several hosts notes in its state folder which trees it answers for. A single host has only its claim, which is in the store:
// a copy of the chip has none, and one that has been put back may find a later one's. So `up` asks the kernels.

// errUnsurveyed is in the errors of findNeeds that a fault may have caused.
var errUnsurveyed = errors.New("the kernels have not all told which files they need")

// verifyClaim returns when the claim lists each file of the store that the kernels know of, and those have their second copies.
// Like Ready, it waits for as long as a fault lasts.
func (c *Chip) verifyClaim(ctx context.Context) error {
	if len(c.Hosts) > 1 {
		return nil
	} else if c.IsOutside() { // the store and the instances are the host's
		return c.whenReachable(ctx, checkClaim)
	}
	unclaimed, err := c.findNeeds(ctx)
	for ; errors.Is(err, errUnsurveyed) && wait.Sleep(ctx, time.Second/4); unclaimed, err = c.findNeeds(ctx) {
		if err := c.verifyDisks(ctx); err != nil {
			return err
		}
	}
	if hostfile.IsFull(err) { // so no second copy would fit
		return nil
	} else if err != nil || len(unclaimed) == 0 {
		return err
	}
	holder := c.Holding()
	holder.Files().hold().Trees(unclaimed.All()...)
	holder.Release()
	return c.verifyCopies(ctx)
}

// findNeeds returns those files of the store that the kernels know of, and that the claim does not list.
func (c *Chip) findNeeds(ctx context.Context) (store.Needs, error) {
	claim, err := c.StoreClaim()
	if err != nil {
		return nil, err
	}
	claimed, err := claim.Listed()
	objects, unlisted := c.Store.Objects()
	if err = errors.Join(err, unlisted); err != nil {
		return nil, err
	}
	claimed.AddTrees(c.Image)
	if err := c.Store.Unfold(claimed); err != nil {
		return nil, err
	}
	others := store.Needs{}
	others.AddTrees(objects...)
	if others = others.Without(claimed); len(others) == 0 {
		return nil, nil
	}
	found, err := c.survey(ctx, claim, others)
	return others.Where(found.Found.Has), err
}

// survey looks for some files in all that the kernels know.
func (c *Chip) survey(ctx context.Context, claim store.Claim, files store.Needs) (answer censusMessage, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	h := &hostCensus{chip: c}
	defer h.end()
	if h.review, err = claim.Review(); errors.Is(err, store.ErrUnderReview) {
		return answer, fmt.Errorf("%w: %w", errUnsurveyed, err)
	} else if err == nil {
		err = h.writeSieve(files)
	}
	if err != nil {
		return answer, err
	}
	if err = h.meetInstances(ctx); err == nil {
		_, err = askAll(h.instances, censusMessage{Step: siftAsItIs})
	}
	if err == nil {
		answer, err = askAll(h.instances, censusMessage{Step: tellFound})
	}
	if err == nil && len(answer.Checkpoints) < c.Kernels() {
		err = errNotAllRunning
	}
	if err != nil {
		return answer, fmt.Errorf("%w: %v", errUnsurveyed, err)
	}
	return answer, nil
}
