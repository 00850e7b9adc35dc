package vm

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

// PageSize is the size of a page.
const PageSize = riscv.PageSize

const pageShift = riscv.PageShift

// RoundUp returns the first page boundary at or after addr.
func RoundUp(addr uint64) uint64 { return RoundDown(addr + PageSize - 1) }

// RoundDown returns the start of addr's page.
func RoundDown(addr uint64) uint64 { return addr &^ (PageSize - 1) }

// Memory is one kernel's share of all this.
type Memory struct {
	node   *node.Node
	spaces map[node.Name]*Space
	files  shelf.Map[ObjectID, *Object]
	futexState
	intents intents
	frames  int
	// fileFrames counts the frames that hold pages of files, copies among them.
	fileFrames int
	// disk is what this window says, and mostOnDisk what files may take unless that has room: see disk.go.
	disk       machine.Disk
	mostOnDisk uint64
	// writes is what it adds to that. Files took onDiskBefore when it began, and so many bytes have been overwritten since.
	writes                    machine.Disk
	onDiskBefore, overwritten uint64
	// tally numbers the counts of stores through mappings. In this one some pages are on trial, and those before them have swollen by so many bytes.
	tally   uint64
	trials  []trial
	swollen int64
	// kept is the bytes that other packages hold, that outlive every process and so count as files on the disk.
	// It was keptBefore when this window began.
	kept, keptBefore int64
	// records is the bytes of the address spaces' own tables. A guest can make those large with no frames.
	records uint64
	// expected is the bytes that are kept for processes on their way here.
	expected  uint64
	allowance allowance
	brake     brake
	stored    stored
	fileLines fileLines
	// cuts counts those in the histories of the files that are homed here.
	cuts    int
	cooling cooling
	// room is the last machine.Input.Room.
	room    uint64
	holds   holds
	streams streams
	asks    pendingAsks
	// merged has the frames that processes may share when they come here, by a hash (merge.go).
	merged map[uint64]*frame
	// halfCome has the consignments of which either the thread or the pages have come.
	halfCome map[node.Name]*node.Queue
	// sought has the files that are about to be sealed, and whether a mapping that forbids it has been here (seal.go).
	sought map[ObjectID]bool
	making map[ObjectID]*makings
	// bindings are the NUMA policies of the files that are homed here (policy.go).
	bindings map[ObjectID]Bindings

	// viewers are the spaces whose TLBs may show a file's pages.
	viewers    map[ObjectID][]*Space `codec:"-"`
	unsaved    int                   `codec:"-"` // frames changed since the last checkpoint
	newInFiles int                   `codec:"-"` // those of them that are new, and belong to files
	rewritten  int                   `codec:"-"` // those that belong to files, and are not new
	newKept    int64                 `codec:"-"` // by how much kept has grown since
	lastKey    uint64                `codec:"-"`
	// archive reads the last checkpoint, or is nil. resident has the frames that might be shed, and some that are free (shed.go).
	archive  machine.Archive `codec:"-"`
	resident []*frame        `codec:"-"`
	// The last sweep was at sweptAt, and left so many in resident.
	sweptAt     int64 `codec:"-"`
	leftBySweep int   `codec:"-"`
	// The records that were last freed are used again, since fresh ones are never in the processor's caches.
	packing packing `codec:"-"`

	spareMapping *Mapping `codec:"-"`
	spareRows    []*row   `codec:"-"`
	spareFrames  []*frame `codec:"-"`
}

var part = node.NewPart(func(n *node.Node) *Memory {
	return &Memory{
		node: n, allowance: firstAllowance(n.Self()), spaces: map[node.Name]*Space{}, sought: map[ObjectID]bool{},
		futexState: newFutexState(), halfCome: map[node.Name]*node.Queue{}, merged: map[uint64]*frame{},
		making: map[ObjectID]*makings{}, bindings: map[ObjectID]Bindings{},
	}
})

// Of returns a kernel's memory.
func Of(n *node.Node) *Memory { return part.Of(n) }

// Used is how many bytes count against the kernel's limit.
func (m *Memory) Used() uint64 { return uint64(m.frames)*PageSize + m.records }

// AnonymousBytes is how much of that holds pages that are in no file.
func (m *Memory) AnonymousBytes() uint64 { return uint64(max(0, m.frames-m.fileFrames)) * PageSize }

// FileBytes is how much of that holds files.
func (m *Memory) FileBytes() uint64 { return uint64(m.fileFrames) * PageSize }

// About what the records of a mapping, and of a chunk of pages, take of the host's memory.
const (
	mappingCost = 96
	chunkCost   = 32 * chunkPages
)

// Expect sets how many bytes are kept for what is on its way here, and so are not Spare.
func Expect(n *node.Node, bytes uint64) { Of(n).expected = bytes }

// Invalidate makes the core ask again about every page, after the grant of a Right was recalled.
func Invalidate(n *node.Node) { n.Core.FlushAll() }
