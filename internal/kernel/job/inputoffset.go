package job

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// The offset of a stdin that is a regular file is the host's. spec/rivals is the model.
//
// Invariant: a read or a seek moves it there first, while there is a client, and unless the job hurries (pace.go). With none, see stranded.go. The client hears of any other move before
// the job's next output, and within offsetPause.

func init() { codec.Register((*followedInput)(nil), (*offsetCall)(nil), (*tellingOffset)(nil)) }

const offsetPause = 10 * node.Millisecond

// hostOffset is what an input knows of its client's offset.
type hostOffset struct {
	// shared says that the client has a regular file, and takes message.MoveOffset.
	shared bool
	// own is as in that message, and told is the last that the client is sure to have, unless that is in doubt.
	own, told int64
	inDoubt   bool
	others    int64 // as in message.OffsetMoved
	// reach is the furthest, in the job's input, that its clients may have left the offset since the last answer.
	reach int64
	// call is the one that has asked the client, until it has ended. Meanwhile own is behind the host, and is not told.
	call    *offsetCall
	serial  uint64
	telling bool // a tellingOffset runs
}

// begin is for a new client.
func (o *hostOffset) begin(shared bool) { o.shared, o.own, o.others = shared, o.own+o.others, 0 }

// reachOf is the furthest that a call may take the offset.
func (o *hostOffset) reachOf(call message.DescriptorCall) int64 {
	if call.Kind == message.ReadCall || call.Whence == abi.SEEK_CUR && call.Size <= 0 {
		return o.own + o.others + min(max(call.Size, 0), message.PieceSize)
	}
	return math.MaxInt64
}

// moveOffset follows a move by the job.
func (in *input) moveOffset(n *node.Node, by int64) {
	o := &in.offset
	in.stranded.pass(o.own+o.others, by)
	if o.own += by; o.shared && !o.telling && (o.own != o.told || o.inDoubt) {
		o.telling = true
		n.Spawn(&tellingOffset{in: in})
	}
}

// tellOffset reports whether it had anything to tell.
func (in *input) tellOffset(n *node.Node) bool {
	o := &in.offset
	if !o.shared || in.client == 0 || o.call != nil || o.own == o.told && !o.inDoubt {
		return false
	}
	o.told, o.inDoubt, o.reach = o.own, false, max(o.reach, o.own+o.others)
	n.TellClient(in.client, message.MoveOffset{Own: o.own})
	return true
}

type tellingOffset struct {
	in   *input
	next int64
}

func (r *tellingOffset) Serve(t *node.Task) (any, error) {
	if now := t.Node.Now(); now >= r.next {
		if r.in.offset.telling = r.in.tellOffset(t.Node); !r.in.offset.telling {
			return nil, nil
		}
		r.next = now + offsetPause
	}
	return nil, t.WakeAt(r.next)
}

// A followedInput is the inputFile of a job that may outlive its client.
type followedInput struct{ *inputFile }

// An offsetCall is a read at the offset, or a seek.
type offsetCall struct {
	order orderWait
	grace grace
	// decided says that the client has given the answer, or else that the call does without one.
	decided bool
	answer  *message.OffsetMoved
	// local is the rest of the call. stale says that the file no longer has the bytes that were sent ahead.
	local caps.Call
	stale bool
}

// position is the job's offset. That of the root description lacks the moves of other programs which a failed call has heard of.
func (f *inputFile) position() int64 {
	return max(0, f.source.Offset+f.in.offset.own+f.in.offset.others)
}

// OffsetMoved implements caps.LazilyShared.
func (f *followedInput) OffsetMoved(n *node.Node, offset int64) {
	if !f.over {
		f.in.moveOffset(n, offset-f.position())
	}
}

