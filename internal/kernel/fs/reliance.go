package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// Linux checks a directory's mode and changes a name in it under one lock, which chmod takes too. Here the caller's kernel
// checks and the shard changes. So the call relies on its grants (ownership.go) until it has its answer, and their recall waits for that.
//
// Invariant: a directory's mode and owner do not change between the last check of a call and its change of a name.
// Nor does the owner of a file whose name it takes from a sticky directory.
// A call that relies on anything asks for no such grant, and a chmod or a chown holds nothing else while it waits. So neither waits for ever.
// spec/reliance is the model.

// A premise is what a directory, or a file in a sticky one, was like when a verdict was given.
type premise struct {
	ref  Ref
	file cred.File
}

// reliance counts the calls on this kernel that rely on a file, and has the recalls that wait for them.
type reliance struct {
	calls   int
	recalls node.Queue
}

// premise is ownership, for a verdict on a change of a name.
func (p *Path) premise(t *node.Task, f Node) (cred.File, error) {
	if !f.Volume.writable() {
		return p.ownership(t, f, wantName)
	}
	file, err := part.Of(t.Node).ownershipOf(t, f.Ref)
	if err != nil {
		return file, err
	} else if file == removedDirectory && f.Type != abi.S_IFDIR {
		return file, abi.ESTALE
	}
	if c, seen := p.checks(), (premise{f.Ref, file}); !slices.Contains(c.premises, seen) {
		c.premises = append(c.premises, seen)
	}
	return file, nil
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
				if s.reliances[on.ref.Inode] == nil {
					s.reliances[on.ref.Inode] = new(reliance)
				}
				s.reliances[on.ref.Inode].calls++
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
		if file, err := s.ownershipOf(t, on.ref); err != nil || file != on.file {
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
		r := s.reliances[on.ref.Inode]
		if r.calls--; r.calls == 0 {
			delete(s.reliances, on.ref.Inode)
			r.recalls.WakeAll()
		}
	}
	p.more.reliesOn = nil
	return err
}

// awaitReliant returns nil once no call on this kernel relies on a file.
func (s *state) awaitReliant(t *node.Task, file node.Name) error {
	if r := s.reliances[file]; r != nil {
		return r.recalls.Wait(t)
	}
	return nil
}
