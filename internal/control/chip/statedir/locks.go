package statedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// LockFile belongs to the state folder, and stays when its chip is replaced. Commands lock its bytes, so nothing is left to undo when one
// is killed. It is not the folder itself that they lock, since whoever can read a file can lock it.
const LockFile = "rookery.lock"

// A Lock is a byte of the LockFile. Every later release must keep these numbers, since their upgrades take part.
type Lock int64

const (
	// DrainLock is shared by those who have new jobs wait, and DoorLock by those who are starting one (chip/drain.go).
	DrainLock Lock = iota
	DoorLock
	// TurnLock is that of a host which rolls (chip/roll.go).
	TurnLock
	// MakerLock is shared by those who make a chip in place. A restore, which moves one in, takes it alone.
	MakerLock
	// GiveUpLock is taken by `give-up` (chip/succession.go).
	GiveUpLock
	// ServersLock is taken to start a background server (chip/folder_background.go).
	ServersLock
	// DrainerLock is shared by those who have the whole chip drained, and not this host alone (chip/drain.go).
	DrainerLock
)

// ErrLocked is in the error for a Lock that another has.
var ErrLocked = errors.New("another command has it")

// Held is a Lock that its holder has until Close.
type Held struct{ *os.File }

// Share takes a Lock beside others. It makes the LockFile if that is missing, and so is only for a folder that is known to be private.
func (l Lock) Share(state string) (Held, error) {
	return l.lock(state, os.O_RDONLY|os.O_CREATE, unix.F_RDLCK)
}

// Take is Share for one holder alone.
func (l Lock) Take(state string) (Held, error) {
	return l.lock(state, os.O_RDWR|os.O_CREATE, unix.F_WRLCK)
}

// ShareIfThere is Share for any folder.
func (l Lock) ShareIfThere(state string) (Held, error) {
	return l.lock(state, os.O_RDONLY, unix.F_RDLCK)
}

func openLockFile(state string, flags int) (*os.File, error) {
	return os.OpenFile(filepath.Join(state, LockFile), flags|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
}

func (l Lock) lock(state string, flags int, kind int16) (Held, error) {
	file, err := openLockFile(state, flags)
	if err != nil {
		return Held{}, err
	}
	err = Held{file}.set(l, kind)
	if err == nil && flags&os.O_CREATE != 0 && !isAt(file) { // a restore that failed has just removed it
		file.Close()
		return l.lock(state, flags, kind)
	} else if err == nil {
		return Held{file}, nil
	} else if err == unix.EAGAIN || err == unix.EACCES {
		err = ErrLocked
	}
	return Held{}, errors.Join(&fs.PathError{Op: "lock", Path: file.Name(), Err: err}, file.Close())
}

// ShareAlso adds another Lock of the same folder.
func (h Held) ShareAlso(l Lock) error { return h.set(l, unix.F_RDLCK) }

func (h Held) set(l Lock, kind int16) error {
	return unix.FcntlFlock(h.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: int64(l), Len: 1})
}

func isAt(file *os.File) bool {
	opened, unknown := file.Stat()
	named, err := os.Stat(file.Name())
	return !errors.Is(err, fs.ErrNotExist) && (unknown != nil || err != nil || os.SameFile(opened, named))
}

// SeesOther reports whether some other holder has a Lock of the same folder.
func (h Held) SeesOther(l Lock) bool { return h.meets(l, unix.F_WRLCK) }

func (h Held) meets(l Lock, kind int16) bool {
	probe := unix.Flock_t{Type: kind, Start: int64(l), Len: 1}
	return unix.FcntlFlock(h.Fd(), unix.F_OFD_GETLK, &probe) == nil && probe.Type != unix.F_UNLCK
}

// IsHeld reports whether anybody has a Lock, and IsTaken whether somebody has it alone.
func (l Lock) IsHeld(state string) bool  { return l.bars(state, unix.F_WRLCK) }
func (l Lock) IsTaken(state string) bool { return l.bars(state, unix.F_RDLCK) }

func (l Lock) bars(state string, kind int16) bool {
	file, err := openLockFile(state, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer file.Close()
	return Held{file}.meets(l, kind)
}

// keepLockFile goes before a chip starts, so that its clients find the file. It may have been restored with another mode.
func (d *Dir) keepLockFile() {
	if file, err := openLockFile(d.State, os.O_RDONLY|os.O_CREATE); err == nil { // or else whoever needs a Lock says why
		_ = file.Chmod(0o600)
		file.Close()
	}
}
