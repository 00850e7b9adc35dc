package instance

import (
	"context"
	"errors"
	"time"

	"rookery/internal/machine"
)

var errUnfinished = errors.New("instance: not written yet")

// Serve runs an instance until ctx is done, and then syncs and marks its disk and returns nil.
// Instances may start in any order. Messages for people go to the standard logger. Serve sets
// GOMAXPROCS and the priority of its threads, so it wants a process of its own.
func Serve(ctx context.Context, cfg Config, factory machine.Factory) error { return errUnfinished }

// AnyInstance lets an attachment find its own way to its kernel.
const AnyInstance = -1

// ErrExpired ends an attachment that its kernel does not know (any more): the client was silent
// for too long, and the machine has been told that it left.
var ErrExpired = errors.New("the attachment has expired")

// Attachment is a client's channel to one kernel. Messages cross it exactly once and in order,
// through take-overs and restarts. Its methods may be called from any goroutine.
type Attachment struct{}

// Attach opens a channel to a kernel, through instance via alone or through AnyInstance. It waits,
// until ctx is done, for the kernel to issue the attachment; ctx has no effect after that. If the
// process dies, the machine soon gets an Input with Detached set.
func Attach(ctx context.Context, chip Chip, kernel, via int) (*Attachment, error) {
	return nil, errUnfinished
}

// Peer is the name by which the machine knows this attachment.
func (a *Attachment) Peer() machine.Peer { return 0 }

// Send queues a copy of one message. It blocks only while some megabytes are unacknowledged.
func (a *Attachment) Send(ctx context.Context, payload []byte) error { return errUnfinished }

// Recv returns the next message, which the caller may keep. It waits through faults, and fails if
// ctx is done, the attachment is closed or expired, or the kernel has halted or been refused.
func (a *Attachment) Recv(ctx context.Context) ([]byte, error) { return nil, errUnfinished }

// Close detaches, after all that was sent. It waits for at most a second for the kernel to commit
// that; failing that, the attachment expires.
func (a *Attachment) Close() error { return errUnfinished }

// The states of an instance. One that is dead or paused does not answer.
const (
	// Up: all its replicas have caught up and vote.
	Up = "up"
	// CatchingUp: some replica is rejoining its group, or recovering with it.
	CatchingUp = "catching up"
	// Refused: too many disks are bad to recover some kernel. Reason says which.
	Refused = "refused"
	// Failed: its disk is full or broken, so its replicas have stopped. Reason says how.
	Failed = "failed"
)

// The states of a kernel, as told by the instance that leads it.
const (
	Running   = "running"
	Replaying = "replaying"
	// Waiting: its instance has not lately heard from a majority.
	Waiting = "waiting"
	// Halted: it panicked or diverged. Reason says how, and names the bundle.
	Halted = "halted"
)

// Status is what one instance knows of itself.
type Status struct {
	ID     int    `json:"id"`
	PID    int    `json:"pid"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Kernels lists those that this instance leads. During a take-over a kernel may be listed by
	// none, or by two: then the greater (Epoch, Term) is right.
	Kernels []KernelStatus `json:"kernels"`
}

// KernelStatus describes one kernel. Its counts are totals over the kernel's life, wherever it ran.
type KernelStatus struct {
	ID        int              `json:"id"`
	State     string           `json:"state"`
	Reason    string           `json:"reason,omitempty"`
	Epoch     uint64           `json:"epoch"`
	Term      uint64           `json:"term"`
	Counters  machine.Counters `json:"counters"`
	Commits   uint64           `json:"commits"`
	Takeovers uint64           `json:"takeovers"`
}

// Query asks instance id for its status. It fails at once if nothing listens there, and when ctx is
// done if the instance is paused. Cuts do not affect it.
func Query(ctx context.Context, chip Chip, id int) (Status, error) { return Status{}, errUnfinished }

// Faults is the state of the network between instances. The zero value is a healthy network.
// Clients reach every instance regardless.
type Faults struct {
	// Cuts lists sets of instances. Traffic between a member of a set and a non-member is dropped.
	Cuts [][]int `json:"cuts,omitempty"`
	// Mute lists instances that hear the others but are not heard: a one-way cut.
	Mute []int `json:"mute,omitempty"`
	// Delay is added to every message.
	Delay time.Duration `json:"delay,omitempty"`
}

// SetFaults replaces the faults in force, for instances that run now and for those that start or
// wake later. It returns when all that answer have applied them.
func SetFaults(chip Chip, f Faults) error { return errUnfinished }

// CurrentFaults returns the faults in force.
func CurrentFaults(chip Chip) (Faults, error) { return Faults{}, errUnfinished }
