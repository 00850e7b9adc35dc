package fs

import (
	"slices"

	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// Linux checks a directory's mode and changes a name in it under one lock, which chmod takes too. Here the caller's kernel
// checks and the shard changes. So the call relies on its grants (ownership.go) until it has its answer, and their recall waits for that.
//
// Invariant: a directory's mode and owner do not change between the last check of a call and its change of a name.
// A call that relies on anything asks for no such grant, and a chmod holds nothing else while it waits. So neither waits for ever.

// A premise is what a directory was like when a verdict was given.
type premise struct {
	dir  Ref
	file cred.File
}

// reliance counts the calls on this kernel that rely on a directory, and has the recalls that wait for them.
type reliance struct {
	calls   int
	recalls node.Queue
}

// premise is ownership, for a verdict on a change of a name.
func (p *Path) premise(t *node.Task, dir Ref) (cred.File, error) {
	file, err := p.ownership(t, directory(dir), wantName)
	if c, seen := p.checks(), (premise{dir, file}); err == nil && dir.Volume.writable() && !slices.Contains(c.premises, seen) {
		c.premises = append(c.premises, seen)
	}
	return file, err
}

// rely has check give its verdicts on the paths, and again if their premises have changed meanwhile. Once it has
// returned nil, the call must get to stopRelying.
func (p *Path) rely(t *node.Task, to *Path, check func() error) error {
	for {
		if err := check(); err != nil || p.caller.Credentials == nil || p.progress().reliesOn != nil {
			return err
		}
		s, premises := part.Of(t.Node), p.checks().premises
		if to != nil {
			premises = slices.Concat(premises, to.checks().premises)
		}
		switch hold, err := s.stillHold(t, premises); {
		case err != nil:
			return err
		case hold:
			for _, on := range premises {
				if s.reliances[on.dir.Inode] == nil {
					s.reliances[on.dir.Inode] = new(reliance)
				}
				s.reliances[on.dir.Inode].calls++
			}
			p.more.reliesOn = premises
			return nil
		}
		if p.more.checks = nil; to != nil {
			to.more.checks = nil
		}
	}
}

func (s *state) stillHold(t *node.Task, premises []premise) (bool, error) {
	for _, on := range premises {
		if file, err := s.directoryOwnership(t, on.dir); err != nil || file != on.file {
			return false, err
		}
	}
	return true, nil
}

// stopRelying does nothing if err is ErrWait. It returns err.
func (p *Path) stopRelying(n *node.Node, err error) error {
	if err == node.ErrWait || p.more == nil || p.more.reliesOn == nil {
		return err
	}
	s := part.Of(n)
	for _, on := range p.more.reliesOn {
		r := s.reliances[on.dir.Inode]
		if r.calls--; r.calls == 0 {
			delete(s.reliances, on.dir.Inode)
			r.recalls.WakeAll()
		}
	}
	p.more.reliesOn = nil
	return err
}

// awaitReliant returns nil once no call on this kernel relies on a directory.
func (s *state) awaitReliant(t *node.Task, dir node.Name) error {
	if r := s.reliances[dir]; r != nil {
		return r.recalls.Wait(t)
	}
	return nil
}
