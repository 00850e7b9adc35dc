package message

import "rookery/internal/codec"

func init() { codec.Register(Data{}, End{}, Credit{}, Fetch{}, Piece{}, Measure{}, Measured{}) }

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

// Window is the credit with which a kernel's streams start. Stdin starts with none, and gets some
// only when the job wants to read: so a job leaves input that it does not want to whoever comes next.
const Window = 1 << 20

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

// A Source describes a client's stdin.
type Source struct {
	// Some says that it may have bytes: it is not known to be empty, and is no terminal.
	Some bool
	// Regular says that it is a regular file, and not of /proc. Then the rest tell it from another. Offset is where the input begins.
	Regular             bool
	Size, Mtime, Offset int64
	// Pipe is set if the client sends it ahead without consuming it.
	Pipe PipeID
	// Typed says that it is a terminal, which cannot be looked into. Unless it is the job's own, each Credit is then good for one read.
	Typed bool
}

// An InputFile is what fstat and /proc tell of the first client's Source.
type InputFile struct {
	Path          string
	Permissions   uint32
	Device, Inode uint64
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

// Measure asks how long that file is now.
type Measure struct{}

// Measured answers Measure.
type Measured struct {
	Known       bool
	Size, Mtime int64
	// More takes back the End of Stdin, since the file has grown.
	More bool
}
