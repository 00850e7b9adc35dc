package fs

import (
	"fmt"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The host has nothing of a file that O_TMPFILE has made. Its first link makes it there as a draft beside the name, sends all of
// it, and then renames the draft. So a lost server, or a loss of power, finds nothing but ordinary changes.
//
// Where the host could not take a draft's name away, the file is made at its own.
//
// Invariant: once the host has made a draft, the journal gets the change that takes it away. Its name is hidden from jobs for as long
// as that journal lasts. One that has outlasted it is an ordinary file.

func init() { codec.Register((*firstLink)(nil), forgetDraft{}) }

const draftPrefix = ".rookery-draft-"

func draftStem(journal uint64) string { return fmt.Sprintf("%s%x-", draftPrefix, journal) }

func (g *gateway) hidesDraft(name string) bool {
	return strings.HasPrefix(name, draftPrefix) &&
		slices.ContainsFunc(g.folders, func(f *folder) bool { return strings.HasPrefix(name, draftStem(f.journal.name)) })
}

// endsDraft reports whether it takes a draft's name away, and so cannot be given up.
func (c *nameChange) endsDraft() bool { return c.ofDraft && c.op != foldermsg.Create }

// A firstLink is the host's part in such a link.
type firstLink struct {
	create, rename, remove, createInPlace *nameChange
	fill, forget                          node.Ask
	locking                               hostLocking
	locked                                bool
	lockError                             error
	stops                                 node.Round
}

func newFirstLink(n *node.Node, at place, file Entry) *firstLink {
	v, journal := at.Dir.Volume, uint64(0)
	if f := gatewayPart.Of(n).folder(v.Number); f != nil {
		journal = f.journal.name
	}
	draft := hostName{at.Dir.Inode, fmt.Sprintf("%s%x", draftStem(journal), handleFor(file.Inode))}
	change := func(op foldermsg.Op, to hostName) *nameChange {
		return &nameChange{op: op, volume: v, names: [...]hostName{draft, to}, entries: [2]Entry{file}, ofDraft: true}
	}
	l := &firstLink{create: change(foldermsg.Create, hostName{}), rename: change(foldermsg.Rename, at.hostName()), remove: change(foldermsg.Remove, hostName{})}
	l.create.mode, l.create.modeFollows, l.create.mtime, l.rename.noReplace = 0o600, true, n.Date(), true
	l.createInPlace = new(*l.create)
	l.createInPlace.names[0], l.createInPlace.ofDraft = at.hostName(), false
	return l
}

// step is as that of a nameChange. After a failure the file is as it was, and can still be given a name.
func (l *firstLink) step(t *node.Task) error {
	file := Ref{l.create.volume, l.create.entries[0].Inode}
	if err := l.create.step(t); err == abi.EPERM {
		return l.stepInPlace(t, file)
	} else if err != nil {
		return err
	}
	failure := l.lock(t, file)
	if failure == nil {
		_, failure = edit[any](t, &l.fill, file, rewrite{})
	}
	if failure == nil {
		failure = l.rename.step(t)
	}
	if failure == nil || failure == node.ErrWait {
		return failure
	}
	if l.remove.step(t) == node.ErrWait { // after any other error the draft has gone, or the server has named it
		return node.ErrWait
	}
	if _, err := edit[any](t, &l.forget, file, forgetDraft{}); err == node.ErrWait {
		return err
	}
	g := gatewayPart.Of(t.Node)
	if record := g.files.Get(file.Inode); record != nil {
		g.unindex(file.Inode, record)
		g.files.Delete(file.Inode)
	}
	if f := g.folder(file.Volume.Number); f != nil && f.locked[file.Inode] != nil { // the next draft is another file of the host's
		if f.noteLocks(file.Inode, nil); len(f.servers) > 0 {
			g.put(t.Node, f, file.Inode, func(number uint64) any {
				return foldermsg.Lock{Question: number, File: foldermsg.Target{Handle: handleFor(file.Inode)}, Flock: abi.F_UNLCK}
			})
		}
	}
	return failure
}

// lock gives the host the locks that were taken while it had nothing of the file. Later ones get there by themselves.
func (l *firstLink) lock(t *node.Task, file Ref) error {
	g := gatewayPart.Of(t.Node)
	f := g.folder(file.Volume.Number)
	if l.locked = l.locked || l.locking.line == nil && len(locksOn(t.Node, file.Inode)) == 0; l.locked {
		return l.lockError
	}
	err := l.locking.takeTurn(t, file.Inode)
	if err == nil && f != nil {
		err = l.locking.ask(t, f, file.Inode, locksOn(t.Node, file.Inode), false)
	}
	if err == node.ErrWait {
		return err
	}
	if l.locking.end(t, file.Inode); err == errAbsent {
		if err = abi.EINTR; !t.Killed() {
			if f.reachable() {
				t.Wake()
			}
			return g.awaitReturn(t, f, file.Volume.Mount)
		}
	}
	l.locked, l.lockError = true, err
	return err
}

func (l *firstLink) stepInPlace(t *node.Task, file Ref) error {
	if err := l.createInPlace.step(t); err != nil {
		return err
	}
	wasLocked, g := l.locked, gatewayPart.Of(t.Node)
	if err := l.lock(t, file); err == node.ErrWait {
		return err
	} else if f := g.folder(file.Volume.Number); err != nil && !wasLocked && f != nil {
		g.stopLockers(t, &l.stops, f, file.Inode, f.lockersOf(locksOn(t.Node, file.Inode)))
	}
	if _, err := edit[any](t, &l.fill, file, rewrite{}); err == node.ErrWait { // no other error can take the name back
		return err
	}
	return l.stops.Wait()
}

// forgetDraft is the Edit that undoes a first rewrite.
type forgetDraft struct{}

func (forgetDraft) apply(_ *node.Task, in *inode) (any, error) {
	in.live.kept = false
	return nil, nil
}
