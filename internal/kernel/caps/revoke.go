package caps

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(Derive{}, (*Reopen)(nil), (*Revoke)(nil)) }

// Derive is the Operation that makes a child, with offset 0 and its parent's status flags. Its answer
// is a Ticket.
type Derive struct{ Rights Rights }

// Apply implements Operation.
func (r Derive) Apply(t *node.Task, parent *Description) (any, error) {
	if !parent.Cap.Rights.Has(r.Rights | MayDerive) {
		return nil, abi.EPERM
	}
	child := parent.derive(t.Node, Cap{Rights: r.Rights}, parent.Flags)
	if t.From != t.Node.ID {
		child.farUser, child.madeAfar = t.From, true
	}
	return child.Share(), nil
}

// Use implements User.
func (Derive) Use() Use { return Polling }

// Use implements User.
func (*Revoke) Use() Use { return Polling }

// Reopen is Derive for an open of /proc/PID/fd/N, which has flags of its own.
type Reopen struct {
	Rights, Dormant Rights
	Flags           uint32

	call Call
}

// Apply implements Operation.
func (r *Reopen) Apply(t *node.Task, parent *Description) (_ any, err error) {
	if !parent.Cap.Offers().Has(r.Rights | r.Dormant | MayDerive) {
		return nil, abi.EPERM
	} else if r.Rights.Has(MayWrite) && parent.object.writers == 0 { // the File has been told that there will be no more
		return nil, abi.EACCES
	}
	since := parent.Since
	if file, ok := parent.File().(Sided); ok && r.Flags&abi.O_PATH == 0 {
		r.call.Flags = r.Flags
		if since, err = file.Reopen(t, &r.call); err != nil {
			return nil, err
		}
	}
	if parent.revoked != nil { // while the call waited
		return nil, abi.EKEYREVOKED
	}
	child := parent.derive(t.Node, Cap{Rights: r.Rights, Dormant: r.Dormant, Reopened: !parent.Cap.Lent()}, r.Flags)
	child.Since = since
	return child.Share(), nil
}

// derive returns a child, with no reference yet.
func (d *Description) derive(n *node.Node, c Cap, flags uint32) *Description {
	c.Derived = true
	child := newDescription(n, d.object, c, flags)
	child.Since = d.Since
	d.object.family.adopt(d, child)
	return child
}

// Revoke is the Operation that destroys a capability's descendants.
//
// Its first step marks them all, and from then on the home refuses to use, derive from or grant any
// of them. What is left is what had begun: calls that are waiting here, locks, and grants. It ends the
// first two and recalls the third, with one message to each kernel that holds any, all in one round.
//
// Invariant: a marked capability stays in its family until nothing can use it. So a second revoke
// finds what the first is still working on, and waits for it.
type Revoke struct {
	own     *revocation
	victims []*Description
	quiet   int // so many victims at the front have no call left
	recalls node.Round
	unlocks Closing
	earlier []*revocation
	callers ownRevoked
}

// A revocation is how the victims of one revoke tell whether it has finished.
type revocation struct {
	finished bool
	waiters  node.Queue
}

// Apply implements Operation.
func (r *Revoke) Apply(t *node.Task, d *Description) (any, error) {
	if r.own == nil {
		r.mark(t, d)
	}
	if err := r.finishOwn(t); err != nil {
		return nil, err
	}
	for _, other := range r.earlier {
		if !other.finished {
			return nil, other.waiters.Wait(t)
		}
	}
	if r.callers != nil {
		return r.callers, nil
	}
	return nil, nil
}

func (r *Revoke) mark(t *node.Task, d *Description) {
	r.own = new(revocation)
	descendants := d.object.family.descendants(d, nil)
	t.Node.Ticks += uint64(len(descendants))
	r.victims = descendants[:0]
	for _, victim := range descendants {
		if victim.revoked != nil {
			r.earlier = append(r.earlier, victim.revoked)
			continue
		}
		victim.revoked = r.own
		victim.changed.WakeAll()
		for _, call := range victim.calls {
			call.Interrupt()
		}
		r.victims = append(r.victims, victim)
		if victim.madeAfar && victim.farUser == t.From && len(r.callers) < mostNamed {
			r.callers = append(r.callers, victim.Cap)
		}
	}
	r.earlier = slices.Compact(r.earlier)
	recallGrants(t, &r.recalls, r.victims)
}

func (r *Revoke) finishOwn(t *node.Task) error {
	if r.own.finished {
		return nil
	}
	for ; r.quiet < len(r.victims); r.quiet++ {
		victim := r.victims[r.quiet]
		if len(victim.calls) > 0 {
			return victim.changed.Wait(t)
		}
		r.unlocks.dropLocks(victim)
	}
	if err := r.unlocks.Wait(t); err != nil {
		return err
	}
	if err := r.recalls.Wait(); err != nil && !(failpoint.On(failpoint.RevokeReturnsEarly) && err == node.ErrWait) {
		return err
	}
	detachVictims(t.Node, r.victims)
	r.own.finished, r.victims = true, nil
	r.own.waiters.WakeAll()
	return nil
}

func detachVictims(n *node.Node, victims []*Description) {
	var none Closing // the revoker's own capability keeps the File open
	for _, victim := range victims {
		victim.locker, _ = victim.File().(Locker)
		none.detach(n, victim)
		if victim.usedAfar && len(victim.exported) > 0 {
			n.TellAtLeisure(victim.farUser, revokedAfar{victim.Cap})
		}
	}
}
