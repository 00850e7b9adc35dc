package foldermsg

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

func init() {
	codec.Register(Serve{}, Standby{}, Serving{}, Idle{}, AskDate{}, Date{}, Shifted{}, Ping{}, Receiving{}, Dismissed{}, List{}, Listing{}, Fetch{}, Fetched{},
		Lock{}, Locked{}, Check{}, Checked{}, Hold{}, Held{}, Locate{}, Located{}, Written{}, CopiedUp{}, Probe{}, Probed{}, Kept{}, Restless{}, ServedElsewhere{},
		AskIfWanted{}, Wanted{}, AskIfKept{}, StillKept{})
}

// An Account names one user, with one set of groups, on one machine. It is a hash of those.
// A chip that has only one client may be given 0, whose gateway is kernel 0.
type Account uint64

// Gateway is the kernel that the account's servers attach to.
func (a Account) Gateway(kernels int) int { return int(a % Account(kernels)) }

// A FileID names a file on its machine. The zero FileID names none.
type FileID struct {
	Device, Inode uint64
	// Birth tells apart the files that have had one number, where the file system can.
	Birth int64
}

// A Folder names a directory of the host's, as one account has it. It is only a name: the server of a job whose folder
// has been moved or copied gives the Folder that the job was started with.
type Folder struct {
	Account Account
	Top     FileID
	// Sparse says that its names are asked for one by one. Such a folder is the only one of its Account.
	Sparse bool
}

// A Version tells one state of a file from another. Kernels only compare it. The zero Version is none that the host has had.
type Version struct{ Size, Mtime, Ctime int64 }

// A Stat describes a file of the host's.
type Stat struct {
	ID      FileID
	Version Version
	Silence Silence
	// Mode has the type too.
	Mode, Links               uint32
	Size, Atime, Mtime, Ctime int64
	Far                       abi.FarTimes
	// Shift has been taken off the host's Mtime.
	Shift Shift
	// Denied is made of those of R_OK, W_OK and X_OK that the host refuses the account, and may have Immutable.
	Denied uint8
	// ReadOnly says that W_OK is denied because the file system is read-only. A regular file has that among its Traits instead.
	ReadOnly bool
	// Traits are those of the name by which a regular file was found.
	Traits Traits
	// Device is the one that guests are shown, or 0 for the folder's. It is not that of the ID in a copy of the folder.
	Device uint64
	// Rdev is the number of a device's node.
	Rdev uint64
	// Foreign says that the account may not set its mode or its times.
	Foreign bool
	// Target is where a symbolic link points.
	Target string
	// Xattrs are those in the namespace "user".
	Xattrs image.Xattrs
	// Content names the bytes of a regular file in this Version. It is zero if it is empty, or they have not been fetched.
	Content image.Hash
	Pack    Pack
	// Holes is how many whole blocks of a regular file take no room. If any do, Gaps says where Content has only zeros.
	Holes int64
	Gaps  Gaps
}

// A Silence says that a server has made up a Version, for a change that has left the host's alone. Each server counts those by itself,
// so the chip may have the same from another.
type Silence uint8

const (
	// MadeUp says no more than that.
	MadeUp Silence = iota + 1
	// OtherBytes says too that the server vouches for no bytes which the chip has.
	OtherBytes
)

// Traits belong to one name of a file, and its other names may have others.
type Traits uint8

const (
	// OnReadOnly and OnNoExec are the flags of the name's mount.
	OnReadOnly Traits = abi.MS_RDONLY
	OnNoExec   Traits = abi.MS_NOEXEC
	// Layered says that a change by this name may part the file from its other names, as in a lower layer of overlayfs.
	Layered Traits = 1 << 7
	// Apart says that Linux has an inode for this Layered name alone, although others show the same ID. So must the chip.
	Apart Traits = 1 << 6
)

// MountFlags are those that mount(2) would have.
func (t Traits) MountFlags() uint32 { return uint32(t & (OnReadOnly | OnNoExec)) }

// Immutable says that W_OK is denied by chattr +i, which forbids every other change too.
const Immutable = 1 << 3

// A Pack goes with a Content. Unless it is zero, the store does not have those bytes by their own name, but within another file.
type Pack struct {
	Name       image.Hash
	Page, Size uint32
}

// Offset is where they begin. Only zeros follow them in their last page.
func (p Pack) Offset() int64 { return int64(p.Page) * image.PageSize }

