package fs

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// An open file of a live folder that has lost its last name is still shared with the host, through the descriptor that the server holds.
//
// Invariant: that sharing never costs a job the file. The host's version replaces the chip's only together with its bytes.
//
// The descriptor goes with its server. That is a Problem unless the file is known to be the chip's alone.

// A sharing is what the gateway knows of the host's part in such a file.
type sharing struct {
	lastName hostName
	// removal is the change by which a guest has last taken a name from it.
	removal changeRef
	users   foldermsg.Users
	// behind says that the host has bytes in it which the chip has yet to fetch.
	behind bool
	// severed says that it was given up while it was open, before the Result of its removal had told its users.
	severed bool
}

// mayBeShared gives the benefit of a doubt only to a temporary file: one that guests have both made and removed.
func (file *hostFile) mayBeShared() bool {
	s, temporary := file.sharing, file.removed && !file.isTheHosts()
	return file.isRegular() && (s.behind || s.users == foldermsg.SomeUsers || s.users == foldermsg.UnknownUsers && !temporary)
}

// isShared reports whether a file is open, and either the host may have it open too or only the host has its bytes.
// It then keeps its record after a guest has removed it.
func (g *gateway) isShared(n *node.Node, name node.Name) bool {
	file := g.files.Look(name)
	if !file.isTheHosts() && file.sharing.users == foldermsg.NoUsers && !isUnfetched(n, name) { // the host need not have the bytes of a temporary file
		return false
	}
	usedOnHost := file.sharing.users == foldermsg.SomeUsers // then an open that has not been told of matters too
	return slices.ContainsFunc(g.folders, func(f *folder) bool {
		return f.held[name] > 0 && isUnfetched(n, name) || (f.held[name] > 0 || usedOnHost) && f.reachable()
	})
}

func isUnfetched(n *node.Node, name node.Name) bool {
	in := part.Of(n).inodes.Look(name)
	return in != nil && in.Unfetched
}

// releaseRemoved follows the loss of a server, and so of its descriptors. No path leads the next to a file with no name.
func (g *gateway) releaseRemoved(n *node.Node, f *folder) {
	for _, name := range slices.SortedFunc(maps.Keys(f.held), compareInodes) {
		file := g.files.Look(name)
		if file == nil || file.released {
			continue
		}
		if len(file.names) == 0 {
			g.sever(f, name)
		}
		if file.removed && !isUnfetched(n, name) {
			g.release(n, name)
		}
	}
}

// sever is for an open file with no name that no server holds.
func (g *gateway) sever(f *folder, name node.Name) {
	if file := g.files.Get(name); g.unanswered(file.sharing.removal) {
		file.sharing.severed = true
	} else {
		g.blameIfShared(f, name, file.opens...)
	}
}

// severIfReleased is for an open that is told of only after the file's removal.
func (g *gateway) severIfReleased(f *folder, name node.Name) {
	if file := g.files.Look(name); file != nil && file.released && g.unanswered(file.sharing.removal) {
		g.sever(f, name)
	}
}

// takeUsers is given the first Result of each change.
func (g *gateway) takeUsers(f *folder, c *change, result *foldermsg.Result) {
	name := c.files[0]
	if c.message.Op == foldermsg.Rename {
		name = c.files[1]
	} else if c.message.Op != foldermsg.Remove {
		return
	}
	if file := g.files.Get(name); file != nil && result.Errno == 0 {
		if file.sharing.users = result.Users; file.sharing.severed && !g.unanswered(file.sharing.removal) {
			g.blameIfShared(f, name, file.opens...)
		}
	}
}

// blameIfShared tells some jobs that they and the host no longer have one file.
func (g *gateway) blameIfShared(f *folder, name node.Name, uses ...mountRead) {
	file := g.files.Look(name)
	if file == nil || !file.mayBeShared() {
		return
	}
	for _, use := range uses {
		g.report(use.Mount, fmt.Sprintf("the job and a program on the host may have both had a file open, %q, that lost its name and then the folder's server: "+
			"neither has seen what the other wrote there since", g.lastPath(f, file)), "")
	}
}

// lastPath names a file for the user, although it may have lost its name.
func (g *gateway) lastPath(f *folder, file *hostFile) string {
	at := file.sharing.lastName
	if len(file.names) > 0 {
		at = file.names[0]
	}
	below, err := g.pathTo(f, at)
	if err == abi.ENOENT {
		below = path.Join("...", at.Name)
	}
	return path.Join(f.path, below)
}

// A rollCall ends a catchUp. It finds the open files that have left the folder, and that the new server has no way to.
type rollCall struct {
	reads     node.Round
	asked     bool
	questions []*question
}

func (c *rollCall) step(t *node.Task, g *gateway, f *folder) error {
	if !c.asked {
		if err := gatherReads(t, f, &c.reads); err != nil {
			return err
		}
		if f.tracing > 0 && f.reachable() {
			return g.changed.Wait(t)
		}
		c.asked = true
		open := slices.SortedFunc(maps.Keys(f.held), compareInodes)
		f.hold(t.Node, open) // some have been found at other paths
		for _, name := range open {
			if g.hasLeft(name) {
				c.questions = append(c.questions, g.ask(t.Node, f, name, func(number uint64) any {
					return foldermsg.Locate{Question: number, File: handleFor(name)}
				}))
			}
		}
	}
	for ; len(c.questions) > 0; c.questions = c.questions[1:] {
		q := c.questions[0]
		if err := q.wait(t); err == node.ErrWait {
			return err
		} else if err == abi.ESTALE && g.hasLeft(q.subject) {
			g.sever(f, q.subject)
		}
	}
	return nil
}

// hasLeft reports whether a regular file still has its record, but is in no folder.
func (g *gateway) hasLeft(name node.Name) bool {
	file := g.files.Look(name)
	return file != nil && file.isRegular() && !file.released && file.moving == 0 && !slices.ContainsFunc(g.folders, func(f *folder) bool {
		_, beneath := g.nameIn(f, file)
		return beneath
	})
}

// takeNameless brings an open file that is in no folder up to date with what its server has seen of it.
func (g *gateway) takeNameless(t *node.Task, round *node.Round, f *folder, name node.Name, stat *foldermsg.Stat) error {
	switch file := g.files.Look(name); {
	case round.Len() > 0 || !g.hasLeft(name):
	case g.unanswered(file.lastChange):
		g.files.Get(name).overlooked = true
	case hasOtherBytes(file.seen.Version, stat.Version):
		g.fetch(t.Node, f, name).forOpenFile = true
	default:
		g.refresh(t, round, f, name, stat, 0)
	}
	return round.Wait()
}
