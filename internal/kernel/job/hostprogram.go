package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Under qemu-user a guest can start the host's programs. Here its process stays in execve, and stands for a program that the job's client
// runs. The anchor copies between the process's descriptors and that program's pipes.
//
// Invariant: each step is a hostCall. So it is sent at most once, and only to the client that has started the job, whose user has given the job
// all its files. The host has the job's changes before the program starts or reads, and the job has the program's before it hears from it.

func init() { codec.Register((*RunOnHost)(nil), SignalOnHost{}, (*relay)(nil), abi.WaitStatus(0)) }

// A SharedDescriptor is one of such a process's.
type SharedDescriptor struct {
	Number int
	Ticket caps.Ticket
}

// RunOnHost answers with the program's abi.WaitStatus. Serve it at the job's anchor. It uses up the tickets.
type RunOnHost struct {
	Job         node.Name
	PID         proc.PID
	Program     message.HostProgram
	Descriptors []SharedDescriptor
	By          *cred.Credentials
	Limit       caps.SizeLimit

	job                *job
	serial             uint64
	start, end, signal *hostCall
	relays             []*relay
	begun, killed      bool // its relays, and by SIGKILL
	signals            []abi.Signal
	changed            node.Queue
}

// SignalOnHost passes a signal on to the program that a process stands for.
type SignalOnHost struct {
	Job    node.Name
	PID    proc.PID
	Signal abi.Signal
}

// Deliver implements node.Notice.
func (s SignalOnHost) Deliver(n *node.Node, _ node.ID) {
	j := part.Of(n).named[s.Job]
	if j == nil {
		return
	}
	for _, r := range j.inherited.programs {
		if r.PID == s.PID && !slices.Contains(r.signals, s.Signal) {
			r.signals, r.killed = append(r.signals, s.Signal), r.killed || s.Signal == abi.SIGKILL
			r.changed.WakeAll()
		}
	}
}

// Serve implements node.Request.
func (r *RunOnHost) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.job == nil {
		if r.job = part.Of(n).named[r.Job]; r.job == nil || r.job.start.Emulated == nil {
			r.dropDescriptors(n)
			return nil, abi.EIO
		}
		r.begin(n)
	}
	status, err := r.step(t)
	if err == node.ErrWait {
		t.Awaits(node.AwaitsEvent)
		return nil, r.changed.Wait(t)
	}
	r.dropDescriptors(n)
	r.job.inherited.programs = slices.DeleteFunc(r.job.inherited.programs, func(other *RunOnHost) bool { return other == r })
	return status, err
}

func (r *RunOnHost) dropDescriptors(n *node.Node) {
	for _, d := range r.Descriptors {
		caps.Discard(n, []caps.Ticket{d.Ticket})
	}
	r.Descriptors = nil
}

func (r *RunOnHost) begin(n *node.Node) {
	in := &r.job.inherited
	in.programsRun++
	r.serial, in.programs = in.programsRun, append(in.programs, r)
	for i, d := range r.Descriptors {
		if given, is := r.describe(n, i); is {
			given.Number = d.Number
			r.Program.Descriptors = append(r.Program.Descriptors, given)
		}
	}
	r.start = r.call(n, message.DescriptorCall{Kind: message.StartCall, Start: &r.Program})
}

// describe reports false for a descriptor that the program is not to have.
func (r *RunOnHost) describe(n *node.Node, i int) (message.HostDescriptor, bool) {
	s, d := r.job.streams, r.Descriptors[i]
	c := d.Ticket.Cap
	reads, writes := c.Rights.Has(caps.MayRead), c.Rights.Has(caps.MayWrite)
	if reads && writes { // a pipe has one direction
		reads, writes = d.Number == 0, d.Number == 1 || d.Number == 2
	}
	// A relay must read ahead. What the client has itself is given as it is, so that nothing is taken from the host's other readers.
	if found, _ := caps.Find(n, c); found != nil {
		switch file := found.File().(type) {
		case *inheritedPipe:
			return message.HostDescriptor{Kind: message.CopyOfClients, Of: file.descriptor}, true
		case *input:
			if file.received == 0 {
				return message.HostDescriptor{Kind: message.CopyOfClients, Of: 0}, true
			}
		}
	}
	switch {
	case reads && s.keyboard != nil && c == s.outputs[0]: // the keys are for whoever comes next
		return message.HostDescriptor{Kind: message.ReadsNothing}, true
	case !reads && !writes:
		return message.HostDescriptor{}, false
	}
	kind := message.WritesPipe
	if reads {
		kind = message.ReadsPipe
	}
	for _, lower := range r.relays {
		if lower.ticket.Cap == c && lower.kind == kind {
			return message.HostDescriptor{Kind: message.CopyOfLower, Of: lower.number}, true
		}
	}
	r.relays = append(r.relays, &relay{run: r, number: d.Number, kind: kind, ticket: d.Ticket})
	return message.HostDescriptor{Kind: kind}, true
}

