package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// The client of an emulated job also opens files for it: a FIFO, and a regular file that a program of the host's is to inherit.
// From then on each is like a descriptor that the job was started with.

func init() {
	codec.Register((*opening)(nil), (*openingFIFO)(nil), (*farCall)(nil), farFlags{})
	fs.OpenHostFIFO = func(job node.Name, path string, flags uint32, stat abi.Stat) node.Request {
		return &openingFIFO{opening: opening{Job: job, File: message.HostOpen{Path: path, Flags: flags, Type: abi.S_IFIFO}}, Stat: stat}
	}
}

// opening answers with the new descriptor's number. Serve it at the job's anchor.
type opening struct {
	Job  node.Name
	File message.HostOpen
	call *hostCall
}

func (o *opening) Serve(t *node.Task) (any, error) {
	if o.call == nil {
		j := part.Of(t.Node).named[o.Job]
		if j == nil || j.start.Emulated == nil {
			return nil, abi.EIO
		}
		j.inherited.opened++
		o.call = j.callHost(t.Node, message.DescriptorCall{Kind: message.OpenCall, Descriptor: message.FirstOpened + j.inherited.opened, Open: new(o.File)})
	}
	if err := o.call.awaitOrCancel(t); err == abi.EINTR {
		return nil, abi.ERESTARTSYS
	} else if err != nil {
		return nil, err
	}
	return o.call.request.Descriptor, nil
}

// openingFIFO answers with a caps.Ticket.
type openingFIFO struct {
	opening
	Stat abi.Stat
	pipe *inheritedPipe
}

func (o *openingFIFO) Serve(t *node.Task) (any, error) {
	_, err := o.opening.Serve(t)
	if o.call == nil {
		return nil, err
	} else if o.pipe == nil { // from now on, so that it misses no look
		o.pipe = newInheritedPipe(o.call.job, o.call.request.Descriptor, o.Stat)
	}
	if err != nil {
		if err != node.ErrWait {
			o.pipe.forget()
		}
		return nil, err
	}
	o.call.job.inherited.fifos++
	return o.pipe.open(t.Node, o.File.Flags, o.File.Path), nil
}

func newFarDescription(job node.Name, number int, shared caps.Cap) *hostDescription {
	return &hostDescription{hostFlags: hostFlags{descriptor: number}, far: job, shared: shared}
}

func (d *hostDescription) callFromAfar(t *node.Task, c *caps.Call, request message.DescriptorCall) (*message.DescriptorResult, error) {
	var far node.Request
	if !c.Ask.Begun() {
		request.Descriptor, request.Bytes = d.descriptor, slices.Clone(request.Bytes)
		far = &farCall{Job: d.far, Request: request}
	}
	result, err := node.Do[message.DescriptorResult](t, &c.Ask, d.far.Home, far)
	if err != nil {
		return nil, err
	} else if result.Errno != 0 {
		return &result, result.Errno
	}
	return &result, nil
}

// A farCall makes a call of such a description at the anchor. It answers with a message.DescriptorResult.
type farCall struct {
	Job     node.Name
	Request message.DescriptorCall
	near    *hostDescription
	call    caps.Call
}

func (f *farCall) Serve(t *node.Task) (any, error) {
	if f.near == nil {
		j := part.Of(t.Node).named[f.Job]
		if j == nil {
			return nil, abi.EIO
		}
		if f.Request.Kind == message.AloneCall && j.inherited.isStarting() {
			return nil, abi.EBUSY
		}
		f.near = new(newHostDescription(j, f.Request.Descriptor))
	}
	if f.Request.Kind == message.CloseCall {
		return message.DescriptorResult{}, f.near.Close(t, &f.call)
	}
	result, err := f.near.call(t, &f.call, f.Request)
	if result == nil {
		return nil, err
	}
	return *result, nil
}

// FlagsChanged implements caps.FlagsShared.
func (d *hostDescription) FlagsChanged(n *node.Node, before, after uint32) {
	if d.job != nil {
		d.hostFlags.FlagsChanged(n, before, after)
	} else if d.noteFlags(before, after) {
		n.Tell(d.far.Home, farFlags{d.far, *d.latest})
	}
}

type farFlags struct {
	Job   node.Name
	Flags message.StatusFlags
}

func (f farFlags) Deliver(n *node.Node, _ node.ID) {
	if j := part.Of(n).named[f.Job]; j != nil {
		(&hostFlags{job: j, latest: &f.Flags}).tellFlags(n)
	}
}
