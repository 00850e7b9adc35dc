package fs

import (
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Which folder a new job is given.
//
// Invariant: it is none that a stand-in has offered to serve, and none whose earlier jobs reached other files by the same id.
// Nor does it share a cache with a stand-in, unless a job that has the very same folder does so already.

// naming is what a folder remembers for that.
type naming struct {
	// approach is that of the jobs that have it, or zero if none was told.
	approach foldermsg.Approach
	// chosen counts the clients that are about to start a job there.
	chosen int
	// stoodIn says that a stand-in has come for it, and mixed that one has for any folder of its account.
	stoodIn, mixed bool
	// tops has the directory of each server.
	tops map[machine.Peer]foldermsg.FileID
}

func (f *folder) isInUse() bool { return f.mounts > 0 || len(f.held) > 0 || f.naming.chosen > 0 }

// admits reports whether the folder's servers reach the files that a client does.
func (f *folder) admits(a foldermsg.Approach) bool {
	switch had := f.naming.approach; {
	case f.naming.stoodIn:
		return false
	case had == foldermsg.Approach{}:
		return true
	case len(f.servers) == 0 && a.Birth != had.Birth: // no descriptor has kept its number from going to another directory
		return false
	default:
		return a.Mount == had.Mount || a.Plain && had.Plain
	}
}

// A fitness ranks an account for a new job. Jobs whose folders may overlap should have the same one, so that they see one tree.
type fitness uint8

const (
	unfit fitness = iota
	unused
	usedElsewhere
	usedOnThatDisk
	usedForThatFolder
)

func (g *gateway) fitnessOf(name foldermsg.Folder, a foldermsg.Approach) fitness {
	if f := g.find(name); f != nil && !f.admits(a) {
		return unfit
	} else if f != nil && f.isInUse() {
		return usedForThatFolder
	}
	best := unused
	for _, f := range g.folders {
		switch {
		case f.name.Account != name.Account:
		case f.naming.mixed:
			return unfit
		case f.isInUse() && f.name.Top.Device == name.Top.Device:
			best = usedOnThatDisk
		case f.isInUse():
			best = max(best, usedElsewhere)
		}
	}
	return best
}

// chooseAccount answers a client, and returns the folder that it has been given, or nil.
func (g *gateway) chooseAccount(n *node.Node, peer machine.Peer, m foldermsg.ChooseAccount) *folder {
	index, best := -1, unfit
	for i, account := range m.Among {
		if fit := g.fitnessOf(foldermsg.Folder{Account: account, Top: m.Top}, m.Approach); fit > best {
			index, best = i, fit
		}
	}
	if n.TellClient(peer, foldermsg.AccountChosen{Index: index}); index < 0 {
		return nil
	}
	f := g.open(n, foldermsg.Folder{Account: m.Among[index], Top: m.Top})
	if !f.isInUse() {
		f.naming.approach = m.Approach
	}
	f.naming.approach.Birth = m.Approach.Birth
	f.naming.chosen++
	return f
}

// noteServer follows an offer to serve.
func (g *gateway) noteServer(f *folder, peer machine.Peer, m foldermsg.Serve) {
	if f.naming.tops[peer] = m.Top; !m.StandsIn {
		return
	}
	f.naming.stoodIn = true
	for _, other := range g.folders {
		other.naming.mixed = other.naming.mixed || other.name.Account == f.name.Account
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
