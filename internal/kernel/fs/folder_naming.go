package fs

import (
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Which folder a new job is given.
//
// Invariant: all its folders have one account, and none is one that a stand-in has offered to serve, or that another directory's job has.
// Nor does it share a cache with a job that works in a copy, unless a job that has one of its folders does so already. And no job is taken
// to a copy while another works in that, or above either.

// naming is what a folder remembers for that.
type naming struct {
	// chosen counts the clients that are about to start a job there.
	chosen int
	// stoodIn says that a stand-in has come for it, and copied that one has had another directory.
	stoodIn, copied bool
	// way and born are as the last new job has given them.
	way  []foldermsg.FileID
	born foldermsg.Born
}

func (f *folder) isInUse() bool { return f.mounts > 0 || len(f.held) > 0 || f.naming.chosen > 0 }

// A fitness ranks an account for a new job. Jobs whose folders may overlap should have the same one, so that they see one tree.
type fitness uint8

const (
	unfit fitness = iota
	unused
	usedElsewhere
	usedForThatFolder
)

func (g *gateway) fitnessOf(account foldermsg.Account, m *foldermsg.ChooseAccount) fitness {
	best, hasCopy := unused, false
	for _, f := range g.folders {
		i := slices.Index(m.Tops, f.name.Top)
		switch wanted := i >= 0; {
		case f.name.Account != account:
		case wanted && f.naming.stoodIn, wanted && m.Born[i].IsAnother(f.naming.born) && (f.isInUse() || f.journal.synced < f.journal.last):
			return unfit
		case wanted && f.isInUse():
			best = usedForThatFolder
		case f.isInUse():
			best, hasCopy = max(best, usedElsewhere), hasCopy || f.naming.copied
		}
	}
	if hasCopy && best < usedForThatFolder {
		return unfit
	}
	return best
}

// chooseAccount answers a client, and returns the folders that it has been given.
func (g *gateway) chooseAccount(n *node.Node, peer machine.Peer, m foldermsg.ChooseAccount) (given []*folder) {
	if len(m.Views) != len(m.Tops) || len(m.Ways) != len(m.Tops) || len(m.Born) != len(m.Tops) {
		m.Among = nil
	}
	index, best := -1, unfit
	for i, account := range m.Among {
		if fit := g.fitnessOf(account, &m); fit > best || m.Attaches {
			index, best = i, fit
		}
	}
	answer := foldermsg.AccountChosen{Index: index}
	for i := 0; i < len(m.Tops) && index >= 0; i++ {
		switch f := g.find(foldermsg.Folder{Account: m.Among[index], Top: m.Tops[i]}); {
		case f == nil:
		case !m.Attaches && !f.couldBeServedBy(m.Views[i]):
			answer.OtherMounts = append(answer.OtherMounts, i)
		case m.Attaches && slices.Index(m.Ways[i], m.Tops[i]) != 0 && g.isEnclosed(f, m.Ways[i], m.Tops):
			answer.Enclosed = append(answer.Enclosed, i)
		}
	}
	if n.TellClient(peer, answer); index < 0 || answer.OtherMounts != nil || m.Attaches {
		return nil
	}
	for i, top := range m.Tops {
		f := g.open(n, foldermsg.Folder{Account: m.Among[index], Top: top})
		f.naming.chosen, f.naming.way, f.naming.born = f.naming.chosen+1, m.Ways[i], m.Born[i]
		given = append(given, f)
	}
	return given
}

// isEnclosed reports whether another job works in a folder that has f, or the copy at the end of some way. own are the folders of f's job.
func (g *gateway) isEnclosed(f *folder, way, own []foldermsg.FileID) bool {
	return slices.ContainsFunc(g.folders, func(other *folder) bool {
		top := other.name.Top
		isLive := other.name.Account == f.name.Account && other.mounts > 0 && !other.naming.copied
		return isLive && !slices.Contains(own, top) && (slices.Contains(way, top) || slices.Contains(f.naming.way, top))
	})
}

// noteServer follows an offer to serve.
func (f *folder) noteServer(peer machine.Peer, m foldermsg.Serve) {
	if f.offers[peer] = (&offer{Serve: m}); m.StandsIn {
		f.naming.stoodIn, f.naming.copied = true, f.naming.copied || m.Top != f.name.Top
	}
}

// tellOfOtherTop is for when the folder's server has shown that it lives.
func (f *folder) tellOfOtherTop(n *node.Node) {
	for _, peer := range f.servers[1:] {
		if f.offers[peer].Top != f.offers[f.servers[0]].Top {
			n.TellClient(peer, foldermsg.ServedElsewhere{})
		}
	}
}
