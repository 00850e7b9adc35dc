package fs

import (
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*spreadDirectory)(nil), (*adoptShard)(nil)) }

const (
	// maxShards is how far a directory is spread. Listing or removing it involves them all.
	maxShards = 32
	// A directory is hot when hotWriters other kernels, or all, make hotChanges within hotPeriod.
	// No build comes near that, and so a build's directories keep their grants of classes.
	hotChanges = 512
	hotWriters = 4
	hotPeriod  = 100 * node.Millisecond
	// largestSpread is the weight of the names that fit in the one message that makes a shard.
	largestSpread = 1 << 15
)

func shardCount(n *node.Node) int { return min(maxShards, n.Kernels()) }

// shardIndex is where a name belongs if its directory is spread. Shard 0 is at the directory's home.
func shardIndex(n *node.Node, name string) int {
	if name == ".." {
		return 0
	}
	return int(xxh3.HashString(stem(name)) % uint64(shardCount(n)))
}

// stem is a name without its suffixes of a few letters. Most renames only change those, as from
// "x.o.tmp" to "x.o", and so stay within one shard.
func stem(name string) string {
	const longestSuffix = 4
	for {
		rest := name
		for len(name)-len(rest) <= longestSuffix && rest != "" && 'a' <= rest[len(rest)-1] && rest[len(rest)-1] <= 'z' {
			rest = rest[:len(rest)-1]
		}
		if len(rest) < 2 || rest[len(rest)-1] != '.' || len(name)-len(rest) > longestSuffix {
			return name
		}
		name = rest[:len(rest)-1]
	}
}

func shardHome(n *node.Node, dir Ref, index int) node.ID {
	return node.ID((int(dir.Inode.Home) + index*n.Kernels()/shardCount(n)) % n.Kernels())
}

// hasShare reports whether a name of the directory belongs in this shard.
func (sh *shard) hasShare(n *node.Node, name string) bool {
	return !sh.spread || shardHome(n, sh.dir, shardIndex(n, name)) == n.ID
}

// shardHomes are the kernels that hold the names of a directory.
func shardHomes(n *node.Node, dir Ref, spread bool) node.Set {
	homes := node.Set{dir.Inode.Home}
	for i := 1; spread && i < shardCount(n); i++ {
		homes.Add(shardHome(n, dir, i))
	}
	return homes
}

// isSpread reports whether this kernel knows the directory to be spread. One that is stays so.
func (s *state) isSpread(n *node.Node, dir Ref) bool {
	if dir.isTop() {
		return true
	}
	if dir.Inode.Home == n.ID {
		sh := s.shards.Look(dir.Inode)
		return sh != nil && sh.spread
	}
	v := s.views[dir.Inode]
	return v != nil && v.spread
}

func (s *state) noteSpread(dir Ref) { s.view(dir.Inode, 1).spread = true }

// route is the kernel to ask about a name. If that is the wrong one, it answers errSpread.
func (s *state) route(n *node.Node, dir Ref, name string) node.ID {
	if !s.isSpread(n, dir) {
		return dir.Inode.Home
	}
	return shardHome(n, dir, shardIndex(n, name))
}

// heat measures the changes to a shard in the current period.
type heat struct {
	since   int64
	changes int
	writers node.Set
}

func (h *heat) note(now int64, writer node.ID) {
	if now-h.since > hotPeriod {
		*h = heat{since: now, writers: h.writers[:0]}
	}
	h.changes++
	if len(h.writers) < hotWriters {
		h.writers.Add(writer)
	}
}

func (h *heat) high(n *node.Node) bool {
	return h.changes >= hotChanges && len(h.writers) >= min(hotWriters, max(2, n.Kernels()))
}

// startSpreading spreads the directory, if it is at rest. A hot directory mostly is: nothing in it is
// granted, so a change takes one step.
func (sh *shard) startSpreading(n *node.Node) {
	if sh.spread || sh.tooLarge || sh.phase != inUse || len(sh.claimed) > 0 || sh.dir.Volume.Kind == Live {
		return
	}
	if len(sh.loans) > 0 {
		sh.recall(n, sh.loans...)
		sh.favour = -mostFavour
		return
	}
	var weights [maxShards]int
	for sl := range sh.differences {
		weights[shardIndex(n, sl.name)] += max(1, sl.entry.weight())
	}
	if sh.tooLarge = slices.Max(weights[:]) > largestSpread; !sh.tooLarge {
		sh.enter(moving)
		n.Spawn(&spreadDirectory{old: sh})
	}
}

// spreadDirectory deals a directory's names out to their shards, and recalls all that was granted.
// Nobody comes to the new shards early, for only the home can tell that they exist.
type spreadDirectory struct {
	old   *shard
	own   *adoptShard
	round node.Round
}

func (r *spreadDirectory) Serve(t *node.Task) (any, error) {
	n, old := t.Node, r.old
	if r.own == nil {
		shares := old.deal(n)
		r.own = shares[0]
		for i := 1; i < len(shares); i++ {
			r.round.Ask(t, shardHome(n, old.dir, i), shares[i])
		}
		for _, holder := range old.readers {
			r.round.Ask(t, holder, recallDirectory{old.dir.Inode})
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	own := r.own.adopt(n)
	own.reported, own.group, own.changed, own.subdirs = old.reported, old.group, old.changed, old.subdirs
	old.end(n)
	return nil, nil
}

func (sh *shard) deal(n *node.Node) []*adoptShard {
	shares := make([]*adoptShard, shardCount(n))
	for i := range shares {
		shares[i] = &adoptShard{Dir: sh.dir, Last: sh.last}
	}
	if sh.dir.inBase() {
		tree := part.Of(n).tree(n, sh.dir.Volume)
		for child := range children(tree, sh.dir.node()) {
			shares[shardIndex(n, tree.Name(child))].InBase++
		}
	}
	for sl := range sh.differences {
		share := shares[shardIndex(n, sl.name)]
		share.Names = append(share.Names, Listed{Position: sl.position, Name: sl.name, Entry: sl.entry})
	}
	return shares
}

// adoptShard makes one shard of a directory that is being spread. Names keep their positions, so a
// listing that is under way misses none.
type adoptShard struct {
	Dir    Ref
	Last   uint64
	InBase int // names of the base that belong here
	Names  []Listed
}

func (r *adoptShard) Serve(t *node.Task) (any, error) {
	r.adopt(t.Node)
	return nil, nil
}

func (r *adoptShard) adopt(n *node.Node) *shard {
	sh := newShard(r.Dir)
	sh.spread, sh.present = true, r.InBase
	for _, l := range r.Names {
		sl := sh.slot(n, l.Name)
		if sl.position = l.Position; sl.position != 0 {
			sh.slots.added.add(sl)
			sh.class(sl.class).size++
		}
		sh.put(n, sl, l.Entry)
	}
	sh.last = r.Last
	part.Of(n).shards.Set(r.Dir.Inode, sh)
	return sh
}
