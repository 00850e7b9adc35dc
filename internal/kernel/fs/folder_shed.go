package fs

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// What a gateway caches counts against its kernel's allowance. It asks for room before it takes in a directory's names or wakes any,
// and gives back all that the host has when the pool is dry.
//
// Invariant: the inbox never waits for that room, since it is what gives the cache back. A listing that does not fit is passed over, and asked for again.

func init() { codec.Register((*sweep)(nil)) }

// recordOverhead is about what the gateway takes of the host's memory for a file's record, or for a name that is dormant or packed.
const recordOverhead = 1 << 10

// cacheOverhead is the part of Overhead that is for those.
func cacheOverhead(n *node.Node) int {
	g := gatewayPart.Of(n)
	return (g.files.Len()+part.Of(n).dormant+g.packedNames)*recordOverhead + int(g.reserved)
}

// cacheBytes takes in the inodes, wherever they are homed.
func (g *gateway) cacheBytes(n *node.Node) uint64 {
	return uint64(cacheOverhead(n) + g.files.Len()*inodeOverhead)
}

// leastCache is what a gateway takes unasked and does not give back. So a chip that is full of files still runs programs from folders.
func leastCache(n *node.Node) uint64 { return min(n.Self().Share/32, 8<<20) }

func (g *gateway) hasRoom(n *node.Node, bytes uint64) bool {
	m := vm.Of(n)
	return !m.Pooled() || g.cacheBytes(n)+bytes <= leastCache(n) || m.HasRoomForFiles(bytes)
}

// awaitRoom returns nil if the cache may take so many more bytes, or ErrWait, or ENOMEM.
func (g *gateway) awaitRoom(t *node.Task, bytes uint64) error {
	if g.hasRoom(t.Node, bytes) {
		return nil
	} else if err := vm.Of(t.Node).AwaitMemory(t, bytes); err != abi.ENOSPC {
		return err
	}
	return abi.ENOMEM
}

// explainNoRoom follows a call's error, which it returns.
func (g *gateway) explainNoRoom(f *folder, dir *Ref, err error) error {
	if err == abi.ENOMEM && f != nil && g.isDirectory(dir.Inode) {
		g.report(dir.Volume.Mount, "", fmt.Sprintf("the chip's memory had no room for the names in %q, so a call failed with %v", g.describe(f, dir.Inode), err))
	}
	return err
}

// admit is given each part of a Listing. From the first that has no room, it returns them as failed, and the question notes what it lacks.
// The names of a directory that is listed already are always taken in.
func (g *gateway) admit(n *node.Node, f *folder, part foldermsg.Listing) foldermsg.Listing {
	if f.partial == nil {
		f.partialNames = 0
	}
	f.partialNames += len(part.Entries)
	key, q := hostKey{f.name.Account, part.Dir}, f.question(part.Question)
	bytes, reserved := uint64(f.partialNames)*recordOverhead, uint64(0)
	if q != nil {
		reserved = q.reserved
	}
	fits := !part.Whole || part.Errno != 0 || bytes <= reserved || g.isListed(key) || g.hasRoom(n, bytes-reserved)
	if !part.More {
		g.unreserve(q)
	}
	if fits && (f.partial == nil || f.partial.Errno == part.Errno) {
		return part
	}
	if g.dropPacked(key); q != nil {
		q.lacks = bytes
	}
	f.partial = nil
	return foldermsg.Listing{Question: part.Question, Dir: part.Dir, Errno: abi.ENOMEM, More: part.More, WithNext: part.WithNext}
}

func (g *gateway) isListed(key hostKey) bool {
	known := g.inodes.Look(key)
	return known != nil && g.isDirectory(known.name) && g.files.Look(known.name).directory.listed
}

// reserve keeps room for the answer to a question, until that has come.
func (g *gateway) reserve(n *node.Node, q *question, bytes uint64) {
	q.reserved, g.reserved = bytes, g.reserved+bytes
	vm.Of(n).AddOverhead(bytes)
}

func (g *gateway) unreserve(q *question) {
	if q != nil {
		g.reserved, q.reserved = g.reserved-q.reserved, 0
	}
}

// A Shedding has a gateway give memory back to a pool that is dry. Its zero value is ready.
type Shedding struct {
	// More says that another may free more, or that kernels other than this one have more to lend by now.
	More bool

	begunAt int64
	syncs   []changeRef
	sweep   *sweep
	done    bool
}

// sheddingPatience bounds the wait for a host's disk, and for a message in the inbox. That may itself be waiting for memory, behind a guest's write.
const sheddingPatience = 5 * node.Second

