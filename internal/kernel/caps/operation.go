package caps

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*use)(nil)) }

// An Operation is a node.Request that is served with a capability's description, at its home or where that is lodged.
// It is of a registered type, and checks for itself the rights and the kind of File that it needs.
// The description stays open until it has finished. It may not Forward.
//
// On a revoked capability it never starts. One that is waiting is interrupted, and the revoke waits
// for it; the error of an interrupted call then becomes EKEYREVOKED.
type Operation interface {
	Apply(t *node.Task, d *Description) (answer any, err error)
}

// Do applies op to what a descriptor names, as node.Do serves a request. Only the first call that
// finds the descriptor looks at op.
func Do[Answer any](t *node.Task, ask *node.Ask, table *Table, fd int, op Operation) (Answer, error) {
	var c Cap
	if !ask.Begun() {
		var err error
		if c, err = table.Lookup(t, fd); err != nil {
			var none Answer
			return none, err
		}
	}
	return DoCap[Answer](t, ask, c, op)
}

// DoAny is Do for the few calls that take a descriptor that O_PATH made.
func DoAny[Answer any](t *node.Task, ask *node.Ask, table *Table, fd int, op Operation) (Answer, error) {
	if ask.Begun() {
		return DoCap[Answer](t, ask, Cap{}, nil)
	}
	c, err := table.LookupAny(t, fd)
	if err != nil {
		var none Answer
		return none, err
	}
	return DoCap[Answer](t, ask, c, op)
}

// ErrGone is the error of an Operation that never started, because its capability was closed after it was looked up.
// That does not mean that the descriptor is closed: dup2 replaces one, and leaves no moment at which it is not open.
// So the system call starts again, and finds what the descriptor names now, or EBADF. One that has done a part of
// its work returns that instead, as after any other error.
const ErrGone = abi.ERESTARTNOINTR

// DoCap is Do for a capability that has been looked up. If it has been closed since, the error is ErrGone.
func DoCap[Answer any](t *node.Task, ask *node.Ask, c Cap, op Operation) (Answer, error) {
	if ask.Begun() {
		return node.Do[Answer](t, ask, c.Home, nil)
	} else if c.knownRevoked(t.Node) {
		return node.Do[Answer](t, ask, t.Node.ID, refuseRevoked{})
	}
	return node.Do[Answer](t, ask, c.Where(t.Node), uses.New(t, use{cap: c, op: op, curious: c.curious(t.Node)}))
}

var uses = node.NewScratch[use]()

// Request is op as a request for c.Home or c.Where, such as a node.Round needs.
func (c Cap) Request(op Operation) node.Request { return &use{cap: c, op: op} }

type use struct {
	cap     Cap
	op      Operation
	waiting *Description // once it is among that description's calls
	curious bool         // its kernel would like to hear of a revoke: see revoked.go
	relay   *routed      // if it has come to the wrong kernel
}

func (u *use) Serve(t *node.Task) (any, error) {
	if u.relay != nil {
		return u.relay.Serve(t)
	}
	if u.waiting != nil {
		return u.resume(t, u.waiting)
	}
	d, err := Find(t.Node, u.cap)
	if err == abi.EBADF {
		return nil, ErrGone
	} else if err == ErrElsewhere {
		u.relay, u.op = &routed{cap: u.cap, origin: t.From, request: u.cap.Request(u.op)}, nil
		return u.relay.Serve(t)
	} else if err != nil {
		if u.curious {
			t.Node.Tell(t.From, revokedAfar{u.cap})
		}
		return nil, err
	}
	d = d.principal()
	answer, err := u.op.Apply(t, d)
	if err == node.ErrWait {
		u.waiting, d.calls = d, append(d.calls, t)
	} else if d.Cap.Roams || t.From != t.Node.ID {
		u.count(t, d)
		d.tend(t.Node)
	}
	return answer, err
}

func (u *use) count(t *node.Task, d *Description) {
	if t.From != t.Node.ID {
		noteQuestion(t, u.op)
	}
	user, ok := u.op.(User)
	if !ok {
		return
	}
	if u.curious {
		d.farUser, d.usedAfar = t.From, true
	}
	if read, ok := user.(*Read); ok && read.Hold && d.carriesReplies() {
		d.NoteUse(t.Node, t.From, Reading) // or the server would wait for each
	} else {
		d.NoteUse(t.Node, t.From, user.Use())
	}
}

func (u *use) resume(t *node.Task, d *Description) (any, error) {
	answer, err := u.op.Apply(t, d)
	if err == node.ErrWait {
		return nil, err
	}
	i := slices.Index(d.calls, t)
	d.calls = slices.Delete(d.calls, i, i+1)
	if d.revoked != nil {
		d.changed.WakeAll()
		if err == abi.ERESTARTSYS || err == abi.ERESTARTNOHAND || err == abi.EINTR {
			err = abi.EKEYREVOKED
		}
	}
	u.count(t, d)
	var c Closing
	c.sweep(t.Node, d)
	c.leave(t.Node) // its descriptor may have been closed while it waited
	d.tend(t.Node)
	return answer, err
}
