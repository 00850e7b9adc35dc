package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() { codec.Register((*hostDescription)(nil), (*hostCall)(nil)) }

// inheritance gives a job the descriptors of message.Emulated.
type inheritance struct {
	next int
	path *fs.Path
	// calls are those that the client has been sent, and has yet to answer.
	calls    []*hostCall
	lastCall uint64
	pipes    []*inheritedPipe
	pipeRead bool // by a guest, at some time
	outlets  outlets
	// programs are the host's that run for the job now.
	programs    []*RunOnHost
	programsRun uint64
	// opened counts the OpenCalls, and fifos those of FIFOs.
	opened, fifos int
	// relays counts theirs, which may outlast them.
	relays int
}

// give leaves closed a directory that cannot be opened: most are descriptors that a harness has only forgotten. Its only error is ErrWait.
func (in *inheritance) give(t *node.Task, j *job, p *proc.Program) error {
	for all := j.start.Emulated.Descriptors; in.next < len(all); in.next, in.path = in.next+1, nil {
		if err := in.giveOne(t, j, all[in.next], p); err == node.ErrWait {
			return err
		}
	}
	return nil
}

func (in *inheritance) giveOne(t *node.Task, j *job, d message.Descriptor, p *proc.Program) error {
	if d.IsCopy() {
		original, err := p.Files.LookupAny(t, d.Of)
		if err == nil {
			addCopy(t.Node, p.Files, original, d.Number)
		}
		return err
	}
	ticket, err := in.open(t, j, d, p)
	if err == nil {
		addCopy(t.Node, p.Files, ticket.Cap, d.Number)
		ticket.Drop(t.Node)
	}
	return err
}

func (in *inheritance) open(t *node.Task, j *job, d message.Descriptor, p *proc.Program) (caps.Ticket, error) {
	if d.Path == "" {
		return in.openNameless(t.Node, j, d), nil
	}
	if in.path == nil {
		in.path = newPathFor(p, d.Path)
	}
	flags := d.Flags
	if d.Shared && flags&abi.O_ACCMODE == abi.O_RDWR { // or the folder would fetch the file anew after each write
		flags = flags&^abi.O_ACCMODE | abi.O_WRONLY
	}
	ticket, err := in.path.Open(t, flags, 0)
	switch {
	case err == node.ErrWait || d.Nameless == nil:
		return ticket, err
	case err != nil: // a descriptor has the rights of whoever opened it
		return in.openNameless(t.Node, j, d), nil
	}
	return fs.Inherit(t.Node, ticket, d.Flags, max(0, d.Offset), new(newHostDescription(j, d.Number))), nil
}

// openNameless makes a file whose calls are all made on the host.
func (in *inheritance) openNameless(n *node.Node, j *job, d message.Descriptor) caps.Ticket {
	open := openNamelessFile
	if d.Pipe != nil {
		open = openInheritedPipe
	}
	ticket := open(n, j, d)
	in.outlets.add(ticket.Cap, d.Flags)
	return ticket
}

// addCopy is for a file that this kernel has just opened.
func addCopy(n *node.Node, table *caps.Table, c caps.Cap, number int) {
	if d, _ := caps.Find(n, c); d != nil && number > 2 && number < caps.MaxDescriptors {
		table.Add(d.Share(), number)
	}
}

// answered drops an answer that was not asked for.
func (in *inheritance) answered(m message.DescriptorResult) {
	if i := slices.IndexFunc(in.calls, func(c *hostCall) bool { return c.request.Serial == m.Serial }); i >= 0 {
		m.Bytes = slices.Clone(m.Bytes)
		in.calls[i].result = &m
		in.calls[i].changed.WakeAll()
		in.calls = slices.Delete(in.calls, i, i+1)
	}
}

