package job

import (
	"math"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// A job's live folders reach the host by other ways than its streams do. Two gates keep them in order: output waits until the host has
// the changes that were made before it, and input waits until the chip has those that the host made before it.

func init() { codec.Register((*outputGate)(nil), (*inputGate)(nil), (*settling)(nil)) }

// checkFolders returns nil once the chip has the host's changes, or else ErrWait.
func (j *job) checkFolders(t *node.Task, round *node.Round) error {
	if j.outer == nil {
		return fs.CheckFolders(t, round, j.folders)
	}
	away, err := fs.CheckVisited(t, round, j.folders, false)
	if away != nil {
		j.notes.addOnce("the job's folders are out of reach until `rookery attach`, and whatever uses them waits")
	}
	return err
}

// showFolders returns nil once the host has the job's changes, or else ErrWait.
func (j *job) showFolders(t *node.Task, round *node.Round) error {
	if j.outer != nil {
		_, err := fs.SyncVisited(t, round, j.folders)
		return err
	}
	_, err := fs.SyncFolders(t, round, j.folders, fs.Visible)
	return err
}

// An outputGate holds a transcript back from its reader. All its methods take nil for the gate of a job that needs none.
type outputGate struct {
	job *job
	// open is how much of each stream may be sent, and opening how much may once the present round is over.
	open, opening [message.Streams]int64
	round         node.Round
	busy          bool
	// check, unless it is nil, shows that the folders' servers are alive. It goes before the next round.
	check *node.Round
}

// limit is how much of a stream may be sent.
func (g *outputGate) limit(stream message.Stream) int64 {
	if g == nil {
		return math.MaxInt64
	}
	return g.open[stream]
}

// wake follows a write.
func (g *outputGate) wake(n *node.Node) {
	if g != nil && !g.busy && g.job.streams.transcript.reader != nil {
		g.busy = true
		n.Spawn(g)
	}
}

// shut is for a new reader. What was let through while a folder had no server must wait for the one that has come with it.
func (g *outputGate) shut(n *node.Node) {
	if g != nil {
		if g.check == nil && g.opening != [message.Streams]int64{} {
			// Their machine may have rebooted and lost changes, before the chip has missed the old server.
			g.check = new(node.Round)
		}
		g.open, g.opening = [message.Streams]int64{}, [message.Streams]int64{}
		g.wake(n)
	}
}

func (g *outputGate) Serve(t *node.Task) (any, error) {
	for tr := g.job.streams.transcript; ; g.round = (node.Round{}) {
		if g.round.Len() == 0 && g.check != nil {
			if err := g.job.checkFolders(t, g.check); err != nil {
				return nil, err
			}
			g.check = nil
		}
		if g.round.Len() == 0 {
			g.opening = tr.ends()
			if g.busy = g.opening != g.open; !g.busy {
				return nil, nil
			}
		}
		if err := g.job.showFolders(t, &g.round); err != nil {
			return nil, err
		}
		g.open = g.opening
		tr.send(t.Node)
		g.job.streams.wakeWriters()
		g.job.changed.WakeAll()
	}
}

// An inputGate holds back what a client sends to a job's processes.
type inputGate struct {
	client *client
	// The first checking of held go on once the present round is over.
	held     []any
	checking int
	round    node.Round
}

// admit passes a message on to the job, at once or when the chip has caught up with the host.
func (c *client) admit(n *node.Node, m any) {
	if signal, is := m.(message.Signal); is && ending(signal) != 0 && len(c.job.folders) > 0 {
		if c.wantsEnd = true; c.job.start.Emulated == nil { // or else it may begin with the signal ignored
			c.job.launch.cutBy = ending(signal)
		}
		c.job.changed.WakeAll()
	}
	if isInput(m) {
		if c.gate == nil && len(c.job.folders) > 0 && c.job.stage <= draining {
			c.gate = &inputGate{client: c}
			n.Spawn(c.gate)
		}
		if c.gate != nil {
			c.gate.held = append(c.gate.held, m)
			return
		}
	}
	c.receive(n, m)
}

func isInput(m any) bool {
	switch m := m.(type) {
	case message.Data, message.Piece, message.End, message.Signal, message.Size, message.RecallInput, message.InputWaits, message.Measured:
		return true
	case message.OffsetMoved:
		return m.Others != 0
	case message.OutputState:
		return len(m.Bytes) > 0 || (m.OfLock || m.Stream == message.Stdin) && m.Errno == 0
	}
	return false
}

func (g *inputGate) Serve(t *node.Task) (any, error) {
	for ; len(g.held) > 0 || g.round.Len() > 0; g.round = (node.Round{}) {
		if g.round.Len() == 0 {
			g.checking = len(g.held)
		}
		if err := g.client.job.checkFolders(t, &g.round); err != nil {
			return nil, err
		}
		g.release(t.Node, min(g.checking, len(g.held)))
	}
	if g.client.gate = nil; g.client.toldOfFolders {
		g.client.job.changed.WakeAll()
	}
	return nil, nil
}

// tellOfFolders tells a client that wants the job over whether that waits for folders, lest it blame the chip.
func (c *client) tellOfFolders(n *node.Node) {
	j := c.job
	if c.gone || c.toldExit || c.request.Peek || !c.greeted && c.peer != j.starter || !c.wantsEnd && !j.exited.TimedOut {
		return
	}
	if waits := c.gate != nil || j.unsettled || j.stage == launching && len(j.folders) > 0; waits != c.toldOfFolders {
		c.toldOfFolders = waits
		n.TellClient(c.peer, message.AwaitsFolders(waits))
	}
}

func (g *inputGate) release(n *node.Node, count int) {
	for _, m := range g.held[:count] {
		g.client.receive(n, m)
	}
	g.held = slices.Delete(g.held, 0, count)
}

// releaseAll is for a client that leaves: the next must be told of all the input that the job has had.
func (g *inputGate) releaseAll(n *node.Node) {
	if g != nil {
		g.release(n, len(g.held))
	}
}

// peek returns nil once all the job's changes are on the host, or else in the journals of their folders, where GetBacklog finds them.
func (c *client) peek(t *node.Task) error {
	if !c.request.Peek {
		return nil
	}
	report, err := fs.SyncFolders(t, &c.peekRound, c.job.folders, fs.Durable)
	c.problems = c.job.ownProblems(report.Problems)
	return err
}

// settling waits until the hosts have all that a job which has ended has changed, and keeps what they have to report.
type settling struct {
	job   *job
	round node.Round
}

func (s *settling) Serve(t *node.Task) (any, error) {
	j := s.job
	depth := fs.Final
	if j.outer != nil { // the last report is for the outer job
		depth = fs.Durable
	}
	report, err := fs.SyncFolders(t, &s.round, j.folders, depth)
	if err != nil {
		return nil, err
	}
	for _, note := range report.Notes {
		j.notes.add("%s", note)
	}
	j.problems, j.borrowed, j.unsettled = j.ownProblems(report.Problems), report.Borrowed, false
	j.forgetDrafts()
	j.leave()
	j.changed.WakeAll()
	return nil, nil
}
