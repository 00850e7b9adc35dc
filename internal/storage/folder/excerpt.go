package folder

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// excerpt answers a Read.
func (s *server) excerpt(ctx context.Context, m foldermsg.Read) error {
	answer := foldermsg.Excerpt{Question: m.Question}
	var err error
	answer.Data, answer.Steady, err = s.readSteadily(m)
	answer.Unread = err != nil
	return cmp.Or(s.noteRestlessBefore(ctx, nil, true), s.send(ctx, answer))
}

// readSteadily reads twice. Bytes that are the same both times were all there in between, which is when the first has found any end.
func (s *server) readSteadily(m foldermsg.Read) (data []byte, steady bool, _ error) {
	f, _, err := s.findOpened(m.File)
	if err != nil {
		return nil, false, err
	}
	defer f.close()
	r, err := f.reopen(unix.O_RDONLY)
	if err != nil {
		return nil, false, err
	}
	defer r.Close()
	data = make([]byte, m.Size)
	size, err := r.ReadAt(data, m.Offset)
	if err != nil && err != io.EOF {
		return nil, false, err
	}
	again := make([]byte, size)
	_, err = r.ReadAt(again, m.Offset)
	return data[:size], err == nil && bytes.Equal(data[:size], again), nil
}
