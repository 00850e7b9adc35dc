package message

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
)

func init() { codec.Register(InspectOutput{}, OutputState{}, Unwritable{}) }

// An OutputFile describes a stdout or stderr that is a regular file, as the job's first client found it.
type OutputFile struct {
	Offset, Size, Mtime int64
	Permissions         uint32
	// Syncs says that it has O_DSYNC.
	Appends, Readable, Syncs bool
	// MayRead says that the client's user could open it for reading.
	MayRead bool
	FileName
	// IsStdin says that stdin is the same file, and MovesStdin that it is the same open description too.
	IsStdin, MovesStdin bool
	// Foreign says that it is another user's, so that its mode and times cannot be set.
	Foreign bool
}

// An Edit has Data do something else to an OutputFile than a plain write does. Edits are a part of their stream, so they
// come once and in order with it. One that writes nothing takes up one byte of the stream, which has no meaning.
type Edit struct {
	Kind EditKind
	// Whence may be SEEK_CUR or SEEK_END, for a Seek. The job's own description then moves by Length from there, since other
	// commands share it. Any other file follows the job to Position.
	Whence           uint8
	Position, Length int64
}

// EditKind says what an Edit does.
type EditKind uint8

// The kinds of Edit. Only NoEdit, AppendAndMove and Seek move the file's offset.
const (
	NoEdit        EditKind = iota
	WriteAt                // writes at Position
	AppendAndMove          // writes at the end, and leaves the offset there
	Append                 // writes at the end
	Seek                   // to Position
	Truncate               // to Position
	Allocate               // Length bytes from Position on, and lengthens the file to hold them
	Reserve                // the same, and leaves its length alone
	PunchHole              // turns Length bytes from Position on into zeros
	Sync                   // saves the file on its disk
	SetMode                // to the permissions in Position
	SetAtime               // to the nanoseconds in Position
	SetMtime               // likewise
)

// KeepsBytes reports whether the file's bytes, length and offset stay as they are.
func (e Edit) KeepsBytes() bool { return e.Kind == Reserve || e.Kind >= Sync }

// Writes reports whether the bytes that come with the Edit go into the file.
func (e Edit) Writes() bool { return e.Kind <= Append }

// After returns the Edit for what follows its first count bytes.
func (e Edit) After(count int64) Edit {
	if e.Kind == WriteAt {
		e.Position += count
	}
	return e
}

// InspectOutput asks for the state of an OutputFile, once all that was sent before is in it, and for Length of its bytes.
// Of Stdin it asks only for a Lock, or for Attributes, or else for bytes.
type InspectOutput struct {
	Stream   Stream
	Position int64
	Length   int
	// Lock, if it is set, is to be done first.
	Lock *FileLock
	// Attributes set the mode and times of Stdin. The answer has their Errno.
	Attributes []Edit
}

// A FileLock sets, clears or tests a lock of a stream that is a file, without waiting. It is safe to repeat.
type FileLock struct {
	Owner LockOwner
	// Close drops all of the Owner's locks instead.
	Close bool
	// Whole says that it is flock's, and Type is abi.F_RDLCK and so on.
	Whole, Test bool
	Type        int16
	First, Last int64
}

// A LockOwner is a process, or an open file by its name on the chip. The zero LockOwner is the client's own open file.
type LockOwner struct {
	PID  int32
	Home int
	File uint64
}

// OutputState answers InspectOutput. It is not Known if the client has no such file, or cannot read it.
type OutputState struct {
	Stream       Stream
	Known        bool
	Offset, Size int64
	// Attributes are nil for a file that has more in it than the job's had, and so does not follow the job's changes of those.
	Attributes *Attributes
	Bytes      []byte
	// Syncs says that the output is a file, which a Sync saves. Failure is that of the first write or other Edit that has failed.
	Syncs   bool
	Failure abi.Errno
	// OfLock says that it answers a Lock, whose Errno it has. With EAGAIN, a test tells of the Obstacle.
	OfLock   bool
	Errno    abi.Errno
	Obstacle abi.Flock
}

// Unwritable says that the client cannot write an output, and leaves it to the next.
type Unwritable struct{ Stream Stream }
