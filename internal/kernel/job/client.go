package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*client)(nil)) }

// A client is the Request that gives one attachment all that a job has for it: its output, then its status, then
// its files. It takes nothing away from the job, so if it is cut short another can start again.
type client struct {
	job     *job
	peer    machine.Peer
	request message.Attach
	// stranger says that it did not start the job, and is here for the first time.
	stranger bool
	// wantsEnd says that it has sent a signal that asks for a job with folders to be over.
	wantsEnd bool

	toldOfFolders     bool
	toldQueued        bool
	toldLingers       bool
	toldHolders       bool
	greeted, toldExit bool
	sending           sending
	gate              *inputGate // or nil
	reading           bool       // it is counted among the standstill's readers
	// peekRound gathers the changes of the job's folders for a client that peeks, and problems are those that were known then.
	peekRound node.Round
	problems  []string
	// gone says that it has detached, or been displaced.
	gone bool
}

// mostClients is how many a job remembers. Each ends the tenure of all before it, so one is missed only if so many in a row have failed to.
const mostClients = 64

// attach makes an attachment the job's one client.
func (j *job) attach(n *node.Node, peer machine.Peer, request message.Attach) *client {
	if old := j.client; old != nil {
		n.TellClient(old.peer, j.displaced())
		old.leave(n)
	}
	if request.Resumes == 0 {
		in := j.streams.stdin
		j.lostLocks = j.lostLocks || j.leftLocks
		j.owner, j.signals, in.earlier, in.received = peer, 0, in.earlier+in.received, 0
		in.extents.begin(request.Input, j.start.Detached && peer == j.starter)
		begunElsewhere := in.extents.present != nil && in.extents.present.Source.Offset != j.start.Input.Offset
		in.other = peer != j.starter && (begunElsewhere || !request.Input.Continues(j.start.Input))
		request.Input.Typed = request.Input.Typed && j.start.Terminal == nil
		in.leaveSource(request.Input, request.Left, j.nonce)
		in.setSource(request.Input)
		j.clients = append(j.clients[max(0, len(j.clients)+1-mostClients):], message.Client{Nonce: request.Nonce, PID: request.PID})
		in.offset.begin(request.Input.Regular && !j.start.SharesInput())
	}
	j.nonce, j.latest, j.leftLocks = request.Nonce, peer, false
	j.client = &client{job: j, peer: peer, request: request, sending: sending{credit: n.Self().UnderWay()}}
	j.serving++
	part.Of(n).clients[peer] = j.client
	n.Spawn(j.client)
	return j.client
}

// continues reports whether the job can go on from all that a client which resumes has had of it. Only a backup makes it otherwise.
func (j *job) continues(m message.Attach) bool {
	sameEnd := m.Exited == nil || j.stage > draining && *m.Exited == j.exited
	return m.Nonce == j.nonce && m.Latest <= j.latest && sameEnd &&
		m.InputGone <= j.streams.stdin.received && j.streams.transcript.beginsWith(m.Output, m.Sums)
}

func (j *job) displaced() message.Refused {
	return message.Refused{Status: message.Failure, Reason: message.Displacement(j.id)}
}

// leave parts the client from its job, which goes on.
func (c *client) leave(n *node.Node) {
	if c.gone {
		return
	}
	c.gate.releaseAll(n)
	c.gone, c.job.client, c.job.leftLocks = true, nil, c.job.streams.holdLocks(n)
	delete(part.Of(n).clients, c.peer)
	c.job.streams.part()
	if c.job.start.Debug && c.peer == c.job.starter {
		proc.RemoveDebugger(n, c.peer)
	}
	c.job.changed.WakeAll()
}

// detach is for an attachment that has ended.
func (c *client) detach(n *node.Node) {
	if c.leave(n); !c.job.start.Lasting {
		c.job.discard(n, 0)
	}
}

// Serve implements node.Request.
func (c *client) Serve(t *node.Task) (any, error) {
	j := c.job
	if err := c.step(t); err != nil {
		return nil, j.changed.Wait(t)
	}
	if j.serving--; c.reading {
		j.standstill.readers--
	}
	j.changed.WakeAll()
	return nil, nil
}

