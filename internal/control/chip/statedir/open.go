package statedir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// ErrNoChip says that a folder holds no chip.
var ErrNoChip = errors.New("there is no chip")

// ErrNoSuccessor is the ErrNoChip of a folder whose chip was given up. An empty chip there would pass for the one that has its files.
var ErrNoSuccessor = fmt.Errorf("%w", ErrNoChip)

// Open reads a state folder. It refuses one that another user could change.
func Open(state string) (*Dir, error) {
	state, err := hostfile.Abs(state)
	if err != nil {
		return nil, err
	}
	noChip := fmt.Errorf("%w in %s: start one with `rookery up --state %[2]s`", ErrNoChip, state)
	if err := hostfile.CheckPrivate(state, "chip.json", DescriptionCopy, "processes", "sockets"); errors.Is(err, fs.ErrNotExist) {
		return nil, noChip
	} else if err != nil {
		return nil, err
	}
	d, damage := readDescription(state, "chip.json")
	if damage == nil {
		return d, nil
	}
	switch d, err = readDescription(state, DescriptionCopy); {
	case err == nil:
		return d, nil
	case errors.Is(damage, fs.ErrNotExist) && hostfile.Exists(filepath.Join(state, GivenUpFolder)):
		return nil, fmt.Errorf("%w in %s, since `rookery give-up` has not finished: run it again with the same --into, or move %s away to start an empty one",
			ErrNoSuccessor, state, filepath.Join(state, GivenUpFolder))
	case errors.Is(damage, fs.ErrNotExist) && MakerLock.IsTaken(state):
		return nil, errRestoring(state)
	case errors.Is(damage, fs.ErrNotExist):
		return nil, noChip
	case errors.As(damage, new(*fs.PathError)):
		return nil, damage
	}
	return nil, fmt.Errorf("%s is damaged (%w), and has no good copy: restore it, or start a new chip in another folder", filepath.Join(state, "chip.json"), damage)
}

func errRestoring(state string) error {
	return fmt.Errorf("%w in %s yet, but another command is restoring one there: wait for that", ErrNoChip, state)
}

// HoldForMaking keeps any restore out of the folder, while a chip is made there in place.
func (d *Dir) HoldForMaking() (Held, error) {
	held, err := MakerLock.Share(d.State)
	if errors.Is(err, ErrLocked) {
		err = errRestoring(d.State)
	}
	return held, err
}

const (
	SuccessionFile = "succession.json"
	// UnfilledFile is there from when a host records a Succession, or joins a chip that is to begin with an archive, until the chip has its files.
	UnfilledFile = "unfilled"
	// PreviousFolder has the chip that an upgrade has replaced.
	PreviousFolder = "previous"
	// GivenUpFolder has the state of each chip that was given up, under its Name.
	GivenUpFolder = "given-up"
)

func readDescription(state, name string) (*Dir, error) {
	d := &Dir{State: state}
	text, err := os.ReadFile(d.Path(name))
	if err != nil {
		return nil, err
	}
	d.text = string(text)
	return d, d.decode(text)
}

const DescriptionCopy = "chip.copy.json"

// IsDescribed reports that the state has not been removed. To lose one copy of the description is no sign of that,
// and nor is a disk that fails for a moment: the chip would be stopped for it, and a temporary one removed.
func (d *Dir) IsDescribed() bool {
	return !hostfile.IsGone(d.Path("chip.json")) || !hostfile.IsGone(d.Path(DescriptionCopy))
}

// mendDescription makes a damaged or missing copy anew from a good one.
func (d *Dir) mendDescription() error {
	paths := [2]string{d.Path("chip.json"), d.Path(DescriptionCopy)}
	for i, path := range paths {
		if text, err := os.ReadFile(path); err == nil && new(Dir).decode(text) == nil {
			if other, _ := os.ReadFile(paths[1-i]); bytes.Equal(other, text) {
				break
			}
			return hostfile.Write(paths[1-i], text)
		}
	}
	return nil
}

// ServeNoFolders has a stopped chip run without a folder server from now on. It may be of any release that has OwnerServes.
func (d *Dir) ServeNoFolders() error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal([]byte(d.text), &fields); err != nil {
		return err
	}
	delete(fields, "sum")
	fields["owner_serves"] = json.RawMessage("true")
	text, err := json.MarshalIndent(fields, "", "  ")
	if err != nil {
		return err
	}
	text = hostfile.WithSum(text)
	return errors.Join(hostfile.Write(d.Path(DescriptionCopy), text), hostfile.Write(d.Path("chip.json"), text))
}

// longestDescription is far more than any chip.json has.
const longestDescription = 16 << 20

