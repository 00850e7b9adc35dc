package fs

import (
	"fmt"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The host has nothing of a file that O_TMPFILE has made. Its first link makes it there as a draft beside the name, sends all of
// it, and then renames the draft. So a lost server, or a loss of power, finds nothing but ordinary changes.
//
// Invariant: no job sees a draft's name, and once the host has made one, the journal gets the change that takes it away.

func init() { codec.Register((*firstLink)(nil), forgetDraft{}) }

const draftPrefix = ".rookery-draft-"

func isDraftName(name string) bool { return strings.HasPrefix(name, draftPrefix) }

// A firstLink is the host's part in such a link.
type firstLink struct {
	create, rename, remove *nameChange
	fill, forget           node.Ask
}

func newFirstLink(n *node.Node, at place, file Entry) *firstLink {
	v, journal := at.Dir.Volume, uint64(0)
	if f := gatewayPart.Of(n).folder(v.Number); f != nil {
		journal = f.journal.name
	}
	draft := hostName{at.Dir.Inode, fmt.Sprintf("%s%x-%x", draftPrefix, journal, handleFor(file.Inode))}
	change := func(op foldermsg.Op, to hostName) *nameChange {
		return &nameChange{op: op, volume: v, names: [...]hostName{draft, to}, entries: [2]Entry{file}, endsDraft: op != foldermsg.Create}
	}
	l := &firstLink{create: change(foldermsg.Create, hostName{}), rename: change(foldermsg.Rename, at.hostName()), remove: change(foldermsg.Remove, hostName{})}
	l.create.mode, l.create.mtime, l.rename.noReplace = 0o600, n.Date(), true
	return l
}

// step is as that of a nameChange. After a failure the file is as it was, and can still be given a name.
func (l *firstLink) step(t *node.Task) error {
	if err := l.create.step(t); err != nil {
		return err
	}
	file := Ref{l.create.volume, l.create.entries[0].Inode}
	_, failure := edit[any](t, &l.fill, file, rewrite{})
	if failure == nil {
		failure = l.rename.step(t)
	}
	if failure == nil || failure == node.ErrWait {
		return failure
	}
	if l.remove.step(t) == node.ErrWait { // after any other error the host has taken the draft or its directory away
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
	return failure
}

// forgetDraft is the Edit that undoes a first rewrite.
type forgetDraft struct{}

func (forgetDraft) apply(_ *node.Task, in *inode) (any, error) {
	in.live.kept = false
	return nil, nil
}
