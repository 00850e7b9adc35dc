package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A process group is orphaned when no member has a parent in another group of the same session, so that no shell
// is there to continue it. It cannot be stopped but by SIGSTOP. If an exit orphans a group that has a stopped
// member, the group gets SIGHUP and SIGCONT.
//
// Only a group's roots have parents outside it, so only they are asked.

func init() {
	codec.Register((*askOrphaned)(nil), (*askTie)(nil), askGuardian{}, (*hangUpOrphaned)(nil))
}

// Orphaned reports whether a group is. It may return ErrWait.
func Orphaned(t *node.Task, ask *node.Ask, group PID) (bool, error) {
	return node.Do[bool](t, ask, Of(t.Node).maker(group), &askOrphaned{Group: group})
}

type askOrphaned struct {
	Group PID
	round node.Round
}

func (r *askOrphaned) Serve(t *node.Task) (any, error) {
	if g := Of(t.Node).groups[r.Group]; g != nil && r.round.Len() == 0 {
		for _, pid := range g.sortedRoots() {
			r.round.Ask(t, t.Node.ID, &askTie{PID: pid, Group: r.Group})
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	return !anyTrue(&r.round), nil
}

func anyTrue(round *node.Round) bool {
	for i := range round.Len() {
		if answer, _ := round.Answer(i); answer == true {
			return true
		}
	}
	return false
}

// askTie answers whether a living member ties its group to the session.
type askTie struct {
	PID, Group PID
	parent     node.Ask
}

func (r *askTie) Serve(t *node.Task) (any, error) {
	var parent askGuardian
	if !r.parent.Begun() {
		p, err := Of(t.Node).find(t, r.PID)
		if err != nil || p.Dying() || p.attributes.Group != r.Group {
			return false, err
		}
		parent = p.guardian()
	}
	return node.Do[bool](t, &r.parent, t.Node.ID, parent)
}

// askGuardian answers whether a process lives in a session, outside a group.
type askGuardian struct{ PID, Group, Session PID }

func (p *Process) guardian() askGuardian {
	return askGuardian{p.attributes.Parent, p.attributes.Group, p.attributes.Session}
}

func (r askGuardian) Serve(t *node.Task) (any, error) {
	if r.PID == Init {
		return false, nil
	}
	p, err := Of(t.Node).find(t, r.PID)
	return err == nil && !p.Dying() && p.attributes.Session == r.Session && p.attributes.Group != r.Group, err
}

// abandonGroups is a part of a process's end. It looks at the groups that the process may have tied to the
// session: its own, and its children's. It may return ErrWait.
func (p *Process) abandonGroups(t *node.Task, round *node.Round) error {
	if round.Len() > 0 {
		return round.Wait()
	}
	k, a := p.table, p.attributes
	if p.rooted && a.Parent != Init {
		round.Ask(t, k.maker(a.Group), &hangUpOrphaned{Group: a.Group, Session: a.Session, Ended: p.PID, Parent: a.Parent})
	}
	var groups []PID
	for _, pid := range slices.Sorted(maps.Keys(p.children)) {
		if c := p.children[pid]; !c.ended && c.group != a.Group {
			groups = append(groups, c.group)
		}
	}
	slices.Sort(groups)
	for _, id := range slices.Compact(groups) {
		round.Ask(t, k.maker(id), &hangUpOrphaned{Group: id, Session: a.Session})
	}
	return round.Wait()
}

// hangUpOrphaned is served at the group's home. If a member has Ended, that was a tie only by way of its Parent.
type hangUpOrphaned struct {
	Group, Session, Ended, Parent PID

	stopped, tied, orphaned, hangUp, resume node.Ask
}

func (r *hangUpOrphaned) Serve(t *node.Task) (any, error) {
	here := t.Node.ID
	if g := Of(t.Node).groups[r.Group]; !r.stopped.Begun() && (g == nil || g.session != r.Session || len(g.roots) == 1 && g.roots[r.Ended]) {
		return nil, nil
	}
	due, err := node.Do[bool](t, &r.stopped, here, &signalGroup{Group: r.Group})
	if due && r.Ended != 0 {
		due, err = node.Do[bool](t, &r.tied, here, askGuardian{r.Parent, r.Group, r.Session})
	}
	if due {
		due, err = Orphaned(t, &r.orphaned, r.Group)
	}
	if !due {
		return nil, err
	}
	if err := SignalGroup(t, &r.hangUp, r.Group, abi.SigInfo{Signal: abi.SIGHUP, Code: abi.SI_KERNEL}, nil); err != nil {
		return nil, err
	}
	return nil, SignalGroup(t, &r.resume, r.Group, abi.SigInfo{Signal: abi.SIGCONT, Code: abi.SI_KERNEL}, nil)
}
