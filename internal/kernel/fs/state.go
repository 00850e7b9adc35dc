package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/storage/image"
)

func init() { codec.Register(Entry{}, Attributes{}) }

// state is one kernel's share of the tree.
type state struct {
	// What is homed here.
	shards shelf.Map[node.Name, *shard] // by directory
	inodes shelf.Map[node.Name, *inode]
	locks  map[Ref]*lockTable
	// lockWaits are the waits of processes for them, and waitsAt a share of the register of all such (deadlock.go).
	lockWaits map[int32][]*lockWait
	waitsAt   map[int32][]node.ID
	jobs      map[uint32]*jobVolume
	lastJob   uint32
	// sharedMoves orders the moves of directories in the shared volume.
	sharedMoves *coherence.Line
	// longWrites are the files that are between two chunks of a write (long.go).
	longWrites map[node.Name]*longWrite
	// names is the weight of the shards here, but for live folders', whose hosts bound them. cached counts the inodes that came from hosts.
	names, cached int
	// dormant adds up those of the shards, and anonymous counts the inodes that are.
	dormant, anonymous int

	// What is granted to this kernel. It may be forgotten at any time, without a word to the home.
	views        map[node.Name]*view // by directory
	viewWeight   int
	attributes   map[node.Name]Attributes
	ownerships   map[node.Name]cred.File // see ownership.go
	contents     map[node.Name][]byte
	contentBytes int
	excerpts     map[node.Name]*excerpt
	streams      map[node.Name]*stream
	skimmed      []node.Name // see streamFor
	// asking counts the requests under way whose answers may be grants.
	asking   int
	askingIn map[node.Name]int // the lookups among them, by directory
	pickups  int               // among them
	scan     scan
	gleaning gleaning

	borrowed     map[lender]*borrowed
	prefixes     map[lender][]*borrowed // by prefix
	prefixWeight int
	reliances    map[node.Name]*reliance // by what is relied on

	// uses are the files of other kernels that are open here.
	uses map[node.Name]use
	// openOfBase counts the opens here of directories of a base, of which no home is told.
	openOfBase map[node.Name]int32
	// accesses are the writers and runners of files that were opened here.
	accesses map[node.Name]accesses
	// volumeWriters adds up those writers for each volume of a job.
	volumeWriters map[node.Name]int32
	stakes        map[stake]int // by how many jobs
	// changedFirsts are the first mount namespaces that have a table, and mountUsers count the files that are open here on any.
	changedFirsts map[namespace.ID]bool
	mountUsers    map[namespace.ID][]*mountUsers
	callsMounts   []callsMount
	// mountWatchers poll for a change of a mount namespace that is homed here.
	mountWatchers node.Queue

	buffer   []byte      `codec:"-"` // for what is read in one step
	image    *image.Tree `codec:"-"`
	base     *image.Tree `codec:"-"` // the job's tree that was last wanted
	baseHash image.Hash  `codec:"-"`
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{
		locks: map[Ref]*lockTable{}, lockWaits: map[int32][]*lockWait{}, waitsAt: map[int32][]node.ID{},
		longWrites: map[node.Name]*longWrite{}, jobs: map[uint32]*jobVolume{}, views: map[node.Name]*view{}, askingIn: map[node.Name]int{},
		attributes: map[node.Name]Attributes{}, ownerships: map[node.Name]cred.File{}, contents: map[node.Name][]byte{},
		uses: map[node.Name]use{}, accesses: map[node.Name]accesses{}, borrowed: map[lender]*borrowed{}, sharedMoves: new(coherence.Line),
		prefixes: map[lender][]*borrowed{}, volumeWriters: map[node.Name]int32{}, stakes: map[stake]int{},
		reliances: map[node.Name]*reliance{}, openOfBase: map[node.Name]int32{}, streams: map[node.Name]*stream{},
		excerpts: map[node.Name]*excerpt{}, changedFirsts: map[namespace.ID]bool{}, mountUsers: map[namespace.ID][]*mountUsers{},
	}
})

// tree is the image, or the base of a job's volume.
func (s *state) tree(n *node.Node, v Volume) *image.Tree {
	if v.Kind == Image && v.Base == (image.Hash{}) {
		if s.image == nil {
			s.image = n.Disk.Tree(n.Config.Image)
		}
		return s.image
	}
	if s.base == nil || s.baseHash != v.Base {
		s.base, s.baseHash = n.Disk.Tree(v.Base), v.Base
	}
	return s.base
}

// checkIndex fails with EIO if every copy of the tree of one of a job's volumes is lost. Whatever is going to use the tree asks
// first, while it has nothing to undo. The home of a file need not ask again: its instance can get what that of the caller has.
func (v *Volume) checkIndex(n *node.Node) error {
	if !n.CanRead(v.Base) {
		return abi.EIO
	}
	return nil
}

// Leftovers counts what a kernel keeps of files, beside grants. It is zero once every job has ended and
// the shared volume is empty.
func Leftovers(n *node.Node) int {
	s := part.Of(n)
	left := s.inodes.Len() + s.shards.Len() + s.names + s.cached + s.anonymous + len(s.uses) + len(s.openOfBase) + len(s.locks) + len(s.jobs) + s.asking + len(s.askingIn)
	left += len(s.lockWaits) + len(s.waitsAt) + len(s.accesses) + len(s.volumeWriters) + len(s.stakes) + len(s.longWrites) + len(s.reliances)
	left += folderLeftovers(n) + namespace.Leftovers(n) + len(s.changedFirsts) + len(s.mountUsers)
	for which := range tops {
		dir := top(n, which).Inode
		left -= count(s.inodes.Get(dir) != nil) + count(s.shards.Get(dir) != nil)
	}
	return left
}

// capacity is how many inodes a kernel will be home to, and how many names. In a pool they count against the allowance, which bounds them first.
func capacity(n *node.Node) int {
	return int(max(n.Self().Memory, n.Self().Share*uint64(n.Kernels())) / inodeOverhead)
}
