package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Every write needs RLIMIT_FSIZE, and hardly any process has one. So a member is told when it joins that there is
// none, and needs no grant of the attributes until it is told otherwise.

func init() { codec.Register((*announceSizeLimit)(nil), expectSizeLimit{}, limitSize{}) }

// sizeLimit says who knows that a process may have a limit. It only ever grows.
type sizeLimit uint8

const (
	sizeUnlimited sizeLimit = iota
	sizeLimitKnownHere
	sizeLimitKnownToAll
)

// FileSizeLimit returns RLIMIT_FSIZE, or ErrWait.
func (p *Process) FileSizeLimit(t *node.Task) (uint64, error) {
	if p.attributes == nil && p.sizeLimit == sizeUnlimited {
		return abi.RLIM_INFINITY, nil
	}
	a, err := p.Attributes(t)
	if err != nil {
		return 0, err
	}
	return a.Limits[abi.RLIMIT_FSIZE].Cur, nil
}

// sizeLimitOfMember is what a kernel that joins is told.
func (p *Process) sizeLimitOfMember() sizeLimit {
	if p.attributes.Limits[abi.RLIMIT_FSIZE].Cur != abi.RLIM_INFINITY {
		return sizeLimitKnownHere
	}
	return p.sizeLimit
}

// prepareSizeLimit returns nil once the limit may be set, at the home.
func (p *Process) prepareSizeLimit(t *node.Task) error {
	if p.sizeLimit == sizeLimitKnownToAll || len(p.members) == 0 {
		p.sizeLimit = sizeLimitKnownToAll
		return nil
	}
	p.sizeLimit = sizeLimitKnownHere
	return t.Fetch(p.Home, limitSize{p.PID})
}

type limitSize struct{ PID PID }

func (r limitSize) Serve(t *node.Task) (any, error) { return t.Become(&announceSizeLimit{PID: r.PID}) }

type announceSizeLimit struct {
	PID   PID
	round node.Round
}

func (r *announceSizeLimit) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if p == nil || !p.atHome() {
		return nil, r.round.Wait()
	}
	if err := r.round.AskAll(t, p.members, expectSizeLimit{r.PID}); err != nil {
		return nil, err
	}
	p.sizeLimit = sizeLimitKnownToAll
	return nil, nil
}

type expectSizeLimit struct{ PID PID }

func (r expectSizeLimit) Serve(t *node.Task) (any, error) {
	if p := Of(t.Node).processes[r.PID]; p != nil {
		p.sizeLimit = max(p.sizeLimit, sizeLimitKnownHere)
	}
	return nil, nil
}
