package namespace

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// The value of a user namespace is a *cred.UserNamespace. Each of its threads has a copy in its credentials, which goes
// with its requests, so that no home need ask.

func init() { codec.Register((*cred.UserNamespace)(nil), WriteMap{}, DenyGroups{}) }

// NewUsers makes a user namespace for a thread of a job.
func NewUsers(n *node.Node, job node.Name, by *cred.Credentials) (Held, error) {
	users, err := by.NewUsers(NewID(n, cred.UserKind))
	if err != nil {
		return Held{}, err
	}
	r := &Record{Namespace: cred.Namespace{ID: users.ID, Owner: users}, Job: job, Value: users}
	ticket, err := Create(n, r, 0)
	return Held{r.Namespace, ticket}, err
}

// Refresh returns a thread's credentials with the maps that have been written so far. It may return ErrWait.
func Refresh(t *node.Task, c *cred.Credentials) (*cred.Credentials, error) {
	users, err := Value[*cred.UserNamespace](t, c.Users().ID)
	if err != nil {
		return c, err
	}
	return c.In(cred.UserKind, cred.Namespace{ID: users.ID, Owner: users}), nil
}

// WriteMap is a write to uid_map or gid_map. It is served at the namespace's home.
type WriteMap struct {
	ID   ID
	Kind cred.IDKind
	Text string
	By   *cred.Credentials
}

// Serve implements node.Request.
func (w WriteMap) Serve(t *node.Task) (any, error) {
	return nil, Change(t, w.ID, func(u *cred.UserNamespace) (*cred.UserNamespace, error) { return u.WithMap(w.Kind, w.Text, w.By) })
}

// DenyGroups is the same for the file setgroups.
type DenyGroups struct {
	ID   ID
	Deny bool
	By   *cred.Credentials
}

// Serve implements node.Request.
func (d DenyGroups) Serve(t *node.Task) (any, error) {
	return nil, Change(t, d.ID, func(u *cred.UserNamespace) (*cred.UserNamespace, error) { return u.WithGroupsDenied(d.Deny, d.By) })
}
