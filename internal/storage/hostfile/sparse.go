package hostfile

import (
	"bytes"
	"io"
	"os"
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
