package instance

import (
	"context"
	"io"
	"testing"

	"rookery/internal/replication/hostnet"
)

// A trickle gives its parts one at a time, and notes before each read whether an arrival has been told of.
type trickle struct {
	attachment *Attachment
	parts      [][]byte
	told       string
}

func (r *trickle) Read(b []byte) (int, error) {
	select {
	case <-r.attachment.Arrivals():
		r.told += "y"
	default:
		r.told += "n"
	}
	if len(r.parts) == 0 {
		return 0, io.EOF
	}
	size := copy(b, r.parts[0])
	r.parts = r.parts[1:]
	return size, nil
}

func TestAPartOfAFrameIsAnArrival(t *testing.T) {
	life, cancel := context.WithCancel(t.Context())
	cancel() // so that it has no client to step
	a := &Attachment{life: life, arrivals: make(chan struct{}, 1), heard: map[int]bool{}}
	empty, long := hostnet.AppendFrame(nil, nil), hostnet.AppendFrame(nil, make([]byte, 4000))
	r := &trickle{attachment: a, parts: [][]byte{empty, empty, long[:1000], long[1000:2000], long[2000:3000]}}
	if err := a.listen(0, new(line), r); err == nil || r.told != "nnnnyy" {
		t.Errorf("the arrivals were %s, and the end %v", r.told, err)
	}
}
