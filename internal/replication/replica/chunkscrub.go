package replica

import (
	"slices"

	"rookery/internal/machine"
)

// A seat may have far more chunks than a look or a scrub can go through. So each goes on from where the last has left off.
const (
	chunksEachLook      = 256
	chunkBytesEachScrub = 512 << 20 // for all of a Node's seats together
)

// lookForChunks is given the names of the disk, in order.
func (g *group) lookForChunks(names []string) {
	chunks, touched := g.store.Chunks(), g.n.cfg.Touched
	named := chunks.Named()
	first, _ := slices.BinarySearch(names, g.store.Prefix+"chunk.")
	end, _ := slices.BinarySearch(names, g.store.Prefix+"chunk/")
	count := min(len(named), chunksEachLook)
	if end-first < len(named) {
		count = len(named)
	}
	for range count {
		g.chunkWork.looked++
		c := named[g.chunkWork.looked%len(named)]
		name := chunks.Name(c)
		if _, found := slices.BinarySearch(names, name); chunks.Has(c) && (!found || touched != nil && touched(name, int64(c.Size))) {
			chunks.Suspect(c)
		}
	}
	if chunks.HasChores() {
		g.stepAt = 0
	}
}

// scrubChunks reads some back in the background, and then calls done with their bytes.
func (n *Node) scrubChunks(done func(bytes int64)) {
	groups := slices.DeleteFunc(slices.Clone(n.groups), func(g *group) bool { return g.store.Log.Base.ChunkBytes == 0 })
	if len(groups) == 0 {
		done(0)
		return
	}
	var bytes int64
	due := make([][]machine.Chunk, len(groups))
	for i, g := range groups {
		named, most := g.store.Chunks().Named(), bytes+chunkBytesEachScrub/int64(len(groups))
		for len(due[i]) < len(named) && bytes < most {
			g.chunkWork.scrubbed++
			c := named[g.chunkWork.scrubbed%len(named)]
			due[i], bytes = append(due[i], c), bytes+int64(c.Size)
		}
	}
	n.cfg.Host.Background(func() error {
		for i, g := range groups {
			for _, c := range due[i] {
				if chunks := g.store.Chunks(); chunks.Has(c) {
					chunks.Check(c)
				}
			}
		}
		return nil
	}, func(error) {
		for _, g := range groups {
			g.stepAt = 0
		}
		done(bytes)
	})
}