// Serve offers to serve a folder. It is the first message of its attachment.
type Serve struct {
	Folder Folder
	// Privileged says that modes do not bind the account.
	Privileged bool
	// Bound says that only a chmod gets it past the mode of the account's own files. It is then told of every file's Writing, as of a program's.
	Bound bool
	// Lingers says that it stays when its clients have gone, and that another takes its place if it dies.
	Lingers bool
	// Keeps says that what it holds may outlast it: see KeptOpen.
	Keeps bool
	// Ledgers is the directory in which it records the changes that it makes, or zero.
	Ledgers FileID
	// Top is the directory that it has. StandsIn says that the Folder was named for another, or by another user or machine.
	Top      FileID
	StandsIn bool
}

// Standby says that another server has the folder for now.
type Standby struct{}

// ServedElsewhere may follow it, again and again. It says that the other server lives, and has another Top.
type ServedElsewhere struct{}

// Serving makes its receiver the folder's server.
type Serving struct {
	// Journal is random, and names the sequence in which the changes are numbered. Term counts its servers.
	Journal, Term uint64
	// SameLedgers is how many of the servers just before this one are known to have had its Ledgers.
	SameLedgers uint64
	// Changes up to Synced are done with. Those up to Sent may have reached an earlier server, and no later one has.
	Synced, Sent uint64
	// Date is by the guests' clock.
	Date int64
	// Times is the last that a server has sent. Latest and KeepShift are as in a Date, and the latter says that that server had the same clock.
	Times     Timeline
	Latest    []Timeline
	KeepShift bool
}

// A Shift is how much later a file's times are on the host than on the chip, in nanoseconds.
type Shift int64

// A Timeline has the Shift of each time, so that a new one leaves the older times alone.
type Timeline struct {
	// Shift is that of the times after the last of the Seams, which are in order.
	Shift Shift
	Seams []Seam
	// Since is the chip's date when the clocks were first compared, or 0 if they have yet to be.
	Since int64
	// Clock, unless it is 0, says that it is for all the folders that the Account has under that clock. Hosts that share a machine each have one.
	Clock uint32
}

// A Seam is a stretch of the chip's time in which the Shift rises evenly, by so much in all.
type Seam struct {
	From, To int64
	Rise     Shift
}

// Shifted says that a server has gone over to another Timeline than the one in Serving, or in its last Shifted.
type Shifted struct{ To Timeline }

// AskDate asks for Date. A server may send it at any time after Serve.
type AskDate struct {
	// ToCompare asks for the latest date of any kernel, as Serving has.
	ToCompare bool
}

// Date is by the guests' clock.
type Date struct {
	Now int64
	// Mounts is how many the gateway has, of all jobs and folders.
	Mounts int
	// KeepShift says that a job has the folder. The Shift must not rise then, since
	// a source would seem older than a target whose time the job has read already.
	KeepShift bool
	// Latest has the last for each Clock. A new Shift goes on from that, so that the times of two folders stay in order.
	Latest []Timeline
}

// AskIfWanted follows the end of a job. It is answered with Wanted if another has the folder, or a process that one has left, and otherwise Idle comes or has come.
type AskIfWanted struct{}

// Wanted says that no Idle is about to come.
type Wanted struct{}

// Ping is sent back at once, whatever the server is busy with.
type Ping struct{}

// Receiving says that bytes of the gateway's messages have just come. It shows life while Pings are queued behind those.
type Receiving struct{}

// Dismissed says that the server has been silent for seconds, and counts as detached. It may serve again on a new attachment.
type Dismissed struct{}

// Idle says that no job has the folder, and that all its changes are synced. If the server detaches while that is so, the chip
// forgets the folder and its Journal, unless another is standing by.
type Idle struct {
	// InUse says that a process which has outlived its job may use it. The server then goes on as for a job, but for Guard and Retain.
	// Another Idle follows when none may.
	InUse bool
}

// List asks for a directory. Its answer has ESTALE if Path does not lead to Dir.
type List struct {
	Question uint64
	// Dir is not checked if Path is ".".
	Dir  FileID
	Path string
	// Whole asks for every name, whatever the chip has been told before.
	Whole bool
	// Names, if there are any, are all that need be looked at. Each must be in the answer, among Entries or Gone.
	Names []string
	// Unclosed are those of its files whose close the chip awaits. A server that knows nothing of that tells how each stands.
	Unclosed []FileID
}

// An Entry is a name in a directory.
type Entry struct {
	Name string
	Stat Stat
}

// MostEntries is how many Entries, and how many names that are Gone, one Listing may have.
const MostEntries = 4096

