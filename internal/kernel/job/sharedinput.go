package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*sharedInput)(nil), (*sharing)(nil)) }

// A sharedInput is the inputFile of a job that stands in for qemu-user. As with its other descriptors, reads at the offset and seeks are
// made on the host's own description. Nothing is sent ahead, since tests that run side by side may share that.
type sharedInput struct {
	*inputFile
	host hostDescription
}

// sharing is the state of a call that takes several others, each of which may be stepped again after it has ended.
type sharing struct {
	order orderWait
	call  caps.Call
}

func sharingOf(c *caps.Call) *sharing {
	if c.State == nil {
		c.State = new(sharing)
	}
	return c.State.(*sharing)
}

func (f *sharedInput) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if f.over {
		return nil, nil
	} else if !c.AtRootOffset {
		return f.reread(t, c, size)
	}
	s := sharingOf(c)
	if err := s.order.forInput(t, f.inputFile); err != nil {
		return nil, err
	}
	data, err := f.host.Read(t, &s.call, size)
	if err == nil {
		c.Offset = s.call.Offset
	}
	return data, err
}

// SeekOnHost implements caps.HostShared.
func (f *sharedInput) SeekOnHost(t *node.Task, c *caps.Call, offset int64, whence int) (int64, error) {
	s := sharingOf(c)
	if err := s.order.forInput(t, f.inputFile); err != nil {
		return 0, err
	}
	return f.host.SeekOnHost(t, &s.call, offset, whence)
}
