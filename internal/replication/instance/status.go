package instance

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/tuning"
)

// The states of an instance. One that is dead or paused does not answer.
const (
	// Up: all its replicas have caught up and vote.
	Up = replica.Up
	// CatchingUp: some replica is rejoining its group, or recovering with it.
	CatchingUp = replica.CatchingUp
	// Refused: too many disks are bad to recover some kernel. Reason says which.
	Refused = replica.Refused
	// Failed: its disk is full or broken, so its replicas have stopped. Reason says how.
	Failed = replica.Failed
)

// The states of a kernel, as told by the instance that leads it.
const (
	Running   = replica.Running
	Replaying = replica.Replaying
	// Waiting: its instance has not lately heard from a majority.
	Waiting = replica.Waiting
	// Halted: it panicked or diverged. Reason says how, and names the bundle.
	Halted = replica.Halted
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
	// Detours are the instances that this one reaches only through another.
	Detours []replica.Detour `json:"detours,omitempty"`
	// Awaited is what its kernels cannot go on without: see Await.
	Awaited string          `json:"awaited,omitempty"`
	Seating replica.Seating `json:"seating"`
	// LostFile says that what is Awaited will not come unless the user brings it back.
	LostFile bool `json:"lost_file,omitempty"`
	// WaitsForRoom says that it has Failed for a full disk, and will start again by itself.
	WaitsForRoom bool `json:"waits_for_room,omitempty"`
	// Date is in Unix nanoseconds, or zero while it is not known. The host's own clock is ClockAhead of it.
	Date       int64         `json:"date,omitempty"`
	ClockAhead time.Duration `json:"clock_ahead,omitempty"`
	// VerifiedAgo, unless it is zero, says that State shows all damage to its files that is older: see Verify.
	VerifiedAgo time.Duration `json:"verified_ago,omitempty"`
	Uses        tuning.Uses   `json:"uses,omitempty"`
}

// KernelStatus describes one kernel.
type KernelStatus = replica.KernelStatus

// Query asks instance id for its status. It fails at once if nothing listens there, and when ctx is
// done if the instance is paused. Cuts do not affect it.
func Query(ctx context.Context, chip hostnet.Chip, id int) (Status, error) {
	return askStatus(ctx, chip, id, hostnet.RoleStatus)
}

// Inspect is Query for one who may then take a disk away. The instance first reads its logs and chains back, and some chunks, so it is not Up if one was
// damaged before the call. If that takes more than two seconds, it answers without waiting, and its Reason says so.
func Inspect(ctx context.Context, chip hostnet.Chip, id int) (Status, error) {
	return askStatus(ctx, chip, id, hostnet.RoleInspect)
}

// Verify is Query, and has the instance begin to read every file from the disk itself, unless it is doing so.
func Verify(ctx context.Context, chip hostnet.Chip, id int) (Status, error) {
	return askStatus(ctx, chip, id, hostnet.RoleVerify)
}

func (s Status) encode() []byte {
	text, err := json.Marshal(s)
	if err != nil {
		panic(err)
	}
	return text
}

func askStatus(ctx context.Context, c hostnet.Chip, id int, r hostnet.Role) (Status, error) {
	var status Status
	frame, err := c.Ask(ctx, id, r)
	if err == nil {
		err = json.Unmarshal(frame, &status)
	}
	return status, err
}

var awaited atomic.Value

// Await has this process's status say what a machine waits for, in the middle of a window. Nothing is awaited if that is empty.
func Await(what string) { awaited.Store(what) }
