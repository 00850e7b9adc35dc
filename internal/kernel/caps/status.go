package caps

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Stat)(nil), Describe{}, Status{}, SetFlags{}, (*Unread)(nil)) }

// Stat is the Operation of fstat. Its answer is an abi.Stat.
type Stat struct{ call Call }

// StatForCopy is Stat for a call that goes on to read or write the file, and shows the guest nothing of the answer.
func StatForCopy() *Stat { return &Stat{Call{ForCopy: true}} }

// Apply implements Operation.
func (s *Stat) Apply(t *node.Task, d *Description) (any, error) { return d.File().Stat(t, &s.call) }

// Describe is the Operation whose answer is a Status.
type Describe struct{}

// Status is what fcntl and /proc tell of a description.
type Status struct {
	Path   string
	Flags  uint32 // with the access mode
	Offset int64
	Sized  bool
	// HostShared says that programs on the host may have moved the offset, which only a Seek shows.
	HostShared bool
}

// Apply implements Operation.
func (Describe) Apply(_ *node.Task, d *Description) (any, error) {
	flags := d.Flags
	if !d.Cap.PathOnly && flags&abi.O_ACCMODE == 0 {
		modes := [...]uint32{abi.O_ACCMODE, abi.O_RDONLY, abi.O_WRONLY, abi.O_RDWR}
		flags |= modes[d.Cap.Rights&(MayRead|MayWrite)]
	}
	_, sized := d.File().(Sized)
	_, shared := d.File().(HostShared)
	return Status{d.Path(), flags, d.Offset, sized, shared}, nil
}

// SetFlags is the Operation that sets the status flags under Mask, as far as fcntl can. It can clear O_ASYNC,
// but setting that takes proc.StartAsync.
type SetFlags struct{ Flags, Mask uint32 }

// Apply implements Operation.
func (s SetFlags) Apply(t *node.Task, d *Description) (any, error) {
	mask := s.Mask & (abi.O_APPEND | abi.O_NONBLOCK | abi.O_NOATIME | abi.O_DIRECT | d.Flags&abi.O_ASYNC)
	before := d.Flags
	d.Flags = d.Flags&^mask | s.Flags&mask
	if file, shared := d.File().(FlagsShared); shared && !d.Cap.Derived {
		file.FlagsChanged(t.Node, before, d.Flags)
	}
	return nil, nil
}

// FlagsShared is a File whose root description stands for one of the host's, and hears of each SetFlags on that.
type FlagsShared interface {
	FlagsChanged(n *node.Node, before, after uint32)
}

// Unread is the Operation of FIONREAD. Its answer is an int64.
type Unread struct{ call Call }

// Apply implements Operation.
func (u *Unread) Apply(t *node.Task, d *Description) (any, error) {
	switch file := d.File().(type) {
	case Buffered:
		if err := d.Settle(t); err != nil {
			return nil, err
		}
		count, err := file.Unread()
		return int64(count), err
	case BufferedOutside:
		count, err := file.UnreadOutside(t, &u.call)
		return int64(count), err
	case Endless, Directory:
	case Sized:
		size, err := file.Size(t, &u.call)
		return size - d.Offset, err
	}
	return nil, abi.ENOTTY
}
