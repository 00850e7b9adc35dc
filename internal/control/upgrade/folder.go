package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/hostfile"
)

// A state folder may be a mount point, or be in one that its user cannot write. So it is not replaced. The work is done inside it:
//
//	upgrade/lock              held by the one process that works here
//	upgrade/was-up            says that the old chip ran when the upgrade began
//	upgrade/rolling           says that a chip has been stopped, only to go on with another program
//	upgrade/copy/             the copy of the old chip, from which upgrade/archive is exported
//	upgrade/new/              the staged chip
//	upgrade/old/              where the old chip's files gather, its chip.json first
//	upgrade/switching-BIRTH   keeps the chip with that Birth from running (chip.SwitchMark)
//	upgrade/decided           says that the switch, once begun, is to be completed
//	previous/                 what upgrade/old becomes
//
// The switch begins when chip.json is replaced, by one rename. From then on the old release refuses the folder, as another build's.
// This one refuses it until the mark is gone. Every later step can be repeated.
const (
	descriptionName = "chip.json"
	previousName    = statedir.PreviousFolder

	lockName       = "lock"
	wasUpName      = "was-up"
	rollingName    = "rolling"
	incompleteName = "incomplete" // says that the new chip lacks some job's own files
	copyName       = "copy"
	archiveName    = "archive"
	stagedName     = "new"
	retiredName    = "old"
	decidedName    = "decided"
)

// A phase says how far the switch of a folder has got.
type phase int

const (
	untouched phase = iota
	// inDoubt is a follower's folder that is fenced, and waits for the leader's decision.
	inDoubt
	committed
)

// A folder is a state folder in which this process works alone.
type folder struct {
	dir  string
	step func(string)
	// lock keeps a second command out. processLock is also held by the guards of chips that this one has started (guard.go).
	lock, processLock *os.File
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) work(names ...string) string {
	return filepath.Join(f.dir, statedir.UpgradeFolder, filepath.Join(names...))
}

func lockFolder(state string, step func(string)) (_ *folder, err error) {
	f := &folder{step: step}
	if f.dir, err = hostfile.Abs(state); err != nil {
		return nil, err
	}
	if err := errors.Join(hostfile.MakePrivate(f.dir), hostfile.CheckContents(f.dir)); err != nil {
		return nil, fmt.Errorf("the state folder: %w", err)
	}
	if names, _ := os.ReadDir(f.work()); len(names) > 0 && !exists(f.work(lockName)) {
		return nil, fmt.Errorf("%s is in the way, and is not Rookery's: move it", f.work())
	}
	if err := hostfile.MakePrivate(f.work()); err != nil {
		return nil, err
	}
	f.lock, err = hostfile.Flock(f.work(lockName), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, unix.LOCK_EX|unix.LOCK_NB)
	if err == nil && !exists(f.work(lockName)) { // its last holder has just removed it
		f.lock.Close()
		err = unix.EWOULDBLOCK
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another command is upgrading or restoring the chip in %s", f.dir)
	}
	if err != nil {
		return nil, err
	}
	f.processLock, err = hostfile.Flock(f.work(), os.O_RDONLY, unix.LOCK_EX)
	return f, err
}

func (f *folder) unlock() {
	f.processLock.Close()
	f.lock.Close()
}

// phase takes a chip.json that cannot be read for one in doubt: nothing is then discarded.
func (f *folder) phase() phase {
	c, err := chip.Open(f.dir)
	switch {
	case errors.Is(err, statedir.ErrNoChip), err == nil && !exists(statedir.SwitchMark(f.dir, c.Birth)):
		return untouched
	case err == nil && hostfile.Exists(f.work(decidedName)):
		return committed
	}
	return inDoubt
}

func (f *folder) wasUp() bool { return hostfile.Exists(f.work(wasUpName)) }

// clearWork removes what an earlier attempt has left, but for some names.
func (f *folder) clearWork(keep ...string) error {
	if f.phase() != untouched {
		return fmt.Errorf("the switch of %s has begun", f.dir)
	}
	entries, err := os.ReadDir(f.work())
	for _, e := range entries {
		if e.Name() != lockName && !slices.Contains(keep, e.Name()) {
			err = errors.Join(err, os.RemoveAll(f.work(e.Name())))
		}
	}
	return errors.Join(err, hostfile.SyncDir(f.work()))
}

// discardWork removes the work folder.
func (f *folder) discardWork() error {
	if err := f.clearWork(); err != nil {
		return err
	}
	_ = os.RemoveAll(f.work()) // NFS keeps a name for the open lock
	return nil
}

// commit is the decision, on the host that takes it.
func (f *folder) commit() error {
	if err := f.decide(); err != nil {
		return err
	}
	return f.fence()
}

func (f *folder) decide() error {
	f.step("recording the decision")
	return hostfile.Write(f.work(decidedName), nil)
}

// fence begins the switch.
func (f *folder) fence() error {
	staged, err := chip.Open(f.work(stagedName))
	if err != nil {
		return err
	}
	if exists(f.path(descriptionName)) {
		f.step("saving the old description")
		if err := os.MkdirAll(f.work(retiredName), 0o700); err != nil {
			return err
		}
		if err := copyDescription(f.dir, f.work(retiredName)); err != nil {
			return err
		}
	}
	f.step("marking the switch")
	if err := errors.Join(hostfile.Write(statedir.SwitchMark(f.dir, staged.Birth), nil), hostfile.SyncDir(f.dir)); err != nil {
		return err
	}
	f.step("replacing the description")
	return copyDescription(f.work(stagedName), f.dir)
}

