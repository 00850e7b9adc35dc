package fs

import (
	"strings"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A shard orders the changes to a directory's names, or to its share of them if it is spread.
type shard struct {
	dir    Ref
	spread bool
	phase  phase
	waits  node.Queue // for the phase to change, or a loan to end

	slots   slotTable
	last    uint64  // the greatest position given out
	present int     // names that exist, the base's included
	dormant int     // among those: see folder_dormant.go
	weight  int     // of shadows and added
	claimed []*slot // by any task

	// readers are all the kernels that were granted anything. Unless the directory is spread, they hold
	// every class that is not in stirred: such a class is as it was in the base.
	readers node.Set
	stirred uint64
	classes map[uint8]*class

	// reported is set while the directory's inode knows that it must ask here for what follows.
	reported bool
	group    inheritedGroup
	changed  node.Stamp
	// changedOnHost, unless it is 0, is the time that a live folder's host has given that change.
	changedOnHost int64
	subdirs       int32 // added since it last asked

	loans      []*loan
	loanStems  []uint32 // for each of them, so that a search touches no other
	prefixes   []*loan  // those of them that have a scope, by prefix
	lastMade   lastMade
	favour     int
	reclaiming int // tasks that wait for all loans to be back

	heat     heat
	tooLarge bool // to be spread
}

type phase uint8

const (
	inUse   phase = iota
	moving        // being spread: nothing may be claimed
	sealed        // empty, and perhaps about to be removed: nothing may be added
	removed       // for good
)

// A slot is one name. Its line orders its changes, and lists those who are granted it singly.
type slot struct {
	name     string
	entry    Entry
	dormant  *dormantFile // nil unless its entry is
	position uint64       // in added, if it is there
	line     coherence.Line
	claims   int32
	order    int32 // in shadows
	class    uint8
	asked    uint8
	inBase   bool // the base has such a name, or it is ".."
	shadow   bool // it is in shadows
}

// A class is the names with like suffixes, once one of them has been changed.
type class struct {
	line     coherence.Line
	changing int   // claims that have begun to recall it
	changed  int64 // when the last of them ended
	size     int   // slots in shadows and added
}

func (c *class) endChange(n *node.Node) { c.changing, c.changed = c.changing-1, n.Now() }

// classOf puts names with the same suffix in the same class, 1 to 63. Class 0 is "..".
func classOf(name string) uint8 {
	if name == ".." {
		return 0
	}
	dot := strings.LastIndexByte(name, '.')
	if dot < 0 {
		return 1
	}
	return 2 + uint8(xxh3.HashString(name[dot:])%(classCount-2))
}

const classCount = 64

// firstAdded is the position in a listing after those of "." and ".." and of all names of the base.
const firstAdded = 1 << 33

func newShard(dir Ref) *shard {
	return &shard{dir: dir, last: firstAdded}
}

// shard finds this kernel's shard of a directory. Those that need no making appear when wanted.
func (s *state) shard(n *node.Node, dir Ref) (*shard, error) {
	sh := s.shards.Get(dir.Inode)
	switch {
	case sh != nil:
		if sh.phase == removed {
			return nil, abi.ENOENT
		}
		return sh, nil
	case dir.isTop():
		sh = newShard(dir)
		sh.spread = true
	case dir.inBase() && s.job(n, dir.Volume) != nil:
		sh = newShard(dir)
		_, sh.present = s.tree(n, dir.Volume).Children(dir.node())
		job := s.job(n, dir.Volume)
		job.directories = append(job.directories, dir.Inode)
	default:
		return nil, abi.ENOENT
	}
	s.shards.Set(dir.Inode, sh)
	return sh, nil
}

// slot finds or makes the slot of a name. One that is left as it was must be given to tidy.
func (sh *shard) slot(n *node.Node, name string) *slot {
	sl := sh.slots.byName.Get(name)
	if sl == nil {
		name = strings.Clone(name) // or it would keep a whole path alive
		sl = &slot{name: name, class: classOf(name), entry: part.Of(n).lookupBase(n, sh.dir, name)}
		sl.inBase = sl.entry.exists() || name == ".."
		sh.slots.byName.Set(name, sl)
	}
	return sl
}

func (sh *shard) tidy(sl *slot) {
	if !sl.shadow && sl.position == 0 && sl.claims == 0 && sl.line.Unused() {
		sh.slots.byName.Delete(sl.name)
	}
}

// class returns the record of a class, which from then on is granted only to those who ask for it.
func (sh *shard) class(number uint8) *class {
	if sh.stirred&(1<<number) == 0 {
		if sh.classes == nil {
			sh.classes = map[uint8]*class{}
		}
		c := new(class)
		for _, reader := range sh.readers {
			c.line.Add(reader)
		}
		sh.classes[number] = c
		sh.stirred |= 1 << number
	}
	return sh.classes[number]
}

// put gives a slot its entry. No grant may cover it.
func (sh *shard) put(n *node.Node, sl *slot, e Entry) {
	if sl.shadow || !sl.inBase {
		sh.weigh(n, -sl.entry.weight())
	}
	sh.weigh(n, e.weight())
	c := sh.class(sl.class)
	switch {
	case sl.inBase && !sl.shadow:
		sl.shadow, sl.order = true, int32(len(sh.slots.shadows))
		sh.slots.shadows = append(sh.slots.shadows, sl)
		c.size++
	case sl.inBase:
	case e.exists() && sl.position == 0:
		// Each shard gives out positions of its own, so that all of them list in one order.
		sh.last += maxShards - sh.last%maxShards + uint64(shardIndex(n, sl.name))
		sl.position = sh.last
		sh.slots.added.add(sl)
		c.size++
	case !e.exists() && sl.position != 0:
		sh.slots.added.remove(sl)
		sl.position = 0
		c.size--
	}
	if sl.name != ".." {
		sh.present += count(e.exists()) - count(sl.entry.exists())
	}
	if more := count(e.isDormant()) - count(sl.entry.isDormant()); more != 0 {
		sh.dormant += more
		part.Of(n).dormant += more
	}
	sl.entry, sl.dormant = e, nil
}

func (sh *shard) awake() int { return sh.present - sh.dormant }

// weight is the room that an entry takes with its name, in units of somewhat less than 2 KiB.
func (e Entry) weight() int { return count(e.exists() && !e.isDormant()) + len(e.Target)/1024 }

// weightOnDisk is about the most that such a unit takes of a checkpoint.
const weightOnDisk = 1 << 10

func (sh *shard) weigh(n *node.Node, more int) {
	if sh.phase != removed {
		sh.weight += more
		part.Of(n).names += more * count(sh.dir.Volume.Kind != Live)
		vm.Of(n).Keep(int64(more) * weightOnDisk)
	}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// differences yields the slots in which the shard differs from the base.
func (sh *shard) differences(yield func(*slot) bool) {
	for _, sl := range sh.slots.shadows {
		if !yield(sl) {
			return
		}
	}
	sh.slots.added.all()(yield)
}

func (sh *shard) enter(p phase) {
	sh.phase = p
	sh.waits.WakeAll()
}

func (sh *shard) end(n *node.Node) {
	sh.weigh(n, -sh.weight)
	sh.enter(removed)
}