func (c *client) step(t *node.Task) error {
	n, j := t.Node, c.job
	switch c.tellOfFolders(n); {
	case c.gone && !c.toldExit:
		return c.peekRound.Wait()
	case j.stage == launching:
		if c.request.Serves {
			c.request.Serves = false
			n.TellClient(c.peer, message.Launching{Start: j.start})
		}
		return node.ErrWait
	case j.root == nil:
		n.TellClient(c.peer, *j.refusal)
		return nil
	case !c.greeted:
		if err := c.peek(t); err != nil {
			return err
		}
		if c.greet(n); j.start.Detached && c.peer == j.starter {
			c.leave(n)
			return nil
		}
	}
	if !c.toldExit {
		c.tellOfQueue(t)
		if !c.toldLingers && j.lingering.isLong() {
			c.toldLingers = true
			n.TellClient(c.peer, message.Lingers{})
		}
		if l := &j.lingering; !c.toldHolders && l.awaited != nil && !l.over {
			c.toldHolders = true
			n.TellClient(c.peer, *l.awaited)
		}
		if tr := j.streams.transcript; j.stage <= draining || j.unsettled && !c.request.Peek || tr.behind(message.Stdout) || tr.behind(message.Stderr) {
			return node.ErrWait
		}
		n.TellClient(c.peer, j.exited)
		c.toldExit = true
	}
	if j.outlived && !c.sending.begun {
		if !c.reading {
			c.reading = true
			j.standstill.readers++
			j.changed.WakeAll()
		}
		if c.gone && !j.standstill.still {
			return nil
		} else if !j.standstill.still {
			return node.ErrWait
		}
	}
	if err := c.sending.step(t, c); err != nil || c.gone {
		return err
	}
	if j.stage == counting {
		return node.ErrWait
	}
	if !j.unsettled {
		c.problems = j.problems
	}
	if j.lacksStore {
		c.problems = append(slices.Clip(c.problems), noRoomInStore)
	}
	if j.lostLocks {
		c.problems = append(slices.Clip(c.problems), lostLock)
	}
	if j.streams.stdin.stranded.read {
		c.problems = append(slices.Clip(c.problems), readStranded)
	}
	sent := &c.sending
	n.TellClient(c.peer, message.Done{
		Counters: j.tally.Counters, Notes: append(sent.notes, j.notes...), Failure: sent.failure, Partial: sent.partial,
		Problems: c.problems, Borrowed: j.borrowed, CPUTime: j.cpuTime(n),
	})
	if !j.start.Lasting {
		j.discard(n, 0)
	}
	return nil
}

// tellOfQueue tells the client when its job begins to wait for memory, and when it ceases to.
func (c *client) tellOfQueue(t *node.Task) {
	r := c.job.reservation
	if r == nil {
		return
	}
	if _ = r.Changed.Wait(t); r.Waits() != c.toldQueued {
		c.toldQueued = r.Waits()
		t.Node.TellClient(c.peer, message.AwaitsMemory(c.toldQueued))
	}
}

func (c *client) greet(n *node.Node) {
	j, s := c.job, c.job.streams
	answer := message.Attached{Input: s.stdin.received, Signals: j.signals, Lookahead: s.stdin.describeLookahead()}
	answer.Output, answer.Sums = s.transcript.open(n, c)
	answer.EarlierInput, answer.ForeignInput, answer.InputFailure = s.stdin.earlier, s.stdin.foreign, s.stdin.failure
	if c.stranger {
		answer.Start, answer.Had, answer.Displaced = &j.start, s.had(), j.clients[:len(j.clients)-1]
	}
	n.TellClient(c.peer, answer)
	c.greeted = true
	s.transcript.gate.shut(n)
	s.join(n, c.peer)
}

func (c *client) receive(n *node.Node, m any) {
	if file := c.job.streams.file; file != nil {
		switch m.(type) {
		case message.Signal, message.OutputState: // whoever has sent that, or given up a lock, may have changed the file first
			file.freshUntil = 0
		}
	}
	switch j := c.job; m := m.(type) {
	case message.Data:
		j.streams.stdin.consumed(n, m.Offset)
		j.streams.stdin.arrive(n, m.Bytes)
	case message.Consumed:
		j.streams.stdin.consumed(n, m.Position)
	case message.SoleReader:
		j.streams.stdin.sole = true
	case message.InputWaits:
		j.streams.stdin.noteWaiting(m.Bytes)
	case message.RecallInput:
		j.streams.stdin.recall(n, m)
	case message.Claimed:
		j.streams.stdin.claimed(n, m)
	case message.OffsetMoved:
		if file := j.streams.file; file != nil {
			file.offsetAnswered(n, m)
		}
	case message.OutputState:
		j.streams.inspected(m)
	case message.OutputLags:
		j.outputLags()
	case message.OutputWritten:
		j.outputWritten()
	case message.Unwritable:
		if out := j.streams.output(m.Stream); out != nil && out.file != nil {
			out.file.refused = true
		}
	case message.DescriptorResult:
		j.inherited.answered(m)
	case message.Piece:
		if file := j.streams.file; file != nil {
			file.arrive(n, m)
		}
	case message.Measured:
		if file := j.streams.file; file != nil {
			file.measured(n, m)
		}
	case message.End:
		if m.Stream != message.Stdin || j.start.Terminal == nil { // a keyboard has no end: the next client may type on
			j.streams.end(n, m)
		}
		j.changed.WakeAll()
	case message.Credit:
		if m.Stream == message.Files {
			c.sending.credit += m.Bytes
		} else if c.greeted {
			j.streams.confirm(n, m)
		}
		j.changed.WakeAll()
	case message.Size:
		j.streams.resize(n, m)
	case message.Signal:
		if j.signals++; m.Number >= 0 && m.Number <= int(abi.MaxSignal) {
			n.Spawn(&signalling{job: j, client: c.peer, Signal: m})
		}
	case debug.Request:
		if j.root != nil {
			n.Spawn(newDebugging(n, c.peer, m))
		}
	case message.Stop:
		j.timeOut(n)
	case message.Collected:
		if j.stage == finished {
			j.collected = c.peer == j.starter
			c.leave(n)
			j.discard(n, 0)
		}
	}
}

// cpuTime is 0 for a job that has had no process here, such as one from a backup.
func (j *job) cpuTime(n *node.Node) int64 {
	if j.root == nil {
		return 0
	}
	return j.root.Cost.Times(n).Total()
}