// IsUnderWay reports that Step has returned only ErrWait.
func (s *Shedding) IsUnderWay() bool { return s.begunAt != 0 && !s.done }

// Step returns nil once about so many bytes are free, or all that can be, and until then ErrWait.
func (s *Shedding) Step(t *node.Task, wanted uint64) error {
	n, g := t.Node, gatewayPart.Of(t.Node)
	if s.done {
		return nil
	}
	if s.begunAt == 0 {
		s.begunAt, s.syncs = n.Now(), g.syncLargeJournals(n)
	}
	for ; len(s.syncs) > 0 && n.Now() < s.begunAt+sheddingPatience; s.syncs = s.syncs[1:] {
		if f := g.folder(s.syncs[0].folder); f != nil && f.canSync() && f.journal.synced < s.syncs[0].number {
			_ = g.changed.Wait(t)
			return t.WakeAt(s.begunAt + sheddingPatience)
		}
	}
	if s.sweep == nil && g.cacheBytes(n) > leastCache(n) {
		s.sweep = g.joinSweep(n, wanted)
	}
	if w := s.sweep; w != nil && !w.done && n.Now() < g.inboxMovedAt+sheddingPatience {
		_ = g.changed.Wait(t)
		return t.WakeAt(g.inboxMovedAt + sheddingPatience)
	} else if w != nil && w.done {
		s.More = w.freed >= w.wanted || w.freedAfar
	}
	s.done = true
	return nil
}

// canSync reports whether the changes that are kept for a folder can be expected to reach its disk.
func (f *folder) canSync() bool { return f.reachable() && f.journal.failedThrough <= f.journal.synced }

// syncLargeJournals returns the last change of each.
func (g *gateway) syncLargeJournals(n *node.Node) (last []changeRef) {
	for _, f := range g.folders {
		if j := &f.journal; uint64(j.bytes) > leastCache(n) && f.canSync() {
			f.askSync(n, j.last)
			g.send(n, f)
			last = append(last, changeRef{f.number, j.last})
		}
	}
	return last
}

// A sweep evicts thoroughly, each directory after those in it, until it has freed what is wanted. It goes to the back of the inbox after each that has taken work.
type sweep struct {
	wanted, freed   uint64
	freedAfar, done bool

	// way has the directories that are yet to be evicted, with the position of the last name that has been entered in each.
	way      []sweptDirectory
	eviction *eviction
}

type sweptDirectory struct {
	name  node.Name
	after uint64
}

// joinSweep returns the one that is under way, or starts one. What was only fetched ahead goes first.
func (g *gateway) joinSweep(n *node.Node, wanted uint64) *sweep {
	if g.sweep != nil {
		return g.sweep
	}
	g.sweep = &sweep{wanted: max(wanted, 1), freed: uint64(g.packedNames) * recordOverhead}
	for _, f := range g.folders {
		for _, key := range f.packed {
			g.dropPacked(key)
		}
		f.packed, g.sweep.way = nil, append(g.sweep.way, sweptDirectory{name: f.top})
	}
	g.post(n, g.sweep)
	return g.sweep
}

func (w *sweep) Serve(t *node.Task) (any, error) {
	n, g := t.Node, gatewayPart.Of(t.Node)
	for w.eviction != nil || w.freed < w.wanted && w.advance(n, g) {
		e := w.eviction
		if _, err := e.Serve(t); err != nil {
			return nil, err
		}
		if w.eviction, w.freed, w.freedAfar = nil, w.freed+e.freed, w.freedAfar || e.freedAfar; e.freed > 0 && len(g.inbox) > 1 {
			g.post(n, w)
			return nil, nil
		}
	}
	w.done, w.way, g.sweep = true, nil, nil
	return nil, nil
}

// advance finds the next directory, and reports whether there is one.
func (w *sweep) advance(n *node.Node, g *gateway) bool {
	s := part.Of(n)
	for len(w.way) > 0 {
		depth := len(w.way)
		dir := &w.way[depth-1]
		if g.isDirectory(dir.name) {
			for sl := range s.shards.Look(dir.name).slots.added.after(dir.after) {
				if n.Ticks++; sl.entry.isDir() && g.isDirectory(sl.entry.Inode) && s.shards.Look(sl.entry.Inode).present > 0 {
					dir.after = sl.position
					w.way = append(w.way, sweptDirectory{name: sl.entry.Inode})
					break
				}
			}
		}
		if len(w.way) == depth {
			w.eviction, w.way = &eviction{dir: dir.name, left: everyPosition, thorough: true}, w.way[:depth-1]
			return true
		}
	}
	return false
}
