package caps

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A File is what a root capability and its descendants open: a registered pointer type, made anew by
// each open. Its methods are called at its home, after rights have been checked. They are steps (see
// package node), so they may return ErrWait, and are then called again with the same Call.
//
// A wait that may never end must be interruptible: that is also how a revoke wakes it.
//
// A File may also be Sized, a Mapper, a Poller, Buffered, an Awaiter, Framed, a Locker, an Excluder, a WriteEnder,
// a ReadEnder, Sided, a Stream or Portable. For anything else, write an Operation.
type File interface {
	// Read returns at most size bytes, and none at the end of the file. They are not copied, and must
	// stay as they are for the rest of the step. size is 1 to MaxTransfer, or 0 for one that is Unmoved.
	Read(t *node.Task, c *Call, size int) ([]byte, error)
	// Write takes some of data, which it must copy, and says how much: at least a byte, or an error.
	// It is then called for the rest, with a fresh Call. data has 1 to MaxTransfer bytes, and is all
	// that the guest wrote unless it has MaxTransfer.
	Write(t *node.Task, c *Call, data []byte) (int, error)
	Stat(t *node.Task, c *Call) (abi.Stat, error)
	// Close is called when the last reference has gone and no call is in progress. The guest's close
	// or exit waits for it. It may not Fetch, and returns nil or ErrWait.
	Close(t *node.Task, c *Call) error
}

// MaxTransfer is the most that one Read or Write moves. It is more than any datagram.
const MaxTransfer = 256 << 10

// A Call is one call of a File's method, from step to step.
type Call struct {
	// Flags are the description's status flags, such as O_NONBLOCK and O_APPEND.
	Flags uint32
	// Offset is where a Sized file is to read or write. A Write that appends sets it to where the data
	// went. The File does not move it on.
	Offset int64
	// AtRootOffset says that Offset is that of the root description, and will move on: see HostShared.
	AtRootOffset bool
	// Spliced tells a stream to take what fits of a write, and not to wait for room.
	Spliced bool
	// Packets are the parts of such a write that were packets in the pipe that they come from.
	Packets []Span
	// Continues tells a stream that the guest's call has written some already, and so cannot report an error.
	Continues bool
	// Faults says that the guest's buffer has a bad address, at the latest where this read or write ends.
	Faults bool
	// Hold tells an Awaiter to hold the bytes that it gives, if it could take them back (hold.go).
	Hold bool
	// Tentative tells a stream that a splice reads it, and may put the bytes back.
	Tentative Tentative
	// ForCopy tells Stat that it is a StatForCopy.
	ForCopy bool
	// Limit bounds a write to a regular file.
	Limit SizeLimit
	// Series is for an Excluder.
	Series Series
	// Version is for a Read to set, if it is one of a series and others can change the file.
	Version *Version
	// Caller is who reads or writes. It is zero for the kernel itself.
	Caller Caller
	// These tell Map that the mapping is MAP_SHARED, and that it is so and is writable or could be made so.
	Shared, MayStore bool
	// Library tells Map that a dynamic linker makes it, for which the file is not to change (MAP_DENYWRITE).
	Library bool

	// Ask and State are the File's to use. State holds a registered type.
	Ask   node.Ask
	State any
}

// A Tentative says what a splice does with the bytes that it reads. It is zero for any other read.
type Tentative uint8

// A file takes all of them, unless it fails. A stream takes what fits. Those that tee has Copied are all put back.
const (
	MovedToFile Tentative = iota + 1
	MovedToStream
	Copied
)

// A Span is a part of some bytes.
type Span struct{ Start, End int }

// A SizeLimit is RLIMIT_FSIZE. The zero SizeLimit is none.
type SizeLimit struct{ plusOne uint64 }

// LimitSize returns the SizeLimit of so many bytes, or of RLIM_INFINITY.
func LimitSize(bytes uint64) SizeLimit { return SizeLimit{bytes + 1} }

// Bytes is the greatest length that may be given to a file.
func (l SizeLimit) Bytes() int64 { return int64(min(l.plusOne-1, math.MaxInt64)) }

