package caps

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(Cap{}, Ticket{}, abi.Stat{}) }

// Rights are what a capability allows, numbered as in guest/rookery.h.
type Rights uint8

// The rights.
const (
	MayRead Rights = 1 << iota
	MayWrite
	MayMap
	MayDerive
	AllRights = MayRead | MayWrite | MayMap | MayDerive
)

// Has reports whether r includes all of other.
func (r Rights) Has(other Rights) bool { return r&other == other }

// AccessRights are the rights to read and write that flags of open ask for.
func AccessRights(flags uint32) Rights {
	if flags&abi.O_PATH != 0 {
		return 0
	}
	return [...]Rights{MayRead, MayWrite, MayRead | MayWrite, 0}[flags&abi.O_ACCMODE]
}

// A Cap names a capability, and tells what never changes about it. The zero Cap names none.
type Cap struct {
	Home   node.ID
	Rights Rights
	// Derived is false for a root, which nothing can revoke.
	Derived bool
	// Reopened says that it was derived by opens of /proc/PID/fd/N alone, with no cap_derive between it and its root.
	Reopened bool
	// PathOnly is O_PATH: it names a file, and does not open it. If it was opened from another, it is Dormant with what that offered.
	PathOnly bool
	Dormant  Rights
	// Named is set for a stream that has a name in the tree, and so may be watched: a FIFO.
	Named bool
	// Roams is set if its description may be kept away from its home: see lodge.go.
	Roams  bool
	Serial uint64
}

// Lent reports whether cap_derive has made it, or one of its ancestors. Nothing that would outlive a revoke may be made from it.
func (c Cap) Lent() bool { return c.Derived && !c.Reopened }

// Offers returns the rights that an open of its /proc/PID/fd/N can get.
func (c Cap) Offers() Rights { return c.Rights | c.Dormant }

// A Description is a capability at its home: an open file description.
type Description struct {
	Cap Cap
	// Offset is the position in a Sized file. An Operation that may wait between reading and moving
	// it holds Position meanwhile.
	Offset   int64
	Position coherence.Line
	// Flags are the status flags. The access mode is in Cap.Rights, unless a File puts a narrower one here, and enforces that.
	Flags uint32
	// WriteHint is that of F_SET_RW_HINT, for a file with no inode that could keep it.
	WriteHint uint8
	// Async is nil until a guest has said something about signal-driven I/O.
	Async *Async
	// Since is for a Sided file, which notes there how things were at the open. A child begins with its parent's.
	Since int

	object *object // nil once it is closed or revoked, and while it is away

	// While it is away, all but the count of its references is lodged with the keeper.
	away   bool
	keeper node.ID
	// farUser has derived it, if it was madeAfar, or is the last kernel that has asked to be told of its revoke, if it was usedAfar.
	madeAfar, usedAfar bool
	farUser            node.ID

	references int          // held on this kernel
	exported   ledger       // held elsewhere, or on their way
	calls      []*node.Task // Operations that are waiting
	holder     *node.Task   // stands among them for a hold: see hold.go
	changed    node.Queue   // woken when it is revoked or closed, and when a call of a revoked one ends

	first, last place       // in the family
	grants      node.Set    // kernels on which it has been used for a mapping
	revoked     *revocation // what destroyed it
	locker      Locker      // its File, if that is one, for when it is closed after a revoke
	lockName    node.Name   // zero until a lock is asked for through it
}

// Async says who is signalled, and how, when a description that has O_ASYNC becomes ready. Package proc does that.
type Async struct {
	Owner abi.Owner
	// By has chosen the Owner, and must be allowed to signal it.
	By *cred.Credentials
	// Signal is 0 for a SIGIO that tells no more. Any other tells of the descriptor FD.
	Signal abi.Signal
	FD     int32
	// Seen is how the file was when Watcher last looked.
	Seen    Readiness
	Watcher *node.Task
}

// SignalUrgent tells the owner of a description, which has an Async, of out-of-band data. Package proc sets it.
var SignalUrgent func(*node.Node, *Description)

// An object is what the capabilities of one family share.
type object struct {
	file    File
	path    string
	open    int // capabilities that are neither closed nor revoked
	readers int // those of them that may read
	writers int // and that may write
	family  family
	party   *party // if the file is a Roamer
}

// File is what the capability opens.
func (d *Description) File() File { return d.object.file }

// Wrap gives the family a File that passes on to its present one the calls that are in progress. It must not be one that roams.
func (d *Description) Wrap(file File) {
	if d.object.party != nil {
		panic("caps: a file that roams is being wrapped")
	}
	d.object.file = file
}

// Poller returns what tells the readiness of this description, or nil if its File is always ready.
func (d *Description) Poller() Poller {
	if file, ok := d.File().(Sided); ok {
		return file.Side(d)
	}
	file, _ := d.File().(Poller)
	return file
}

