package client

import (
	"io"
	"slices"
	"strings"
	"testing"

	"rookery/internal/kernel/job/message"
)

// A rivalledFile has another reader, which takes a byte before each lseek whose bit is set in turns.
type rivalledFile struct {
	*strings.Reader
	turns int
	read  []byte
}

func (f *rivalledFile) Seek(offset int64, whence int) (int64, error) {
	if f.turns&1 != 0 {
		taken, _ := io.ReadAll(io.LimitReader(f, 1))
		f.read = append(f.read, taken...)
	}
	f.turns >>= 1
	return f.Reader.Seek(offset, whence)
}

func TestARivalBetweenTheClientsCallsIsNoConflict(t *testing.T) {
	const text = "0123456789"
	for turns := range 1 << 12 {
		file := &rivalledFile{Reader: strings.NewReader(text), turns: turns}
		offset := inputOffset{file: file, joined: true}
		for count := 1; count > 0; {
			m := offset.call(message.DescriptorCall{Kind: message.ReadCall, Size: 2})
			count = m.Count
			file.read = append(file.read, text[m.Offset:][:count]...)
			offset.follow(m.Offset + int64(count) - m.Others)
		}
		if slices.Sort(file.read); offset.conflict || string(file.read) != text {
			t.Fatalf("with the turns %b the two read %s; conflict: %v", turns, file.read, offset.conflict)
		}
	}
}
