package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(CheckTenant{}) }

// CheckTenant fails unless a process is a tenant's: see cred.Credentials.
type CheckTenant struct {
	PID    PID
	Tenant uint64
}

// Serve implements node.Request.
func (r CheckTenant) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err == nil && p.attributes.Credentials.Get().Tenant != r.Tenant {
		err = abi.EPERM
	}
	return nil, err
}
