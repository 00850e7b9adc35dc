package replica

import (
	"cmp"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/snapshot"
)

// A seat may have far more chunks than a look or a scrub can go through. So each goes on from where the last has left off.
// But a seat that has been scrubbed passes for a good disk. So a scrub also reads all that it has not read since the start, and all that have been touched.
const (
	chunksEachLook      = 256
	chunkBytesEachScrub = 512 << 20 // for all of a Node's seats together
)

// lookForChunks is given the names of the disk, in order.
func (g *group) lookForChunks(names []string) {
	chunks := g.store.Chunks()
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
		if _, found := slices.BinarySearch(names, chunks.Name(c)); chunks.Has(c) && (!found || g.isChunkTouched(c)) {
			chunks.Suspect(c)
		} else if found {
			chunks.Reconsider(c)
		}
	}
	if chunks.HasChores() {
		g.stepAt = 0
	}
}

func (g *group) isChunkTouched(c machine.Chunk) bool {
	touched := g.n.cfg.Touched
	return touched != nil && touched(g.store.Chunks().Name(c), int64(c.Size))
}

// scrubChunks reads some back in the background, and then calls done with their bytes.
func (n *Node) scrubChunks(done func(bytes int64)) {
	groups := slices.DeleteFunc(slices.Clone(n.groups), func(g *group) bool { return g.store.Log.Base.ChunkBytes == 0 })
	if len(groups) == 0 {
		done(0)
		return
	}
	var bytes int64
	named, due := make([][]machine.Chunk, len(groups)), make([]map[machine.Chunk]bool, len(groups))
	for i, g := range groups {
		named[i], due[i] = g.store.Chunks().Named(), map[machine.Chunk]bool{}
		most := bytes + cmp.Or(n.cfg.ChunkScrub, chunkBytesEachScrub)/int64(len(groups))
		for left := len(named[i]); left > 0 && bytes < most; left-- {
			g.chunkWork.scrubbed++
			c := named[i][g.chunkWork.scrubbed%len(named[i])]
			due[i][c], bytes = true, bytes+int64(c.Size)
		}
	}
	n.cfg.Host.Background(func() error {
		for i, g := range groups {
			for _, c := range named[i] {
				if chunks := g.store.Chunks(); chunks.Has(c) && (g.isChunkTouched(c) || due[i][c] || chunks.IsOnTrust(c)) {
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

// scrubAllChunks reads every one from the disk itself, also those that no log names yet.
func (n *Node) scrubAllChunks(done func(bytes int64)) {
	groups := slices.Clone(n.groups)
	var all []*snapshot.Chunks
	for _, g := range groups {
		all = append(all, g.store.Chunks())
	}
	var bytes int64
	n.cfg.Host.Background(func() error {
		for _, chunks := range all {
			bytes += chunks.CheckAllStored()
		}
		return nil
	}, func(error) {
		for _, g := range groups {
			g.stepAt = 0
		}
		done(bytes)
	})
}
