package fs

import (
	"fmt"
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

// A knownShift is the one by which the jobs of a folder have had its times.
type knownShift struct {
	folder foldermsg.Folder
	shift  foldermsg.Shift
}

const (
	mostKnownShifts = 256
	// leastToldMove is the longest race with the host. Two comparisons of the same clocks may differ by less.
	leastToldMove = foldermsg.Shift(node.Second)
)

// noteIfShifted tells a new job that its folder's times have moved against the chip's own. Nothing shows which of its files
// were dated before a clock was set, and which after, so no shift is right for all.
func (g *gateway) noteIfShifted(f *folder, mount uint32) {
	known := knownShift{f.name, f.absence.shift}
	if i := slices.IndexFunc(g.shifts, func(k knownShift) bool { return k.folder == f.name }); i >= 0 {
		if move := max(known.shift-g.shifts[i].shift, g.shifts[i].shift-known.shift); move < leastToldMove {
			known = g.shifts[i]
		} else {
			g.report(mount, "", fmt.Sprintf("a clock has been set since this folder's last job, which moved its times by %.0f s against those in /tmp and volumes: "+
				"begin a build afresh that has files in both", float64(move)/float64(node.Second)))
		}
		g.shifts = slices.Delete(g.shifts, i, i+1)
	} else if len(g.shifts) == mostKnownShifts {
		g.shifts = slices.Delete(g.shifts, 0, 1)
	}
	g.shifts = append(g.shifts, known)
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
