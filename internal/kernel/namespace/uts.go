package namespace

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sysctl"
)

func init() { codec.Register(MachineNames{}, rename{}) }

// MachineNames are the value of a UTS namespace: its sysctl.Hostname and sysctl.Domainname. That package has those of a job's first.
type MachineNames [2]string

// NamesOf returns those that a thread of a job sees. It may return ErrWait.
func NamesOf(t *node.Task, job node.Name, thread *cred.Credentials) (MachineNames, error) {
	if id := thread.Namespace(cred.UTSKind).ID; id != 0 {
		return Value[MachineNames](t, id)
	}
	return MachineNames(sysctl.Of(t.Node, job).Texts[:]), nil
}

// SetName changes one of them. It may return ErrWait.
func SetName(t *node.Task, ask *node.Ask, job node.Name, thread *cred.Credentials, which sysctl.Text, name string) error {
	if id := thread.Namespace(cred.UTSKind).ID; id != 0 {
		return ask.Do(t, Home(id), rename{id, which, name})
	}
	return which.Set(t, ask, job, name)
}

type rename struct {
	ID    ID
	Which sysctl.Text
	Name  string
}

func (r rename) Serve(t *node.Task) (any, error) {
	return nil, Change(t, r.ID, func(names MachineNames) (MachineNames, error) {
		names[r.Which] = r.Name
		return names, nil
	})
}

// NewUTS makes a copy of a thread's UTS namespace. It may return ErrWait first.
func NewUTS(t *node.Task, job node.Name, by *cred.Credentials) (Held, error) {
	names, err := NamesOf(t, job, by)
	if err != nil {
		return Held{}, err
	}
	return newWith(t.Node, cred.UTSKind, job, by, names)
}
