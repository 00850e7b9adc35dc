package fs

import (
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Which folder a new job is given.
//
// Invariant: all its folders have one account, and none is one that a stand-in has offered to serve. Nor does it share a cache
// with a job that works in a copy, unless a job that has one of its folders does so already.

// naming is what a folder remembers for that.
type naming struct {
	// chosen counts the clients that are about to start a job there.
	chosen int
	// stoodIn says that a stand-in has come for it, and copied that one has had another directory.
	stoodIn, copied bool
	// tops has the directory of each server.
	tops map[machine.Peer]foldermsg.FileID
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

func (g *gateway) fitnessOf(account foldermsg.Account, tops []foldermsg.FileID) fitness {
	best, hasCopy := unused, false
	for _, f := range g.folders {
		switch wanted := slices.Contains(tops, f.name.Top); {
		case f.name.Account != account:
		case wanted && f.naming.stoodIn:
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
	index, best := -1, unfit
	for i, account := range m.Among {
		if fit := g.fitnessOf(account, m.Tops); fit > best {
			index, best = i, fit
		}
	}
	if n.TellClient(peer, foldermsg.AccountChosen{Index: index}); index < 0 {
		return nil
	}
	for _, top := range m.Tops {
		f := g.open(n, foldermsg.Folder{Account: m.Among[index], Top: top})
		f.naming.chosen++
		given = append(given, f)
	}
	return given
}

// noteServer follows an offer to serve.
func (f *folder) noteServer(peer machine.Peer, m foldermsg.Serve) {
	if f.naming.tops[peer] = m.Top; m.StandsIn {
		f.naming.stoodIn, f.naming.copied = true, f.naming.copied || m.Top != f.name.Top
	}
}

// tellOfOtherTop is for when the folder's server has shown that it lives.
func (f *folder) tellOfOtherTop(n *node.Node) {
	tops := f.naming.tops
	for _, peer := range f.servers[1:] {
		if tops[peer] != tops[f.servers[0]] {
			n.TellClient(peer, foldermsg.ServedElsewhere{})
		}
	}
}
