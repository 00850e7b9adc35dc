package foldermsg

import (
	"errors"

	"rookery/internal/abi"
	"rookery/internal/codec"
)

// One server acts for all jobs of a folder, through the mounts of one client. So each job brings the terms on which its own would serve it.

func init() { codec.Register(Viewed{}, Guard{}, ProbeMode{}, ModeProbed{}) }

// Terms go with a job's mount. With the zero Terms any server will do.
type Terms struct {
	View View
	// Limits are the names that the job's command keeps from it. Only servers read them.
	Limits string
}

// A View is how a process reaches a directory and all that is mounted beneath it. The zero View is one that is not known.
type View struct {
	// Mount is the one that has the directory. No two namespaces share one.
	Mount uint64
	// Shape is a hash of what is mounted where beneath it, and Rights of which of those are read-only.
	Shape, Rights uint64
	// ReadOnly says that nothing is written by way of it.
	ReadOnly bool
}

// Serves reports whether a server with this View can act for a job with another.
func (v View) Serves(job View) bool {
	return v.Mount == 0 || job.Mount == 0 || v.Mount == job.Mount || v.IsLike(job)
}

// IsLike reports whether it shows the same files as a job's, with the rights that the job needs.
func (v View) IsLike(job View) bool {
	return v.Shape == job.Shape && (job.ReadOnly || v.Rights == job.Rights)
}

// ErrOtherMounts refuses a new job that cannot have one server with the others.
var ErrOtherMounts = errors.New("another job has it through other mounts than this command's: try again when that job has been collected (see `rookery jobs`)")

// Viewed gives a server's View: after Serve, and then before all that it has seen through other mounts.
type Viewed struct{ View View }

// Guard gives the Limits of all the folder's jobs. They hold until the next, or until Idle.
type Guard struct{ Limits []string }

// ProbeMode asks whether those let a file have a mode.
type ProbeMode struct {
	Question uint64
	File     Target
	Mode     uint32
}

// ModeProbed answers it. Refusal is for the user, and empty if they do.
type ModeProbed struct {
	Question uint64
	Refusal  string
}

// Exposes reports whether a change of mode lets other users write a file, or shuts its owner out of a directory. Limits forbid no other.
func Exposes(from, to uint32) bool {
	return to&^from&0o022 != 0 || from&abi.S_IFMT == abi.S_IFDIR && from&^to&(abi.S_ISVTX|0o100) != 0
}