// callHost has the client make a call, if it is to. It returns nil, ErrWait or ERESTARTNOINTR.
func (f *followedInput) callHost(t *node.Task, c *caps.Call, request message.DescriptorCall) (*offsetCall, error) {
	n, o := t.Node, &f.in.offset
	if c.State == nil {
		c.State = &offsetCall{decided: f.in.pace.hurries(n), local: caps.Call{Flags: c.Flags}}
	}
	call := c.State.(*offsetCall)
	if !call.decided && request.Kind == message.ReadCall && f.in.isWithheld() {
		if f.in.data.Len() > 0 || f.in.ended { // or else it simply waits for input
			f.job.wantClient()
		}
		return call, f.awaitBytes(t)
	}
	if call.decided = call.decided || !f.canMeasure(); call.decided {
		return call, nil
	}
	if err := call.order.forInput(t, f.inputFile); err != nil {
		return call, err
	} else if call.grace.isSpent(t) {
		return call, abi.ERESTARTNOINTR
	}
	if o.call != call {
		o.call, o.serial, o.inDoubt = call, o.serial+1, true
		request.Serial, o.reach = o.serial, max(o.reach, o.reachOf(request))
		n.TellClient(f.in.client, message.MoveOffset{Own: o.own, Call: &request})
	}
	return call, f.wait(t)
}

// offsetAnswered drops an answer that no call waits for.
func (f *inputFile) offsetAnswered(n *node.Node, m message.OffsetMoved) {
	o := &f.in.offset
	if o.call == nil || o.call.decided || m.Serial != o.serial {
		return
	}
	if m.Offset < 0 || m.Count < 0 || m.Offset+int64(m.Count) < 0 {
		m.Errno = abi.EIO
	}
	if m.Errno == 0 {
		f.in.pace.contended = f.in.pace.contended || m.Others != o.others
		o.others, o.told, o.inDoubt = m.Others, m.Offset+int64(m.Count)-f.source.Offset-m.Others, false
		o.reach = o.told + o.others
	}
	o.call.decided, o.call.answer = true, &m
	f.in.pace.answered(n, m.Alone)
	f.answers.WakeAll()
}

// conclude follows each step of a call.
func (f *followedInput) conclude(n *node.Node, offset int64, err error) {
	if err == node.ErrWait {
		return
	}
	if f.in.offset.call = nil; err != nil || offset < 0 {
		offset = f.position()
	}
	f.OffsetMoved(n, offset)
}

func (f *followedInput) Read(t *node.Task, c *caps.Call, size int) (data []byte, _ error) {
	if !c.AtRootOffset {
		return f.readElsewhere(t, c, size)
	}
	call, err := f.callHost(t, c, message.DescriptorCall{Kind: message.ReadCall, Size: int64(size)})
	if err == nil {
		data, err = f.finishRead(t, c, call, size)
	}
	f.conclude(t.Node, c.Offset+int64(len(data)), err)
	return data, err
}

// finishRead leaves an error of the host's for the stream to find, which also reports it to the user.
func (f *followedInput) finishRead(t *node.Task, c *caps.Call, call *offsetCall, size int) ([]byte, error) {
	m := call.answer
	if m == nil || m.Errno != 0 {
		c.Offset, call.local.Offset = f.position(), f.position()
		return f.inputFile.Read(t, &call.local, size)
	}
	if c.Offset, call.local.Offset, size = m.Offset, m.Offset, min(size, m.Count); size == 0 {
		return nil, nil
	}
	if !call.stale || !f.canMeasure() {
		data, err := f.inputFile.Read(t, &call.local, size)
		if call.stale = err == nil && f.canMeasure() && message.Sum(0).With(data) != m.Sum; !call.stale {
			return data, err
		}
	}
	return f.reread(t, &call.local, size)
}

// SeekOnHost implements caps.HostShared.
func (f *followedInput) SeekOnHost(t *node.Task, c *caps.Call, offset int64, whence int) (int64, error) {
	call, err := f.callHost(t, c, message.DescriptorCall{Kind: message.SeekCall, Size: offset, Whence: whence})
	if err == nil {
		offset, err = f.finishSeek(t, call, offset, whence)
	}
	f.conclude(t.Node, offset, err)
	return offset, err
}

func (f *followedInput) finishSeek(t *node.Task, call *offsetCall, offset int64, whence int) (_ int64, err error) {
	var size int64
	switch m := call.answer; {
	case m != nil && m.Errno != 0:
		return 0, m.Errno
	case m != nil:
		return m.Offset, nil
	case whence >= abi.SEEK_END:
		if size, err = f.Size(t, &call.local); err != nil {
			return 0, err
		}
	}
	return caps.SeekTarget(offset, whence, f.position(), size)
}
