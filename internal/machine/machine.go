// Package machine is all that the two layers know of each other.
//
// The multikernel implements Machine and believes that kernels never fail and that messages
// arrive once and in order per pair. The survival layer makes that true, and knows no page,
// thread or file. Both import this package, and neither imports the other.
package machine

// Peer names one end of a channel: a kernel, 0 to N-1, or a client's attachment.
type Peer uint64

// FirstClient is the least Peer that names an attachment. An attachment is issued by one kernel's
// log, talks to that kernel alone, and its name is never used again.
const FirstClient Peer = 1 << 32

// IsClient tells an attachment from a kernel.
func (p Peer) IsClient() bool { return p >= FirstClient }

// Number tells an attachment from all others of its kernel.
func (p Peer) Number() uint64 { return uint64(p % FirstClient) }

// Input is one message, or the end of an attachment, or news of the disk.
type Input struct {
	From Peer
	// Payload is valid only during Apply, and is never written to.
	Payload []byte
	// Detached says that client From has left or expired. Nothing more comes from it, and what is
	// sent to it is dropped.
	Detached bool
	// Disk, unless it is DiskHasRoom, is all that the input says, and it is the last. It holds for this window, and only a machine that has Hints.Files is told.
	Disk Disk
	// Room, unless it is 0, goes with Disk. It is about how many more bytes of files the host can keep, and holds until another is told.
	Room uint64
}

// IsOfDisk reports whether the input is news of the disk.
func (in *Input) IsOfDisk() bool { return in.Disk != DiskHasRoom || in.Room != 0 }

// Disk says whether the host can keep more of a machine's files.
type Disk uint8

const (
	// DiskHasRoom is what holds in a window that says nothing.
	DiskHasRoom Disk = iota
	// DiskIsShort asks that files wait to grow, until a later window says one of the others.
	DiskIsShort
	// DiskIsFull asks that they be refused.
	DiskIsFull
	// DiskIsOverrun asks that too, and that the machine get smaller: it is too large to save, and its log is filling the disk.
	DiskIsOverrun
)

// One of these may be added to any of those, where files could soon take more than the disk has.
const (
	// DiskSlowsWrites asks that little be written to them in this window.
	DiskSlowsWrites Disk = (1 + iota) << 2
	// DiskHoldsRewrites asks that too, and that writes over what they have wait, and DiskRefusesRewrites that those be refused.
	DiskHoldsRewrites
	DiskRefusesRewrites
)

// DiskSaves may be added to DiskSlowsWrites. It says that a checkpoint is meant to follow this window's inputs, after which any page can swell anew.
const DiskSaves Disk = 1 << 4

// DiskTakesNoPages may be added to any of those, for a machine with no files too. It says that the host's machines hold more than it has memory
// for, and that no disk can take the rest. So it asks that processes wait to grow.
const DiskTakesNoPages Disk = 1 << 5

// Parts returns what d says of growth, and what has been added to that of writes.
func (d Disk) Parts() (growth, writes Disk) {
	return d % DiskSlowsWrites, d%DiskSaves - d%DiskSlowsWrites
}

// Send takes a message from a machine, during Apply or Run. The payload is valid only during the
// call. A machine never sends to itself. A payload is at most MaxPayload bytes.
type Send func(to Peer, payload []byte)

// UrgentBit, in the first byte of a message between kernels, says that somebody who has no time to spare is waiting for it.
// Like Hints, it may be ignored.
const UrgentBit = 0x80

// IsUrgent reports whether a message between kernels has the UrgentBit.
func IsUrgent(payload []byte) bool { return len(payload) > 0 && payload[0]&UrgentBit != 0 }

// MaxPayload bounds one message.
const MaxPayload = 64 << 20

// Never is the time of a timer that is not set.
const Never int64 = 1<<63 - 1

