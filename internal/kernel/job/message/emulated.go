package message

import (
	"rookery/internal/abi"
	"rookery/internal/riscv"
)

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
	// Limits replace those that a job begins with, by resource.
	Limits map[int]abi.Rlimit
	// Ignored are the signals that the first process begins by ignoring.
	Ignored []abi.Signal
	// Descriptors are those that it begins with, beside its streams.
	Descriptors []Descriptor
}

// A Descriptor is one that the client has inherited.
type Descriptor struct {
	Number int
	// Path is opened again, with Flags and at Offset. If it is empty, the descriptor is a copy of the lower one Of.
	Path   string
	Flags  uint32
	Offset int64
	Of     int
}
