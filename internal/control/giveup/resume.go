package giveup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/salvage"
	"rookery/internal/control/upgrade"
	"rookery/internal/storage/hostfile"
)

// attemptsName is a folder in Into from before anything is salvaged. It shows that the rest is of an attempt that was interrupted.
const attemptsName = "earlier-give-ups"

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// beginAttempt makes room in a folder. It removes nothing, since the disks may no longer have what an earlier attempt has read.
func beginAttempt(into string) error {
	attempts := filepath.Join(into, attemptsName)
	if err := os.MkdirAll(attempts, 0o700); err != nil {
		return err
	}
	earlier, errEarlier := os.ReadDir(attempts)
	left, errLeft := os.ReadDir(into)
	if err := errors.Join(errEarlier, errLeft); err != nil {
		return err
	}
	aside := filepath.Join(attempts, fmt.Sprint(len(earlier)+1))
	left = slices.DeleteFunc(left, func(e os.DirEntry) bool { return e.Name() == attemptsName })
	if len(left) > 0 {
		if err := os.Mkdir(aside, 0o700); err != nil {
			return err
		}
	}
	for _, e := range left {
		if err := os.Rename(filepath.Join(into, e.Name()), filepath.Join(aside, e.Name())); err != nil {
			return err
		}
	}
	return hostfile.SyncDir(into)
}

func readUnfinished(into string) (s chip.Succession, _ error) {
	text, err := os.ReadFile(filepath.Join(into, unfinishedName))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

// AwaitHosts goes before Run. Hosts go on with one that was interrupted, and until they have founded the next chip there is none to open.
func AwaitHosts(ctx context.Context, state string, o Options) error {
	s, _ := readUnfinished(o.Into) // Run tells of an error
	if state == "" || o.Into == "" || len(s.Next.Description.Hosts) == 0 {
		return nil
	}
	if _, err := chip.Open(state); !errors.Is(err, statedir.ErrNoSuccessor) {
		return nil
	}
	o.Say("waiting for the hosts to found the new chip, which needs them all")
	_, err := s.AwaitNext(ctx, state)
	return err
}

// HasSetAside reports whether a Run into a folder was interrupted after it had moved a chip of one machine out of its state folder.
func HasSetAside(state, into string) bool {
	s, err := readUnfinished(into)
	if err != nil || state == "" || into == "" || len(s.Ends) == 0 || len(s.Next.Description.Hosts) > 0 {
		return false
	}
	name := s.Ends[len(s.Ends)-1]
	if c, err := chip.Open(state); err == nil && c.Name() == name {
		return false
	}
	return isFolder(filepath.Join(state, statedir.GivenUpFolder, name))
}

// Finish takes the place of Run if that HasSetAside the chip.
func Finish(ctx context.Context, state string, o Options) error {
	s, err := readUnfinished(o.Into)
	if err := errors.Join(err, upgrade.FinishSwitch(state)); err != nil {
		return err
	}
	contents, err := backup.Open(filepath.Join(o.Into, salvage.ArchiveName), o.Say)
	if err != nil {
		return err
	}
	defer contents.Close()
	next, err := chip.Open(state)
	if errors.Is(err, statedir.ErrNoChip) {
		err = upgrade.Restore(ctx, state, contents, s.Next, o.Step)
	} else if err == nil {
		err = next.Up(ctx)
	}
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(o.Into, unfinishedName))
}
