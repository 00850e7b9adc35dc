package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// An open that may create a file has its descriptor set aside first. One with an escort (caps/escort.go) first walks to the directory,
// as an open that changes nothing does, so that the request for the name can take the escort along.
//
// Invariant: such an open changes nothing, and opens nothing, until it has its descriptor.

// TakesEscort reports whether an Open with these flags may be given one.
func (p *Path) TakesEscort(flags uint32) bool {
	return flags&(abi.O_CREAT|abi.O_PATH|abi.O_TMPFILE) == abi.O_CREAT && p.caller.Aliases == nil
}

// GiveEscort goes before Open. If that fails, the escort may still be idle.
func (p *Path) GiveEscort(e *caps.Escort) { p.caller.escort = e }

// mayEscort reports whether this step would send a request for the name that can take the escort along. A kernel that has a grant of
// the name does better to ask the shard directly, and not be recalled.
func (p *Path) mayEscort(n *node.Node) bool {
	s := part.Of(n)
	if !p.caller.escort.IsNeeded() || p.dir.Volume.Kind == Live || s.route(n, p.dir, p.name) == n.ID || s.loanOf(n, p.dir, p.name) != nil {
		return false
	}
	_, how := s.peek(n, p.dir, p.name)
	return how == unknown
}

// awaitDescriptor returns nil once an open that has an escort has its descriptor, and at once for any other call.
func (p *Path) awaitDescriptor(t *node.Task) (err error) {
	if e := p.caller.escort; e != nil {
		_, err = e.SetAside(t)
	}
	return err
}

// Cargo implements caps.Carrier.
func (r *addName) Cargo() node.Notice {
	if r.Returned == nil {
		return nil
	}
	return r.Returned
}
