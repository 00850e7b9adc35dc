package upgrade

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// A chip on a full disk waits for room, for ever if need be. An upgrade has filled that disk itself, so it gives up instead.
const (
	leastRoom     = 64 << 20
	roomPatience  = 5
	roomLookEvery = time.Second
)

// whileThereIsRoom returns a context that ends once the disk of a folder has stayed full for some seconds.
func whileThereIsRoom(ctx context.Context, dir string) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		var disk unix.Statfs_t
		for looks := 0; looks < roomPatience; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(roomLookEvery):
			}
			// Some file systems give no size.
			if looks++; unix.Statfs(dir, &disk) != nil || disk.Blocks == 0 || hostfile.Free(&disk) >= leastRoom {
				looks = 0
			}
		}
		cancel(fmt.Errorf("the disk of %s is full: it needs room for another copy of the chip, and for its archive: %w", dir, unix.ENOSPC))
	}()
	return ctx, cancel
}
