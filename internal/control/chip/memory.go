package chip

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/limits"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/instance"
)

// What guests may use of a host is fixed when the chip is made, and is part of every kernel's configuration. So a
// replay refuses and kills just what the first run did, whatever the host has free by then. Only a change of hosts
// changes it (pools.go).

const (
	// Guests get guestSixteenths of what the instances leave. The rest is for checkpoints, Go's garbage,
	// translations, and the kernels of an instance that is being stood in for.
	guestSixteenths = 10
	// A store on tmpfs takes translations up to one part in tmpfsShare.
	tmpfsShare = 8
	// leastShare is the least that a kernel can start with.
	leastShare = config.LeastMemory
)

// ownMemory is what this host has for the chip, if it is in a founder's place.
func (c *Chip) ownMemory() config.Bytes { return min(c.HostMemory[c.Here], c.OwnMemory) }

// memoryHere is what this host has for the chip, or 0 if that is not known.
func (c *Chip) memoryHere() config.Bytes {
	if c.OwnMemory != 0 || len(c.HostMemory) == 0 {
		return c.OwnMemory
	}
	return c.HostMemory[0]
}

// countAs has this process counted against the memory of its host, until ctx is done.
func (c *Chip) countAs(ctx context.Context, helper instance.Helper) {
	helper.Count(ctx, c.Instances(), int64(c.memoryHere()))
}

// memoryForTranslations is what each instance may keep of those that the store cannot take, or 0 if that is not known.
func (c *Chip) memoryForTranslations() config.Bytes {
	const part = 8
	hosts := max(1, len(c.HostMemory))
	return c.memoryHere() / part / config.Bytes((c.Layout().Instances()+hosts-1)/hosts)
}

// translationsOnTmpfs is how much of this host's memory the store may take for translations: none, unless it is on tmpfs.
func (c *Chip) translationsOnTmpfs() int64 {
	var disk unix.Statfs_t
	if unix.Statfs(string(c.Store), &disk) != nil || disk.Type != unix.TMPFS_MAGIC {
		return 0
	}
	return int64(c.memoryHere() / tmpfsShare)
}

// guestMemory is what guests may use of one of so many hosts, and how many kernels at most share that.
func guestMemory(d config.Description, host config.Bytes, hosts int) (_ config.Bytes, kernels int) {
	instances := (d.Layout().Instances() + hosts - 1) / hosts
	return forGuests(host, instances), (d.Kernels() + hosts - 1) / hosts
}

func forGuests(host config.Bytes, instances int) config.Bytes {
	return (host - min(host, config.Bytes(instances*limits.MemoryEach))) / 16 * guestSixteenths
}

// shareOf is what a core with so much memory puts into a pool, whose cores together have wanted.
func shareOf(core uint64, guests config.Bytes, wanted float64) uint64 {
	return max(uint64(float64(core)*min(1, float64(guests)/wanted)), uint64(leastShare))
}

func checkHostMemory(d config.Description, host config.Bytes) error {
	if guests, kernels := guestMemory(d, host, max(1, len(d.Hosts))); guests < config.Bytes(kernels)*leastShare {
		return fmt.Errorf("%d MiB of the host's memory leave nothing for the guests of %d kernels: raise --host-memory, or use fewer kernels",
			host>>20, kernels)
	}
	return nil
}

// shareMemory makes a pool of the kernels that start on each host. A core puts in its own memory, or less in
// proportion if the host has too little.
func (c *Chip) shareMemory(cores []node.Core) {
	founded := c.Description
	founded.Hosts = make([]config.Host, len(c.HostMemory)) // as they were: the list grows, and shares must not change
	if len(c.Hosts) == 0 {
		founded.Hosts = nil
	}
	layout, wanted := founded.Layout().Weighted(c.Weights), make([]float64, len(c.HostMemory))
	for id := range cores {
		cores[id].Pool = layout.HostOf(id)
		wanted[cores[id].Pool] += float64(cores[id].Memory)
	}
	for id := range cores {
		core := &cores[id]
		guests, _ := guestMemory(founded, c.HostMemory[core.Pool], len(c.HostMemory))
		core.Share = shareOf(core.Memory, guests, wanted[core.Pool])
		if core.Share < core.Memory {
			// Memory still bounds the kernel's tables, and those cost the host a few times what they are counted as.
			core.Nominal, core.Memory = core.Memory, min(core.Memory, max(core.Share, uint64(guests)/4))
		}
	}
}
