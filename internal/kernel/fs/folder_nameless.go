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
// The descriptor can be lost with its server. That is a Problem unless the file is known to be the chip's alone.

// A sharing is what the gateway knows of the host's part in such a file.
type sharing struct {
	lastName hostName
	// removal is the change by which a guest has last taken a name from it.
	removal changeRef
	users   foldermsg.Users
	// behind says that the host has bytes in it which the chip has yet to fetch.
	behind bool
	// presumed says that it has kept its bytes through a new ctime. They are not trusted once it has a name again.
	presumed bool
	// severed says that it was given up while it was open, before the Result of its removal had told its users.
	severed bool
	// unborn says that it had yet to be made on the host then, so no program there can have been cut off unseen.
	unborn bool
	// keptIn is the last term whose server has had its descriptor from an earlier one.
	keptIn uint64
}

// isTemporary reports whether guests have both made and removed a file.
func (file *hostFile) isTemporary() bool { return file.removed && !file.isTheHosts() }

func (file *hostFile) mayBeShared() bool {
	s := file.sharing
	unseen := s.users == foldermsg.UnknownUsers || s.users == foldermsg.HiddenUsers && s.unborn
	return file.isRegular() && (s.behind || s.users != foldermsg.NoUsers && !(unseen && file.isTemporary()))
}

// isShared reports whether a file is open, and either the host may have it open too or only the host has its bytes.
// It then keeps its record after a guest has removed it.
func (g *gateway) isShared(name node.Name) bool {
	file := g.files.Look(name)
	if !file.isTheHosts() && file.sharing.users == foldermsg.NoUsers && !file.unfetched { // the host need not have the bytes of a temporary file
		return false
	}
	usedOnHost := file.sharing.users == foldermsg.SomeUsers // then an open that has not been told of matters too
	return slices.ContainsFunc(g.folders, func(f *folder) bool {
		return f.held[name] > 0 && file.unfetched || (f.held[name] > 0 || usedOnHost) && f.reachable()
	})
}

// releaseRemoved follows the loss of a server. No path leads the next to a file with no name, so all depends on what that has kept.
func (g *gateway) releaseRemoved(n *node.Node, f *folder) {
	f.absence.inherited = nil
	for _, name := range slices.SortedFunc(maps.Keys(f.held), compareInodes) {
		file := g.files.Look(name)
		if file == nil || file.released || len(file.names) > 0 {
			continue
		}
		var blames []blame
		if g.unanswered(file.sharing.removal) {
			g.sever(f, name)
		} else {
			blames = g.blamesIfShared(f, name, file.opens)
		}
		if f.absence.adrift == nil {
			f.absence.adrift = map[node.Name][]blame{}
		}
		f.absence.adrift[name] = blames
	}
	if !f.keeps {
		g.takeKeptOpen(n, f, nil)
	}
}

// takeKeptOpen is for the files that a new server has from the last. It gives up the others that have no name.
func (g *gateway) takeKeptOpen(n *node.Node, f *folder, kept []foldermsg.Handle) {
	a := &f.absence
	for _, handle := range kept {
		name := fileOf(handle)
		delete(a.adrift, name)
		if file := g.files.Get(name); file != nil {
			file.sharing.keptIn, file.sharing.severed = f.journal.term, file.sharing.severed && file.released
		}
		a.inherited = append(a.inherited, name)
	}
	for _, name := range slices.SortedFunc(maps.Keys(a.adrift), compareInodes) {
		for _, b := range a.adrift[name] {
			g.report(b.mount, b.problem, "")
		}
		if file := g.files.Look(name); file != nil && !file.released && file.removed && !file.unfetched {
			g.release(n, name)
		}
	}
	if a.adrift = nil; f.reachable() {
		f.closeInherited(n)
	}
}

// closeInherited is for those that guests have closed since.
func (f *folder) closeInherited(n *node.Node) {
	f.hold(n, slices.DeleteFunc(f.absence.inherited, func(name node.Name) bool { return f.held[name] > 0 }))
	f.absence.inherited = nil
}

// sever is for an open file with no name that no server holds.
func (g *gateway) sever(f *folder, name node.Name) {
	if file := g.files.Get(name); g.unanswered(file.sharing.removal) {
		file.sharing.severed, file.sharing.unborn = true, file.sharing.unborn || file.seen.ID == foldermsg.FileID{}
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

// doWithout is for a dispensable change that the server could not make. Guests may have closed its file since, and then nothing has severed that.
func (g *gateway) doWithout(n *node.Node, f *folder, c *change) {
	name := c.files[0]
	file := g.files.Look(name)
	givesUp := file != nil && !file.released && !file.unfetched
	if neverMade := c.message.Number > f.journal.answered; givesUp || neverMade {
		g.blameIfShared(f, name, mountRead{Mount: c.mount})
	}
	if givesUp {
		g.release(n, name) // the host's version lacks this change, and must never replace the chip's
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
	for _, b := range g.blamesIfShared(f, name, uses) {
		g.report(b.mount, b.problem, "")
	}
}

func (g *gateway) blamesIfShared(f *folder, name node.Name, uses []mountRead) (blames []blame) {
	file := g.files.Look(name)
	if file == nil || !file.mayBeShared() {
		return nil
	}
	for _, use := range uses {
		if g.isNamedElsewhereFor(use.Mount, f, file) {
			continue
		}
		blames = append(blames, blame{use.Mount, fmt.Sprintf("the job and a program on the host may have both had a file open, %q, that lost its name and then the folder's server: "+
			"neither has seen what the other wrote there since", g.lastPath(f, file))})
	}
	return blames
}

// isNamedElsewhereFor reports whether a mount is known to be of a folder other than f, in which a file has a name.
func (g *gateway) isNamedElsewhereFor(mount uint32, f *folder, file *hostFile) bool {
	return slices.ContainsFunc(g.folders, func(other *folder) bool {
		_, mounted := other.anchors[mount]
		return mounted && other != f && g.isIn(other, file)
	})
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
		} else if err == abi.ESTALE && g.hasLeft(q.subject) && g.files.Look(q.subject).sharing.keptIn != f.journal.term {
			g.sever(f, q.subject)
		}
	}
	return nil
}

// hasLeft reports whether a regular file still has its record, but is in no folder, or not in one that holds it.
func (g *gateway) hasLeft(name node.Name) bool {
	file := g.files.Look(name)
	return file != nil && file.isRegular() && !file.released && file.moving == 0 &&
		(!g.isInSomeFolder(file) || slices.ContainsFunc(g.folders, func(f *folder) bool { return f.held[name] > 0 && !g.isIn(f, file) }))
}

func (g *gateway) isIn(f *folder, file *hostFile) bool {
	_, beneath := g.nameIn(f, file)
	return beneath
}

func (g *gateway) isInSomeFolder(file *hostFile) bool {
	return slices.ContainsFunc(g.folders, func(f *folder) bool { return g.isIn(f, file) })
}

// takeNameless brings an open file that no Listing tells of up to date with what its server has seen of it.
func (g *gateway) takeNameless(t *node.Task, round *node.Round, f *folder, name node.Name, stat *foldermsg.Stat) error {
	switch file := g.files.Look(name); {
	case round.Len() > 0 || file == nil || !file.isRegular() || file.released:
	case file.moving > 0 || g.unanswered(file.lastChange):
		g.files.Get(name).overlooked = true
	case hasOtherBytes(file.seen.Version, stat.Version) && (f.held[name] > 0 || !f.followed[name]):
		g.fetch(t.Node, f, name).forOpenFile = true
	default:
		g.refresh(t, round, f, name, stat, 0)
	}
	return round.Wait()
}
