package hostfile

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// OpenRegular opens a file of a cache, where anything may be lying under its name. It never waits, follows no link,
// and fails unless the file is a regular one.
func OpenRegular(path string, flags int) (*os.File, error) {
	f, err := os.OpenFile(path, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		f.Close()
		return nil, &fs.PathError{Op: "open", Path: path, Err: errors.New("not a regular file")}
	}
	return f, nil
}

// ReadUpTo returns as much as it can read of the start of such a file.
func ReadUpTo(path string, most int) []byte {
	f, err := OpenRegular(path, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer f.Close()
	start := make([]byte, most)
	n, _ := io.ReadFull(f, start)
	return start[:n]
}
