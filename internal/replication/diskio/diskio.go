// Package diskio is the folder that an instance keeps its logs and checkpoints in, as an interface, and how its failures are reported.
package diskio

import (
	"errors"
	"fmt"
	"io"
)

// Disk is one folder of files.
type Disk interface {
	List() ([]string, error)
	// Open creates the file if it is missing.
	Open(name string) (File, error)
	// Remove leaves the file usable to those who have it open.
	Remove(name string) error
	// Sync makes the list of names durable.
	Sync() error
	// Path names a file for people.
	Path(name string) string
}

// File is an open file. Different Files may be used by different goroutines.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Sync may succeed and write nothing, if a write-back has failed before this File was opened. See Confirm.
	Sync() error
	// ReadStored is ReadAt past the host's cache.
	ReadStored(data []byte, at int64) (int, error)
}

// Error unwinds to replica.Node's entry point, which stops every replica: after a failed write
// nothing is known of the disk, so no caller in between could do better.
type Error struct{ Err error }

func (e Error) Error() string { return e.Err.Error() }

func (e Error) Unwrap() error { return e.Err }

// IsError reports whether err is a call on the disk that failed.
func IsError(err error) bool { return err != nil && errors.As(err, new(Error)) }

// Must panics with an Error if a call on the disk has failed.
func Must(err error) {
	if err != nil {
		panic(Error{err})
	}
}

// Catch, when deferred, turns the panic of Must into *err.
func Catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case Error:
		*err = p.Err
	default:
		panic(p)
	}
}

// ErrDamaged says that a file is too short or has the wrong checksum.
var ErrDamaged = errors.New("the checkpoint is damaged")

// ReadFile returns the whole of a file.
func ReadFile(disk Disk, name string) ([]byte, error) {
	f, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	return ReadRange(f, 0, size)
}

// ReadRange returns the bytes between two offsets.
func ReadRange(f File, from, to int64) ([]byte, error) {
	data := make([]byte, to-from)
	return data, ReadFull(f, data, from)
}

// ReadFull tells a file that is too short, which is ErrDamaged, from a call that failed, which is an Error and says nothing of the file.
func ReadFull(f File, data []byte, at int64) error {
	switch n, err := f.ReadAt(data, at); {
	case n == len(data):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	default:
		return Error{err}
	}
}
