package node

import "slices"

// The jobs that began under one version of the pools are a cohort. No later version makes less of what a cohort may hold.

// A Promise is what a cohort may hold in one of the present pools.
type Promise struct {
	// Together is for all its jobs. A kernel may have brought with it all that its earlier pool held, so this is the size of every pool that
	// had one of the present one's kernels, in whichever version that is most.
	Together uint64
	// Alone is the size of the largest of those pools.
	Alone uint64
	// Since is the cohort's version, or the first of those before it that differ only elsewhere. Cohorts with the same one count as one.
	Since int
}

// SetPools takes the next version.
func (n *Node) SetPools(next Pools) { n.earlierPools, n.Pools = append(n.earlierPools, n.Pools), next }

// PromiseTo is for the pool that has a certain kernel.
func (n *Node) PromiseTo(cohort int, kernel ID) (p Promise) {
	var before []place
	for _, version := range append(slices.Clip(n.earlierPools), n.Pools) {
		places := n.sourcesOf(n.PoolOf(kernel), &version)
		if version.Version <= cohort && !slices.Equal(places, before) {
			p.Since = version.Version
		}
		if before = places; version.Version < cohort {
			continue
		}
		sizes, sum := map[int]uint64{}, uint64(0)
		for _, at := range places {
			sizes[at.pool], sum = sizes[at.pool]+at.share, sum+at.share
			p.Alone = max(p.Alone, sizes[at.pool])
		}
		p.Together = max(p.Together, sum)
	}
	return p
}

// sourcesOf lists the kernels that, in some version, shared a pool with any of a present one.
func (n *Node) sourcesOf(pool int, version *Pools) (places []place) {
	sources := map[int]bool{}
	for id := range ID(n.Kernels()) {
		if n.PoolOf(id) == pool {
			sources[n.placeIn(version, id).pool] = true
		}
	}
	for id := range ID(n.Kernels()) {
		if at := n.placeIn(version, id); sources[at.pool] {
			places = append(places, at)
		}
	}
	return places
}
