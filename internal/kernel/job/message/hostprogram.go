package message

// A HostProgram is one that was built for the host, and that a process of an Emulated job has started. The client runs it.
type HostProgram struct {
	// Path and Dir are absolute.
	Path, Dir string
	Args, Env []string
	Umask     uint32
	// NoNewPrivileges is that of prctl.
	NoNewPrivileges bool
	// MostFileSize is math.MaxInt64 if there is no limit.
	MostFileSize int64
	Descriptors  []HostDescriptor
	// ProcessGroup is that of its process in the job.
	ProcessGroup int32
	// LeadsGroup says that the process leads that, and so the program is to lead one too.
	LeadsGroup bool
}

// A HostDescriptor is one that a HostProgram begins with.
type HostDescriptor struct {
	Number int
	Kind   HostDescriptorKind
	Of     int
	Open   *HostOpen // for OpensPath
	// Locked says that a ReadsPipe stands for a description with a lock. Its CloseCall is answered only once it has no reader.
	Locked bool
}

// A HostOpen has the client open a file that the job has open, or is opening. It makes none, and follows no link at the end of the path.
type HostOpen struct {
	Path  string
	Flags uint32
	// Type, unless it is 0, is what the file must be. Offset is for a regular one.
	Type   uint32
	Offset int64
	// Device and Inode say which file it must be, since another may have taken the name. They are zero for a FIFO that is being opened.
	Device, Inode uint64
}

// HostDescriptorKind says what that is.
type HostDescriptorKind uint8

// The first two are pipes, whose other ends take DescriptorCalls.
const (
	ReadsPipe HostDescriptorKind = iota
	WritesPipe
	ReadsNothing
	OpensPath
	// CopyOfLower is another number for the program's descriptor Of, and CopyOfClients is the client's stream or Descriptor Of.
	CopyOfLower
	CopyOfClients
)

const (
	// PipeCapacity is the most that one call moves through those pipes.
	PipeCapacity = 64 << 10
	// MostHostDescriptor is the highest that a HostProgram is given.
	MostHostDescriptor = 1023
	// CallsPerLook is the number of calls that are about as dear as a look at every process of a busy host.
	CallsPerLook = 128
	// FirstOpened is above the number of any Descriptor. Those from there on are made by OpenCalls.
	FirstOpened = 1 << 31
)
