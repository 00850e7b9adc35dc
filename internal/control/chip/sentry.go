package chip

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// A new job should keep clear of the kernels that are blocked, and cannot afford to ask which they are. So a sentry on each
// host keeps a list of them in the state folder. It is only advice, and is absent while all is well.

const blockedName = "blocked.json"

// BlockedKernels lists those that have lately been seen to stand still while most others ran.
func (c *Chip) BlockedKernels() (ids []int) {
	if text, err := os.ReadFile(c.Path(blockedName)); err == nil {
		_ = json.Unmarshal(text, &ids)
	}
	return ids
}

// standSentry keeps that list until ctx is done. It asks the chip only while it suspects something.
func (c *Chip) standSentry(ctx context.Context, suspects func() bool) {
	_ = os.Remove(c.Path(blockedName))
	var seen, listed []int
	for pause := time.Second; wait.Sleep(ctx, pause); {
		began, before := time.Now(), seen
		if seen = nil; suspects() {
			seen = c.statusOfKernels(ctx, controller.Glance).Holdup(nil).Kernels
		}
		pause = max(time.Second, 4*time.Since(began))
		lasting := common(before, seen)
		if 2*len(lasting) >= c.Kernels() {
			lasting = nil
		}
		if slices.Equal(lasting, listed) {
			continue
		}
		if listed = lasting; len(listed) == 0 {
			_ = os.Remove(c.Path(blockedName))
		} else if text, err := json.Marshal(listed); err == nil {
			_ = hostfile.Write(c.Path(blockedName), text)
		}
	}
}

// tendAlone has the supervisor of a chip on one machine do what hosts otherwise do.
func tendAlone(d *statedir.Dir) {
	c := &Chip{Dir: *d}
	c.countAs(context.Background(), instance.SupervisorHelper)
	go c.keepFreeing(context.Background())
	go instance.WatchRoom(context.Background(), c.Instances())
	c.standSentry(context.Background(), c.missesBackups)
}

// missesBackups reports whether a chip on one machine has an instance with backups that does not run, or may be cut off.
// Otherwise every kernel has its quorum.
func (c *Chip) missesBackups() bool {
	layout := c.Layout()
	return c.hasCuts(context.Background()) || slices.ContainsFunc(c.Local(), func(id int) bool {
		if layout.Keepers() > 0 && !layout.IsKeeper(id) {
			return false
		}
		pid := c.Process(id).PID()
		return pid == 0 || process.IsPaused(pid)
	})
}
