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
// runs. hostdescriptors.go says what becomes of the process's descriptors.
//
// Invariant: each step is a hostCall. So it is sent at most once, and only to the client that has started the job, whose user has given the job
// all its files. The host has the job's changes before the program starts or reads, and the job has the program's before it hears from it.

func init() {
	codec.Register((*RunOnHost)(nil), SignalOnHost{}, SignalOrphans{}, (*relay)(nil), abi.WaitStatus(0))
}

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
	examining          *examining
	start, end, signal *hostCall
	relays             []*relay
	begun, killed      bool // its relays, and by SIGKILL
	signals            []SignalOnHost
	changed            node.Queue
}

// SignalOnHost passes a signal on to the program that a process stands for.
type SignalOnHost struct {
	Job    node.Name
	PID    proc.PID
	Signal abi.Signal
	// Group, unless it is 0, says that it was sent to the process's whole group, which the program's children are of too.
	Group proc.PID
}

// Deliver implements node.Notice.
func (s SignalOnHost) Deliver(n *node.Node, _ node.ID) {
	j := part.Of(n).named[s.Job]
	if j == nil {
		return
	}
	i := slices.IndexFunc(j.inherited.programs, func(r *RunOnHost) bool { return r.PID == s.PID })
	if i < 0 {
		s.deliverLate(n)
	} else if r := j.inherited.programs[i]; !slices.Contains(r.signals, s) {
		r.signals, r.killed = append(r.signals, s), r.killed || s.Signal == abi.SIGKILL
		r.changed.WakeAll()
	}
}

// deliverLate is for a program that has ended meanwhile.
func (s SignalOnHost) deliverLate(n *node.Node) {
	if s.Group != 0 {
		SignalOrphans{Job: s.Job, Group: s.Group, Signal: s.Signal}.Deliver(n, n.ID)
	}
}

// SignalOrphans passes a signal for a process group on to the children that the group's programs have left on the host.
type SignalOrphans struct {
	Job    node.Name
	Group  proc.PID
	Signal abi.Signal
}

// Deliver implements node.Notice.
func (s SignalOrphans) Deliver(n *node.Node, _ node.ID) {
	if j := part.Of(n).named[s.Job]; j != nil && j.inherited.programsRun > 0 {
		j.callHost(n, message.DescriptorCall{Kind: message.OrphansCall, ProcessGroup: int32(s.Group), Size: int64(s.Signal)})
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
	for _, s := range r.signals {
		s.deliverLate(n)
	}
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
	r.examining = &examining{run: r}
	n.Spawn(r.examining)
}

func (r *RunOnHost) launch(n *node.Node) {
	for i, d := range r.Descriptors {
		answer, _ := r.examining.round.Answer(i) // one that has been revoked is of no use
		found, _ := answer.(finding)
		if given, is := r.describe(d, found); is {
			given.Number = d.Number
			r.Program.Descriptors = append(r.Program.Descriptors, given)
		}
	}
	r.start = r.call(n, message.DescriptorCall{Kind: message.StartCall, Start: &r.Program})
}

func (r *RunOnHost) call(n *node.Node, request message.DescriptorCall) *hostCall {
	request.Program = r.serial
	return r.job.callHost(n, request)
}

func (r *RunOnHost) step(t *node.Task) (abi.WaitStatus, error) {
	n := t.Node
	if !r.examining.done {
		return 0, node.ErrWait
	} else if r.start == nil {
		r.launch(n)
	}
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
		r.signal, r.signals = r.call(n, message.DescriptorCall{Kind: message.SignalCall, Size: int64(r.signals[0].Signal), Group: r.signals[0].Group != 0, ProcessGroup: int32(r.signals[0].Group)}), r.signals[1:]
	}
	err := r.end.await(t)
	if err == node.ErrWait {
		return 0, err
	}
	// Its inputs are let go, and what it has written is passed on, before its parent hears of its end. The rest is for processes that it has left.
	waits := false
	for _, relay := range r.relays {
		deserted := slices.Contains(r.end.result.Deserted, relay.number)
		waits = waits || relay.task.Busy() && (deserted || !r.killed && relay.copied < r.end.result.Written[relay.number])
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
	// locked is as in a message.HostDescriptor. The ticket, and so the lock, is then kept until closing is answered.
	locked  bool
	closing *hostCall

	ask node.Ask
	// call is the read of the program's output, or else the wait until its input has no reader.
	call *hostCall
	// data has been read, and not yet written.
	data   []byte
	copied int64
	// lost says that the file has refused what the program took for written, or failed where the program saw its end.
	lost bool
	// retry is when to go back to a file that does not block and was not ready, or whose bytes another reader has wanted.
	retry int64
	// restraint is the pause after such a loan, and 0 while the program takes what it is lent.
	restraint int64
}

func (r *relay) Serve(t *node.Task) (any, error) {
	defer r.run.changed.WakeAll()
	move := r.copyOut
	if r.kind == message.ReadsPipe {
		move = r.lendIn
	}
	if r.closing == nil {
		if move(t) == node.ErrWait {
			return nil, node.ErrWait
		}
		r.closing = r.callHost(t, message.DescriptorCall{Kind: message.CloseCall})
		r.run.job.inherited.relays--
	}
	if r.locked && r.closing.await(t) == node.ErrWait {
		return nil, node.ErrWait
	}
	caps.Discard(t.Node, []caps.Ticket{r.ticket})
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

// lendIn returns ErrWait until the file has ended, or no process of the host's has the pipe.
//
// A program that does not read holds the other readers up for a round trip with each loan. So it is lent less, and less often.
func (r *relay) lendIn(t *node.Task) error {
	const leastRestraint, mostRestraint = node.Millisecond, 50 * node.Millisecond
	if r.call == nil {
		r.call = r.callHost(t, message.DescriptorCall{Kind: message.PollCall})
	}
	if r.call.await(t) != node.ErrWait && !t.Interrupted() {
		t.Interrupt()
	}
	for r.ask.Begun() || !t.Interrupted() {
		if t.Node.Now() < r.retry {
			return t.WakeAt(r.retry)
		}
		op := &lend{To: offer{Job: r.run.Job, Program: r.run.serial, Number: r.number}, Size: message.PipeCapacity, By: r.run.By}
		if r.restraint > 0 {
			op.Size = abi.PIPE_BUF
		}
		made, err := caps.DoCap[loan](t, &r.ask, r.ticket.Cap, op)
		if err == node.ErrWait {
			return err
		}
		switch r.ask = (node.Ask{}); {
		case made.Taken > 0:
			r.restraint = 0
		case made.Lent > 0 && err == nil, err == abi.EAGAIN, err == abi.ERESTARTNOINTR:
			r.restraint = min(max(2*r.restraint, leastRestraint), mostRestraint)
			r.retry = t.Node.Now() + r.restraint
		default:
			if err == abi.EIO {
				r.lost = true
				r.run.job.notes.addOnce("the input of the host's %s on its descriptor %d is cut short: %v", r.run.Program.Path, r.number, err)
			}
			return err
		}
	}
	return nil
}
