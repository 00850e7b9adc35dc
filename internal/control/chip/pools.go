package chip

import (
	"context"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/codec"
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// The pools of memory follow the members, and not where kernels run: one on a stand-in goes on borrowing from its own pool. The presiding
// controller works them out, and hands them to kernel 0 as a client would. So they reach every kernel through its log, in one
// order, and a replay has them at the same point.

const (
	poolsEvery, poolsPatience = time.Second, 5 * time.Second
	// The pools are told again so often, whatever they are. Another controller may have presided for a while, unseen by this one,
	// and have had the last word. Kernel 0 does nothing with pools that it has already.
	poolsAgain = 5 * time.Second
)

// keepPools is for all of a controller's life. first says that the chip has just been made.
func (c *Chip) keepPools(ctx context.Context, st *controller.Controller, first bool) {
	var told message.Regroup
	var toldAt time.Time
	founded := c.firstPools()
	if first {
		told, toldAt = founded, time.Now()
	}
	memoryOf := func(host int) config.Bytes {
		last, _ := st.Heard(host)
		return last.Memory
	}
	isUnknown := func(host int) bool { return memoryOf(host) == 0 }
	hasShrunk := func(host int) bool { // a founder may have been replaced by a host with less memory
		return host < len(c.HostMemory) && !isUnknown(host) && memoryOf(host) < c.HostMemory[host]
	}
	for wait.Sleep(ctx, poolsEvery) {
		r := c.Membership()
		layout := r.Layout()
		if !st.Presides(r) || 2*len(st.HeardMembers(layout)) <= len(layout.Members()) {
			told = message.Regroup{}
			continue
		}
		pools, known := founded, !slices.ContainsFunc(layout.Members(), isUnknown)
		if layout.Version() > 0 || slices.ContainsFunc(layout.Members(), hasShrunk) {
			pools, known = c.poolsOn(layout, memoryOf)
		}
		if !known || pools.Equal(told) && time.Since(toldAt) < poolsAgain {
			continue
		}
		told = message.Regroup{} // one that seems to have failed may have arrived
		if c.tellPools(ctx, pools) == nil {
			told, toldAt = pools, time.Now()
		}
	}
}

func (c *Chip) firstPools() (pools message.Regroup) {
	for _, core := range c.kernelConfig().Cores {
		pools.Of, pools.Shares = append(pools.Of, core.Pool), append(pools.Shares, core.Share)
	}
	return pools
}

// poolsOn reports false if the memory of some host is not known yet.
func (c *Chip) poolsOn(layout replica.Layout, memoryOf func(host int) config.Bytes) (pools message.Regroup, known bool) {
	wanted, instances := map[int]float64{}, map[int]int{}
	for id := range layout.Instances() {
		host := layout.HostOf(id)
		instances[host]++
		if !layout.IsKeeper(id) {
			pools.Of = append(pools.Of, host)
			wanted[host] += float64(c.Core(id).Memory)
		}
	}
	for id, host := range pools.Of {
		memory := memoryOf(host)
		if memory == 0 {
			return message.Regroup{}, false
		}
		pools.Shares = append(pools.Shares, shareOf(uint64(c.Core(id).Memory), forGuests(memory, instances[host]), wanted[host]))
	}
	return pools, true
}

func (c *Chip) tellPools(ctx context.Context, pools message.Regroup) error {
	ctx, cancel := context.WithTimeout(ctx, poolsPatience)
	defer cancel()
	a, err := instance.Attach(ctx, c.Instances(), 0, instance.AnyInstance)
	if err != nil {
		return err
	}
	defer a.Close()
	if err = a.Send(ctx, codec.Append(nil, pools)); err == nil {
		_, err = a.Recv(ctx)
	}
	return err
}
