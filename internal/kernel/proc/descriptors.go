package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Inspect)(nil), Inspected{}) }

// Inspect answers with Inspected, of the process that has a thread or is PID. Serve it on any kernel.
type Inspect struct {
	PID PID
	// FD, unless it is negative, is a descriptor of which a ticket is wanted.
	FD int
	// These are the caller's.
	Job    node.Name
	Caller PID
	By     *cred.Credentials

	lookup  lookup
	process *Process
	share   node.Ask
}

// Inspected has the names by which kcmp tells what two processes share.
type Inspected struct {
	PID   PID
	Space node.Name
	// Ticket must be used up.
	Ticket caps.Ticket
}

// Serve keeps the process at its home meanwhile. A job cannot look into another, as it cannot through /proc.
func (r *Inspect) Serve(t *node.Task) (_ any, err error) {
	if r.process == nil {
		p, err := r.lookup.find(t, &r.PID)
		if err != nil {
			return nil, err
		} else if p.Job != r.Job || p.PID != r.Caller && !p.attributes.MayBeInspectedBy(r.By) {
			return nil, abi.EPERM
		} else if p.Dying() {
			return nil, abi.ESRCH
		}
		r.process = p
		p.anchors++
	}
	p := r.process
	answer := Inspected{PID: p.PID, Space: p.Space.Name()}
	if r.FD >= 0 {
		if answer.Ticket, err = p.Files.Share(t, &r.share, r.FD); err == node.ErrWait {
			return nil, err
		}
	}
	p.anchors--
	p.changed.WakeAll()
	return answer, err
}
