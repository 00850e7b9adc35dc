package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/storage/hostfile"
)

// restoringName is in the state folder of a host from before it founds a chip until that has all of an archive.
const restoringName = "restoring"

// ServeFrom is share.Serve for a host that founds a chip with the others, and gives it the contents of an archive.
func ServeFrom(ctx context.Context, share chip.Share, state string, contents *backup.File) error {
	mark := filepath.Join(state, restoringName)
	if err := hostfile.MakePrivate(state); err != nil {
		return fmt.Errorf("the state folder: %w", err)
	}
	if err := hostfile.Write(mark, nil); err != nil {
		return err
	}
	failure := make(chan error, 1)
	share.Prepare = func(ctx context.Context, c *chip.Chip, founded bool) error {
		if !founded {
			share.Say("the other hosts have a chip already, so --from is passed over")
		} else if err := contents.ImportInto(ctx, c); err != nil { // nobody must take a part for the whole
			failure <- fmt.Errorf("filling the chip: %w; start every host again with an empty folder", err)
			return errors.Join(err, c.Down(context.WithoutCancel(ctx)))
		}
		return errors.Join(os.Remove(mark), hostfile.SyncDir(state))
	}
	err := share.Serve(ctx, state)
	select {
	case err = <-failure:
	default:
	}
	return err
}

// CheckRestored fails for a host that was stopped while it filled its chip from an archive.
func CheckRestored(state string) error {
	if _, err := chip.Open(state); err == nil && exists(filepath.Join(state, restoringName)) {
		return fmt.Errorf("the chip in %s has only a part of the archive that --from gave: start every host again with an empty folder", state)
	}
	return nil
}

// AwaitRestored returns once the host that runs in a folder has filled its chip, if it was given an archive.
func AwaitRestored(ctx context.Context, state string) error {
	err := poll(ctx, func() bool { return !exists(filepath.Join(state, restoringName)) || !hasProcesses(state) })
	return errors.Join(err, CheckRestored(state))
}
