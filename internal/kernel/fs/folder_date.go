package fs

import (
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

// keepsShift is false for a sparse folder, whose new jobs are not announced.
func (f *folder) keepsShift() bool { return f.mounts > 0 && f.naming.chosen == 0 && !f.name.Sparse }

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
