package chip

import (
	"context"
	"time"

	"rookery/internal/codec"
	"rookery/internal/instance"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/replica"
)

// The pools of memory follow the hosts. After each change the presiding steward works them out, and hands them to a kernel
// as a client would. So they reach every kernel through its log, and a replay has them at the same point.

// keepPools tries again until a kernel has the latest version. That one tells the rest.
func (s *steward) keepPools(ctx context.Context) {
	const patience = 5 * time.Second
	for told, kernel := 0, 0; sleep(ctx, pulseEvery); kernel = (kernel + 1) % s.chip.Kernels() {
		r := s.chip.roster()
		layout := r.Layout()
		if layout.Version() == told || layout.Planning() || !s.presides(r) {
			continue
		}
		pools, known := s.chip.poolsOn(layout, func(host int) Bytes { return s.peer(host).Memory })
		telling, cancel := context.WithTimeout(ctx, patience)
		if known && s.chip.tellPools(telling, kernel, pools) == nil {
			told = layout.Version()
		}
		cancel()
	}
}

// poolsOn reports false if the memory of some member is not known yet.
func (c *Chip) poolsOn(layout replica.Layout, memoryOf func(host int) Bytes) (_ node.Pools, known bool) {
	wanted, instances := map[int]float64{}, map[int]int{}
	for id := range layout.Instances() {
		instances[layout.HostOf(id)]++
		if !layout.IsKeeper(id) {
			wanted[layout.HostOf(id)] += float64(c.Core(id).Memory)
		}
	}
	pools := node.Pools{Version: layout.Version()}
	for id := range layout.Kernels {
		host := layout.HostOf(id)
		memory := memoryOf(host)
		if memory == 0 {
			return node.Pools{}, false
		}
		pools.Of = append(pools.Of, host)
		pools.Shares = append(pools.Shares, shareOf(uint64(c.Core(id).Memory), forGuests(memory, instances[host]), wanted[host]))
	}
	return pools, true
}

func (c *Chip) tellPools(ctx context.Context, kernel int, pools node.Pools) error {
	a, err := instance.Attach(ctx, c.Instances(), kernel, instance.AnyInstance)
	if err != nil {
		return err
	}
	defer a.Close()
	if err = a.Send(ctx, codec.Append(nil, message.Regroup(pools))); err == nil {
		_, err = a.Recv(ctx)
	}
	return err
}
