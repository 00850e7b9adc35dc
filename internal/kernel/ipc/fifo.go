package ipc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*openFIFO)(nil))
	fs.OpenFIFO = func(fifo fs.Special) node.Request { return &openFIFO{Special: fifo} }
}

// A FIFO has a pipe only while somebody has it open. The pipe is found by the inode's numbers.
type fifoKey struct{ device, inode uint64 }

func keyOf(stat abi.Stat) fifoKey { return fifoKey{stat.Dev, stat.Ino} }

// openFIFO opens a FIFO, at its inode's home. Its answer is a caps.Ticket.
type openFIFO struct {
	fs.Special

	end *pipeEnd
	// past is how many opens of the other side had come and gone. A later one ends the wait, even if it
	// is closed again before this task's next step.
	past int
}

func (o *openFIFO) Serve(t *node.Task) (any, error) {
	if o.end == nil {
		if err := o.join(t.Node); err != nil {
			return nil, err
		}
	}
	if o.Flags&abi.O_NONBLOCK == 0 && o.otherSide().ever == o.past {
		err := o.end.pipe.activity.Wait(t, false)
		if err != node.ErrWait {
			_ = o.end.leave(t)
		}
		return nil, err
	}
	o.end.name = new(o.Name)
	o.end.name.Hold(t.Node)
	return caps.NewRoot(t.Node, o.end, o.Flags, o.Path), nil
}

func (o *openFIFO) join(n *node.Node) error {
	fifos, rights := part.Of(n).fifos, caps.AccessRights(o.Flags)
	p := fifos[keyOf(o.Stat)]
	if p == nil {
		p = &pipe{size: defaultPipeSize}
	}
	switch {
	case rights == 0:
		return abi.EINVAL
	case rights == caps.MayWrite && o.Flags&abi.O_NONBLOCK != 0 && p.readers.open == 0:
		return abi.ENXIO
	}
	p.stat, fifos[keyOf(o.Stat)] = o.Stat, p
	o.end = p.open(rights.Has(caps.MayRead), rights.Has(caps.MayWrite))
	o.past = o.otherSide().ever - o.otherSide().open
	return nil
}

// Name tells package fs how a FIFO was opened. It is nil for a pipe that has no name.
func (e *pipeEnd) Name() *fs.FIFOName { return e.name }

// Named implements caps.Namer.
func (e *pipeEnd) Named() bool { return e.name != nil }

func (o *openFIFO) otherSide() side {
	if o.end.reads {
		return o.end.pipe.writers
	}
	return o.end.pipe.readers
}
