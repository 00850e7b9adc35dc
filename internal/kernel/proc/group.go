package proc

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register((*enrol)(nil), (*signalGroup)(nil), (*walk)(nil), (*SetGroup)(nil), markRooted{}, markRemains{}, groupSession{}, (*FindSession)(nil))
}

// A group is a process group, at the kernel that made its number.
//
// It lists only its roots: the members whose parents are not members. The others are reached through
// their parents, so that fork and exit tell the group nothing, and so that a signal reaches a child that
// was forked just before its parent got it.
type group struct {
	session PID
	roots   map[PID]bool
	// ledFromOutside keeps it, for its members to come back to, until the job's first process has ended.
	ledFromOutside bool
	// line keeps the roots as they are during a walk. A parent that ends or leaves must wait for that, and
	// so is still there to be walked through.
	line coherence.Line
	// unasked is what askOrphaned has left of its last listing of the roots. orphanedAt is the last of those listings
	// in which the end of a tie has found no other.
	unasked              []PID
	listings, orphanedAt uint64
}

func (g *group) sortedRoots() []PID { return slices.Sorted(maps.Keys(g.roots)) }

// enrol changes a group's roots. With a Session, it is a request to join, and may Create the group.
type enrol struct {
	Group, Session PID
	Create         bool
	Add            []PID
	Remove         PID

	inLine bool
}

func (r *enrol) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	g := k.groups[r.Group]
	if g == nil && r.Create {
		g = &group{session: r.Session, roots: map[PID]bool{}}
		k.groups[r.Group] = g
	}
	if g == nil {
		return nil, abi.EPERM
	}
	if err := g.line.LockOnce(t, &r.inLine); err != nil {
		return nil, err
	}
	defer k.unlockGroup(t, r.Group)
	if r.Session != 0 && r.Session != g.session {
		return nil, abi.EPERM
	}
	delete(g.roots, r.Remove)
	for _, pid := range r.Add {
		g.roots[pid] = true
	}
	return nil, nil
}

func (k *Table) unlockGroup(t *node.Task, id PID) {
	k.groups[id].line.Unlock(t)
	k.dropIfEmpty(id)
}

func (k *Table) dropIfEmpty(id PID) {
	if g := k.groups[id]; len(g.roots) == 0 && !g.line.Busy() && !g.ledFromOutside {
		delete(k.groups, id)
		k.unbind(id)
	}
}

// childrenIn lists the children in a group, zombies too.
func (p *Process) childrenIn(id PID) []PID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.children)), func(pid PID) bool { return p.children[pid].group != id })
}

// livingIn lists the living children in a group.
func (p *Process) livingIn(id PID) []PID {
	return slices.DeleteFunc(p.childrenIn(id), func(pid PID) bool { return p.children[pid].ended })
}

// leaveGroup lists heirs among a group's roots, in the process's place. It may return ErrWait.
// A root that ends stays one until it is reaped, so that its group can still be signalled and joined.
func (p *Process) leaveGroup(t *node.Task, ask *node.Ask, id PID, heirs []PID) error {
	r, stays := &enrol{Group: id, Add: heirs}, id == p.attributes.Group
	if !stays {
		r.Remove = p.PID
	}
	if !ask.Begun() && len(heirs) == 0 && (stays || !p.rooted) {
		return nil
	}
	if err := ask.Do(t, p.table.maker(id), r); err == node.ErrWait {
		return err
	}
	return nil
}

// unlist takes a process that has ended off a group's roots.
func (k *Table) unlist(pid, group PID) {
	k.node.Post(k.maker(group), &enrol{Group: group, Remove: pid})
}

// noteListed follows a listing that another has made, who could not know whether the process was still in the group.
func (p *Process) noteListed(group PID) {
	if p.attributes.Group == group {
		p.rooted = true
	} else if p.joining != group {
		p.table.unlist(p.PID, group)
	}
}

// SignalGroup sends a signal to every member of a process group.
func SignalGroup(t *node.Task, ask *node.Ask, id PID, info abi.SigInfo, by *Sender) error {
	return ask.Do(t, Of(t.Node).maker(id), &signalGroup{Group: id, Info: info, By: by})
}

// SignalGroupOf is SignalGroup by the kernel, for a group of one session. It does not find that of another.
func SignalGroupOf(t *node.Task, ask *node.Ask, session, id PID, info abi.SigInfo) error {
	return ask.Do(t, Of(t.Node).maker(id), &signalGroup{Group: id, Session: session, Info: info})
}

// AnyStopped reports whether some member of a process group is stopped.
func AnyStopped(t *node.Task, ask *node.Ask, id PID) (bool, error) {
	return node.Do[bool](t, ask, Of(t.Node).maker(id), &signalGroup{Group: id})
}

// signalGroup answers whether any member is stopped.
type signalGroup struct {
	Group   PID
	Session PID // if it is not 0, the group must be of it
	Info    abi.SigInfo
	By      *Sender
	round   node.Round
}

