package hostfile

import (
	"bytes"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// leastHole is the shortest run of zeros that CopySparse leaves unwritten.
const leastHole = 32 << 10

var zeros [leastHole]byte

// CopySparse is io.Copy to an empty file, in which long runs of zeros become holes.
func CopySparse(to *os.File, from io.Reader) (int64, error) {
	w := sparseWriter{file: to}
	n, err := io.Copy(&w, from)
	if err == nil && w.written < n {
		err = to.Truncate(n)
	}
	return n, err
}

// CopyAroundHoles copies a file's first size bytes to an empty file. It neither reads nor fills holes.
func CopyAroundHoles(to, from *os.File, size int64) error {
	for end := int64(0); end < size; {
		start, err := from.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || start >= size {
			break
		} else if err != nil {
			return err
		}
		if end, err = from.Seek(start, unix.SEEK_HOLE); err != nil {
			return err
		}
		if _, err := io.Copy(&sparseWriter{file: to, offset: start}, io.NewSectionReader(from, start, min(end, size)-start)); err != nil {
			return err
		}
	}
	return to.Truncate(size)
}

type sparseWriter struct {
	file            *os.File
	offset, written int64 // the end of all that it has had, and of the last that was not zeros
}

func (w *sparseWriter) Write(data []byte) (done int, _ error) {
	for done < len(data) {
		end := done
		for end < len(data) && !bytes.HasPrefix(data[end:], zeros[:]) {
			end = min(end+leastHole, len(data))
		}
		if end == done {
			end += leastHole
		} else if _, err := w.file.WriteAt(data[done:end], w.offset); err != nil {
			return done, err
		} else {
			w.written = w.offset + int64(end-done)
		}
		done, w.offset = end, w.offset+int64(end-done)
	}
	return done, nil
}
