package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
)

// restoringName is in the state folder of a host while it fills its chip from an archive.
const restoringName = "restoring"

// ServeFrom is share.Serve for a host that founds a chip with the others, which is to have the contents of an archive.
func ServeFrom(ctx context.Context, share chip.Share, state string, contents *backup.File) error {
	mark, failure := filepath.Join(state, restoringName), make(chan error, 1)
	share.Archive = contents.Sum()
	share.Fill = func(ctx context.Context, c *chip.Chip) error {
		err := hostfile.Write(mark, nil)
		if err == nil {
			err = contents.ImportInto(ctx, c)
		}
		if err == nil { // before any host takes a job: whoever finds the mark advises throwing the chip away
			err = errors.Join(os.Remove(mark), hostfile.SyncDir(state))
		}
		if err == nil {
			_ = c.Filled(ctx) // each host that it misses learns of it from the others
			return nil
		}
		failure <- fmt.Errorf("filling the chip: %w; start every host again with an empty folder", err)
		return errors.Join(err, c.Down(context.WithoutCancel(ctx)))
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

// AwaitRestored returns once a chip that some host is filling from an archive has that.
func AwaitRestored(ctx context.Context, state string) error {
	if c, err := chip.Open(state); err == nil && release.Shares(c.Build) {
		if err := c.AwaitFiller(ctx); err != nil {
			return err
		}
	}
	return CheckRestored(state)
}