// Machine is a deterministic state machine: its state and its messages follow from the inputs
// given to Apply and the ticks at which they were given, and from nothing else.
// It is used by one goroutine at a time.
type Machine interface {
	// Apply starts a window. now is the date in Unix nanoseconds, as logged; it may be
	// behind an earlier one. set is how far it has been set forward, in all, so now-set does not jump with it.
	// seed is fresh logged randomness. Apply may move Ticks on.
	Apply(now, set int64, seed uint64, inputs []Input)

	// Run executes up to the first stopping place at or after the absolute tick target, or until
	// the machine is idle. Run(a) followed by Run(b), with a <= b, is the same as Run(b).
	Run(target uint64)

	// RunUrgent is Run, but returns as soon as nothing is left that Hints calls urgent.
	RunUrgent(target uint64)

	// Hints says what can wait. It changes nothing.
	Hints() Hints

	// Ticks is the machine's position.
	Ticks() uint64

	// Idle reports that Run has nothing to do before the next Apply.
	Idle() bool

	// NextTimer is the time at which the machine wants an Apply even if no message has come, or
	// Never. It applies to a busy machine as well.
	NextTimer() int64

	// Clock is the date as the machine has it, which may be ahead of what Apply was given.
	Clock() int64

	// Hash is a cheap digest of all that the machine has done so far. It survives Save and Load.
	Hash() uint64

	// Counters tells what the machine has done so far. It survives Save and Load.
	Counters() Counters

	// Save writes the state, between any two calls of Apply or Run. Unless whole is set, blocks
	// that have not changed since the last Save or Load are named but not written.
	// Saving changes nothing that the machine does later.
	Save(w Saver, whole bool)

	// Unsaved estimates the bytes that Save(w, false) would write now.
	Unsaved() int64

	// Load replaces the state of a machine that has not yet been given any input. block returns
	// the bytes last put under a key; Load copies what it keeps.
	Load(root []byte, block func(key uint64) []byte) error

	// Trim gives caches and spare memory back to the host, and changes nothing else. It is called
	// when the machine has been idle for a while.
	Trim()

	// Close returns the machine's memory to the host.
	Close()
}

// A Shedder is a Machine that can do without its own copy of some blocks.
type Shedder interface {
	// Shed may follow a Save, or come before Load. Until the next Shed, the archive has the blocks of that checkpoint, so the
	// machine may leave them out of the host's memory. It changes nothing else.
	Shed(a Archive)
	// ShedAll leaves out all that it can, even what was used last. It comes before Trim, when the machine has long been idle.
	ShedAll()
}

// A Reader is a Machine that reads files of the host's, and can do without one that it has not yet begun to use.
type Reader interface {
	// CheckWith comes before Load and Apply.
	CheckWith(Check)
	// Finds reports whether the host can give a file now. Once it has said so, it always does. It changes nothing.
	Finds(file [32]byte) bool
}

// A Voucher is a Machine that reads the host's files in place, where they may rot. To look for that is too dear for each call.
type Voucher interface {
	// Vouch must be called before anything comes of a message that it has sent, of its Hash after Apply, or of a panic.
	// It ends the process if what the machine has read until now may have been damaged.
	Vouch()
}

// A Timed Machine tells the host when its guests come to certain calls. A replay comes to them again, later.
type Timed interface {
	// KnowReplays comes before Load and Apply. replays reports whether the window may have been run before. Nothing of the machine's may depend on it.
	KnowReplays(replays func() bool)
}

// A Check says whether a file is to be taken as readable. The answer is the same on every replay, and for the rest of the window.
type Check func(file [32]byte) bool

// An Archive reads the blocks of a checkpoint. It panics if the disk has failed.
type Archive interface {
	// Read copies each block to a place of just its size. Many are read side by side.
	Read(places ...Place)
}

// A Packer is an Archive that can tell how many bytes a block would take in it. That is at least 1.
type Packer interface {
	PackedSize(block []byte) int
}

// A Place is where a block is to go.
type Place struct {
	Key  uint64
	Into []byte
}