// A Listing tells of a directory.
type Listing struct {
	// Question is 0 if it was not asked for.
	Question uint64
	// Dir is Folder.Top for the top.
	Dir FileID
	// Errno says why it could not be listed. Nothing else then counts.
	Errno abi.Errno
	// Stat is the directory's own.
	Stat Stat
	// Whole says that the directory has no other names than Entries. Otherwise the others are as the chip was last told.
	Whole   bool
	Entries []Entry // sorted by name
	Gone    []string
	// Folds says that the host takes no notice of the case of its names. Entries has each as the host lists it.
	Folds bool
	// Stories has those of its names that the server has seen removed, moved or written.
	Stories map[string]Story
	// More says that the next message is a Listing with more Entries or Gone of this one.
	More bool
	// WithNext says that no guest may use a name of this directory until the next Listing has been taken in too. Neither was asked for.
	WithNext bool
}

// A Story says how a name has come to differ. It serves only for the events of guests' watches.
type Story uint16

const (
	// MovedOut and Removed say how it has lost the file that it had.
	MovedOut Story = 1 << iota
	Removed
	// MovedIn says that a rename has brought the one that it has.
	MovedIn
	// WrittenThere says that a file has been written by this name, which therefore is no mere link.
	WrittenThere
	// Modified and Touched say that Linux has reported a change of its bytes, and of its attributes.
	Modified
	Touched
	// Closed says that a writer has closed it, and Unclosed that one may yet. The name is then reported again, changed or not.
	Closed
	Unclosed
	// LeftClosed says that a writer had just closed the file that it has lost.
	LeftClosed
)

// Restless comes unasked, and replaces the last. The chip may lack changes of these directories and held files, and what follows
// may show later ones. So each call that uses such a file, or a name of such a directory, must wait for a Check or a Read of its own.
type Restless struct{ Dirs []FileID }

// Fetch asks for the bytes of a regular file, in whatever version it has now.
type Fetch struct {
	Question uint64
	File     Target
	// Walks says that a job is going from directory to directory.
	Walks bool
}

// Fetched answers Fetch. Errno is ESTALE if the file is not to be found.
type Fetched struct {
	Question uint64
	Errno    abi.Errno
	// Note may explain the Errno to the user. It goes by way of the chip, so that it cannot come after the job's end.
	Note string
	// Setback, if it is set, says that the Errno is not the file's, and must reach no guest.
	Setback Setback
	// Stat has the Content, and its Size.
	Stat Stat
}

// A Setback is why the store could not take a sound file.
type Setback uint8

const (
	// NotNow is for a disk that has failed or has been filled.
	NotNow Setback = iota + 1
	// NoRoom is for a file that may never fit.
	NoRoom
)

// Hold has the server keep a descriptor of each file or directory that guests have Open, until it is Closed.
type Hold struct {
	Question uint64
	Open     []Target
	Closed   []Handle
	// Mapped are those of Open that guests have mapped. Their Entries have Content, unless that is large.
	Mapped []Handle
	// Watched have guests' watches until they are Unwatched. Their descriptors serve only for Locate and Written, and only while there is room.
	Watched   []Target
	Unwatched []Handle
	// Relocked ends the locks that were Kept, and that no Lock has named since.
	Relocked bool
	// Retain comes last, after the end of what was retained and is Dropped.
	Retain  Retain
	Dropped []Handle
}

// Retain offers some files of a directory, which guests may then open with no word. Until it is Dropped, or the folder is Idle, the server
// keeps a descriptor of each that it takes, finds it by that for any question, and says when it is Restless.
type Retain struct {
	Dir   FileID
	Path  string
	Files []Offered
}

// An Offered is a directory, or a regular file whose bytes the chip has.
type Offered struct {
	Name   string
	Handle Handle
	ID     FileID
}

// Held answers Hold.
type Held struct {
	Question uint64
	Unheld   []Unheld
	// MayLinger says that the server can afford to hear late when those of Open are closed.
	MayLinger bool
	// Retained are those that it has taken of an offer. Full says that it would have taken more, if it had had the descriptors.
	Retained []Handle
	Full     bool
}

// An Unheld is one of Open that the server has no descriptor of. Errno is ESTALE if its Path leads to another file, or to none.
type Unheld struct {
	File  Handle
	Errno abi.Errno
}

// Locate asks what has become of a file that is held or Watched. Nothing is searched for.
type Locate struct {
	Question uint64
	File     Handle
}

