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
		piece := data[done:min(done+leastHole, len(data))]
		if !bytes.Equal(piece, zeros[:]) {
			if _, err := w.file.WriteAt(piece, w.offset); err != nil {
				return done, err
			}
			w.written = w.offset + int64(len(piece))
		}
		done, w.offset = done+len(piece), w.offset+int64(len(piece))
	}
	return done, nil
}
