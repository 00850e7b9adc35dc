package node

import (
	"math/bits"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/dice"
	"rookery/internal/machine"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
	"rookery/internal/tuning"
)

func init() { codec.Register((*Node)(nil), abi.Errno(0), Name{}) }

// ID numbers a kernel. Guests see kernel n as CPU n.
type ID uint16

// Name names something for ever, across the chip, and says where it was made.
// The zero Name names nothing.
type Name struct {
	Home   ID
	Serial uint64
}

// Config describes the chip. It is the same for every kernel, and never changes.
type Config struct {
	Cores []Core
	// Customs are the instructions that the chip defines.
	Customs []riscv.Custom
	// Image is the tree at "/". The zero Hash is an empty one.
	Image image.Hash
	// Pace makes slower cores get through fewer instructions.
	Pace bool
	// UserCounters lets guests read the counters other than that of time.
	UserCounters bool
	// LeastMoves is how many running threads the balancer moves each second, at least, chip-wide.
	LeastMoves int
	// ManyHosts says that kernels are on different machines, where moving memory costs far more.
	ManyHosts bool
	// HostCores, unless it is 0, is about how many kernels can compute at once.
	HostCores int
	// PoolCores has instead, on many hosts, the cores of each that the chip began with.
	PoolCores []int
	// WarmFiles, unless it is 0, is how many bytes of files a kernel keeps in memory before it stores them. Only tests set it.
	WarmFiles uint64
	// Booted is when the chip was made, as Now would have shown it. BootID tells the chip from any other.
	Booted int64
	BootID [16]byte
	// JobBase is added to the id of each new job. It is a multiple of the number of kernels. Lesser ids are those of imported jobs.
	JobBase uint64
}

// Core describes one core.
type Core struct {
	Type       string
	Hertz      uint64
	Extensions riscv.Extensions
	Memory     uint64 // bytes
	// Share, unless it is 0, is what the core puts into the pool of those with the same Pool. It then may use more than Memory.
	Share uint64
	Pool  int
	// Nominal is what the chip file gives the core, if the host has too little for that. Otherwise it is 0.
	Nominal uint64
}

// SeenWith returns the chip as a thread sees it for which every core has some extensions, unless those are 0.
func (c *Config) SeenWith(cpu riscv.Extensions) *Config {
	if cpu == 0 {
		return c
	}
	seen := *c
	seen.Cores = nil
	for _, core := range c.Cores {
		core.Extensions = cpu
		seen.Cores = append(seen.Cores, core)
	}
	return &seen
}

// Common returns the extensions that every core of a set has. A nil set is all cores.
func (c *Config) Common(set Set) riscv.Extensions {
	common := ^riscv.Extensions(0)
	for id := range c.Cores {
		if set == nil || set.Has(ID(id)) {
			common &= c.Cores[id].Extensions
		}
	}
	return common
}

// LongestVector is the bytes in the longest vector register of any core, or 0 if none has any.
func (c *Config) LongestVector() (size int) {
	for id := range c.Cores {
		size = max(size, c.Cores[id].Extensions.VLEN()/8)
	}
	return size
}

// Host is what a kernel is given rather than what it saves.
type Host struct {
	Config *Config
	Disk   image.Disk
	Core   *riscv.Core
	Send   machine.Send
	// Chunks takes the cold pages of files.
	Chunks machine.ChunkStore
	// Check, if not nil, is for CanRead.
	Check machine.Check
	// Switches must be the same for every copy of a kernel, but for tuning.QuickPaths.
	Switches *tuning.Board
	// Stamp, if not nil, is told of each stamp call. Nothing comes back: see package stamp.
	Stamp func(args [4]uint64, messages uint64)
	// Replays, if not nil, is for Stamp alone: see machine.Timed.
	Replays func() bool
}

// CanRead reports whether a call may begin to use an immutable file. If not, every copy of that is lost, and the call fails with EIO.
func (h *Host) CanRead(content image.Hash) bool {
	return h.Check == nil || content == image.Hash{} || h.Check(content)
}

// Node is the root of one kernel's state.
type Node struct {
	Host `codec:"-"`

	ID ID
	// Ticks is the kernel's position. Add to it to charge for long work.
	Ticks uint64
	// SystemTicks is the system time of all threads that have run here.
	SystemTicks uint64
	Counters    machine.Counters
	// Load is how many threads want this core. It rides on every message.
	Load int
	// Warm has messages also say that a large program has lately run here and none runs now, so that the next would start cheaply.
	Warm bool
	// ServingUntil is how long so many kernels depend on this one that new programs should run elsewhere.
	ServingUntil int64
	// Watching says that some file of the chip is watched or leased, so that calls must tell what they do (fs/watch.go).
	Watching bool
	// Alarms counts the timers that have gone off, and Ringing is set while their tasks are stepped.
	Alarms  uint64
	Ringing bool
	// Urgent says that the present step is taken for somebody who has no time to spare. Its messages then say so, and
	// the steps that they cause elsewhere are urgent in turn. Whoever begins a step sets it.
	Urgent bool `codec:"-"`
	// Thread is the last that has trapped, or gone on with a trap. It is a hint of whose call is being served.
	Thread int32
	// Pools is zero until the hosts have changed.
	Pools Pools
	// earlierPools are all the versions before those.
	earlierPools []Pools

	clock    clock
	fine     fineClock
	host     hostClock
	calendar calendar
	random   dice.Dice
	secret   Secret
	digest   uint64
	serial   uint64
	parts    []any

	ready   []*Task
	timers  timerHeap
	asked   map[uint64]*question // by serial
	serving map[Name]*Task       // requests from elsewhere that wait here, by question
	loads   []Report             // by kernel
	pieces  map[ID][]byte        // of long messages, as far as they have come
	series  series

	encoder  codec.Encoder   `codec:"-"`
	decoder  codec.Decoder   `codec:"-"`
	buffer   []byte          `codec:"-"`
	squeezed []byte          `codec:"-"`
	stepping *Task           `codec:"-"`
	trail    *Trail          `codec:"-"`
	stock    [][]any         `codec:"-"` // by Scratch
	inUse    []scratchObject `codec:"-"`
	causes   []cause         `codec:"-"`
}

// New returns a kernel's first state.
func New(id ID, host Host) *Node {
	return &Node{
		Host: host, ID: id,
		asked: map[uint64]*question{}, serving: map[Name]*Task{}, pieces: map[ID][]byte{},
		series: series{received: map[ID][]byte{}},
	}
}

// Kernels is the size of the chip.
func (n *Node) Kernels() int { return len(n.Config.Cores) }

// Self describes this kernel's core.
func (n *Node) Self() *Core { return &n.Config.Cores[n.ID] }

// NewName returns a name that has never been used.
func (n *Node) NewName() Name {
	n.serial++
	return Name{n.ID, n.serial}
}

// Charge moves the position on for work on so many bytes.
func (n *Node) Charge(bytes int) { n.Ticks += uint64(bytes) / 16 }

// Random returns the next number of a sequence that is stirred by every log entry.
// One number gives the others away, so it is for the kernel's own choices. Guests get FillRandom.
func (n *Node) Random() uint64 { return n.random.Roll() }

// Mix adds a value to the digest by which a replay is compared with the first run.
func (n *Node) Mix(v uint64) { n.digest = bits.RotateLeft64(n.digest^v, 27) * 0x9e3779b97f4a7c15 }

// Digest summarises all that was given to Mix, and every message sent.
func (n *Node) Digest() uint64 { return n.digest }
