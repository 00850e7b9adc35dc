package sysv

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// An IPC namespace has no value. Each key and each object has its ID, which is 0 for the chip's own. Identifiers are unique across all.

func init() {
	codec.Register(removeAll{})
	namespace.Declare(cred.IPCKind, nil, func(id namespace.ID) node.Request { return removeAll{id} })
}

func namespaceOf(thread *cred.Credentials) namespace.ID { return thread.Namespace(cred.IPCKind).ID }

// removeAll removes a kernel's objects of a namespace that has ended.
type removeAll struct{ ID namespace.ID }

func (r removeAll) Serve(t *node.Task) (any, error) {
	root := (*cred.Credentials)(nil).In(cred.IPCKind, cred.Namespace{ID: r.ID})
	for kind := range Kind(kinds) {
		for _, o := range all(t.Node, kind) {
			if h := o.common(); h.namespace == r.ID {
				t.Node.Spawn(&Control{Kind: kind, ID: h.id, Command: abi.IPC_RMID, By: root})
			}
		}
	}
	return nil, nil
}
