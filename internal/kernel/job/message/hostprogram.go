package message

// A HostProgram is one that was built for the host, and that a process of an Emulated job has started. The client runs it.
type HostProgram struct {
	// Path and Dir are absolute.
	Path, Dir string
	Args, Env []string
	Umask     uint32
	// NoNewPrivileges is that of prctl.
	NoNewPrivileges bool
	Descriptors     []HostDescriptor
}

// A HostDescriptor is one that a HostProgram begins with.
type HostDescriptor struct {
	Number int
	Kind   HostDescriptorKind
	Of     int
}

// HostDescriptorKind says what that is.
type HostDescriptorKind uint8

// The first two are pipes, whose other ends take DescriptorCalls.
const (
	ReadsPipe HostDescriptorKind = iota
	WritesPipe
	ReadsNothing
	// CopyOfLower is another number for the program's descriptor Of, and CopyOfClients is the client's descriptor Of.
	CopyOfLower
	CopyOfClients
)

const (
	// PipeCapacity is the most that one call moves through those pipes.
	PipeCapacity = 64 << 10
	// MostHostDescriptor is the highest that a HostProgram is given.
	MostHostDescriptor = 1023
)
