package instance

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// An empty disk is a bad one, unless its instance has never written its logs. So a new chip has a mark for each instance, which the
// first process to get that far removes for good before it answers anybody. A first start may then be cut short anywhere.

func unbornDir(c hostnet.Chip) string { return filepath.Join(c.State, "unborn") }

func unbornMark(c hostnet.Chip, id int) string { return filepath.Join(unbornDir(c), strconv.Itoa(id)) }

// MarkUnborn is for a chip that is being founded, before any of this host's instances can start.
func MarkUnborn(chip hostnet.Chip) error {
	err := os.MkdirAll(unbornDir(chip), 0o700)
	for id := 0; id < chip.Size() && err == nil; id++ {
		if chip.IsLocal(id) {
			err = os.WriteFile(unbornMark(chip, id), nil, 0o600)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(hostfile.SyncDir(unbornDir(chip)), hostfile.SyncDir(chip.State))
}

// ForgetUnborn removes the marks from a state folder whose chip was not founded after all.
func ForgetUnborn(state string) error { return os.RemoveAll(unbornDir(hostnet.Chip{State: state})) }

// isUnborn fails if it cannot tell. A mark that was overlooked would stay, and vouch for a disk that is emptied later.
func isUnborn(c hostnet.Chip, id int) (bool, error) {
	_, err := os.Lstat(unbornMark(c, id))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func noteBirth(c hostnet.Chip, id int) error {
	if err := os.Remove(unbornMark(c, id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return hostfile.SyncDir(unbornDir(c))
}