// Located answers Locate. Errno is ESTALE if the server has no descriptor of the file.
type Located struct {
	Question uint64
	Errno    abi.Errno
	// Path is empty if it is no longer in the folder.
	Path string
	Stat Stat
}

// CopiedUp comes unasked, when overlayfs has given a held file another ID, and before any Listing that shows that.
type CopiedUp struct {
	// ByName says that a Probe has parted one name of it instead, which another folder's server may hold. That counts if the chip has no other.
	ByName bool
	File   Handle
	ID     FileID
	Device uint64 // as in a Stat
}

// Written comes unasked, when a file that is held has changed or has other users, and no Listing tells of it.
type Written struct {
	// Silent says that its bytes have changed, and its times have not.
	Silent bool
	File   Handle
	Stat   Stat
	Users  Users
	// InFolder says that it has a name in the folder, of which the chip has not been told.
	InFolder bool
	// OnlyWatched says that it is not held, but Watched, and that a Locate has found no path to it.
	OnlyWatched bool
}

// Users says whether programs on the host use a file that has lost its last name.
type Users uint8

const (
	// UnknownUsers is for a file of which none was found, though Linux cannot rule them out.
	UnknownUsers Users = iota
	// NoUsers is final, since no path leads to the file.
	NoUsers
	// SomeUsers may yet close it.
	SomeUsers
)

// Probe asks whether the host is running a program that a guest is about to write.
type Probe struct {
	Question uint64
	File     Target
	// Parts asks instead that a Layered name be readied for a change. Errno is then ESTALE if it stands for another file.
	Parts bool
	// Spellings, if set, asks instead whether the host takes two names in the directory File for one. Errno is ENOENT if not.
	Spellings [2]string
}

// Probed answers Probe. Errno is ETXTBSY if it is.
type Probed struct {
	Question uint64
	Errno    abi.Errno
}

// A Range is a record lock. Last is math.MaxInt64 if it has no end.
type Range struct {
	Type        int16 // abi.F_RDLCK or abi.F_WRLCK
	First, Last int64
}

// Lock gives all the locks that the server is to hold on a file from now on, through one open file of its own. It never waits.
// At most one of them is new or stronger, unless the server has just come. If one cannot be had, the server keeps what it held.
type Lock struct {
	Question uint64
	File     Target
	// Flock is abi.F_RDLCK, abi.F_WRLCK or abi.F_UNLCK.
	Flock int16
	// Ranges are in order, and do not overlap.
	Ranges []Range
	// Test only asks whether the one Range could be had, as F_OFD_GETLK does.
	Test bool
	// Stuck says that a process has waited a while for the new Range, and asks for an Awaited.
	Stuck bool
}

// An Awaited is a record lock that a program of the host's waits for, and that a job's is in the way of.
type Awaited struct {
	File  Handle
	Range Range
}

// Locked answers Lock. Errno is EAGAIN if a program of the host's is in the way, and ESTALE as in Fetched.
type Locked struct {
	Question uint64
	Errno    abi.Errno
	// Obstacle is what a Test has found in the way.
	Obstacle Range
	// Awaited, unless it is zero, is what the program that is in the way waits for, itself or through others.
	Awaited Awaited
}

// Kept is the first thing that a server says after Serving, if it has an earlier term's locks.
type Kept struct{ Files []KeptFile }

// A KeptFile has been locked with no break Since some time in a term.
type KeptFile struct {
	File  Handle
	Since uint64
}

// AskIfKept is the only message of an attachment, from the process that keeps a lost server's locks or files. Ledgers are as in that one's Serve.
type AskIfKept struct {
	Journal uint64
	Ledgers FileID
	// OfFiles says that it keeps the files that are held, and not the locks.
	OfFiles bool
}

// StillKept answers it.
type StillKept struct{ Wanted bool }

// Check asks for all that the host has changed until now.
type Check struct {
	Question uint64
	// Names, in a Sparse folder, are looked at again whatever their watches say.
	Names []Name
	// Brief asks only for what the server has been notified of.
	Brief bool
	// Starts says that it is the first of a job.
	Starts bool
}

// A Name is an entry of a directory.
type Name struct {
	Dir  FileID
	Name string
}

// Checked follows the Listings that a Check has led to.
type Checked struct {
	Question uint64
	// Errno says why the folder cannot be used.
	Errno abi.Errno
	Top   Stat
	Space Space
}

// Space is what statfs says of the folder, in bytes and in files.
type Space struct{ Size, Free, Available, Files, FreeFiles uint64 }