// rollBack undoes fence.
func (f *folder) rollBack() error {
	f.step("putting the old description back")
	return copyDescription(f.work(retiredName), f.dir)
}

func copyDescription(from, to string) error {
	text, err := os.ReadFile(filepath.Join(from, descriptionName))
	if err != nil {
		return err
	}
	return hostfile.Write(filepath.Join(to, descriptionName), text)
}

// moveIn completes a switch that is committed.
func (f *folder) moveIn() error {
	c, err := chip.Open(f.dir)
	if err != nil {
		return err
	}
	if exists(f.work(retiredName)) {
		if err := f.moveOut(); err != nil {
			return err
		}
	}
	if err := f.moveAll(stagedNames, f.work(stagedName), f.dir); err != nil {
		return err
	}
	f.step("ending the switch")
	return errors.Join(os.Remove(statedir.SwitchMark(f.dir, c.Birth)), hostfile.SyncDir(f.work()))
}

// moveOut ends with a rename, after which no name in the folder is the old chip's.
func (f *folder) moveOut() error {
	if err := f.moveAll(chipNames, f.dir, f.work(retiredName)); err != nil {
		return err
	}
	if err := os.RemoveAll(f.path(previousName)); err != nil {
		return err
	}
	f.step("keeping the old chip")
	if err := os.Rename(f.work(retiredName), f.path(previousName)); err != nil {
		return err
	}
	return errors.Join(hostfile.SyncDir(f.dir), hostfile.SyncDir(f.work()))
}

func (f *folder) moveAll(list func(dir string) ([]string, error), from, to string) error {
	names, err := list(from)
	if err != nil {
		return err
	}
	for _, name := range names {
		f.step("switching to the new chip")
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return errors.Join(hostfile.SyncDir(to), hostfile.SyncDir(from))
}

// stagedNames lists all in a folder but the description, which a switch copies, and the locks, which it leaves.
func stagedNames(dir string) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Name() != descriptionName && e.Name() != statedir.LockFile {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// chipNames leaves out what the operator keeps there too.
func chipNames(dir string) ([]string, error) {
	names, err := stagedNames(dir)
	return slices.DeleteFunc(names, func(name string) bool { return !chip.IsChips(name) }), err
}

// checkMovable fails before anything is done, for a folder whose switch could not be completed.
func (f *folder) checkMovable() error {
	if _, err := chip.Open(f.path(previousName)); exists(f.path(previousName)) && err != nil {
		return fmt.Errorf("%s is in the way, and holds no chip: move it", f.path(previousName))
	}
	if names, _ := stagedNames(f.path(previousName)); len(names) > 0 { // release 0.2.0 moved them there with the chip
		if i := slices.IndexFunc(names, func(name string) bool { return !chip.IsChips(name) }); i >= 0 {
			return fmt.Errorf("%s is no part of the chip before this one, and would be removed with that: move it", filepath.Join(f.path(previousName), names[i]))
		}
	}
	if hasProcesses(f.path(previousName)) {
		return fmt.Errorf("the chip in %s is running, and would be removed: stop it first", f.path(previousName))
	}
	return CheckOneDisk(f.dir)
}

// CheckOneDisk fails if a part of a chip has a disk of its own. That would go aside with it, and the next chip would have all its copies on one.
func CheckOneDisk(state string) error {
	names, err := chipNames(state)
	var top unix.Statx_t
	if err := errors.Join(err, unix.Statx(unix.AT_FDCWD, state, 0, unix.STATX_TYPE, &top)); err != nil {
		return err
	}
	instances, _ := os.ReadDir(filepath.Join(state, "instances")) // they may all be lost
	for _, e := range instances {
		names = append(names, filepath.Join("instances", e.Name()))
	}
	for _, name := range names {
		path, st := filepath.Join(state, name), unix.Statx_t{}
		if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_TYPE, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFDIR {
			continue
		}
		if st.Dev_major != top.Dev_major || st.Dev_minor != top.Dev_minor || st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
			return fmt.Errorf("%s is a mount point or a link to another disk, which the next chip would not use: "+
				"with the chip down, put a plain folder with its files in its place, and move the next chip's to that disk afterwards", path)
		}
	}
	return nil
}

// checkHasNoChip is for a folder that a restore is to fill.
func (f *folder) checkHasNoChip() error {
	if exists(f.path(descriptionName)) || exists(f.path("instances")) || exists(f.path("processes/host.lock")) {
		return fmt.Errorf("%s already holds all or part of a chip: choose another folder", f.dir)
	}
	return nil
}

// checkNamesAreFree fails if the staged chip would replace something that is not of the folder's chip, if that has one.
func (f *folder) checkNamesAreFree() error {
	names, err := stagedNames(f.work(stagedName))
	for _, name := range names {
		if exists(f.path(name)) && !(chip.IsChips(name) && exists(f.path(descriptionName))) {
			return fmt.Errorf("%s is in the way: move it, or give --state a new folder", f.path(name))
		}
	}
	return err
}

// exists is true unless there is sure to be nothing at a path.
func exists(path string) bool { return !hostfile.IsGone(path) }
