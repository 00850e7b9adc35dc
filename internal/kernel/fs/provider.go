package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A Provider computes a volume. It numbers its files as it likes, with 0 for the top directory.
// Its methods are steps (see package node), and are called again with the same Query after ErrWait.
type Provider interface {
	// Lookup finds a name, which may be "..". A symbolic link whose Target is empty is one for Link.
	Lookup(t *node.Task, q *Query, dir uint64, name string) (Entry, error)
	// List returns a directory's names, without "." and "..", and leaves their positions unset.
	List(t *node.Task, q *Query, dir uint64) ([]Listed, error)
	// Attributes gives the Mode, and the Device or the Size if there is one.
	Attributes(file uint64) Attributes
	// Owner returns a request whose answer is the file's cred.File, and where to make it. It is nil if the file is root's,
	// with the Mode of its Attributes.
	Owner(n *node.Node, file uint64) (node.ID, node.Request)
	// Permit refuses an access, which is made of R_OK, W_OK and X_OK.
	Permit(t *node.Task, q *Query, file uint64, access uint32) error
	// Read returns all of a regular file.
	Read(t *node.Task, q *Query, file uint64) ([]byte, error)
	// Write gives a regular file a new text. It is called only if its Mode lets the owner write.
	Write(t *node.Task, q *Query, file uint64, text []byte) error
	// Link tells where a symbolic link leads now.
	Link(t *node.Task, q *Query, file uint64) (Link, error)
}

// An Addressed Provider has files that are no texts, but are read and written at the caller's offset.
type Addressed interface {
	IsAddressed(file uint64) bool
	// Version is asked when such a file is opened. Access moves nothing once the file has another.
	Version(t *node.Task, ask *node.Ask, file uint64) (uint64, error)
	// Access reads size bytes or, if there is data, writes that. It returns the bytes that it has moved.
	Access(t *node.Task, q *Query, file, version uint64, offset int64, size int, data []byte) ([]byte, error)
}

// Unborn stands for the PID of a job's first process while its program is looked for, so that /proc/self/cwd and
// /proc/self/root lead where they will once it runs. No process has it.
const Unborn = namespace.Nobody

// A Query is one call of a Provider.
type Query struct {
	// These say who is looking. List is told only the Job and the PIDs, and Read and Write are told who opened the file, without Files.
	Credentials *cred.Credentials
	PID, TID    int32
	Files       *caps.Table
	Job         Volume
	// PIDs is the namespace whose numbers that mount of Proc shows, or 0 for the first.
	PIDs       namespace.ID
	Translator namespace.Translator
	// Unborn is the caller's view, if its PID is Unborn.
	Unborn *Context
	// The rest is the Provider's to use. State holds a registered type.
	Asks  [3]node.Ask
	Round node.Round
	State any
}

// pidsOf is Query.PIDs for a volume. A Proc that a guest has mounted has that as its Top.
func (c *Context) pidsOf(v Volume) namespace.ID { return cmp.Or(namespace.ID(v.Top), c.PIDs) }

// IsInProc reports whether the walk has ended in a Proc.
func (p *Path) IsInProc() bool { return p.found.Volume.Kind == Proc }

// ProcessShift is where the number of a file in /proc/PID has the pid. The directory's own has nothing else.
const ProcessShift = 34

// ProcessOf is the Operation whose answer is the pid of an open /proc/PID, an int32. It fails with EBADF for any other file.
type ProcessOf struct{}

func init() { codec.Register(ProcessOf{}) }

// Apply implements caps.Operation.
func (ProcessOf) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if dir, is := d.File().(*listing); is && dir.opened.Volume.Kind == Proc && d.Flags&abi.O_PATH == 0 {
		if serial := dir.opened.Inode.Serial; serial != 0 && serial%(1<<ProcessShift) == 0 {
			return int32(serial >> ProcessShift), nil
		}
	}
	return nil, abi.EBADF
}

// A Link leads to a Path, to an open file, or else to a directory.
type Link struct {
	Path string
	// File, if it is set, is what Path once named, and where the link leads whatever is there now.
	File Node
	At   Sighting // where File was then
	Cap  caps.Cap
	// Dir is a working directory or a root, and Mount is its.
	Dir   Ref
	Mount *MountName
}

var providers = [kinds]Provider{Dev: devices{}, Namespaces: namespaces{}}

// Provide mounts Proc or Sys. Call it only from init.
func Provide(kind Kind, p Provider) { providers[kind] = p }
