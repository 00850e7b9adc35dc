package message

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/riscv"
)

func init() { codec.Register(DescriptorCall{}, DescriptorResult{}) }

// An Emulated job is started as qemu-user would start its program. Its only Mount is the host's root, at "/".
type Emulated struct {
	// Program is the file to run, whatever Args[0] says. If it has no slash it is looked for in Cwd, and then along the PATH.
	Program string
	// Sysroot is the host's absolute path at which the host's programs look for files first, or empty.
	Sysroot string
	// CPU, unless it is 0, has the extensions that every core has for this job.
	CPU riscv.Extensions
	// Release, unless it is empty, is what uname gives for the kernel's.
	Release string
	// HostName, unless it is empty, is the machine's, which the host's /etc/hosts knows.
	HostName string
	// HostMachine is the e_machine of the programs that the client can run for the job, or 0.
	HostMachine uint16
	// HostPID is the client's own.
	HostPID int32
	// Follows says what the client does not lead, and so its program must not.
	Follows struct{ Group, Session bool }
	// OwnTools says that the image's tools do not stand in for the host's: those are for riscv64 themselves, or the chip has only its minimal ones.
	OwnTools bool
	// Groups are the supplementary ones of the Start's User.
	Groups []uint32
	// Limits replace those that a job begins with, by resource.
	Limits map[int]abi.Rlimit
	// Ignored are the signals that the first process begins by ignoring, and Blocked is its first mask.
	Ignored []abi.Signal
	Blocked abi.SigSet
	// Descriptors are those that it begins with, beside its streams.
	Descriptors []Descriptor
	// Piped says which outputs have a reader who waits for their end.
	Piped [Streams]bool
}

// A Descriptor is one that the client has inherited.
type Descriptor struct {
	Number int
	// Path is opened again, with Flags. With no Path, Nameless or Pipe, the descriptor is a copy of the lower one Of.
	Path  string
	Flags uint32
	Of    int
	// Shared says that it is a regular file, for which the client takes DescriptorCalls.
	Shared bool
	Offset int64
	// Nameless is set for such a file. It is used if there is no Path, or the job cannot open that.
	Nameless *InputFile
	// Pipe is set for anything else that cannot be opened again. The client takes DescriptorCalls for that too, of which only PollCall waits.
	Pipe *Pipe
}

// IsCopy reports whether it is another number for Of.
func (d Descriptor) IsCopy() bool { return d.Path == "" && d.Nameless == nil && d.Pipe == nil }

// A Pipe is how the client has found such a descriptor. Events are as in DescriptorResult.
type Pipe struct {
	PipeID
	Events uint32
}

// A DescriptorCall has the client make one system call on a Descriptor.
type DescriptorCall struct {
	Serial     uint64
	Descriptor int
	Kind       CallKind
	Size       int64
	Whence     int
	Bytes      []byte
	// At, unless it is nil, is the position of a read or write that leaves the offset alone.
	At *int64
	// Appends is the job's O_APPEND, for a write.
	Appends bool
	Lock    FileLock
	// Program, unless it is 0, numbers a HostProgram, of which Descriptor is a pipe. A read of that waits. A write lends the Bytes: it
	// waits until some have been read, takes the rest back, and gives the Count of the former. A PollCall waits until the pipe has no reader.
	Program uint64
	Start   *HostProgram
	Open    *HostOpen
	// Group says that a signal is for the Program's children too.
	Group        bool
	ProcessGroup int32
}

// CallKind says what a DescriptorCall does.
type CallKind uint8

// The kinds of DescriptorCall.
const (
	ReadCall  CallKind = iota // of up to Size bytes
	WriteCall                 // of those of the Bytes that go before the position Size
	SeekCall                  // by Size, from Whence
	SyncCall
	LockCall
	CloseCall    // of the descriptor and its copies
	PollCall     // until the Events differ from Size
	TruncateCall // to Size
	StartCall    // of a Program
	SignalCall   // to it, of the signal Size
	WaitCall     // for its end. The Count is its wait status
	OpenCall     // of a new Descriptor. That of a FIFO may wait, and fails with EINTR if it is cancelled
	CancelCall   // of the wait of the call with this Serial. It has no answer of its own
	PeekCall     // at up to Size bytes of a pipe
	UnreadCall   // for the Count of a pipe's bytes
	PipeSizeCall // for the Count that it can hold, which is first set to Size unless that is negative
	AloneCall    // for the Offset. It fails with EBUSY if another process may have the description, or if that owns a lock
	OrphansCall  // which sends the signal Size to what the Programs of the job's ProcessGroup have left, if they have ended
)

// FollowsOutput reports whether another program could take the call for a sign that the job's earlier output has been written.
func (k CallKind) FollowsOutput() bool {
	return k == WriteCall || k == LockCall || k == CloseCall || k == StartCall || k == OpenCall
}

// A Look is what poll has given for a Pipe. Of two at one Descriptor, the later has the higher Serial.
type Look struct {
	Descriptor int
	Serial     uint64
	Events     uint32
}

// A DescriptorResult answers the DescriptorCall with its Serial.
type DescriptorResult struct {
	Serial uint64
	Errno  abi.Errno
	// Offset is the description's, after the call, or else where a call with At has ended. Size and Mtime are the file's.
	Offset, Size, Mtime int64
	// Changed says that the file is not as the last call left it, so the job may now know more of it than its folder does.
	Changed bool
	// Private says that it is a FIFO which no other program has used since the job opened it, so the call has shown nothing of the host.
	Private bool
	// Bytes have been read, or Count of them written. Obstacle is as in OutputState.
	Bytes    []byte
	Count    int
	Obstacle abi.Flock
	// Looks follow a call on a Pipe. There is one for each of the job's ends of it.
	Looks []Look
	// Written is how many bytes a Program had put into each of its pipes when it ended.
	Written map[int]int64
	// Deserted are the pipes for its input that no process had any more by then.
	Deserted []int
}
