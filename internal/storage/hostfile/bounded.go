package hostfile

import (
	"fmt"
	"io"
	"os"
)

// TooLargeError says that an input is longer than its limit, which is in bytes.
type TooLargeError struct{ Limit int64 }

func (e TooLargeError) Error() string {
	return fmt.Sprintf("it is larger than the limit of %g MiB", float64(e.Limit)/(1<<20))
}

// ReadAllWithin is io.ReadAll for a stream that may be of any length. It stops with a TooLargeError just past limit bytes.
func ReadAllWithin(r io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, limit+1))
	if int64(len(data)) > limit {
		return nil, TooLargeError{limit}
	}
	return data, err
}

// ReadFileWithin is ReadAllWithin for a file that a user has named, which may be a pipe or a device.
func ReadFileWithin(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := ReadAllWithin(f, limit)
	if err == (TooLargeError{limit}) {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return data, err
}
