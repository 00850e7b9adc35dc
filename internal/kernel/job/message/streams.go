package message

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
)

func init() {
	codec.Register(Data{}, End{}, Credit{}, Fetch{}, Piece{}, Measure{}, Measured{}, AwaitOutput{}, OutputWritten{}, OutputLags{}, StatusFlags{})
}

// Stream names a flow of bytes.
type Stream uint8

// The streams. Files carries the content of changed files.
const (
	Stdin Stream = iota
	Stdout
	Stderr
	Files
	Streams = iota
)

// Window is the most credit that a stream has. A kernel's start with node.Core.UnderWay. Stdin starts with none, and gets some
// only when the job wants to read: so a job leaves input that it does not want to whoever comes next.
const Window = 1 << 20

// LeastCredit is the least that a client gives back at once, since each message costs the kernel a commit. Every stream starts with more.
const LeastCredit = 32 << 10

// Data is the next bytes of a stream. In Files it goes at Offset, and what is skipped is zeros. For Stdin see Consumed.
type Data struct {
	Stream Stream
	Offset int64
	Bytes  []byte
	Edit   Edit // for stdout and stderr
	// Partial, for stdout and stderr, says that Bytes may end within one of the job's writes. The next Data has more of it.
	Partial bool
}

// Cost is the credit that Data takes in Files, where even zeros are work.
func (d Data) Cost() int { return 1024 + len(d.Bytes) }

// End closes Stdin, or says that nobody reads Stdout or Stderr any more.
type End struct {
	Stream Stream
	// Failure is why Stdin ends too soon, if it does. The job keeps it for the clients that follow.
	// An output that ends with one fails with EIO, and not as a broken pipe.
	Failure string
}

// Credit lets the other end send so many more bytes.
type Credit struct {
	Stream Stream
	Bytes  int
	// Offset, for stdout and stderr, is how much of the stream has been written out.
	Offset int64
}

// AwaitOutput asks for an OutputWritten, once stdout and stderr have been written out so far, or have failed. It may come ahead of their Data.
type AwaitOutput struct{ Ends [Streams]int64 }

// OutputWritten answers AwaitOutput.
type OutputWritten struct{}

// OutputLags may come before that. It says that a reader keeps its pipe full, and has not caught up in a second.
type OutputLags struct{}

// StatusFlags tells of the flags of one of the descriptors that the job began with: those that it had at First, and has Now. It is safe to repeat.
type StatusFlags struct {
	Descriptor int
	First, Now uint32
}

// SharedFlags are the status flags that reach the host. The others would change what the client's own calls do.
const SharedFlags = abi.O_APPEND | abi.O_NONBLOCK

// A Source describes a client's stdin.
type Source struct {
	// Some says that it may have bytes: it is not known to be empty, and is no terminal.
	Some bool
	// Regular says that it is a regular file, and not of /proc. Then the rest tell it from another. Offset is where the input begins.
	Regular             bool
	Size, Mtime, Offset int64
	File                FileID
	// Pipe is set if the client sends it ahead without consuming it.
	Pipe PipeID
	// Typed says that it is a terminal, another device of characters, /proc/kmsg or a socket of messages, which cannot be looked into.
	// Unless it is the job's own terminal, each Credit is then good for one read.
	Typed bool
}

// A FileID tells a file from the others of its host. Born is 0 if the file system does not keep that time.
type FileID struct {
	Device, Inode uint64
	Born          int64
}

// Continues reports whether a client's input is the one that an earlier client had: the same file, wherever its offset is and however
// it has grown, or one that looks the same, as it would from another host.
func (s Source) Continues(earlier Source) bool {
	if s.Regular && earlier.Regular && s.File == earlier.File {
		return true
	}
	s.File = earlier.File
	return s == earlier
}

// An Extent is the part of a regular Source that a job has been sent: Length bytes from its Offset on.
type Extent struct {
	Source Source
	Length int64
	Sum    Sum
	// Settled says that the file need not have those bytes any more: the job may have changed them itself, or takes no more input.
	Settled bool
}

// A FileName says where a stream's file is.
type FileName struct {
	// Path is what /proc calls it: its path in the job's folders, or else the host's with Deleted.
	Path string
	// Device and Inode are the host's.
	Device, Inode uint64
}

// Deleted ends the path of a file that cannot be found by it.
const Deleted = " (deleted)"

// An InputFile is what fstat and /proc tell of the first client's Source.
type InputFile struct {
	FileName
	Permissions uint32
}

// Fetch asks for a Piece of the first client's Source, which is a regular file.
type Fetch struct{ Offset int64 }

// A Piece answers Fetch. It has PieceSize bytes, unless the file ends before that or there is a Failure, which is as in End.
type Piece struct {
	Offset  int64
	Bytes   []byte
	Failure string
}

// PieceSize is enough for any one read.
const PieceSize = 256 << 10

// Attributes are what fstat tells of a stream's file on the host, besides its size and name.
type Attributes struct {
	Permissions, Links  uint32
	Atime, Mtime, Ctime int64
}

// Measure asks how long that file is now.
type Measure struct{}

// Measured answers Measure.
type Measured struct {
	Known bool
	Size  int64
	Attributes
	// More takes back the End of Stdin, since the file has grown.
	More bool
}