// decode reads the text of a chip.json.
func (d *Dir) decode(text []byte) error {
	if len(text) > longestDescription {
		return errors.New("it is too long")
	}
	if err := hostfile.UnmarshalSummed(text, d); err != nil {
		return err
	}
	if d.Durability == "instance" { // the first release had this second name for it
		d.Durability = hostnet.Crash
	}
	return d.Check()
}

// IsDescriptionName ignores case, as some file systems do.
func IsDescriptionName(name string) bool {
	return strings.EqualFold(name, "chip.json") || strings.EqualFold(name, DescriptionCopy)
}

// MakesState reports whether the file at path, if it had that name in some folder, could make Open take the folder for a chip's.
func MakesState(name, path string) bool {
	if !IsDescriptionName(name) {
		return false
	}
	if _, err := os.Readlink(path); err == nil { // what it leads to may come later
		return true
	}
	f, err := hostfile.OpenRegular(path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, longestDescription+1))
	return err != nil || new(Dir).decode(text) == nil
}

// IsState reports whether a folder is the state of a chip, whoever's it is. It may be damaged, or be of a host that still waits for the others.
func IsState(dir string) bool {
	if info, err := os.Lstat(dir + "/chip.json"); err != nil {
		return hostfile.Exists(dir+"/processes/host.lock") || MakesState(DescriptionCopy, dir+"/"+DescriptionCopy)
	} else if info.Mode().IsRegular() && MakesState("chip.json", dir+"/chip.json") {
		return true
	}
	return hostfile.Exists(dir + "/processes/supervisor.lock")
}

// MakePrivate makes the state folder if it is missing, and fails if another user could change any of it, or the store.
func (d *Dir) MakePrivate() error {
	if err := hostfile.MakePrivate(d.State); err != nil {
		return fmt.Errorf("the state folder: %w", err)
	}
	if err := cmp.Or(hostfile.CheckContents(d.State), d.Store.CheckPrivate(), d.checkUnplanted()); err != nil {
		return err
	}
	d.keepLockFile()
	return nil
}

// checkUnplanted fails if a folder that is about to become a chip's has a link that leads elsewhere. Until now it was a folder
// like any other, in which a job or an archive can have put one, and the chip would write through it.
func (d *Dir) checkUnplanted() error {
	if hostfile.Exists(d.Path("chip.json")) {
		return nil
	}
	return filepath.WalkDir(d.State+"/.", func(path string, _ fs.DirEntry, _ error) error {
		if target, _ := os.Readlink(path); target == ".." || strings.Contains(target, "/") {
			return fmt.Errorf("%s is a link, which a job may have made and the chip could write through: remove it, or give --state a new folder", path)
		}
		return nil
	})
}

// SyncFolder is for one in which nothing ran. It may be a fresh copy, whose marks say that all has been synced.
func (d *Dir) SyncFolder() error {
	if d.Fleeting || !d.IsDescribed() {
		return nil
	}
	err := filepath.WalkDir(d.State+"/.", func(path string, e fs.DirEntry, err error) error {
		// Closing a lock file would release a lock that this process has, and none of that folder is worth keeping but names.
		if err == nil && (e.IsDir() || e.Type().IsRegular() && filepath.Dir(path) != d.Path("processes")) {
			err = hostfile.SyncDir(path) // which serves for a file too
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // what it may not read, such as lost+found, is not the chip's
			return nil
		}
		return err
	})
	if err = errors.Join(err, hostfile.SyncName(d.State)); err != nil {
		return fmt.Errorf("the chip has stopped, but may not outlive a reboot until `rookery down` has succeeded: %w", err)
	}
	return nil
}

// SyncDescription is for a folder that may be a fresh copy. Each instance syncs its own files.
func (d *Dir) SyncDescription() error {
	_ = d.mendDescription() // the good copy serves without that
	f, err := os.Open(d.Path("chip.json"))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), hostfile.SyncDir(d.State), hostfile.SyncName(d.State))
}

// ErrAnotherChip is in the error of CheckSame.
var ErrAnotherChip = errors.New("another is there now")

// CheckSame fails if the folder has been given to another chip since it was opened. That one numbers its jobs in the same way.
func (d *Dir) CheckSame() error {
	if d.IsOutside() {
		return nil
	}
	if text, err := os.ReadFile(d.Path("chip.json")); err == nil && string(text) == d.text {
		return nil
	}
	now, err := Open(d.State)
	if err != nil || slices.Equal(now.Founders, d.Founders) && (d.Founders != nil || now.Birth == d.Birth) {
		return nil
	}
	return fmt.Errorf("the chip in %s has been removed, and %w", d.State, ErrAnotherChip)
}
