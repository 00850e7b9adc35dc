package replica

import (
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/wire"
)

// ledger is the leader's part of a checkpoint: the channels, as of the same window as the machine.
type ledger struct {
	commits, takeovers, issued uint64
	lastReason                 string
	lines                      []ledgerLine
}

type ledgerLine struct {
	peer         machine.Peer
	token, epoch uint64
	silence      int64
	taken, sent  uint64
	queue        [][]byte // the last messages sent, which were not known to be committed
	// OfTaken is the digest of the messages taken, and made of those that were sent before the queue.
	ofTaken, made channel.Digest
}

func (g *ledger) Code(c *wire.Coder) {
	c.Uint(&g.commits)
	c.Uint(&g.takeovers)
	c.Uint(&g.issued)
	c.String(&g.lastReason)
	wire.List(c, &g.lines, func(line *ledgerLine) {
		wire.Number(c, &line.peer)
		c.Uint(&line.token)
		c.Uint(&line.epoch)
		wire.Number(c, &line.silence)
		c.Uint(&line.taken)
		c.Uint(&line.sent)
		wire.List(c, &line.queue, c.Bytes)
		wire.Number(c, &line.ofTaken)
		wire.Number(c, &line.made)
	})
}

// ledgerOfInputs starts the ledger of the window that has just been committed.
func (l *leader) ledgerOfInputs() *ledger {
	g := &ledger{commits: l.commits, takeovers: l.takeovers, issued: l.sessions.issued, lastReason: l.lastReason}
	for _, c := range l.post.links {
		g.lines = append(g.lines, ledgerLine{peer: c.Peer, token: c.token, epoch: c.epoch, silence: c.silence, taken: c.Taken, ofTaken: c.OfTaken})
	}
	return g
}

// addOutputs completes it, when exactly the messages made before the checkpoint have been collected.
// No window with mail is proposed in between, so links have only been added.
func (l *leader) addOutputs(g *ledger) {
	for i, c := range l.post.links {
		if i == len(g.lines) {
			g.lines = append(g.lines, ledgerLine{peer: c.Peer})
		}
		g.lines[i].sent, g.lines[i].queue, g.lines[i].made = c.Sent, slices.Clone(c.Queue), c.Made
	}
}

func (l *leader) restore(g *ledger) {
	l.commits, l.takeovers, l.sessions.issued, l.lastReason = g.commits, g.takeovers, g.issued, g.lastReason
	for _, line := range g.lines {
		c := l.post.addLink(line.peer)
		c.Taken, c.Got, c.Digests = line.taken, line.taken, channel.Digests{OfTaken: line.ofTaken, Made: line.made, Heard: line.made}
		c.Sent = line.sent - uint64(len(line.queue))
		c.Acked, c.Posted = c.Sent, c.Sent
		for _, payload := range line.queue {
			c.Push(payload)
		}
		l.post.outbox.count(c, 1)
		if c.Peer.IsClient() {
			l.sessions.anchor(c, line.token, line.epoch)
			c.silence = line.silence
			*c.Shown, c.isKnown = c.View(), true // a checkpoint is stable (G3)
		}
	}
}
