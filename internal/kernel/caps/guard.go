package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Guard)(nil), (*standGuard)(nil), attendGuard{}) }

// A Guard is for a call that uses a derived capability, but waits somewhere else than in an Operation on it. It keeps
// an Operation waiting at the home in the call's stead. So a revoke interrupts the call, and waits for it, as for any other.
// It also keeps a file open between the Operations of a call that makes many.
//
// The guard has a task of its own, which nothing but a revoke interrupts.
type Guard struct {
	cap    Cap
	name   node.Name
	caller *node.Task
	ask    node.Ask

	standing, revoked bool
	released          bool // the call has ended
	attendant         node.Queue
	over              bool
	refusal           error
}

func newGuard(t *node.Task, c Cap) *Guard {
	g := &Guard{cap: c, name: t.Node.NewName(), caller: t}
	part.Of(t.Node).guards[g.name] = g
	t.Crossed = t.Crossed || c.Home != t.Node.ID
	t.Node.Spawn(g)
	return g
}

func (g *Guard) stand() error {
	switch {
	case g.over:
		return g.refusal
	case !g.standing:
		return node.ErrWait
	}
	return nil
}

// Serve implements node.Request.
func (g *Guard) Serve(t *node.Task) (any, error) {
	_, err := DoCap[any](t, &g.ask, g.cap, &standGuard{guard: g.name})
	if err != node.ErrWait {
		delete(part.Of(t.Node).guards, g.name)
		g.over, g.refusal = true, err
		g.caller.Aftermath.AddAll(t.Aftermath)
		g.caller.Wake()
	}
	return nil, err
}

// standGuard is the Operation. An interruption passes through it to attendGuard.
type standGuard struct {
	guard node.Name
	ask   node.Ask
}

func (s *standGuard) Apply(t *node.Task, _ *Description) (any, error) {
	return nil, s.ask.Do(t, s.guard.Home, attendGuard{s.guard})
}

// attendGuard is served on the caller's kernel, and answers when the call has ended.
type attendGuard struct{ guard node.Name }

func (a attendGuard) Serve(t *node.Task) (any, error) {
	g := part.Of(t.Node).guards[a.guard]
	if g.released {
		return nil, nil
	}
	g.standing, g.revoked = true, t.Interrupted()
	g.caller.Wake()
	return nil, g.attendant.Wait(t)
}

// Guards are those of one system call, at most one for each capability. The zero value has none.
type Guards []*Guard

// Stand guards t's call, unless that has been done. It returns nil once the call may go on, or else ErrWait or why the
// capability cannot be used. Release must follow.
func (gs *Guards) Stand(t *node.Task, c Cap) error {
	i := slices.IndexFunc(*gs, func(g *Guard) bool { return g.cap == c })
	if i < 0 {
		i, *gs = len(*gs), append(*gs, newGuard(t, c))
	}
	return (*gs)[i].stand()
}

// Revoked reports whether a revoke is waiting for the call. That must then be interrupted at each step.
func (gs Guards) Revoked() bool {
	return slices.ContainsFunc(gs, func(g *Guard) bool { return g.revoked })
}

// Release returns ErrWait until the capabilities' homes have let go, and then nil, with no guard left.
func (gs *Guards) Release() (err error) {
	for _, g := range *gs {
		if g.released = true; !g.over {
			g.attendant.WakeAll()
			err = node.ErrWait
		}
	}
	if err == nil {
		*gs = nil
	}
	return err
}
