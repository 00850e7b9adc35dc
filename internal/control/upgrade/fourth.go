package upgrade

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// A kernel of release.Fourth that serves a folder can diverge when it replays a job's work there, and is then halted for good. Its `down`
// leaves that work to be replayed, so its kernels are saved first. The one command of that release which saves them is `image prune`.

// savePatience is how long that is tried, since it needs every instance up, and no other census under way.
const savePatience = time.Minute

// haltWords are in what every release says of a halted kernel.
const haltWords = "has halted: "

// saveKernels returns when all have a checkpoint from after its call, or when another host has stopped the chip.
func (o *oldChip) saveKernels(ctx context.Context, scratch string) error {
	// The store that is pruned is an empty one, which only names the chip. So the real one loses nothing that the chip would not free by itself.
	decoy, err := store.Open(filepath.Join(scratch, "saving"))
	if err != nil {
		return err
	}
	defer os.RemoveAll(string(decoy))
	if err := os.Symlink(o.chip.UsesStore(), filepath.Join(string(decoy), "users", "chip")); err != nil {
		return err
	}
	for deadline := time.Now().Add(savePatience); o.isRunning(); {
		prune := o.bareCommand(ctx, "image", "prune")
		prune.Env = append(os.Environ(), store.HomeVariable+"="+string(decoy))
		said, err := prune.CombinedOutput()
		_, why, failed := strings.Cut(string(said), "which it needs: ")
		why, _, _ = strings.Cut(why, "\n")
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case prune.ProcessState == nil || !prune.ProcessState.Exited():
			return fmt.Errorf("the old release's `image prune` failed: %w", err)
		case !failed: // it goes on to refuse that store
			return nil
		}
		if status, _ := o.command(ctx, "status").Output(); strings.Contains(string(status), haltWords) {
			return o.run(ctx, nil, "up") // which names the kernel
		} else if time.Now().After(deadline) {
			return fmt.Errorf("the old chip's kernels cannot be saved, without which a stop could halt one: %s; see `%s status --state %s`", why, o.path, o.chip.State)
		} else if !wait.Sleep(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
	return nil
}
