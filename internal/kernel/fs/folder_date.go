package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// A server turns the chip's times into its own by comparing its clock with the gateway's date.
//
// Invariant: a date that it is given for that is the latest of any kernel. And its questions are answered in order.

func init() { codec.Register((*tellLatestDate)(nil)) }

// dateAskers has a server once for each AskDate that waits.
type dateAskers struct{ peers []machine.Peer }

var dateAskersPart = node.NewPart(func(*node.Node) *dateAskers { return new(dateAskers) })

func askDate(n *node.Node, peer machine.Peer, m foldermsg.AskDate) {
	askers := dateAskersPart.Of(n)
	if !m.ToCompare && !slices.Contains(askers.peers, peer) {
		tellDate(n, peer)
	} else if askers.peers = append(askers.peers, peer); len(askers.peers) == 1 {
		n.NewTask().Run(new(tellLatestDate))
	}
}

func tellDate(n *node.Node, peer machine.Peer) {
	g := gatewayPart.Of(n)
	f := g.find(serversPart.Of(n).folders[peer])
	n.TellClient(peer, foldermsg.Date{Now: n.Date(), Mounts: len(g.mounts), KeepShift: f != nil && f.keepsShift()})
}

func (f *folder) keepsShift() bool { return f.mounts > 0 }

// takeShift warns the folder's jobs of a fall, which cannot wait for them to end: their outputs would hide later edits.
func (g *gateway) takeShift(f *folder, shift foldermsg.Shift) {
	if shift < f.absence.shift {
		for _, mount := range slices.Sorted(maps.Keys(f.anchors)) {
			g.report(mount, "", "a clock was set while the job ran, which moved the times of its folder: a make that was under way may have missed an edit, so run it again")
		}
	}
	f.absence.shift = shift
}

// date fills in the dates of the message that is sent for c. If the date has been set back since c was made, an edit that came after may be dated before it.
func (c *change) date(n *node.Node, m *foldermsg.Change) {
	if m.SentAt = n.Date(); m.MadeAt != 0 {
		m.MadeAt = min(m.MadeAt, n.DateAt(c.madeAt))
	}
}

type tellLatestDate struct{ latest node.LatestDate }

func (r *tellLatestDate) Serve(t *node.Task) (any, error) {
	if err := r.latest.Step(t); err != nil {
		return nil, err
	}
	askers := dateAskersPart.Of(t.Node)
	for _, peer := range askers.peers {
		tellDate(t.Node, peer)
	}
	askers.peers = nil
	return nil, nil
}
