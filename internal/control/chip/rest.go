package chip

import (
	"context"
	"time"

	"rookery/internal/control/controller"
	"rookery/internal/parallel"
	"rookery/internal/replication/replica"
)

// restPatience bounds the wait for the last checkpoints. A kernel that has none is replayed at the next start, as after a crash.
const restPatience = 10 * time.Second

// longestRest is when kernels run again if they have not been stopped, as when the command has been suspended.
const longestRest = 2 * restPatience

// rest has every kernel saved, and keeps it still until ctx is done, so that a stop leaves nothing to replay.
// A checkpoint takes the help of other instances, so it does nothing unless they are all up.
func (c *Chip) rest(ctx context.Context) {
	if c.CheckBuild() != nil || !c.isAllUp(ctx) {
		return
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer time.AfterFunc(restPatience, giveUp).Stop()
	members := c.censusHosts()
	hosts := make([]party, len(members))
	if parallel.Each(len(members), len(members), func(i int) (err error) {
		hosts[i], err = c.callForCensus(ctx, members[i])
		return err
	}) == nil {
		_, _ = askAll(hosts, censusMessage{Step: rest})
	}
}

func (c *Chip) isAllUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return c.statusOfKernels(ctx, controller.Glance).Ready()
}

func (i *instanceCensus) rest(ctx context.Context) error {
	time.AfterFunc(longestRest, i.leave)
	i.on(func(n *replica.Node) {
		i.rests = n
		n.Rest(true)
	})
	return i.await(ctx, i.rests.HasRested)
}
