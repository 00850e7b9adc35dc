package hostfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Exists reports that something is seen at a path.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// IsGone reports that there is sure to be nothing at a path.
func IsGone(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Touch makes an empty file.
func Touch(path string) error {
	f, err := OpenRegular(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	return f.Close()
}

// Remove does not fail for a file that is not there.
func Remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
