package node

import "cmp"

// FirstAllowance is the memory that a kernel starts with. Over all kernels, it adds up to what guests can use.
func (c *Core) FirstAllowance() uint64 { return cmp.Or(c.Share, c.Memory) }

// Pools takes the place of each core's Pool and Share, once the hosts have changed. A fault changes no pool.
type Pools struct {
	Version int
	Of      []int // by kernel, as are the shares
	Shares  []uint64
}

// A place is a kernel's in one version of the pools.
type place struct {
	kernel ID
	pool   int
	share  uint64
}

func (n *Node) placeIn(pools *Pools, id ID) place {
	if pools.Version == 0 {
		return place{id, n.Config.Cores[id].Pool, n.Config.Cores[id].FirstAllowance()}
	}
	return place{id, pools.Of[id], pools.Shares[id]}
}

// ShareOf is a kernel's FirstAllowance in the present pools.
func (n *Node) ShareOf(id ID) uint64 { return n.placeIn(&n.Pools, id).share }

// PoolOf names the pool that a kernel is in.
func (n *Node) PoolOf(id ID) int { return n.placeIn(&n.Pools, id).pool }

// Pool lists the kernels that lend memory to this one, and itself.
func (n *Node) Pool() (pool Set) {
	for id := range n.Config.Cores {
		if n.PoolOf(ID(id)) == n.PoolOf(n.ID) {
			pool = append(pool, ID(id))
		}
	}
	return pool
}

// PoolSize is the sum of their shares.
func (n *Node) PoolSize() (bytes uint64) {
	for _, id := range n.Pool() {
		bytes += n.ShareOf(id)
	}
	return bytes
}

// MostBuffered bounds each kind of thing that a kernel keeps for open files. It follows the share and not the allowance, since
// calls take these without asking the pool.
func (c *Core) MostBuffered() uint64 {
	const enough = 16 << 20 // for a build's pipes, however small the share
	if c.Rationed() {
		return min(c.Memory/4, max(c.Share/4, enough))
	}
	return c.Memory / 4
}

// MostOutput bounds what a kernel keeps of its jobs' output. It follows the share too, since all the kernels may keep that much at once.
// The first part of that is left to what its streams have under way.
func (c *Core) MostOutput() uint64 {
	const underWay = 2 << 20
	if c.Rationed() {
		return min(c.Memory/8, max(c.Share/4, underWay)-underWay)
	}
	return c.Memory / 8
}

// The range of UnderWay.
const LeastUnderWay, MostUnderWay = 64 << 10, 1 << 20

// UnderWay bounds the bytes that one stream has between its ends. On their way they are in the heaps of several processes many times over,
// as messages, entries of logs and garbage, where they count against no allowance and cannot go to a disk. So it is a small part of the share.
func (c *Core) UnderWay() int {
	if c.Rationed() {
		return int(min(max(c.Share/256, LeastUnderWay), MostUnderWay))
	}
	return MostUnderWay
}

// Rationed reports that the host's memory is the limit, and not the chip's.
func (c *Core) Rationed() bool { return c.Nominal != 0 }

// MostMapped is the largest writable mapping that is not refused at once. It is the same on every host.
func (n *Node) MostMapped() uint64 {
	return cmp.Or(n.Self().Nominal, n.Self().Memory) * uint64(n.Kernels())
}

// TotalMemory is the whole chip's, in bytes.
func (n *Node) TotalMemory() (bytes uint64) {
	for id := range n.Kernels() {
		bytes += n.ShareOf(ID(id))
	}
	return bytes
}