// Hints lets a crowded host choose when to run a machine. They may be ignored.
type Hints struct {
	// Urgent says that Run has something to do that somebody may be waiting for. Otherwise it has at most a long computation.
	Urgent bool
	// BulkySince is when the process that is computing began, if it holds much memory that it will give up when it is
	// done, and no other kernel computes with it. Otherwise it is zero.
	BulkySince int64
	// Fresh says that the computation has only just begun. Most end soon, and many are links of a chain that others wait for.
	Fresh bool
	// Consulted says that the computation shares its memory with other kernels, which have lately been asking for it.
	Consulted bool
	// Behind says that it is Paced, and that some of that work has lately been far too late all the same.
	Behind bool
	// Paced says that timers start most of its work, so that it can well be late for them, and for messages.
	Paced bool
	// Crowded says that some of its work waits because of DiskTakesNoPages. It is only shown.
	Crowded bool
	// Queued and Usage are only shown too.
	Queued Queued
	Usage  Usage
	// Party is the same for machines whose long computations are for the same users. A host shares its cores among the parties.
	Party uint64
	// Size is about how many bytes a whole checkpoint would have, and Spare how many Trim would give back to the host.
	Size, Spare int64
	// Files is how much of the Size will probably stay as it is, and Lasting how much of that no checkpoint has had.
	// Rewritten is at most what those of the rest will take that have changed since the last.
	Files, Lasting, Rewritten int64
	// InRoot is how much of Files is written anew by every checkpoint, which therefore cannot count on it to compress.
	InRoot int64
	// InChunks is the bytes of the pages that are in chunks, and so no part of the Size.
	InChunks int64
	// Monotonic is the clock by which its timers run.
	Monotonic int64
}

// Usage is what a machine's guests have.
type Usage struct {
	// Memory is in use, and Files is part of it. Share is what the machine puts into its pool. All are bytes.
	Memory, Files, Share uint64
	// Finished counts those of the Jobs that have ended.
	Jobs, Finished int
	// DiskFull says that writes are refused for want of it.
	DiskFull bool
}

// Queued counts the jobs that wait for their turn.
type Queued struct {
	ForCores  int `json:"for_cores"`
	ForMemory int `json:"for_memory"`
}

// Saver receives a checkpoint: one root, and blocks that the root names by key. The checkpoint
// consists of the blocks that were put or kept; all others are dead. Slices must stay as they are
// until Save returns, and no longer. No key comes twice. Keys are private to one chain of checkpoints, which starts with a whole one.
type Saver interface {
	Root(data []byte)
	Put(key uint64, data []byte)
	Keep(key uint64)
}

// A HeapSaver is a Saver that wants to know how much of a checkpoint is no part of Hints.Files.
type HeapSaver interface {
	// Heap says so of a block that has been put or kept.
	Heap(key uint64)
}

// Counters are the totals of one kernel. docs/interface.md defines them.
type Counters struct {
	Instructions       uint64 `json:"instructions"`
	StateChanges       uint64 `json:"state_changes"`
	CrossKernelChanges uint64 `json:"cross_kernel_changes"`
	Migrations         uint64 `json:"migrations"`
	PageTransfers      uint64 `json:"page_transfers"`
	Messages           uint64 `json:"messages"`
	UnknownCalls       uint64 `json:"unknown_calls"`
	Causes
}

// Causes divides Messages by what they were about. An answer counts with its request.
type Causes struct {
	Memory        uint64 `json:"messages_memory"`
	Files         uint64 `json:"messages_files"`
	Descriptors   uint64 `json:"messages_descriptors"`
	Processes     uint64 `json:"messages_processes"`
	Placement     uint64 `json:"messages_placement"`
	Communication uint64 `json:"messages_communication"`
	Other         uint64 `json:"messages_other"`
}

// Factory makes kernel id in its first state. That must be cheap: a chip makes a thousand.
type Factory func(id int, send Send) Machine
