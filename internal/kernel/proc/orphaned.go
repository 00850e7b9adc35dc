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
// Only a group's roots have parents outside it, so only they are asked. A process that is dying still counts, until it
// comes to look at its groups itself. So of many that end together, the last finds the group orphaned.

func init() {
	codec.Register((*askOrphaned)(nil), (*askTie)(nil), askGuardian{}, (*hangUpOrphaned)(nil))
}

// Orphaned reports whether a group is. It may return ErrWait.
func Orphaned(t *node.Task, ask *node.Ask, group PID) (bool, error) {
	return node.Do[bool](t, ask, Of(t.Node).maker(group), &askOrphaned{Group: group})
}

// askOrphaned stops at the first tie. It goes on from where the last search of its group stopped, so that the ends
// of all the members together ask each about once.
type askOrphaned struct {
	Group PID
	// ForEnd says that it follows the end of a tie. It answers false if a search for another end, that began later, has answered true.
	ForEnd bool

	inLine, listed bool
	since          uint64 // the group's listings when it came
	width          int
	round          node.Round
}

func (r *askOrphaned) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	g := k.groups[r.Group]
	if g == nil {
		return !r.ForEnd, nil
	}
	if !r.inLine {
		r.since = g.listings
	}
	if err := g.line.LockOnce(t, &r.inLine); err != nil {
		return nil, err
	}
	orphaned, err := r.search(t, g)
	if err != nil {
		return nil, err
	}
	k.unlockGroup(t, r.Group)
	return orphaned, nil
}

// search asks twice as many each time. It fails only with ErrWait.
func (r *askOrphaned) search(t *node.Task, g *group) (orphaned bool, _ error) {
	if r.ForEnd && g.orphanedAt > r.since {
		return false, nil
	}
	for {
		if err := r.round.Wait(); err != nil {
			return false, err
		}
		for i := range r.round.Len() {
			if tie, _ := r.round.Answer(i); tie == true {
				return false, nil
			}
			g.unasked = g.unasked[:len(g.unasked)-1]
		}
		if len(g.unasked) == 0 && !r.listed {
			r.listed, g.unasked = true, g.sortedRoots()
			g.listings++
		}
		if len(g.unasked) == 0 {
			if r.ForEnd {
				g.orphanedAt = g.listings
			}
			return true, nil
		}
		r.round, r.width = node.Round{}, min(max(1, 2*r.width), len(g.unasked))
		for i := range r.width {
			r.round.Ask(t, t.Node.ID, &askTie{PID: g.unasked[len(g.unasked)-1-i], Group: r.Group})
		}
	}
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
		if err != nil || p.untied || p.attributes.Group != r.Group {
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
	return err == nil && !p.untied && p.attributes.Session == r.Session && p.attributes.Group != r.Group, err
}

// abandonGroups is a part of a process's end. It looks at the groups that the process may have tied to the
// session: its own, and its children's. It may return ErrWait.
func (p *Process) abandonGroups(t *node.Task, round *node.Round) error {
	if round.Len() > 0 {
		return round.Wait()
	}
	k, a := p.table, p.attributes
	p.untied = true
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

	tied, orphaned, stopped, hangUp, resume node.Ask
}

func (r *hangUpOrphaned) Serve(t *node.Task) (any, error) {
	here := t.Node.ID
	if g := Of(t.Node).groups[r.Group]; !r.tied.Begun() && !r.orphaned.Begun() && (g == nil || g.session != r.Session || len(g.roots) == 1 && g.roots[r.Ended]) {
		return nil, nil
	}
	due, err := true, error(nil)
	if r.Ended != 0 {
		due, err = node.Do[bool](t, &r.tied, here, askGuardian{r.Parent, r.Group, r.Session})
	}
	if due {
		due, err = node.Do[bool](t, &r.orphaned, here, &askOrphaned{Group: r.Group, ForEnd: true})
	}
	if due {
		due, err = AnyStopped(t, &r.stopped, r.Group)
	}
	if !due {
		return nil, err
	}
	if err := SignalGroup(t, &r.hangUp, r.Group, abi.SigInfo{Signal: abi.SIGHUP, Code: abi.SI_KERNEL}, nil); err != nil {
		return nil, err
	}
	return nil, SignalGroup(t, &r.resume, r.Group, abi.SigInfo{Signal: abi.SIGCONT, Code: abi.SI_KERNEL}, nil)
}