func (r *signalGroup) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	g := k.groups[r.Group]
	if g == nil || r.Session != 0 && r.Session != g.session {
		return nil, abi.ESRCH
	}
	if err := g.line.Lock(t); err != nil {
		return nil, err
	}
	if r.round.Len() == 0 {
		name := t.Node.NewName()
		for _, pid := range g.sortedRoots() {
			r.round.Ask(t, t.Node.ID, &walk{PID: pid, Group: r.Group, Name: name, Info: r.Info, By: r.By})
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	// A root that ended just as it was listed is dropped here.
	for i, pid := range g.sortedRoots() {
		if _, err := r.round.Answer(i); err != nil && err != abi.EPERM {
			delete(g.roots, pid)
		}
	}
	k.unlockGroup(t, r.Group)
	return anyTrue(&r.round), cmp.Or(anyFound(&r.round), anyPermitted(&r.round))
}

// anyPermitted returns EPERM unless some walk has met a process that the sender may signal.
func anyPermitted(round *node.Round) error {
	for i := range round.Len() {
		if _, err := round.Answer(i); err == nil {
			return nil
		}
	}
	return abi.EPERM
}

// mostMissed bounds what is kept for children that are being forked.
const mostMissed = 1024

// walk signals a process, and its descendants in the group. It answers whether any of them is stopped,
// and fails with EPERM if the sender may signal none.
type walk struct {
	PID, Group         PID
	Name               node.Name
	Info               abi.SigInfo
	By                 *Sender
	stopped, permitted bool
	round              node.Round
}

func (w *walk) Serve(t *node.Task) (any, error) {
	if w.round.Len() > 0 {
		return w.answer()
	}
	if z := Of(t.Node).zombies[w.PID]; z != nil && z.Attributes.Group == w.Group {
		return nil, w.By.permitProcess(w.Info.Signal, w.PID, &z.Attributes)
	}
	p, err := Of(t.Node).find(t, w.PID)
	if err != nil {
		return nil, err
	}
	refusal := w.By.permitProcess(w.Info.Signal, w.PID, p.attributes)
	if p.lastWalk == w.Name {
		return nil, refusal
	}
	p.lastWalk, w.permitted = w.Name, refusal == nil
	if w.permitted && p.attributes.Group == w.Group {
		w.stopped = p.groupState.Stopped
		info := w.By.spares(w.Info, p.attributes)
		if info.Signal != 0 {
			p.sentToGroup |= info.Signal.Set()
		}
		p.signal(info)
		p.awaitEffect(t, &w.round, info.Signal)
		if p.forks > 0 && w.Info.Signal != 0 && len(p.missed) < mostMissed {
			p.missed = append(p.missed, w.Info)
		}
	}
	for _, pid := range p.livingIn(w.Group) {
		w.round.Ask(t, t.Node.ID, &walk{PID: pid, Group: w.Group, Name: w.Name, Info: w.Info, By: w.By})
	}
	return w.answer()
}

func (w *walk) answer() (any, error) {
	if err := w.round.Wait(); err != nil {
		return nil, err
	}
	if !w.permitted {
		return false, anyPermitted(&w.round)
	}
	return w.stopped || anyTrue(&w.round), nil
}

// ForItsGroup returns the process's group, once, if a signal that it has got was sent to all of that. Otherwise it returns 0.
func (p *Process) ForItsGroup(signal abi.Signal) PID {
	if !p.sentToGroup.Has(signal) {
		return 0
	}
	p.sentToGroup &^= signal.Set()
	return p.attributes.Group
}

// FindSession answers with the session of the process group that has an ID, or else of the process that has it.
// Serve it on any kernel.
type FindSession struct {
	ID             PID
	group, process node.Ask
}

// Serve implements node.Request.
func (r *FindSession) Serve(t *node.Task) (any, error) {
	if session, err := GroupSession(t, &r.group, r.ID); err != abi.ESRCH {
		return session, err
	}
	d, err := Describe(t, &r.process, r.ID)
	return d.Attributes.Session, err
}

// GroupSession returns the session of a process group, or ESRCH. It may return ErrWait.
func GroupSession(t *node.Task, ask *node.Ask, id PID) (PID, error) {
	return node.Do[PID](t, ask, Of(t.Node).maker(id), groupSession{id})
}

type groupSession struct{ Group PID }

func (r groupSession) Serve(t *node.Task) (any, error) {
	if g := Of(t.Node).groups[r.Group]; g != nil {
		return g.session, nil
	}
	return nil, abi.ESRCH
}

// SetGroup is setpgid, or with NewSession setsid. Serve it on any kernel.
type SetGroup struct {
	PID, Group            PID
	Caller, CallerSession PID
	NewSession            bool

	process               *Process
	old                   PID
	heirs                 []PID
	joining, leaving, tip node.Ask
	moved                 bool
}

// Serve lists the process in its new group before it leaves the old, so no signal can miss it.
func (r *SetGroup) Serve(t *node.Task) (_ any, err error) {
	if r.process == nil {
		if Of(t.Node).zombies[r.PID] != nil || r.joining.Begun() {
			return nil, r.moveZombie(t)
		}
		p, err := Of(t.Node).find(t, r.PID)
		if err != nil {
			return nil, err
		}
		if p.Dying() && p.PID != r.Caller && p.attributes.Parent == r.Caller { // it is about to be a zombie, which wakes nobody here
			return nil, t.WakeAt(t.Node.Now() + node.Millisecond)
		}
		if p.anchors > 0 {
			return nil, p.changed.Wait(t) // a shell and its child both ask
		}
		if err := r.check(p); err != nil || p.attributes.Group == r.Group {
			return nil, err
		}
		r.process, r.old, p.joining = p, p.attributes.Group, r.Group
		p.anchors++
	}
	if err = r.move(t, r.process); err != node.ErrWait {
		r.process.joining = 0
		r.process.anchors--
		r.process.changed.WakeAll()
	}
	return nil, err
}

// moveZombie is for a child that has ended before its parent could give it a group, which others are to join. The zombie may be reaped meanwhile.
func (r *SetGroup) moveZombie(t *node.Task) error {
	k := Of(t.Node)
	z := k.zombies[r.PID]
	switch {
	case r.joining.Begun():
	case z.Attributes.Parent != r.Caller:
		return abi.ESRCH
	case z.Attributes.Session != r.CallerSession || z.Attributes.Session == r.PID:
		return abi.EPERM
	case z.execed:
		return abi.EACCES
	case z.Attributes.Group == r.Group:
		return nil
	}
	if !r.moved {
		join := &enrol{Group: r.Group, Session: r.CallerSession, Create: r.Group == r.PID, Add: []PID{r.PID}}
		if err := r.joining.Do(t, k.maker(r.Group), join); err != nil {
			return err
		}
		if z == nil {
			k.unlist(r.PID, r.Group)
			return abi.ESRCH
		}
		if z.rooted && z.Attributes.Group != r.Group {
			k.unlist(r.PID, z.Attributes.Group)
		}
		r.moved, z.rooted, z.Attributes.Group = true, true, r.Group
	}
	return r.tip.Do(t, k.node.ID, regroupChild{r.Caller, r.PID, r.Group})
}

func (r *SetGroup) check(p *Process) error {
	switch a := p.attributes; {
	case r.NewSession && a.Group == p.PID:
		return abi.EPERM
	case r.NewSession:
	case p.PID != r.Caller && a.Parent != r.Caller || p.Dying():
		return abi.ESRCH
	case a.Session != r.CallerSession || a.Session == p.PID:
		return abi.EPERM
	case p.PID != r.Caller && p.execed:
		return abi.EACCES
	}
	return nil
}

func (r *SetGroup) move(t *node.Task, p *Process) error {
	k, session := p.table, r.CallerSession
	if r.NewSession {
		session = p.PID
	}
	if !r.moved {
		join := &enrol{Group: r.Group, Session: session, Create: r.Group == p.PID, Add: []PID{p.PID}}
		if err := r.joining.Do(t, k.maker(r.Group), join); err != nil {
			return err
		}
		err := p.edit(t, func(a *Attributes) error {
			if a.Group, a.Session = r.Group, session; r.NewSession {
				a.Terminal = node.Name{}
			}
			return nil
		})
		if err != nil {
			return err
		}
		r.moved = true
		r.heirs = p.childrenIn(r.old)
		for _, pid := range r.heirs {
			k.node.Post(k.node.ID, markRooted{pid})
		}
	}
	if err := p.leaveGroup(t, &r.leaving, r.old, r.heirs); err != nil {
		return err
	}
	for _, pid := range r.heirs {
		k.node.Post(k.maker(pid), markRemains{pid, r.old})
	}
	r.heirs = nil
	if parent := p.attributes.Parent; parent != Init || r.tip.Begun() {
		if r.tip.Do(t, k.node.ID, regroupChild{parent, p.PID, r.Group}) == node.ErrWait {
			return node.ErrWait
		}
	}
	p.rooted = true
	return nil
}

type markRooted struct{ PID PID }

func (r markRooted) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err == nil {
		p.rooted = true
	}
	return nil, err
}

// markRemains follows the listing of a process that may have ended before markRooted could find it. It is
// served by the kernel that made the pid.
type markRemains struct{ PID, Group PID }

func (r markRemains) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if z := k.zombies[r.PID]; z != nil && z.Attributes.Group == r.Group {
		z.rooted = true
		return nil, nil
	}
	p, err := k.find(t, r.PID)
	if err == abi.ESRCH {
		k.unlist(r.PID, r.Group)
	} else if err == nil {
		p.noteListed(r.Group)
	}
	return nil, err
}