// ErrOverLimit is EFBIG, of the kind for which the caller gets SIGXFSZ.
const ErrOverLimit = overLimit(0)

type overLimit uint8

func (overLimit) Error() string { return "the file would be larger than its writer's limit" }

// Caller is what a file needs to know of the thread that makes a call.
type Caller struct {
	PID, TID, Group, Session int32
	// Terminal is the controlling terminal that it was last given, and may have lost since.
	Terminal node.Name
	// Deaf are those of SIGTTIN and SIGTTOU that it blocks or ignores.
	Deaf abi.SigSet
	// Credentials are set for every file, and the rest only for one that may be a terminal or a socket.
	Credentials *cred.Credentials
}

// Nonblocking reports whether the call must return EAGAIN rather than wait for the guest.
func (c *Call) Nonblocking() bool { return c.Flags&abi.O_NONBLOCK != 0 || c.Spliced }

// Sized is a File that has positions: a regular file, a directory, /dev/null. On the others, lseek
// and pread fail with ESPIPE.
type Sized interface {
	Size(t *node.Task, c *Call) (int64, error)
}

// Sparse is a Sized file that knows where its holes are.
type Sparse interface {
	// SeekHole returns the next offset that is in a hole, or that is not, or ENXIO.
	SeekHole(t *node.Task, c *Call, offset int64, hole bool) (int64, error)
}

// Endless is a Sized file that is the same everywhere, such as /dev/zero. Any lseek of it succeeds, and gives 0.
type Endless interface {
	Endless()
}

// Unmoved is a File that is not Sized, and of which any lseek gives 0 all the same, such as an eventfd.
type Unmoved interface {
	Unmoved()
}

// Distant is a Sized file whose bytes come from outside the chip, so that a Read may wait for ever.
type Distant interface {
	Distant()
}

// HostShared is a Distant file whose root description shares its offset with programs on the host.
type HostShared interface {
	// SeekOnHost is one lseek there. Asking for the offset and then setting it would take back what others had done between.
	SeekOnHost(t *node.Task, c *Call, offset int64, whence int) (int64, error)
}

// LazilyShared is a HostShared file that goes on while the host is out of reach. A call that cannot wait moves its offset on the chip.
type LazilyShared interface {
	// OffsetMoved tells of that.
	OffsetMoved(n *node.Node, offset int64)
}

// Directory is a File that refuses even a read of no bytes, with EISDIR.
type Directory interface {
	Directory()
}

// A Mapper is a File whose root has the right to map.
type Mapper interface {
	// Map sets the Content or the Object of a Source, or its Path for an empty file, or none of them for
	// zeros. It may set Denied.
	Map(t *node.Task, c *Call) (vm.Source, error)
}

// A Namer is a stream that may have a name in the tree.
type Namer interface{ Named() bool }

// A Poller is a File that is not always ready. Its readiness is known at its home, so make the root
// on the kernel that has the buffer.
type Poller interface {
	// Poll never waits. It tells how things are now, and arranges with Queue.Wait or Task.WakeAt for t
	// to be woken when they change.
	Poll(t *node.Task) Readiness
}

// A Fetcher is a Poller that takes input from outside the chip when it is polled, and cannot give that back.
type Fetcher interface {
	// Glance is Poll, and takes none. It is for a caller who neither asks for input nor waits.
	Glance(t *node.Task) Readiness
}

// A Relay is a Poller of whose readiness a part may be known only on other kernels.
type Relay interface {
	// Parts returns some events, and the parts that tell them in the file's place. It returns no event while the
	// file's own Poll tells all.
	Parts(n *node.Node, w Waiter) (events uint32, parts []Part)
}

// A Herald is a Relay whose news is told only once.
type Herald interface {
	// Told says what a wait has ended with.
	Told(Readiness)
}

// A Part is polled at its Home. Its Poller is a comparable value of a registered type.
type Part struct {
	Home   node.ID
	Poller Poller
	// Counts are the bits of the file's Arrivals that this part tells.
	Counts uint64
}