// A hostCall is the Request that has the client make one call on a descriptor. It also keeps that in order with the job's folders.
//
// Invariant: it is sent at most once, and only to the client that has started the job. No other has the descriptor.
type hostCall struct {
	job     *job
	request message.DescriptorCall

	output                  outputWait
	show, check             node.Round
	sent, withdrawn         bool
	cancelled, toldOfCancel bool
	result                  *message.DescriptorResult
	done                    bool
	changed, waiters        node.Queue
	grace                   grace // the caller's
}

func (h *hostCall) Serve(t *node.Task) (any, error) {
	if err := h.step(t); err != nil {
		return nil, err
	}
	h.done = true
	h.job.inherited.noteLooks(t.Node, h.result.Looks)
	h.waiters.WakeAll()
	return nil, nil
}

// followsOutput is FollowsOutput. A relay keeps a program's output in order with the job's, but one that is a file it writes itself.
func (h *hostCall) followsOutput() bool {
	kind, s := h.request.Kind, h.job.streams
	return kind.FollowsOutput() && (h.request.Program == 0 || kind == message.StartCall || s.stdout.file != nil || s.stderr.file != nil)
}

// callHost begins a call. Its result comes by await.
func (j *job) callHost(n *node.Node, request message.DescriptorCall) *hostCall {
	h := &hostCall{job: j, request: request}
	n.Spawn(h)
	return h
}

// await returns ErrWait, or else the call's errno or nil.
func (h *hostCall) await(t *node.Task) error {
	switch {
	case !h.done:
		return h.waiters.Wait(t)
	case h.result.Errno != 0:
		return h.result.Errno
	}
	return nil
}

// awaitOrCancel is await for a call that may wait on the host for ever. Once t is interrupted, the client answers with what has happened so far.
func (h *hostCall) awaitOrCancel(t *node.Task) error {
	if t.Interrupted() && !h.cancelled {
		h.cancelled = true
		h.changed.WakeAll()
	}
	t.Awaits(node.AwaitsEvent)
	return h.await(t)
}

func (h *hostCall) step(t *node.Task) error {
	j, in := h.job, &h.job.inherited
	if !h.sent && !h.withdrawn && h.followsOutput() {
		if err := h.output.step(t, j); err != nil {
			return err
		}
	}
	if !h.sent {
		if err := j.showFolders(t, &h.show); err != nil {
			return err
		}
	}
	switch {
	case h.result != nil:
	case h.withdrawn || j.client == nil || j.client.peer != j.starter || j.needsNoAnswers(t):
		in.calls = slices.DeleteFunc(in.calls, func(other *hostCall) bool { return other == h })
		h.result = &message.DescriptorResult{Errno: abi.EIO}
		return nil
	default:
		if !h.sent {
			in.lastCall++
			h.request.Serial, h.sent, in.calls = in.lastCall, true, append(in.calls, h)
			t.Node.TellClient(j.starter, h.request)
		}
		if h.cancelled && !h.toldOfCancel {
			h.toldOfCancel = true
			t.Node.TellClient(j.starter, message.DescriptorCall{Serial: h.request.Serial, Kind: message.CancelCall})
		}
		_ = h.changed.Wait(t)
		return j.changed.Wait(t)
	}
	if h.result.Errno == 0 && !h.result.Private && (h.result.Changed || h.request.Kind == message.WriteCall && h.request.Program == 0 || h.request.Kind == message.LockCall) {
		return j.checkFolders(t, &h.check)
	}
	return nil
}

// A hostDescription is an fs.HostDescription.
type hostDescription struct {
	hostFlags
	locked bool // by the job, at some time
	// far names the job in the place of that pointer, for a file that may be kept on another kernel than the anchor: see hostopen.go.
	far node.Name
	// shared is that file, and calls counts those on it: see hostreturn.go.
	shared caps.Cap
	calls  int
}

func newHostDescription(j *job, number int) hostDescription {
	return hostDescription{hostFlags: hostFlags{job: j, descriptor: number}}
}

