package instance

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"rookery/internal/storage/hostfile"
)

// An empty disk is a bad one, unless its instance has never written its logs. So a new chip has a mark for each instance, which the
// first process to get that far removes for good before it answers anybody. A first start may then be cut short anywhere.

func (c Chip) unbornDir() string { return filepath.Join(c.State, "unborn") }

func (c Chip) unbornMark(id int) string { return filepath.Join(c.unbornDir(), strconv.Itoa(id)) }

// MarkUnborn is for a chip that is being founded, before any of this host's instances can start.
func MarkUnborn(chip Chip) error {
	err := os.MkdirAll(chip.unbornDir(), 0o700)
	for id := 0; id < chip.Size() && err == nil; id++ {
		if chip.IsLocal(id) {
			err = os.WriteFile(chip.unbornMark(id), nil, 0o600)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(hostfile.SyncDir(chip.unbornDir()), hostfile.SyncDir(chip.State))
}

// ForgetUnborn removes the marks from a state folder whose chip was not founded after all.
func ForgetUnborn(state string) error { return os.RemoveAll(Chip{State: state}.unbornDir()) }

// isUnborn fails if it cannot tell. A mark that was overlooked would stay, and vouch for a disk that is emptied later.
func (c Chip) isUnborn(id int) (bool, error) {
	_, err := os.Lstat(c.unbornMark(id))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (c Chip) noteBirth(id int) error {
	if err := os.Remove(c.unbornMark(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return hostfile.SyncDir(c.unbornDir())
}