// Path is what /proc/PID/fd shows.
func (d *Description) Path() string { return d.object.path }

// Call starts a call of one of the File's methods.
func (d *Description) Call() Call { return Call{Flags: d.Flags, Offset: d.Offset} }

// state is this package's part of a kernel.
type state struct {
	descriptions register
	lodged       map[Cap]*Description // homed elsewhere, and kept here
	guesses      map[Cap]node.ID      // where others are lodged
	holdings     map[Cap]*holding     // homed elsewhere, and referred to here
	granted      map[Cap]bool         // homed elsewhere, and usable here for mappings
	tables       map[node.Name]*Table // that have a name: homed or attached here
	lenders      map[Cap]Stream       // homed here, with bytes on loan: see readahead.go
	borrowers    map[Cap]borrower     // homed elsewhere
	relaying     map[Cap]int          // counts the borrowingReads that have been passed on, and have no answer yet
	inflows      map[Cap]*inflow      // likewise: see advance.go
	guards       map[node.Name]*Guard // of calls that are made here
	questions    questions            // see reply.go
	curiosity    int                  // see revoked.go
	extraSlots   int                  // see quota.go
	reserved     int                  // likewise
	finished     *revocation          // stands for every revoke that had nothing to wait for
	spare        *Description         `codec:"-"` // one that has ended, whose memory is still in the processor's caches
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{
		descriptions: register{older: map[uint64]*Description{}}, holdings: map[Cap]*holding{},
		granted: map[Cap]bool{}, tables: map[node.Name]*Table{}, finished: &revocation{finished: true},
		lenders: map[Cap]Stream{}, borrowers: map[Cap]borrower{}, relaying: map[Cap]int{}, guards: map[node.Name]*Guard{},
		lodged: map[Cap]*Description{}, guesses: map[Cap]node.ID{}, inflows: map[Cap]*inflow{},
	}
})

// Leftovers counts what a kernel still keeps for this package, which is nothing once every process
// has ended.
func Leftovers(n *node.Node) int {
	s := part.Of(n)
	return s.descriptions.count() + len(s.lodged) + len(s.holdings) + len(s.granted) + len(s.tables) + len(s.lenders) + len(s.borrowers) + len(s.relaying) + len(s.inflows) + len(s.guards) + s.extraSlots + s.reserved
}

// openOnly are the flags of open that say nothing about the description.
const openOnly = abi.O_ACCMODE | abi.O_CREAT | abi.O_EXCL | abi.O_NOCTTY | abi.O_TRUNC | abi.O_CLOEXEC

// NewRoot makes a root capability for a File that was opened with these flags, homed on n, and
// returns its one reference. path is what /proc/PID/fd shows.
func NewRoot(n *node.Node, file File, flags uint32, path string) Ticket {
	rights := AccessRights(flags) | MayDerive
	if _, ok := file.(Mapper); ok && flags&abi.O_PATH == 0 {
		rights |= MayMap
	}
	stream, ok := file.(Namer)
	return newDescription(n, &object{file: file, path: path}, Cap{Rights: rights, Named: ok && stream.Named()}, flags).Share()
}

func newDescription(n *node.Node, o *object, c Cap, flags uint32) *Description {
	c.PathOnly = flags&abi.O_PATH != 0
	s := part.Of(n)
	d := s.spare
	if d == nil {
		d = new(Description)
	}
	*d, s.spare = Description{Cap: c, Flags: flags &^ openOnly, object: o}, nil
	if o.open++; o.party != nil {
		o.party.busy++
	}
	if c.Rights.Has(MayRead) {
		o.readers++
	}
	if c.Rights.Has(MayWrite) {
		o.writers++
	}
	d.christen(n)
	return d
}

// christen makes n the description's home.
func (d *Description) christen(n *node.Node) {
	d.Cap.Home, d.Cap.Serial = n.ID, n.NewName().Serial
	part.Of(n).descriptions.add(d)
}

// Find returns the description of a capability that is kept on n, if it can be used. The error is
// EBADF, EKEYREVOKED or ErrElsewhere.
func Find(n *node.Node, c Cap) (*Description, error) {
	if c.Home != n.ID {
		if d := part.Of(n).lodged[c]; d != nil {
			return d, nil
		}
		return nil, ErrElsewhere
	}
	d := part.Of(n).descriptions.find(c.Serial)
	switch {
	case d == nil:
		return nil, abi.EBADF
	case d.away:
		return nil, ErrElsewhere
	case d.revoked != nil:
		return nil, abi.EKEYREVOKED
	}
	return d, nil
}

// Watch has t woken when the capability is revoked or closed, or its description leaves.
func (d *Description) Watch(t *node.Task) { _ = d.changed.Wait(t) }
