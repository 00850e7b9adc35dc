package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Guard)(nil), (*standGuard)(nil), attendGuard{}, (*onBehalf)(nil)) }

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

// NewGuard begins to guard t's call. Release must follow.
func NewGuard(t *node.Task, c Cap) *Guard {
	g := &Guard{cap: c, name: t.Node.NewName(), caller: t}
	part.Of(t.Node).guards[g.name] = g
	t.Crossed = t.Crossed || c.Home != t.Node.ID
	t.Node.Spawn(g)
	return g
}

// Stand returns nil once the call may go on, or else ErrWait or why the capability cannot be used. Each step must call it.
func (g *Guard) Stand() error {
	switch {
	case g.over:
		return g.refusal
	case !g.standing:
		return node.ErrWait
	case g.revoked:
		g.caller.Interrupt() // again, if it has been resumed
	}
	return nil
}

// Of reports whether c is the capability that it guards.
func (g *Guard) Of(c Cap) bool { return g.cap == c }

// Revoked reports whether a revoke is waiting for the call.
func (g *Guard) Revoked() bool { return g.revoked }

// Release returns ErrWait until the capability's home has let go, and then nil.
func (g *Guard) Release() error {
	g.released = true
	if g.attendant.WakeAll(); !g.over {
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

// Revocably is for a call that has used c, which is derived, and goes on to wait in one request. It returns what to
// ask and where, so that a revoke of c interrupts the request and waits for it.
func (c Cap) Revocably(to node.ID, request node.Request) (node.ID, node.Request) {
	return c.Home, c.Request(&onBehalf{to: to, request: request})
}

type onBehalf struct {
	to      node.ID
	request node.Request
	ask     node.Ask
}

func (o *onBehalf) Apply(t *node.Task, _ *Description) (any, error) {
	return node.Do[any](t, &o.ask, o.to, o.request)
}
