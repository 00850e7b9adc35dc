package replica

import (
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
)

// Silence does not tell a lost part of a chain or a chunk from one that waits in a queue, and to ask again for what is waiting makes the
// queue longer. So no timer has bytes sent again. It sends a marker, which comes back on the Bulk lane behind all that was asked for
// before it. Only what has not come by then is lost.

// A flow is a seat's asking for the parts of one file from one source.
type flow struct {
	// All up to asked has been asked for, in this pass.
	asked int64
	pass  uint64
	// held is how many parts less than the most it keeps under way. It is high while the way is slow or loses them.
	held int64
}

type marker struct {
	pass uint64
	upTo int64
	// isBehind is set on the way back on the Bulk lane. Another comes at once, as a sign of life.
	isBehind bool
}

func (m *marker) Code(c *wire.Coder) {
	c.Uint(&m.pass)
	wire.Number(c, &m.upTo)
	c.Bool(&m.isBehind)
}

// restart begins a pass, for all after so many bytes. No marker of an earlier one counts.
func (g *group) restart(f *flow, have int64) {
	g.passes++
	f.asked, f.pass = have, g.passes
}

// reach is how far a flow may ask, if it has so many bytes and may have so many parts under way at best.
func (f *flow) reach(have, most int64) int64 { return have + max(1, most-f.held)*snapshot.ChunkSize }

func (f *flow) noteProgress() { f.held = max(0, f.held-1) }

func (f *flow) slowDown() { f.held = farChunks }

// sendMarker is for a flow that has waited long.
func (g *group) sendMarker(seat int, f *flow) {
	f.slowDown()
	g.send(seat, frameMarker, &marker{pass: f.pass, upTo: f.asked})
}

func (g *group) returnMarker(seat int, m *marker) {
	g.send(seat, frameMarked, m)
	m.isBehind = true
	g.n.sendOn(Bulk, g.seats[seat], frameMarked, g.kernel, m)
}

func (g *group) onMarked(m *marker) {
	if p := &g.chunkWork.pull; p.data != nil && m.pass == p.pass {
		g.noteSourceLives()
		if have := int64(len(p.data)); m.isBehind && have < m.upTo {
			g.restart(&p.flow, have)
			g.askForParts()
		}
	}
	if f := &g.fetch; f.offer != nil && m.pass == f.pass {
		if f.heardAt = g.n.now; m.isBehind && f.size < m.upTo {
			g.restart(&f.flow, f.size)
			g.pull()
		}
	}
}