// A Waiter is the thread that polls. Neither it nor its process moves meanwhile.
type Waiter struct {
	PID, TID int32
	// Kernel is where the thread is, and Home is its process's.
	Kernel, Home node.ID
}

// Readiness is what a Poller tells.
type Readiness struct {
	// Events are POLLIN, POLLOUT, POLLHUP and so on. POLLRDNORM and POLLWRNORM are implied.
	Events uint32
	// Arrivals must change whenever data or a connection arrives, and Departures whenever room is made
	// for writing. They are the edges of edge-triggered epoll.
	Arrivals, Departures uint64
	// Onsets order the events of an epoll.
	Onsets Onsets
}

// Buffered is a File that is not Sized and answers FIONREAD.
type Buffered interface {
	Unread() (int, error)
}

// BufferedOutside is the same for one that must ask its host.
type BufferedOutside interface {
	UnreadOutside(t *node.Task, c *Call) (int, error)
}

// Awaiter is a File that is not Sized, and keeps its data when a read has a bad buffer. It waits as Read does
// without taking anything.
type Awaiter interface {
	// Await reports whether Read would have returned a byte.
	Await(t *node.Task, c *Call) (bool, error)
	// PutBack has the next Read begin with bytes that the last has taken. It may return ErrWait, but not
	// just after Release.
	PutBack(t *node.Task, data []byte) error
	// Holding follows a Read that gave bytes, and reports whether it holds them. They then count as unread, and
	// other reads wait, until Release.
	Holding() bool
	Release(n *node.Node)
}

// Framed is a File that carries messages, and so has a use for a write of no bytes.
type Framed interface {
	WriteEmpty(t *node.Task, c *Call) error
}

// Blind is a File that answers some writes without a look at their bytes. So it does if there are none, or they are at a bad address.
type Blind interface {
	// WriteUnseen returns EFAULT if it needs the bytes.
	WriteUnseen(size int) (int, error)
}

// A WriteEnder is a File that wants to know when it is still open, but through no capability that may write.
type WriteEnder interface {
	EndWriting(n *node.Node)
}

// A ReadEnder is the same for reading.
type ReadEnder interface {
	EndReading(n *node.Node)
}

// Sided is a Poller that each member of a family sees in its own way, and whose opens may wait: a FIFO.
type Sided interface {
	// Reopen admits an open of /proc/PID/fd/N with the flags in c, and returns the new description's Since. It may return ErrWait.
	Reopen(t *node.Task, c *Call) (since int, err error)
	// Side returns the Poller of one description.
	Side(d *Description) Poller
}

// Portable is a File, never a Poller, that can move with a process which alone has it open.
type Portable interface {
	// Pack ends the File here, in place of Close. Or it returns nil, and the File stays as it is.
	Pack(n *node.Node) Luggage
}

// Luggage is a File on its way to a new home: plain data, of a registered type.
type Luggage interface {
	Unpack(n *node.Node) File
}

// Inert can be embedded in a File, for the methods that it has no use for.
type Inert struct{}

// Read fails with EINVAL.
func (Inert) Read(*node.Task, *Call, int) ([]byte, error) { return nil, abi.EINVAL }

// Write fails with EINVAL.
func (Inert) Write(*node.Task, *Call, []byte) (int, error) { return 0, abi.EINVAL }

// Stat describes a file of no kind, as an eventfd is.
func (Inert) Stat(*node.Task, *Call) (abi.Stat, error) { return abi.Stat{Mode: 0o600, Nlink: 1}, nil }

// Close does nothing.
func (Inert) Close(*node.Task, *Call) error { return nil }

// Notifier is Inert for the files that only tell of events, as an eventfd or an epoll does.
type Notifier struct{ Inert }

// Unmoved implements Unmoved.
func (Notifier) Unmoved() {}

// WriteUnseen implements Blind.
func (Notifier) WriteUnseen(int) (int, error) { return 0, abi.EINVAL }
