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
	name := serversPart.Of(n).folders[peer]
	f := g.find(name)
	n.TellClient(peer, foldermsg.Date{Now: n.Date(), Mounts: len(g.mounts), KeepShift: f != nil && f.keepsShift(), Latest: g.timelinesOf(name.Account)})
}

func (f *folder) keepsShift() bool { return f.mounts > 0 }

// takeShift warns the folder's jobs of a fall, which cannot wait for them to end: their outputs would hide later edits.
func (g *gateway) takeShift(f *folder, m foldermsg.Shifted) {
	if m.To.Shift < f.absence.times.Shift {
		for _, mount := range slices.Sorted(maps.Keys(f.anchors)) {
			g.report(mount, "", "a clock was set while the job ran, which moved the times of its folder: a make that was under way may have missed an edit, so run it again")
		}
	}
	if f.absence.times = m.To; m.To.Clock != 0 {
		g.timelines = slices.DeleteFunc(g.timelines, func(c commonTimeline) bool { return c.account == f.name.Account && c.times.Clock == m.To.Clock })
		g.timelines = append(g.timelines[max(0, len(g.timelines)+1-mostKnownShifts):], commonTimeline{f.name.Account, m.To})
	}
}

// A commonTimeline is one of the Latest of an account.
type commonTimeline struct {
	account foldermsg.Account
	times   foldermsg.Timeline
}

func (g *gateway) timelinesOf(account foldermsg.Account) (latest []foldermsg.Timeline) {
	for _, c := range g.timelines {
		if c.account == account {
			latest = append(latest, c.times)
		}
	}
	return latest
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

// noteIfShifted tells a new job that its folder's times may have moved against the chip's own. Nothing shows which of its files
// were dated before a clock was set, and which after, so no Timeline is right for all.
func (g *gateway) noteIfShifted(f *folder, mount uint32) {
	known := knownShift{f.name, f.absence.times.Shift}
	if i := slices.IndexFunc(g.shifts, func(k knownShift) bool { return k.folder == f.name }); i >= 0 {
		if move := max(known.shift-g.shifts[i].shift, g.shifts[i].shift-known.shift); move < leastToldMove {
			known = g.shifts[i]
		} else {
			g.report(mount, "", fmt.Sprintf("a clock has been set since this folder's last job, which may have moved its times by up to %.0f s against those in /tmp and volumes: "+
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
