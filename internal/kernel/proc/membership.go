package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*askMembership)(nil), Membership{}) }

// Membership is the group and the session that a process is in.
type Membership struct{ Group, Session PID }

// Membership is that of the process which has these attributes.
func (a *Attributes) Membership() Membership { return Membership{a.Group, a.Session} }

// MembershipOf returns that of a process, or of a thread's process, wherever it is. It may return ErrWait.
func MembershipOf(t *node.Task, ask *node.Ask, id PID) (Membership, error) {
	return node.Do[Membership](t, ask, t.Node.ID, &askMembership{PID: id})
}

type askMembership struct {
	PID    PID
	lookup lookup
}

func (r *askMembership) Serve(t *node.Task) (any, error) {
	if r.PID == Init {
		return Membership{Init, Init}, nil
	}
	if zombie := Of(t.Node).zombies[r.PID]; zombie != nil {
		return zombie.Attributes.Membership(), nil
	}
	p, err := r.lookup.find(t, &r.PID)
	if err != nil {
		return nil, err
	}
	return p.attributes.Membership(), nil
}