func (r *RunOnHost) call(n *node.Node, request message.DescriptorCall) *hostCall {
	request.Program = r.serial
	h := &hostCall{job: r.job, request: request}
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

func (r *RunOnHost) step(t *node.Task) (abi.WaitStatus, error) {
	n := t.Node
	if err := r.start.await(t); err != nil {
		return 0, err
	}
	if !r.begun {
		r.begun, r.end = true, r.call(n, message.DescriptorCall{Kind: message.WaitCall})
		for _, relay := range r.relays {
			r.Descriptors = slices.DeleteFunc(r.Descriptors, func(d SharedDescriptor) bool { return d.Number == relay.number })
			relay.task = n.Spawn(relay)
			r.job.inherited.relays++
		}
	}
	for r.signal == nil || r.signal.await(t) != node.ErrWait {
		if r.signal = nil; len(r.signals) == 0 {
			break
		}
		r.signal, r.signals = r.call(n, message.DescriptorCall{Kind: message.SignalCall, Size: int64(r.signals[0])}), r.signals[1:]
	}
	err := r.end.await(t)
	if err == node.ErrWait {
		return 0, err
	}
	// What it has not read is put back, and what it has written is passed on, before its parent hears of its end. The rest is from processes that it has left.
	waits := false
	for _, relay := range r.relays {
		if relay.kind == message.ReadsPipe && relay.closing == nil {
			relay.task.Interrupt()
		}
		waits = waits || relay.task.Busy() && (relay.kind == message.ReadsPipe || !r.killed && relay.copied < r.end.result.Written[relay.number])
	}
	if waits {
		return 0, node.ErrWait
	}
	status := abi.WaitStatus(r.end.result.Count)
	if status == 0 && slices.ContainsFunc(r.relays, func(relay *relay) bool { return relay.lost }) {
		status = abi.StatusExited(1) // as the program would most likely have said, had its write failed
	}
	return status, err
}

// runsOnHost reports whether a program of the host's, or something that one has left, may yet write to the job.
func (in *inheritance) runsOnHost() bool { return len(in.programs) > 0 || in.relays > 0 }

// A relay copies between one of the process's files and one of the program's pipes.
type relay struct {
	run    *RunOnHost
	number int
	kind   message.HostDescriptorKind
	ticket caps.Ticket
	task   *node.Task

	ask  node.Ask
	call *hostCall
	// data has been read, and not yet written.
	data   []byte
	copied int64
	// lost says that the file has refused what the program took for written.
	lost bool
	// sized says that the file has an offset. retry is when to go back to one that does not block, and was not ready.
	sized bool
	retry int64
	// closing is set once the copying is over, and unread when the program is too.
	closing, unread *hostCall
}

func (r *relay) Serve(t *node.Task) (any, error) {
	defer r.run.changed.WakeAll()
	if r.closing == nil {
		move := r.copyOut
		if r.kind == message.ReadsPipe {
			move = r.copyIn
		}
		if move(t) == node.ErrWait {
			return nil, node.ErrWait
		}
		r.closing, r.ask = r.callHost(t, message.DescriptorCall{Kind: message.CloseCall}), node.Ask{}
	}
	if r.kind == message.ReadsPipe && r.putBack(t) == node.ErrWait {
		return nil, node.ErrWait
	}
	caps.Discard(t.Node, []caps.Ticket{r.ticket})
	r.run.job.inherited.relays--
	return nil, nil
}

func (r *relay) callHost(t *node.Task, request message.DescriptorCall) *hostCall {
	request.Descriptor = r.number
	return r.run.call(t.Node, request)
}

// pause is for a file that has said EAGAIN.
func (r *relay) pause(t *node.Task) error {
	r.retry = t.Node.Now() + 2*node.Millisecond
	return t.WakeAt(r.retry)
}

// copyOut returns ErrWait until either end is closed.
func (r *relay) copyOut(t *node.Task) error {
	for t.Node.Now() >= r.retry {
		if len(r.data) == 0 {
			if r.call == nil {
				r.call = r.callHost(t, message.DescriptorCall{Kind: message.ReadCall})
			}
			if err := r.call.await(t); err != nil || len(r.call.result.Bytes) == 0 {
				return err
			}
			r.data, r.call = r.call.result.Bytes, nil
		}
		write := &caps.Write{Bytes: r.data[:min(len(r.data), caps.MaxTransfer)], Limit: r.run.Limit, Caller: caps.Caller{Credentials: r.run.By}}
		count, err := caps.DoCap[int](t, &r.ask, r.ticket.Cap, write)
		if err == node.ErrWait {
			return err
		}
		if r.ask = (node.Ask{}); err == abi.EAGAIN || err == abi.ERESTARTNOINTR || err == nil && count == 0 {
			return r.pause(t)
		} else if err != nil {
			if err != abi.EPIPE {
				r.lost = true
				r.run.job.notes.addOnce("what the host's %s wrote to its descriptor %d is lost: %v", r.run.Program.Path, r.number, err)
			}
			return err
		}
		r.data, r.copied = r.data[count:], r.copied+int64(count)
	}
	return t.WakeAt(r.retry)
}

// copyIn returns ErrWait until the file or the program has ended. What is left in data then is unread.
func (r *relay) copyIn(t *node.Task) error {
	for {
		if r.call != nil {
			err := r.call.await(t)
			if err == node.ErrWait {
				return err
			}
			if r.data, r.call = r.data[min(max(r.call.result.Count, 0), len(r.data)):], nil; len(r.data) > 0 {
				return err
			}
		}
		if !r.ask.Begun() && t.Interrupted() {
			return nil
		} else if t.Node.Now() < r.retry {
			return t.WakeAt(r.retry)
		}
		read, err := caps.DoCap[caps.Data](t, &r.ask, r.ticket.Cap, &caps.Read{Size: message.PipeCapacity, Caller: caps.Caller{Credentials: r.run.By}})
		if err == node.ErrWait {
			return err
		}
		if r.ask = (node.Ask{}); (err == abi.EAGAIN || err == abi.ERESTARTNOINTR) && !t.Interrupted() {
			return r.pause(t)
		} else if err != nil || len(read.Bytes) == 0 {
			return err
		}
		r.data, r.sized = slices.Clone(read.Bytes), read.Sized
		r.call = r.callHost(t, message.DescriptorCall{Kind: message.WriteCall, Bytes: slices.Clone(r.data)})
	}
}

// putBack leaves the file as if nothing had been read from it but what the program has read.
func (r *relay) putBack(t *node.Task) error {
	if r.unread == nil {
		if r.closing.await(t) == node.ErrWait || r.run.end.await(t) == node.ErrWait {
			return node.ErrWait
		}
		r.unread = r.callHost(t, message.DescriptorCall{Kind: message.ReadCall})
	}
	if r.unread.await(t) == node.ErrWait {
		return node.ErrWait
	}
	unread := slices.Concat(r.unread.result.Bytes, r.data)
	if len(unread) == 0 {
		return nil
	}
	var op caps.Operation = caps.PutBack{Bytes: unread}
	if r.sized {
		op = &caps.Seek{Offset: -int64(len(unread)), Whence: abi.SEEK_CUR}
	}
	if !r.ask.Begun() {
		t.Resume()
	}
	_, err := caps.DoCap[any](t, &r.ask, r.ticket.Cap, op)
	return err
}
