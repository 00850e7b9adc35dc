package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A link is counted first, so that the count is never too low. It then goes the way of a rename: to the shard of the
// old name, which claims that, and from there to the shard of the new one.
//
// Invariant: the old name stands for the file until the new one does. So a file that has been seen without a name
// is never given one by way of its last.

func init() { codec.Register((*linkFrom)(nil)) }

// Link gives the file another name.
func (p *Path) Link(t *node.Task, to *Path) error {
	for {
		if err := p.countLink(t, to); err != nil {
			return err
		}
		old, err := p.nameLink(t, to)
		if err == nil && old.exists() {
			err = abi.EEXIST
		}
		if err == nil || err == node.ErrWait {
			return err
		}
		if _, err := edit[any](t, &p.progress().second, p.found.Ref, addLinks{Count: -1, Unmade: true}); err == node.ErrWait {
			return err
		}
		if !p.stale(err) {
			return err
		}
		to.ask = node.Ask{}
	}
}

func (p *Path) countLink(t *node.Task, to *Path) error {
	for {
		if err := p.find(t, wantName); err != nil {
			return err
		}
		if !p.ask.Begun() {
			if err := to.vacancy(t, false); err != nil {
				return err
			}
		}
		var err error
		switch {
		case p.found.Volume != to.dir.Volume:
			err = abi.EXDEV
		case p.found.Type == abi.S_IFDIR, p.via.Derived: // a name would outlive the capability's revocation
			err = abi.EPERM
		default:
			_, err = edit[any](t, &p.ask, p.found.Ref, addLinks{Count: 1})
		}
		if err == nil || err == node.ErrWait {
			return err
		}
		if !p.stale(err) {
			_, err = to.takenOr(t, err)
			return cmp.Or[error](err, abi.EEXIST)
		}
	}
}

// nameLink makes the new name, or returns what is there. ESTALE says that the old one no longer stands for the file.
func (p *Path) nameLink(t *node.Task, to *Path) (Entry, error) {
	file := Entry{p.found.Inode, p.found.Type, p.found.Target}
	if !p.byName() || p.dir.Volume != p.found.Volume { // it was reached through a descriptor, or as a process's program
		return to.addName(t, &to.ask, file)
	}
	for m := p.progress(); ; to.ask = (node.Ask{}) {
		if err := m.backoff.wait(t); err != nil {
			return Entry{}, err
		}
		old, err := changePlace[Entry](t, &to.ask, p.dir, p.name, func(at place) node.Request {
			return &linkFrom{Names: move{From: at, To: place{to.dir, to.name, part.Of(t.Node).dropName(to.dir, to.name)}}, File: file}
		})
		if err != errBusy {
			return old, err
		}
		m.backoff.start(t.Node)
	}
}

// linkFrom is a link at the old name. It answers with what was at the new one.
type linkFrom struct {
	Names move
	File  Entry

	claim claim
	to    node.Ask
}

func (r *linkFrom) Serve(t *node.Task) (any, error) {
	old, err := r.step(t)
	return old, r.claim.release(t, err)
}

func (r *linkFrom) step(t *node.Task) (Entry, error) {
	m := &r.Names
	if err := m.claimFrom(t, &r.claim); err != nil {
		return Entry{}, err
	}
	if r.claim.slot.entry.Inode != r.File.Inode {
		return Entry{}, abi.ESTALE
	}
	if m.compare() == 0 {
		return r.File, nil
	}
	answer, err := changePlace[added](t, &r.to, m.To.Dir, m.To.Name, func(at place) node.Request {
		return &addName{At: at, Entry: r.File, GivesWay: m.compare() < 0}
	})
	return answer.Old, err
}
