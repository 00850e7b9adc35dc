package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A child gets another parent when its own ends below a subreaper, or when it is made with CLONE_PARENT. The new parent
// records it, and then tells it so, and can neither end nor move meanwhile. The old parent forgets it only afterwards.
//
// Invariant: only the parent that a zombie names can have it reaped. So the end of a child is reported to its new parent
// once, even if it was already on its way to the old one.

func init() { codec.Register((*adopt)(nil), SetSubreaper(false)) }

// SetSubreaper is the Edit of PR_SET_CHILD_SUBREAPER.
type SetSubreaper bool

// Apply implements Edit.
func (on SetSubreaper) Apply(a *Attributes) (uint64, error) {
	a.Subreaper = bool(on)
	return 0, nil
}

// adopt is served at a process, which passes it on to its parent unless it is a subreaper or Must take the children. The last to be
// asked is the Reaper of their PID namespace. It answers with whoever has taken them, or Init if nobody has.
// ESRCH says that an ancestor has just ended, and the line has changed.
type adopt struct {
	PID, Reaper PID
	Must        bool
	Children    []orphan

	parent  *Process
	telling node.Round
}

func (r *adopt) Serve(t *node.Task) (any, error) {
	for r.parent == nil {
		if r.PID == Init && (r.Must || r.Reaper == Init) {
			return Init, nil
		} else if r.PID == Init {
			r.PID = r.Reaper
		}
		switch p, err := Of(t.Node).find(t, r.PID); {
		case r.PID == r.Reaper && (err == abi.ESRCH || err == nil && p.Dying()): // they will all be killed
			return Init, nil
		case err != nil:
			return nil, err
		case !r.Must && p.attributes.reaper() != r.Reaper:
			r.PID = r.Reaper
		case p.Dying() || !r.Must && !p.attributes.Subreaper && !p.attributes.IsReaper:
			r.PID, r.Must = p.attributes.Parent, false
		default:
			r.begin(t, p)
		}
	}
	if err := r.telling.Wait(); err != nil {
		return nil, err
	}
	p := r.parent
	for i, o := range r.Children {
		if group, err := r.telling.Answer(i); err != nil {
			p.dropChild(o.PID)
		} else if c := p.children[o.PID]; c != nil && c.group == 0 {
			c.group = group.(PID)
		}
	}
	p.anchors--
	p.changed.WakeAll()
	p.childChanged.WakeAll()
	return p.PID, nil
}

func (r *adopt) begin(t *node.Task, p *Process) {
	r.parent = p
	p.anchors++
	for _, o := range r.Children {
		o.Parent = p.PID
		p.addChild(o.PID, &child{clone: o.Clone})
		r.telling.Ask(t, t.Node.ID, o)
	}
}

// A handOver gives children of a process to one of its ancestors, or else to Init.
type handOver struct {
	ask     node.Ask
	orphans node.Round
}

// step returns ErrWait, and then nil.
func (h *handOver) step(t *node.Task, p *Process, toParent bool, children func() []orphan) error {
	var request *adopt
	if !h.ask.Begun() {
		request = &adopt{PID: p.attributes.Parent, Reaper: p.attributes.reaper(), Must: toParent, Children: children()}
	}
	switch parent, err := node.Do[PID](t, &h.ask, t.Node.ID, request); {
	case err == abi.ESRCH:
		h.ask = node.Ask{}
		return t.WakeAt(t.Node.Now() + node.Millisecond)
	case err != nil || parent != Init:
		return err
	}
	if h.orphans.Len() == 0 {
		for _, o := range children() {
			h.orphans.Ask(t, t.Node.ID, o)
		}
	}
	return h.orphans.Wait()
}

// adoptZombie is orphan.Serve for a child that has ended already, at the kernel that made its pid.
func (r orphan) adoptZombie(k *Table) (any, error) {
	z := k.zombies[r.PID]
	z.Attributes.Parent, z.end.Parent, z.rooted = r.Parent, r.Parent, z.rooted || r.Listed && z.Attributes.Group == r.Group
	if r.Listed && z.Attributes.Group != r.Group {
		k.unlist(r.PID, r.Group)
	}
	if !r.Sibling {
		z.end.Signal = abi.SIGCHLD
	}
	k.node.Post(k.node.ID, *z.end)
	return z.Attributes.Group, nil
}

// becomeSibling is the end of a clone with CLONE_PARENT. No walk of the group need reach the new parent, so the group lists the child.
type becomeSibling struct {
	group   PID
	clone   bool
	listing node.Ask
	handOver
}

func (s *becomeSibling) step(t *node.Task, p *Process, pid PID) error {
	group := s.group
	if s.listing.Do(t, p.table.maker(group), &enrol{Group: group, Add: []PID{pid}}) == node.ErrWait {
		return node.ErrWait
	}
	err := s.handOver.step(t, p, true, func() []orphan {
		return []orphan{{PID: pid, Parent: Init, Group: group, Listed: true, Sibling: true, Clone: s.clone}}
	})
	if err == nil {
		p.dropChild(pid)
		p.childChanged.WakeAll()
	}
	return err
}
