package ipc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*openFIFO)(nil), (*reopening)(nil))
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
	o.past = o.otherSide().past()
	return nil
}

// Reopen implements caps.Sided. The end is on the side that is asked for already, and the call keeps it there. As on Linux,
// a pipe that has no name waits for nobody.
func (e *pipeEnd) Reopen(t *node.Task, c *caps.Call) (pastWriters int, _ error) {
	p, rights := e.pipe, caps.AccessRights(c.Flags)
	if rights == 0 {
		return 0, abi.EINVAL
	} else if e.name == nil {
		return 0, nil
	}
	other := p.readers
	if rights.Has(caps.MayRead) {
		other = p.writers
	}
	if c.State == nil {
		c.State = &reopening{other.past(), p.writers.past()}
	}
	switch began := c.State.(*reopening); {
	case other.ever > began.pastOthers, c.Nonblocking() && rights.Has(caps.MayRead):
		return began.pastWriters, nil
	case c.Nonblocking():
		return 0, abi.ENXIO
	}
	return 0, p.activity.Wait(t, false)
}

// reopening has the opens that had come and gone when a Reopen began.
type reopening struct{ pastOthers, pastWriters int }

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
