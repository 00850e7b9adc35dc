package record

import (
	"io"

	"rookery/internal/kernel/debug"
)

// An excerpt is the parts of an ELF file that say where its symbols are.
type excerpt []piece

type piece struct {
	Offset int64
	Bytes  []byte
}

// excerptOf takes the start of a file, which has its segments, and whatever is read for its symbols. The reader may be nil.
func excerptOf(read debug.Reader) (x excerpt) {
	if read == nil {
		return nil
	}
	noting := func(buf []byte, offset int64) (int, error) {
		n, err := read(buf, offset)
		if last := len(x) - 1; last >= 0 && x[last].Offset+int64(len(x[last].Bytes)) == offset {
			x[last].Bytes = append(x[last].Bytes, buf[:n]...)
		} else {
			x = append(x, piece{offset, append([]byte(nil), buf[:n]...)})
		}
		return n, err
	}
	const start = 8 << 10
	_, _ = noting(make([]byte, start), 0)
	_ = new(debug.Symbols).ReadAll(noting) // or else it has no symbols
	return x
}

func (x excerpt) size() (bytes int) {
	for _, p := range x {
		bytes += len(p.Bytes)
	}
	return bytes
}

// readAt is a debug.Reader, which fails for what was left out.
func (x excerpt) readAt(buf []byte, offset int64) (int, error) {
	for _, p := range x {
		if skip := offset - p.Offset; skip >= 0 && skip <= int64(len(p.Bytes)-len(buf)) {
			return copy(buf, p.Bytes[skip:]), nil
		}
	}
	return 0, io.EOF
}