// call makes the call once, however often it is stepped. Once that has been sent it cannot begin again, so a signal waits for the client.
func (d *hostDescription) call(t *node.Task, c *caps.Call, request message.DescriptorCall) (*message.DescriptorResult, error) {
	if d.job == nil {
		return d.callFromAfar(t, c, request)
	} else if c.State == nil {
		request.Descriptor, request.Bytes = d.descriptor, slices.Clone(request.Bytes)
		c.State = d.job.callHost(t.Node, request)
	}
	h := c.State.(*hostCall)
	switch {
	case h.done, h.result != nil && h.grace.isSpent(t):
		if h.result.Errno != 0 {
			return h.result, h.result.Errno
		}
		return h.result, nil
	case !h.sent && h.grace.isSpent(t):
		h.withdrawn = true
		return nil, abi.ERESTARTNOINTR
	}
	_ = h.changed.Wait(t)
	return nil, h.waiters.Wait(t)
}

func (d *hostDescription) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	return d.readAt(t, c, size, nil)
}

func (d *hostDescription) readAt(t *node.Task, c *caps.Call, size int, at *int64) ([]byte, error) {
	r, err := d.call(t, c, message.DescriptorCall{Kind: message.ReadCall, Size: int64(size), At: at})
	if err != nil {
		return nil, err
	}
	d.countCall(t.Node)
	data := r.Bytes[:min(size, len(r.Bytes))]
	c.Offset = max(0, r.Offset-int64(len(data)))
	return data, nil
}

func (d *hostDescription) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	return d.writeAt(t, c, data, nil)
}

func (d *hostDescription) writeAt(t *node.Task, c *caps.Call, data []byte, at *int64) (int, error) {
	r, err := d.call(t, c, message.DescriptorCall{Kind: message.WriteCall, Bytes: data, Size: c.Limit.Bytes(), Appends: c.Flags&abi.O_APPEND != 0, At: at})
	if err != nil {
		return 0, err
	} else if r.Count <= 0 {
		return 0, caps.ErrOverLimit
	}
	d.countCall(t.Node)
	count := min(r.Count, len(data))
	c.Offset = max(0, r.Offset-int64(count))
	return count, nil
}

func (d *hostDescription) SeekOnHost(t *node.Task, c *caps.Call, offset int64, whence int) (int64, error) {
	r, err := d.call(t, c, message.DescriptorCall{Kind: message.SeekCall, Size: offset, Whence: whence})
	if err != nil {
		return 0, err
	}
	d.countCall(t.Node)
	return r.Offset, nil
}

func (d *hostDescription) Sync(t *node.Task, c *caps.Call) error {
	_, err := d.call(t, c, message.DescriptorCall{Kind: message.SyncCall})
	return err
}

func (d *hostDescription) LockOutside(t *node.Task, c *caps.Call, l fs.OutsideLock) (abi.Flock, error) {
	d.locked = true
	r, err := d.call(t, c, message.DescriptorCall{Kind: message.LockCall, Lock: fileLockOf(l)})
	if r == nil {
		return abi.Flock{}, err
	}
	return r.Obstacle, err
}

// Close lets the description's locks go, if no program of the host's has it too. One that the job has opened is closed there before this
// returns: a program may have locked it, a FIFO must lose its end, and a file that is open for writing cannot be run.
func (d *hostDescription) Close(t *node.Task, c *caps.Call) error {
	request, opened := message.DescriptorCall{Descriptor: d.descriptor, Kind: message.CloseCall}, d.descriptor >= message.FirstOpened
	if d.job == nil {
		if _, err := d.callFromAfar(t, c, request); err == node.ErrWait {
			return err
		}
		return nil
	}
	if c.State == nil && (d.job.stage == running || opened && d.job.stage == draining) {
		c.State = d.job.callHost(t.Node, request)
	}
	if h, asked := c.State.(*hostCall); asked && (d.locked || opened && !d.job.isHurried()) && !h.done {
		_ = d.job.changed.Wait(t)
		return h.waiters.Wait(t)
	}
	return nil
}
