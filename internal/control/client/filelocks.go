package client

import (
	"errors"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// fileLocks holds the job's locks on a stream that is a file.
type fileLocks struct {
	file *os.File
	// lockers are the open files of all owners but the job's first description, for which file stands.
	lockers map[message.LockOwner]*os.File
	mode    int // in which they are opened
}

func newFileLocks(file *os.File, mode int) *fileLocks {
	return &fileLocks{file: file, lockers: map[message.LockOwner]*os.File{}, mode: mode}
}

// lock makes one of the job's calls on the host, without waiting. It fails with EAGAIN if another lock is in the way.
func (f *fileLocks) lock(m message.FileLock) (obstacle abi.Flock, _ abi.Errno) {
	if m.Close && m.Owner == (message.LockOwner{}) {
		return obstacle, errnoOf(letGoOf(f.file))
	} else if m.Close {
		f.lockers[m.Owner].Close() // which may be nil, if an earlier client had it
		delete(f.lockers, m.Owner)
		return obstacle, 0
	}
	file, err := f.lockerFor(m.Owner)
	if err == nil {
		obstacle, err = lockDescription(file.Fd(), m)
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	if err != nil && errno != unix.EAGAIN && errno != unix.EBADF {
		return obstacle, abi.ENOLCK
	}
	return obstacle, abi.Errno(errno)
}

// letGoOf closes a stream's description. Its number stays taken, since other goroutines may still use that.
func letGoOf(file *os.File) error {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	return unix.Dup3(int(null.Fd()), int(file.Fd()), 0)
}

// lockDescription makes a call on the locks that an open file owns.
func lockDescription(fd uintptr, m message.FileLock) (abi.Flock, error) {
	if m.Whole {
		return abi.Flock{}, unix.Flock(int(fd), [...]int{abi.F_RDLCK: unix.LOCK_SH, abi.F_WRLCK: unix.LOCK_EX, abi.F_UNLCK: unix.LOCK_UN}[m.Type]|unix.LOCK_NB)
	}
	lock := unix.Flock_t{Type: m.Type, Start: m.First}
	if m.Last != math.MaxInt64 {
		lock.Len = m.Last - m.First + 1
	}
	if !m.Test {
		return abi.Flock{}, unix.FcntlFlock(fd, unix.F_OFD_SETLK, &lock)
	}
	if err := unix.FcntlFlock(fd, unix.F_OFD_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return abi.Flock{}, err
	}
	return abi.Flock{Type: lock.Type, Start: lock.Start, Len: lock.Len, PID: -1}, unix.EAGAIN // the host's pids mean nothing on the chip
}

// lockerFor returns the open file that holds an owner's locks.
func (f *fileLocks) lockerFor(owner message.LockOwner) (*os.File, error) {
	if owner == (message.LockOwner{}) {
		return f.file, nil
	} else if file := f.lockers[owner]; file != nil {
		return file, nil
	}
	file, err := os.OpenFile(descriptorPath(f.file), f.mode, 0)
	if err == nil {
		f.lockers[owner] = file
	}
	return file, err
}

func (f *fileLocks) close() {
	for _, file := range f.lockers {
		file.Close()
	}
}

func mayRead(f *os.File) bool { return unix.Access(descriptorPath(f), unix.R_OK) == nil }

// dropLocks follows the last write to an output.
func dropLocks(w any) {
	switch w := w.(type) {
	case *outputFile:
		w.locks.close()
	case *outputPair:
		for _, each := range w.writers {
			dropLocks(each)
		}
	}
}
