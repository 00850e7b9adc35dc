package namespace

import (
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// IPC and network namespaces begin empty, and a cgroup namespace stays so. What is in them is spread over all kernels, and kept by the packages that know it.

var emptyKinds [cred.NamespaceKinds]struct {
	value    any
	cleanUps []func(ID) node.Request
}

// Declare gives such a kind its first value, and a request that every kernel serves once one has ended. Call it only from init.
func Declare(kind cred.NamespaceKind, value any, cleanUp func(ID) node.Request) {
	emptyKinds[kind].value, emptyKinds[kind].cleanUps = value, append(emptyKinds[kind].cleanUps, cleanUp)
}

// NewEmpty makes one for a thread of a job.
func NewEmpty(n *node.Node, kind cred.NamespaceKind, job node.Name, by *cred.Credentials) (Held, error) {
	return newWith(n, kind, job, by, emptyKinds[kind].value)
}

func newWith(n *node.Node, kind cred.NamespaceKind, job node.Name, by *cred.Credentials, value any) (Held, error) {
	r := &Record{Namespace: cred.Namespace{ID: NewID(n, kind), Owner: by.Users()}, Job: job, Value: value}
	ticket, err := Create(n, r, 0)
	return Held{r.Namespace, ticket}, err
}

func cleanUp(n *node.Node, id ID) {
	for _, request := range emptyKinds[Kind(id)].cleanUps {
		for _, kernel := range n.Everyone() {
			n.Post(kernel, request(id))
		}
	}
}
